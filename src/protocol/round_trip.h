#pragma once

#include <algorithm>

#include "protocol/time.h"

namespace overlay::protocol {

/// A smoothed round-trip time and the retransmission timeout derived from it, as in RFC 6298.
class RoundTripEstimator {
 public:
  /// Late replies still count, so the timeout need not exceed the round-trip time. This cap bounds
  /// how long a restarted peer goes unnoticed.
  static constexpr Duration kMaxTimeout = std::chrono::milliseconds(200);

  void add_sample(Duration sample) {
    sample = std::min(sample, kMaxTimeout);
    if (smoothed_ == Duration{}) {
      smoothed_ = sample;
      variation_ = sample / 2;
      return;
    }
    variation_ += (std::chrono::abs(smoothed_ - sample) - variation_) / 4;
    smoothed_ += (sample - smoothed_) / 8;
  }

  Duration get_smoothed() const { return smoothed_; }

  Duration get_timeout(unsigned miss_count) const {
    const Duration base = smoothed_ == Duration{}
                              ? kInitialTimeout
                              : std::max(kMinTimeout, smoothed_ + 4 * variation_);
    return std::min(base * (1 << std::min(miss_count, 8U)), kMaxTimeout);
  }

 private:
  static constexpr Duration kMinTimeout = std::chrono::milliseconds(10);
  static constexpr Duration kInitialTimeout = std::chrono::milliseconds(25);

  Duration smoothed_{};
  Duration variation_{};
};

}  // namespace overlay::protocol
