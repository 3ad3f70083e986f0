// The roofline of a vhost-user switch: a backend that copies each frame once between the guests'
// rings and the uplink's, behind a constant VXLAN header. It trusts its driver, looks nothing up
// and keeps no protocol state. Its rate is also a lower bound on what the generator can drive.
#define VIRTIO_RING_NO_LEGACY
#include <linux/virtio_ring.h>
#include <sys/mman.h>

#include <atomic>
#include <iostream>

#include "bench/generator/addressing.h"
#include "common/program.h"
#include "common/system_error.h"
#include "common/unix_socket.h"
#include "io/copy.h"
#include "wire/headers.h"

namespace overlay::bench {
namespace {

constexpr size_t kNetHeaderSize = 12;
constexpr size_t kOuterSize = wire::kEthernetHeaderSize + wire::kOuterHeaderSize + 8;
constexpr size_t kBatchSize = 64;
/// How many frames ahead the first cache lines are requested, and the rest.
constexpr size_t kPrefetchDistance = 8;
constexpr size_t kTailPrefetchDistance = 2;

/// Buffers are used in the order in which they became available.
struct Ring {
  uint8_t* memory = nullptr;
  vring_desc* descriptors = nullptr;
  vring_avail* available = nullptr;
  vring_used* used = nullptr;
  uint16_t mask = 0;
  uint16_t position = 0;
  uint16_t published_position = 0;
  uint16_t available_end = 0;

  /// Reads the driver's index only if fewer than `expected_count` buffers are known.
  size_t count_available(size_t expected_count) {
    if (static_cast<uint16_t>(available_end - position) < expected_count) {
      available_end = std::atomic_ref(available->idx).load(std::memory_order_acquire);
    }
    return static_cast<uint16_t>(available_end - position);
  }

  wire::MutableBytes peek_frame(size_t offset = 0) const {
    const vring_desc& descriptor = descriptors[available->ring[(position + offset) & mask] & mask];
    return {memory + descriptor.addr + kNetHeaderSize, descriptor.len - kNetHeaderSize};
  }

  void consume_buffer(size_t written_size) {
    used->ring[position & mask] = {available->ring[position & mask],
                                   static_cast<uint32_t>(written_size)};
    ++position;
  }

  void publish_used() {
    if (std::exchange(published_position, position) != position) {
      std::atomic_ref(used->idx).store(position, std::memory_order_release);
    }
  }
};

struct Device {
  common::FileDescriptor socket;
  /// 0 goes to the driver, and 1 comes from it.
  std::array<Ring, 2> rings;
  uint8_t* memory = nullptr;
  uint64_t driver_address = 0;
  bool is_running = false;

  /// Handles one vhost-user request of the lab's driver, which ends with a second GET_FEATURES.
  void handle_request() {
    enum Request { kGetFeatures = 1, kSetMemoryTable = 5, kSetRingSize = 8, kSetRingAddresses = 9 };
    std::array<uint32_t, 3> header{};
    std::array<uint64_t, 8> words{};
    std::vector<common::FileDescriptor> descriptors;
    if (common::receive_with_descriptors(socket.get(),
                                         {reinterpret_cast<uint8_t*>(&header), sizeof(header)},
                                         descriptors) <= 0 ||
        (header[2] > 0 &&
         read(socket.get(), &words, std::min<size_t>(header[2], sizeof(words))) != header[2])) {
      throw std::runtime_error("the driver sent an incomplete vhost-user request");
    }
    Ring& ring = rings[words[0] & 1];
    if (header[0] == kGetFeatures) {
      const std::array<uint32_t, 5> version_1_reply = {kGetFeatures, 5, 8, 0, 1};
      common::check_system_call(write(socket.get(), &version_1_reply, sizeof(version_1_reply)),
                                "reply");
      is_running = memory != nullptr;
    } else if (header[0] == kSetMemoryTable) {
      memory = static_cast<uint8_t*>(
          mmap(nullptr, words[2], PROT_READ | PROT_WRITE, MAP_SHARED, descriptors.at(0).get(), 0));
      driver_address = words[3];
    } else if (header[0] == kSetRingSize) {
      ring.mask = (words[0] >> 32) - 1;
    } else if (header[0] == kSetRingAddresses) {
      ring.memory = memory;
      ring.descriptors = reinterpret_cast<vring_desc*>(memory + (words[1] - driver_address));
      ring.used = reinterpret_cast<vring_used*>(memory + (words[2] - driver_address));
      ring.available = reinterpret_cast<vring_avail*>(memory + (words[3] - driver_address));
      ring.used->flags = VRING_USED_F_NO_NOTIFY;
    }
  }
};

/// Passes one batch of `input` to `forward`.
template <typename Forward>
void forward_batch(Ring& input, Forward forward) {
  const size_t count = std::min(input.count_available(kBatchSize), kBatchSize);
  for (size_t index = 0; index < count; ++index) {
    const wire::Bytes frame = input.peek_frame(index);
    __builtin_prefetch(frame.data());
    __builtin_prefetch(&frame[std::min(frame.size() - 1, io::kCacheLineSize)]);
  }
  for (size_t index = 0; index < count; ++index) {
    if (index + kTailPrefetchDistance < count) {
      const wire::Bytes frame = input.peek_frame(kTailPrefetchDistance);
      if (frame.size() > io::kFrameHeadSize) {
        io::prefetch_frame_tail<io::Access::kRead>(frame.data(), frame.size());
      }
    }
    forward(input.peek_frame());
    input.consume_buffer(0);
  }
  input.publish_used();
}

/// The generator's window guarantees that a buffer becomes available. Later buffers are prefetched
/// as if their frames had this frame's `size`.
uint8_t* get_output_buffer(Ring& output, size_t size) {
  while (output.count_available(kPrefetchDistance + 1) == 0) {
  }
  io::prefetch_frame_head<io::Access::kWrite>(output.peek_frame(kPrefetchDistance).data(), size);
  if (size > io::kFrameHeadSize) {
    io::prefetch_frame_tail<io::Access::kWrite>(output.peek_frame(kTailPrefetchDistance).data(),
                                                size);
  }
  return output.peek_frame().data();
}

void encapsulate_frame(wire::Bytes frame, Ring& output) {
  const uint32_t peer_index = get_mac_index(wire::load_mac(&frame[0]));
  const uint32_t vm_index = get_mac_index(wire::load_mac(&frame[6]));
  const uint16_t ip_size = frame.size() + kOuterSize - wire::kEthernetHeaderSize;
  uint8_t* cursor = wire::write_ethernet_header(
      get_output_buffer(output, kOuterSize + frame.size()), 2, 4, wire::kEtherTypeIpv4);
  cursor = wire::write_ipv4_header(cursor, {.source = kHostAddress,
                                            .destination = kFirstPeerAddress + peer_index,
                                            .total_size = ip_size});
  cursor = wire::write_udp_header(cursor, wire::kFirstLanePort,
                                  wire::kFormatInfo[wire::kVxlan].udp_port, frame.size() + 8);
  wire::store_big_endian<uint64_t>(cursor, uint64_t{8} << 56 | (kFirstVni + vm_index) << 8);
  std::memcpy(cursor + 8, frame.data(), frame.size());
  output.consume_buffer(kNetHeaderSize + kOuterSize + frame.size());
}

[[noreturn]] void forward_frames(Device& uplink, std::span<Device> guests) {
  while (true) {
    for (Device& guest : guests) {
      forward_batch(guest.rings[1],
                    [&](wire::Bytes frame) { encapsulate_frame(frame, uplink.rings[0]); });
      uplink.rings[0].publish_used();
      forward_batch(uplink.rings[1], [&](wire::Bytes packet) {
        const wire::Bytes frame = packet.subspan(kOuterSize);
        Ring& output = guests[get_mac_index(wire::load_mac(frame.data()))].rings[0];
        std::memcpy(get_output_buffer(output, frame.size()), frame.data(), frame.size());
        output.consume_buffer(kNetHeaderSize + frame.size());
      });
      for (Device& receiver : guests) {
        receiver.rings[0].publish_used();
      }
    }
  }
}

int run_backend(const std::vector<std::string>& paths) {
  std::vector<common::FileDescriptor> listeners;
  std::ranges::transform(paths, std::back_inserter(listeners),
                         [](const std::string& path) { return common::listen_unix(path); });
  std::cout << "ready" << std::endl;
  std::vector<Device> devices(paths.size());
  for (size_t index = 0; index < paths.size(); ++index) {
    devices[index].socket =
        common::check_descriptor(accept(listeners[index].get(), nullptr, nullptr), "accept");
    while (!devices[index].is_running) {
      devices[index].handle_request();
    }
  }
  forward_frames(devices[0], std::span(devices).subspan(1));
}

}  // namespace
}  // namespace overlay::bench

int main(int argc, char** argv) {
  CLI::App app("The copy limit of bench/compare", "bench-copy-limit");
  std::vector<std::string> paths;
  app.add_option("sockets", paths, "The uplink's vhost-user socket, then each guest's")
      ->required()
      ->expected(2, 1000);
  return overlay::common::run_program(app, argc, argv,
                                      [&] { return overlay::bench::run_backend(paths); });
}
