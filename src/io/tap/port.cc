#include <linux/if_tun.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/uio.h>

#include <atomic>
#include <mutex>

#include "common/system_error.h"
#include "io/export.h"
#include "io/input_watch.h"
#include "io/interface_request.h"
#include "io/mapping.h"
#include "io/tap/fragment_buffer.h"
#include "io/tap/guest_queues.h"
#include "io/tap/interface.h"
#include "io/tap/relay_order.h"
#include "io/tap/stack_isolation.h"
#include "wire/coalescer.h"
#include "wire/headers.h"
#include "wire/segmenter.h"

namespace overlay::io {
namespace {

namespace offload = wire::offload;
using offload::OffloadHeader;

/// A 64 KiB IP packet with its offload and link headers.
constexpr size_t kMaxPacketSize = sizeof(OffloadHeader) + datapath::kMaxGuestFrameSize;
/// A batch reads no further packet once it has filled this much of the buffer.
constexpr size_t kReadLimit = 2 * kMaxPacketSize;
/// Leaves room for segments behind a packet that was read just below the limit.
constexpr size_t kBufferSize = kReadLimit + 3 * kMaxPacketSize;

class TapPort final : public Port {
 public:
  TapPort(std::string interface, common::FileDescriptor device, bool is_created)
      : interface_(std::move(interface)), device_(std::move(device)), is_created_(is_created) {
    if (!is_deleted()) {
      follow_device();
    }
  }

  void start(Poller& poller, DeviceCallbacks callbacks) override {
    watch_.add_descriptor(poller, device_.get(), Poller::Trigger::kLevel, callbacks.on_readable);
    is_started_ = true;
  }
  void stop() override {
    is_started_ = false;
    watch_.clear();
  }
  bool enable_notifications() override {
    watch_.arm();
    return !segmenter_;
  }
  void disable_notifications() override { watch_.disarm(); }
  void remove_endpoint() override {
    if (is_created_) {
      ::ioctl(device_.get(), TUNSETPERSIST, 0);
    }
  }

  ExportedDevice export_device() const override;
  uint64_t get_generation() const override { return fragments_.get_generation(); }
  void import_fragments(const state::TapPort& state) {
    fragments_.import_fragments(state, std::chrono::steady_clock::now());
  }
  std::string export_position() const override;
  void import_position(const std::string& position) override;
  std::vector<DeviceCounter> get_counters() const override {
    return {{"drop_invalid_frame", invalid_count_},
            {"drop_host_frame", host_frame_count_},
            {"drop_write_failed", write_failure_count_},
            {"drop_incomplete_datagram", fragments_.get_drop_count()}};
  }
  DeviceHealth check_health() override;

  size_t receive(std::span<wire::Bytes> frames) override;
  void release() override {}
  std::optional<wire::Bytes> peek_aggregate() override;
  void return_aggregate() override {
    // The caller learns from the classifier whether the packet was sent.
    std::ignore = ::write(device_.get(), segmented_packet_.data(), segmented_packet_.size());
  }
  void pop_aggregate() override { segmenter_.reset(); }
  size_t send(std::span<const wire::Bytes> frames) override {
    return send_with_timeout(frames, std::chrono::nanoseconds::max());
  }
  size_t send_with_timeout(std::span<const wire::Bytes> frames,
                           std::chrono::nanoseconds timeout) override;
  datapath::Discards take_output_discards() override {
    datapath::Discards discards = discards_.take_discards();
    fragments_.take_discards(discards);
    return discards;
  }
  uint64_t take_input_discard_count() override { return std::exchange(untaken_invalid_count_, 0); }
  datapath::GuestState get_guest_state() const override { return datapath::GuestState::kUnknown; }
  std::string get_interface_name() const override {
    ifreq request = {};
    return ::ioctl(device_.get(), TUNGETIFF, &request) == 0 ? request.ifr_name : "";
  }
  void set_guest_queues(const std::weak_ptr<const tap::GuestQueues>& queues) override {
    const std::scoped_lock lock(guest_queues_mutex_);
    guest_queues_ = queues;
    are_guest_queues_known_ = true;
  }
  std::vector<datapath::OwnedFrame> take_unread_frames() override {
    const std::scoped_lock lock(guest_queues_mutex_);
    const auto queues = guest_queues_.lock();
    return queues ? queues->read_frames(invalid_count_) : std::vector<datapath::OwnedFrame>();
  }
  bool has_frames_in_shaper() override {
    const std::scoped_lock lock(guest_queues_mutex_);
    const auto queues = guest_queues_.lock();
    // A new process forwards before its control thread has examined the guests' ports.
    return are_guest_queues_known_ ? queues && queues->has_frames_in_shaper() : bridge != nullptr;
  }

 private:
  bool is_deleted() const {
    ifreq request = {};
    return ::ioctl(device_.get(), TUNGETIFF, &request) < 0 && errno == EBADFD;
  }
  void follow_device() {
    isolation_.isolate_device(device_.get());
    fragments_.set_reassembly(isolation_.needs_reassembly());
  }
  /// Returns the packet, which is empty if the device has none.
  wire::MutableBytes read_packet(uint8_t* output);
  /// Returns the frame, or nothing if the packet is invalid or has become `segmenter_`'s.
  wire::Bytes accept_packet(wire::MutableBytes packet);
  /// Each returns the number of frames that it has consumed, which is 0 if the device takes none
  /// now.
  size_t write_packet(std::span<const wire::Bytes> frames);
  size_t send_multicast_fragment(wire::Bytes frame);

  std::string interface_;
  common::FileDescriptor device_;
  bool is_created_;
  tap::StackIsolation isolation_;
  tap::FragmentBuffer fragments_;
  tap::RelayOrder relay_order_;
  std::atomic<bool> is_started_ = false;
  InputWatch watch_;
  Mapping buffer_ = map_private_memory(kBufferSize);

  /// Set while `segmented_packet_`, which lies in `buffer_`, has segments left.
  std::optional<offload::Segmenter> segmenter_;
  wire::Bytes segmented_packet_;
  size_t segment_index_ = 0;
  /// What peek_aggregate() has read instead of an aggregate. It lies at the start of `buffer_`.
  wire::Bytes peeked_frame_;
  /// The next receive() leaves a new aggregate to the following peek_aggregate().
  bool has_peeked_ = false;

  std::mutex guest_queues_mutex_;
  std::weak_ptr<const tap::GuestQueues> guest_queues_;
  bool are_guest_queues_known_ = false;

  uint64_t invalid_count_ = 0;
  uint64_t host_frame_count_ = 0;
  std::atomic<uint64_t> write_failure_count_ = 0;
  uint64_t untaken_invalid_count_ = 0;
  datapath::DiscardCounter discards_;
};

size_t TapPort::receive(std::span<wire::Bytes> frames) {
  size_t offset = segmenter_ ? std::to_address(segmented_packet_.end()) - buffer_.get() : 0;
  size_t count = 0;
  if (!peeked_frame_.empty()) {
    offset = std::to_address(peeked_frame_.end()) - buffer_.get();
    frames[count++] = std::exchange(peeked_frame_, {});
  }
  const bool stops_at_aggregate = std::exchange(has_peeked_, false);
  for (size_t read_count = 0; count < frames.size();) {
    uint8_t* output = buffer_.get() + offset;
    if (stops_at_aggregate && count != 0 && segmenter_ && segment_index_ == 0) {
      break;
    }
    if (segmenter_ && offset + kMaxPacketSize <= kBufferSize) {
      const size_t size = segmenter_->write_segment(segment_index_++, output);
      frames[count++] = {output, size};
      offset += size;
      if (segment_index_ == segmenter_->get_segment_count()) {
        segmenter_.reset();
      }
      continue;
    }
    if (segmenter_ || offset >= kReadLimit || read_count++ == frames.size()) {
      break;
    }
    const wire::MutableBytes packet = read_packet(output);
    if (packet.empty()) {
      break;
    }
    offset += packet.size();
    if (const wire::Bytes frame = accept_packet(packet); !frame.empty()) {
      frames[count++] = frame;
    }
  }
  return count;
}

std::optional<wire::Bytes> TapPort::peek_aggregate() {
  has_peeked_ = true;
  if (!segmenter_) {
    const wire::MutableBytes packet = read_packet(buffer_.get());
    if (packet.empty()) {
      return std::nullopt;
    }
    peeked_frame_ = accept_packet(packet);
  }
  return segmenter_ && segment_index_ == 0 ? segmented_packet_.subspan(sizeof(OffloadHeader))
                                           : wire::Bytes();
}

wire::MutableBytes TapPort::read_packet(uint8_t* output) {
  const ssize_t size = ::read(device_.get(), output, kMaxPacketSize);
  if (size < 0 && errno == EBADFD) {
    watch_.clear();  // The interface was deleted, and the descriptor would stay ready forever.
  }
  if (size <= 0) {
    return {};
  }
  watch_.count_packets(1);
  return {output, output + size};
}

wire::Bytes TapPort::accept_packet(wire::MutableBytes packet) {
  OffloadHeader header;
  if (packet.size() >= sizeof(header) + wire::kEthernetHeaderSize &&
      packet.size() < kMaxPacketSize) {
    std::memcpy(&header, packet.data(), sizeof(header));
    const wire::MutableBytes frame = packet.subspan(sizeof(header));
    // A gateway may use any source address, so the host's frame would pass as its guest's.
    if (const uint64_t mac = isolation_.get_host_mac();
        mac != 0 && wire::load_mac(&frame[6]) == mac) {
      ++host_frame_count_;
      return {};
    }
    if (header.segmentation_type != offload::kSegmentationNone) {
      segmenter_ = offload::Segmenter::parse_packet(header, frame);
      segmented_packet_ = packet;
      segment_index_ = 0;
    } else if (offload::complete_checksum(header, frame)) {
      return frame;
    }
  }
  if (!segmenter_) {
    ++invalid_count_;
    ++untaken_invalid_count_;
  }
  return {};
}

size_t TapPort::send_with_timeout(std::span<const wire::Bytes> frames,
                                  std::chrono::nanoseconds timeout) {
  const auto start_time = std::chrono::steady_clock::now();
  size_t sent_count = 0;
  while (is_started_ && sent_count < frames.size()) {
    const auto batch =
        frames.subspan(sent_count, std::min(frames.size() - sent_count, datapath::kBatchSize));
    const size_t count = tap::FragmentBuffer::is_multicast_fragment(batch[0])
                             ? send_multicast_fragment(batch[0])
                             : write_packet(batch);
    if (count == 0) {
      break;
    }
    sent_count += count;
    if (std::chrono::steady_clock::now() - start_time >= timeout) {
      break;
    }
  }
  return sent_count;
}

size_t TapPort::send_multicast_fragment(wire::Bytes frame) {
  const auto write_frame = [this](wire::Bytes bytes) { return write_packet({&bytes, 1}) != 0; };
  // A relay has no macvlan device, and another namespace's queues are the guest's own.
  if (bridge == nullptr && isolation_.is_in_host_namespace()) {
    return fragments_.add_fragment(frame, std::chrono::steady_clock::now(), write_frame) ? 1 : 0;
  }
  fragments_.flush_fragments(write_frame);
  return write_packet({&frame, 1});
}

size_t TapPort::write_packet(std::span<const wire::Bytes> frames) {
  offload::CoalescedPacket packet;
  const size_t count = offload::coalesce_frames(frames, packet);
  if (count == 1) {
    packet.offload = {};
  }
  std::array<iovec, 2 + datapath::kBatchSize> vectors;
  vectors[0] = {&packet.offload, sizeof(packet.offload)};
  vectors[1] = {packet.headers.data(), packet.offload.header_size};
  for (size_t index = 0; index < count; ++index) {
    const wire::Bytes payload = frames[index].subspan(packet.offload.header_size);
    vectors[2 + index] = {const_cast<uint8_t*>(payload.data()), payload.size()};
  }
  const auto relay_write =
      bridge ? relay_order_.begin_write(*bridge, ::sched_getcpu()) : std::nullopt;
  if (bridge && !relay_write) {
    return 0;
  }
  if (::writev(device_.get(), vectors.data(), 2 + count) < 0) {
    if (errno == EAGAIN || errno == EIO) {
      return 0;  // EIO means that the interface is down.
    }
    write_failure_count_ += count;
    for (const wire::Bytes frame : frames.first(count)) {
      discards_.add_frame(frame.size());
    }
  } else if (relay_write) {
    relay_order_.finish_write(*bridge, *relay_write);
  }
  return count;
}

DeviceHealth TapPort::check_health() {
  if (is_deleted()) {
    // Whoever created a foreign device creates it again, which would fail if the port were faster.
    return {"TAP device " + interface_ + " was deleted",
            is_created_ || ::if_nametoindex(interface_.c_str()) != 0};
  }
  try {
    follow_device();
    fragments_.remove_expired_datagrams(std::chrono::steady_clock::now());
    return {};
  } catch (const std::runtime_error& error) {
    return {error.what()};
  }
}

ExportedDevice TapPort::export_device() const {
  ExportWriter writer;
  state::TapPort& state = *writer.get_state().mutable_tap_port();
  state.set_interface(interface_);
  state.set_device(writer.add_descriptor(device_));
  state.set_created(is_created_);
  fragments_.export_fragments(state);
  return writer.finish_export();
}

std::string TapPort::export_position() const {
  state::TapPosition position;
  if (segmenter_) {
    position.set_packet(segmented_packet_.data(), segmented_packet_.size());
    position.set_segment_index(segment_index_);
  }
  return position.SerializeAsString();
}

void TapPort::import_position(const std::string& position) {
  segmenter_.reset();
  if (position.empty()) {
    return;
  }
  state::TapPosition state;
  if (state.ParseFromString(position) && state.packet().size() < kMaxPacketSize) {
    std::ranges::copy(state.packet(), buffer_.get());
    accept_packet({buffer_.get(), state.packet().size()});
  }
  if (!segmenter_ || state.segment_index() >= segmenter_->get_segment_count()) {
    segmenter_.reset();
    throw std::runtime_error("the exported position of TAP port " + interface_ + " is malformed");
  }
  segment_index_ = state.segment_index();
}

}  // namespace

std::unique_ptr<Port> create_tap_port(const std::string& interface) {
  return create_tap_port(interface, tap::open_device(interface));
}

std::unique_ptr<Port> create_tap_port(const std::string& interface, tap::OpenDevice device) {
  return std::make_unique<TapPort>(interface, std::move(device.descriptor), device.is_created);
}

std::unique_ptr<Port> import_tap_port(ExportedDevice exported) {
  ExportReader reader(std::move(exported), state::Device::kTapPort);
  const state::TapPort& state = reader.get_state().tap_port();
  auto port = std::make_unique<TapPort>(state.interface(), reader.take_descriptor(state.device()),
                                        state.created());
  port->import_fragments(state);
  return port;
}

}  // namespace overlay::io
