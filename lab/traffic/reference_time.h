#pragma once

#include <chrono>
#include <cstdint>
#include <limits>

namespace overlay::traffic {

/// A duration, or a point in reference time.
using Nanoseconds = int64_t;

inline constexpr Nanoseconds kMicrosecond = 1000;
inline constexpr Nanoseconds kMillisecond = 1000 * kMicrosecond;
inline constexpr Nanoseconds kSecond = 1000 * kMillisecond;
/// Far enough from the limit that margins can be added to it.
inline constexpr Nanoseconds kNever = std::numeric_limits<Nanoseconds>::max() / 4;

/// The monotonic clock of the run's reference machine, as this machine estimates it.
class ReferenceClock {
 public:
  explicit ReferenceClock(Nanoseconds offset) : offset_(offset) {}
  Nanoseconds now() const {
    return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count() +
           offset_;
  }

 private:
  Nanoseconds offset_;
};

}  // namespace overlay::traffic
