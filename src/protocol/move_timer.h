#pragma once

#include <algorithm>

#include "protocol/time.h"

namespace overlay::protocol {

/// The only timeout of a move. After this much silence, what the silent host still has is given up.
inline constexpr Duration kMoveTimeout = std::chrono::seconds(4);

/// Paces the retransmissions of one request. It counts only the intervals that it has scheduled, so
/// a pause of this host is not taken for another's silence.
class MoveTimer {
 public:
  static constexpr Duration kMinInterval = std::chrono::milliseconds(10);

  /// `waited` is the silence that an earlier process has counted.
  explicit MoveTimer(Duration waited = {}) : waited_(waited) {}

  /// Returns true, and schedules the next one, if a transmission is due. A request that is repeated
  /// for each of a network's `vm_count` VMs is slowed down, so that their total rate is bounded.
  bool poll(Time now, size_t vm_count = 0) {
    if (now < deadline_) {
      return false;
    }
    attempt_ += interval_ != Duration{} ? 1 : 0;
    waited_ += interval_;
    interval_ = attempt_ > kMaxBusyAttempt
                    ? kIdleInterval
                    : std::clamp<Duration>(attempt_ * kMinInterval / 4, kMinInterval, kMaxInterval);
    interval_ = std::min<Duration>(interval_ * (1 + vm_count / kVmCountPerStep), kMoveTimeout / 4);
    deadline_ = now + interval_;
    return true;
  }

  void on_answer() {
    waited_ = {};
    attempt_ = 0;
  }

  bool has_timed_out() const { return waited_ >= kMoveTimeout; }
  Duration get_waited() const { return waited_; }
  Time get_deadline() const { return deadline_; }
  /// The number of retransmissions since the last answer.
  unsigned get_attempt() const { return attempt_; }

 private:
  static constexpr size_t kVmCountPerStep = 32;
  static constexpr Duration kMaxInterval = std::chrono::milliseconds(40);
  static constexpr unsigned kMaxBusyAttempt = 2 * kMoveTimeout / kMaxInterval;
  static constexpr Duration kIdleInterval = std::chrono::milliseconds(200);

  Time deadline_ = kDistantPast;
  Duration interval_{};
  Duration waited_;
  unsigned attempt_ = 0;
};

}  // namespace overlay::protocol
