// Measures what packing several small frames into one UDP datagram could save: the kernel's cost
// per frame, sent and received over loopback. Only frames that are already in the same batch are
// packed, so no frame waits. journal/packing.md has the results.
#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/udp.h>

#include <ctime>
#include <map>
#include <random>

#include "common/program.h"
#include "common/system_error.h"
#include "wire/format.h"

namespace overlay::bench {
namespace {

using common::check_system_call;

/// A 64-byte frame and its tunnel header.
constexpr size_t kPayloadSize = 72;
constexpr size_t kMaxPackedFrameCount = 1500 / kPayloadSize;
constexpr size_t kFlowCount = 50'000;
constexpr size_t kFrameCount = 1 << 17;
constexpr size_t kMaxBatchSize = 256;

enum Mode { kSeparate, kSegmentationOffload, kPackedByLane, kPackedByPeer, kModeCount };
constexpr std::array<std::string_view, kModeCount> kModeNames = {
    "separate", "UDP_SEGMENT", "packed by lane", "packed by peer"};

/// The frames of one sendmmsg entry.
struct Message {
  uint32_t lane;
  uint32_t peer_index;
  size_t frame_count;
};

/// Groups frames of Zipf-distributed flows. Each batch is sorted by lane.
std::vector<std::vector<Message>> plan_batches(Mode mode, size_t peer_count, size_t batch_size) {
  std::mt19937 random(1);
  std::vector<std::pair<uint32_t, uint32_t>> routes;
  std::vector<double> weights;
  for (size_t rank = 1; rank <= kFlowCount; ++rank) {
    const uint32_t lane = random() % wire::kLaneCount;
    routes.emplace_back(mode == kPackedByPeer ? 0 : lane, random() % peer_count);
    weights.push_back(1.0 / static_cast<double>(rank));
  }
  std::discrete_distribution<size_t> draw_flow(weights.begin(), weights.end());
  const size_t frame_limit = mode == kSeparate ? 1 : kMaxPackedFrameCount;
  std::vector<std::vector<Message>> batches(kFrameCount / batch_size);
  for (std::vector<Message>& batch : batches) {
    std::map<std::pair<uint32_t, uint32_t>, size_t> frame_counts;
    for (size_t index = 0; index < batch_size; ++index) {
      ++frame_counts[routes[draw_flow(random)]];
    }
    for (auto& [route, count] : frame_counts) {
      for (; count > 0; count -= batch.back().frame_count) {
        batch.push_back({route.first, route.second, std::min(count, frame_limit)});
      }
    }
  }
  return batches;
}

class LoopbackPath {
 public:
  explicit LoopbackPath(Mode mode) : receiver_(create_socket()) {
    set_option(receiver_, SOL_SOCKET, SO_RCVBUFFORCE, 8 << 20);
    // Every peer is another address in 127.0.0.0/8, so the receiver binds to the device.
    check_system_call(setsockopt(receiver_.get(), SOL_SOCKET, SO_BINDTODEVICE, "lo", 2),
                      "bind to lo");
    socklen_t size = sizeof(address_);
    check_system_call(bind(receiver_.get(), reinterpret_cast<sockaddr*>(&address_), size), "bind");
    getsockname(receiver_.get(), reinterpret_cast<sockaddr*>(&address_), &size);
    for (common::FileDescriptor& lane : lanes_) {
      lane = create_socket();
      set_option(lane, SOL_UDP, UDP_SEGMENT, mode == kSegmentationOffload ? kPayloadSize : 0);
    }
  }

  void send_batch(std::span<const Message> batch) {
    size_t count = 0;
    for (size_t index = 0; index < batch.size(); ++index) {
      addresses_[count] = address_;
      addresses_[count].sin_addr.s_addr = htonl(INADDR_LOOPBACK + batch[index].peer_index);
      prepare_header(count++, batch[index].frame_count * kPayloadSize);
      if (index + 1 == batch.size() || batch[index + 1].lane != batch[index].lane) {
        check_system_call(
            sendmmsg(lanes_[batch[index].lane].get(), headers_.data(), std::exchange(count, 0), 0),
            "sendmmsg");
      }
    }
  }

  /// Returns the number of frames.
  size_t receive_batch(size_t batch_size) {
    for (size_t index = 0; index < batch_size; ++index) {
      prepare_header(index, buffer_.size());
    }
    const int count = check_system_call(
        recvmmsg(receiver_.get(), headers_.data(), batch_size, MSG_WAITFORONE, nullptr),
        "recvmmsg");
    size_t byte_count = 0;
    for (const mmsghdr& header : std::span(headers_).first(count)) {
      byte_count += header.msg_len;
    }
    return byte_count / kPayloadSize;
  }

 private:
  static common::FileDescriptor create_socket() {
    return common::check_descriptor(socket(AF_INET, SOCK_DGRAM, 0), "socket");
  }

  static void set_option(const common::FileDescriptor& socket, int level, int name, int value) {
    check_system_call(setsockopt(socket.get(), level, name, &value, sizeof(value)), "setsockopt");
  }

  void prepare_header(size_t index, size_t size) {
    vectors_[index] = {buffer_.data(), size};
    headers_[index].msg_hdr = {&addresses_[index], sizeof(sockaddr_in), &vectors_[index], 1};
  }

  common::FileDescriptor receiver_;
  std::array<common::FileDescriptor, wire::kLaneCount> lanes_;
  sockaddr_in address_{.sin_family = AF_INET};
  std::array<uint8_t, kMaxPackedFrameCount * kPayloadSize> buffer_{};
  std::array<sockaddr_in, kMaxBatchSize> addresses_{};
  std::array<iovec, kMaxBatchSize> vectors_{};
  std::array<mmsghdr, kMaxBatchSize> headers_{};
};

/// Returns the CPU nanoseconds per frame and the frames per sendmmsg entry.
std::pair<double, double> measure_mode(Mode mode, size_t peer_count, size_t batch_size) {
  const auto batches = plan_batches(mode, peer_count, batch_size);
  LoopbackPath path(mode);
  size_t message_count = 0;
  const std::clock_t start_time = std::clock();
  for (const std::vector<Message>& batch : batches) {
    path.send_batch(batch);
    for (size_t count = 0; count < batch_size;) {
      count += path.receive_batch(batch_size);
    }
    message_count += batch.size();
  }
  return {1e9 * static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC / kFrameCount,
          static_cast<double>(kFrameCount) / static_cast<double>(message_count)};
}

int print_table() {
  fmt::print("CPU ns per frame (frames per message)\n| peers | batch | {} |\n",
             fmt::join(kModeNames, " | "));
  for (const size_t peer_count : {1, 400}) {
    for (const size_t batch_size : {size_t{8}, size_t{64}, kMaxBatchSize}) {
      fmt::print("| {} | {} |", peer_count, batch_size);
      for (int mode = 0; mode < kModeCount; ++mode) {
        const auto [cost_ns, frame_count] =
            measure_mode(static_cast<Mode>(mode), peer_count, batch_size);
        fmt::print(" {:.0f} ({:.2f}) |", cost_ns, frame_count);
      }
      fmt::print("\n");
    }
  }
  return 0;
}

}  // namespace
}  // namespace overlay::bench

int main(int argc, char** argv) {
  CLI::App app("Measures the potential of packing frames into one datagram", "bench-packing");
  return overlay::common::run_program(app, argc, argv, overlay::bench::print_table);
}
