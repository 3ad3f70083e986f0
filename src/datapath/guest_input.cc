#include "datapath/guest_input.h"

#include <algorithm>

#include "wire/inner_frame.h"

namespace overlay::datapath {
namespace {

/// The largest virtio ring.
constexpr size_t kMaxRingSize = 32768;

/// Returns `frame` as the guest has sent it.
OwnedFrame copy_without_annotation(wire::Bytes frame, BridgePort& bridge) {
  OwnedFrame copy(frame.begin(), frame.end());
  if (wire::is_multicast(wire::load_mac(&copy[6]))) {
    wire::store_mac(&copy[6], bridge.get_source(copy));
  }
  return copy;
}

}  // namespace

void GuestInput::set_limits(uint64_t max_bits_per_second, uint32_t max_broadcasts_per_second) {
  if (!has_limits() && counters_[kVmSentFrames] != 0) {
    ring_state_ = RingState::kEmpty;
    empty_at_ = time_.now;
  }
  // The segments of two TCP packets with segmentation offload fit the bucket at any rate.
  byte_limiter_.set_rate(static_cast<double>(max_bits_per_second) / 8, 2 * kMaxGuestFrameSize);
  constexpr double kMinBroadcastBurst = 16;
  broadcast_limiter_.set_rate(max_broadcasts_per_second, kMinBroadcastBurst);
}

void GuestInput::confirm_idle(protocol::Time time) {
  if (ring_state_ != RingState::kNotEmpty) {
    empty_at_ = std::max(empty_at_, ring_state_ == RingState::kEmpty ? time : time - kMaxHoldTime);
  }
}

GuestInput::Batch GuestInput::read_batch(Port& device, std::span<wire::Bytes> buffer,
                                         FrameObserver* observer) {
  is_batch_in_device_ = unsent_frames_.empty();
  if (!is_batch_in_device_) [[unlikely]] {
    time_.update_time();
    const std::span<const wire::Bytes> frames = peek_unsent_frames(buffer);
    return {frames.size(), frames};
  }
  const size_t read_count = device.receive(buffer);
  if (const uint64_t discard_count = device.take_input_discard_count()) [[unlikely]] {
    counters_[kVmSentFrames] += discard_count;
    counters_[kVmSentDrops] += discard_count;
  }
  if (read_count == 0) {
    // A guest that reconnects brings its ring.
    if (ring_state_ == RingState::kEmpty || device.get_guest_state() != GuestState::kDetached) {
      ring_state_ = RingState::kEmpty;
      empty_at_ = time_.now;
    } else {
      ring_state_ = RingState::kUnknown;
    }
    return {};
  }
  ring_state_ = RingState::kNotEmpty;
  time_.update_time();
  std::span<wire::Bytes> frames = buffer.first(read_count);
  size_t byte_count = 0;
  size_t max_size = 0;
  for (const wire::Bytes frame : frames) {
    byte_count += frame.size();
    max_size = std::max(max_size, frame.size());
  }
  counters_[kVmSentFrames] += read_count;
  counters_[kVmSentBytes] += byte_count;
  if (observer != nullptr && device.bridge) [[unlikely]] {
    for (const wire::Bytes frame : frames) {
      observer->on_frames(std::array{wire::Bytes(copy_without_annotation(frame, *device.bridge))});
    }
  } else if (observer != nullptr) [[unlikely]] {
    observer->on_frames(frames);
  }
  if (has_limits()) [[unlikely]] {
    frames = apply_limits(frames);
  }
  if (max_size <= wire::kMaxFrameSize) [[likely]] {
    return {read_count, frames};
  }
  std::vector<TooBigSignal> signals = split_oversize_frames(frames);
  if (device.bridge) {
    for (TooBigSignal& signal : signals) {
      signal.headers = copy_without_annotation(signal.headers, *device.bridge);
    }
  }
  device.release();
  is_batch_in_device_ = false;
  return {read_count, peek_unsent_frames(buffer), std::move(signals)};
}

void GuestInput::finish_batch(Port& device, const Batch& batch, size_t consumed_count) {
  if (!is_batch_in_device_) [[unlikely]] {
    unsent_frames_.erase(unsent_frames_.begin(),
                         unsent_frames_.begin() + static_cast<ptrdiff_t>(consumed_count));
    return;
  }
  for (const wire::Bytes frame : batch.frames.subspan(consumed_count)) {
    add_unsent_frame(frame);
  }
  device.release();
}

void GuestInput::drop_unsent_frames() {
  engine_counters_[kDropUnknownSource] += unsent_frames_.size();
  counters_[kVmSentDrops] += unsent_frames_.size();
  unsent_frames_.clear();
}

std::span<const wire::Bytes> GuestInput::peek_unsent_frames(std::span<wire::Bytes> buffer) const {
  const size_t count = std::min(buffer.size(), unsent_frames_.size());
  std::copy_n(unsent_frames_.begin(), count, buffer.begin());
  return buffer.first(count);
}

std::span<wire::Bytes> GuestInput::apply_limits(std::span<wire::Bytes> frames) {
  checkpoint_frame_count_ += frames.size();
  if (checkpoint_frame_count_ > kMaxRingSize) {
    checkpoint_frame_count_ = 0;
    empty_at_ = std::max(empty_at_, std::exchange(checkpoint_time_, time_.now));
  }
  const protocol::Duration age = time_.now - empty_at_;
  const protocol::Duration max_delay =
      age > RateLimiter::kBurstDuration ? age : protocol::Duration{};
  const auto exceeds_limit = [&](wire::Bytes frame) {
    const bool is_broadcast = frame.size() >= wire::kEthernetHeaderSize &&
                              wire::is_multicast(wire::load_mac(frame.data()));
    const bool is_dropped =
        (is_broadcast && !broadcast_limiter_.try_consume(1, time_.now, max_delay)) ||
        !byte_limiter_.try_consume(static_cast<double>(frame.size()), time_.now, max_delay);
    admitted_byte_count_ += is_dropped ? 0 : frame.size();
    return is_dropped;
  };
  const size_t drop_count =
      frames.end() - std::remove_if(frames.begin(), frames.end(), exceeds_limit);
  engine_counters_[kDropLimit] += drop_count;
  counters_[kVmSentDrops] += drop_count;
  counters_[kVmLimitDrops] += drop_count;
  return frames.first(frames.size() - drop_count);
}

std::vector<TooBigSignal> GuestInput::split_oversize_frames(std::span<const wire::Bytes> frames) {
  std::vector<TooBigSignal> signals;
  for (const wire::Bytes frame : frames) {
    if (frame.size() <= wire::kMaxFrameSize) {
      add_unsent_frame(frame);
    } else if (wire::is_fragmentable(frame)) {
      ++engine_counters_[kFragmented];
      wire::fragment_ipv4(frame, wire::kMaxFrameSize,
                          [&](wire::Bytes fragment) { add_unsent_frame(fragment); });
    } else {
      signals.push_back({.vni = vm_.vni,
                         .headers = {frame.begin(), frame.begin() + wire::kMaxTooBigReplySize},
                         .frame_size = static_cast<uint32_t>(frame.size()),
                         .max_frame_size = wire::kMaxFrameSize});
    }
  }
  return signals;
}

}  // namespace overlay::datapath
