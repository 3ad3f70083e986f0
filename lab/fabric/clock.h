#pragma once

#include <chrono>
#include <cstdint>
#include <limits>

namespace overlay::fabric {

inline constexpr int64_t kMicrosecond = 1'000;
inline constexpr int64_t kMillisecond = 1'000'000;
inline constexpr int64_t kSecond = 1'000'000'000;
inline constexpr int64_t kNever = std::numeric_limits<int64_t>::max();

/// Reads CLOCK_MONOTONIC.
inline int64_t get_time_ns() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

}  // namespace overlay::fabric
