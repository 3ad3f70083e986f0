#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "datapath/engine_time.h"
#include "datapath/frame_observer.h"
#include "datapath/hold_pool.h"
#include "datapath/rate_limiter.h"
#include "datapath/too_big_signal.h"
#include "datapath/vm_counters.h"

namespace overlay::datapath {

/// The frames from one guest, in order. It counts them, applies the VM's limits, and fragments or
/// refuses those over wire::kMaxFrameSize.
///
/// The caller may consume only a prefix of a batch. The rest is copied, and the next read returns
/// it, as if it had stayed in the guest's ring.
///
/// The limits apply to when the guest sent a frame, which is any time since its ring was last known
/// to be empty. A worker that reads late therefore does not turn a steady stream into a burst.
class GuestInput {
 public:
  GuestInput(EngineTime& time, Counters& engine_counters, VmKey vm, VmCounters& counters)
      : time_(time),
        engine_counters_(engine_counters),
        vm_(vm),
        counters_(counters),
        empty_at_(time.now - kMaxHoldTime),
        checkpoint_time_(empty_at_) {}

  /// Limits of 0 mean none.
  void set_limits(uint64_t max_bits_per_second, uint32_t max_broadcasts_per_second);
  bool has_limits() const { return byte_limiter_.is_enabled() || broadcast_limiter_.is_enabled(); }
  const RateLimiter& get_byte_limiter() const { return byte_limiter_; }
  /// The bytes that the limits have admitted.
  uint64_t get_admitted_byte_count() const { return admitted_byte_count_; }
  /// For the bytes that a classifier has sent in place of the worker.
  void charge_bytes(uint64_t byte_count) {
    if (byte_count != 0) {
      byte_limiter_.consume(static_cast<double>(byte_count), time_.now);
    }
  }
  /// The worker does not poll an idle port. By now it would have read a frame from before `time`.
  void confirm_idle(protocol::Time time);
  /// True if the limits need another read_batch(), because only an empty one proves the port idle.
  bool needs_read() const { return has_limits() && ring_state_ == RingState::kNotEmpty; }

  struct Batch {
    /// 0 if the guest has sent nothing. It includes dropped frames, which `frames` does not.
    size_t read_count = 0;
    std::span<const wire::Bytes> frames;
    /// For the frames that were too big. Their source addresses have not been checked.
    std::vector<TooBigSignal> too_big_signals = {};
  };
  /// The frames are a prefix of `buffer`. `observer` may be null.
  Batch read_batch(Port& device, std::span<wire::Bytes> buffer, FrameObserver* observer);
  /// Follows every read_batch() with a `read_count`, once its frames are no longer used.
  void finish_batch(Port& device, const Batch& batch, size_t consumed_count);

  const std::deque<std::vector<uint8_t>>& get_unsent_frames() const { return unsent_frames_; }
  void add_unsent_frame(wire::Bytes frame) {
    unsent_frames_.emplace_back(frame.begin(), frame.end());
  }
  void drop_unsent_frames();

 private:
  /// The result of the last read. It is kUnknown while a detached guest may have unread frames.
  enum class RingState : uint8_t { kUnknown, kEmpty, kNotEmpty };

  std::span<const wire::Bytes> peek_unsent_frames(std::span<wire::Bytes> buffer) const;
  std::span<wire::Bytes> apply_limits(std::span<wire::Bytes> frames);
  /// Makes `frames` the unsent ones, and returns signals for those that are too big instead.
  std::vector<TooBigSignal> split_oversize_frames(std::span<const wire::Bytes> frames);

  EngineTime& time_;
  Counters& engine_counters_;
  VmKey vm_;
  VmCounters& counters_;
  bool is_batch_in_device_ = false;
  std::deque<std::vector<uint8_t>> unsent_frames_;
  RingState ring_state_ = RingState::kUnknown;
  /// No unread frame is older. The first ones may have waited for a restart.
  protocol::Time empty_at_;
  /// The frames that have been read since `checkpoint_time_`.
  size_t checkpoint_frame_count_ = 0;
  protocol::Time checkpoint_time_;
  uint64_t admitted_byte_count_ = 0;
  RateLimiter byte_limiter_;
  RateLimiter broadcast_limiter_;
};

}  // namespace overlay::datapath
