#pragma once

#include "protocol/time.h"

namespace overlay::protocol {

/// The only timeout of a move. After this much silence, what the silent host still has is given up.
/// It covers an outage of 4 s, and the half second in which the hosts then hear each other again.
inline constexpr Duration kMoveTimeout = std::chrono::milliseconds(4500);

/// Paces the retransmissions of one request. It counts only the intervals that it has scheduled, so
/// a pause of this host is not taken for another's silence.
class MoveTimer {
 public:
  /// `waited` is the time that the process before a handover has counted.
  explicit MoveTimer(Duration waited = {}) : waited_(waited) {}

  /// Returns true if a transmission is due. A request that is pending for each of
  /// `vm_count` VMs is slowed down, so that their total rate is bounded.
  bool poll(Time now, size_t vm_count = 0) {
    const Time deadline = get_deadline(vm_count);
    if (now < deadline) {
      return false;
    }
    waited_ += poll_count_++ != 0 ? deadline - polled_at_ : Duration{};
    polled_at_ = now;
    return true;
  }

  /// A new request was sent at `now`. Its retransmissions back off afresh, and the wait continues.
  void reset_backoff(Time now) {
    waited_ += std::min(now, get_deadline()) - polled_at_;
    polled_at_ = now;
    poll_count_ = 1;
  }

  /// An answer has come, so the next transmission is a first one, due after an interval. A
  /// replayed answer proves nothing about the time since its request, which is `age` old.
  void restart(Time now, Duration age = {}) {
    polled_at_ = now;
    waited_ = std::clamp(age, Duration{}, waited_);
    poll_count_ = 0;
  }

  Time get_deadline(size_t vm_count = 0) const {
    const Duration interval =
        waited_ > 2 * kMoveTimeout
            ? kIdleInterval
            : kMinInterval * (1 << std::min(get_attempt(), kMaxDoublingCount));
    return polled_at_ + std::clamp<Duration>(vm_count * kIntervalPerVm, interval, kMaxInterval);
  }
  Duration get_waited() const { return waited_; }
  /// The number of retransmissions since the last answer.
  unsigned get_attempt() const { return std::max(poll_count_, 1U) - 1; }

 private:
  static constexpr Duration kIntervalPerVm = std::chrono::microseconds(400);
  static constexpr Duration kMinInterval = std::chrono::milliseconds(10);
  static constexpr Duration kMaxInterval = std::chrono::milliseconds(500);
  static constexpr unsigned kMaxDoublingCount = 2;
  static constexpr Duration kIdleInterval = std::chrono::milliseconds(200);

  Time polled_at_ = kDistantPast;
  Duration waited_;
  unsigned poll_count_ = 0;
};

}  // namespace overlay::protocol
