#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "protocol/time.h"

namespace overlay::datapath {

/// A token bucket that starts full.
class RateLimiter {
 public:
  /// The bucket holds what the rate yields in this time.
  static constexpr std::chrono::duration<double> kBurstDuration = std::chrono::milliseconds(100);

  /// `rate` is in units per second, and 0 removes the limit. The bucket holds at least `min_burst`
  /// units. It keeps its content, so that repeating a call grants nothing.
  void set_rate(double rate, double min_burst) {
    rate_ = rate;
    capacity_ = std::max(rate * kBurstDuration.count(), min_burst);
  }
  bool is_enabled() const { return rate_ != 0; }
  double get_rate() const { return rate_; }
  double get_capacity() const { return capacity_; }
  /// The bucket's content at get_update_time().
  double get_tokens() const { return tokens_; }
  protocol::Time get_update_time() const { return updated_at_; }

  /// Takes what another limiter has admitted up to `now`, as far as the bucket holds it.
  void consume(double amount, protocol::Time now) {
    const std::chrono::duration<double> elapsed = now - std::exchange(updated_at_, now);
    tokens_ = std::clamp(tokens_ + rate_ * elapsed.count() - amount, 0.0, capacity_);
  }

  /// Returns false, and takes nothing, if the bucket holds less than `amount`. The caller may be
  /// `max_delay` late, so the bucket also keeps what the rate has yielded in that time.
  bool try_consume(double amount, protocol::Time now, std::chrono::duration<double> max_delay) {
    if (!is_enabled()) {
      return true;
    }
    const std::chrono::duration<double> elapsed = now - std::exchange(updated_at_, now);
    tokens_ = std::min(capacity_ + rate_ * max_delay.count(), tokens_ + rate_ * elapsed.count());
    if (tokens_ < amount) {
      return false;
    }
    tokens_ -= amount;
    return true;
  }

 private:
  double rate_ = 0;
  double capacity_ = 0;
  double tokens_ = 0;
  protocol::Time updated_at_ = protocol::kDistantPast;
};

}  // namespace overlay::datapath
