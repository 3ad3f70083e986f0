#pragma once

#include <algorithm>
#include <chrono>

namespace overlay::protocol {

using Duration = std::chrono::nanoseconds;
/// A reading of the machine's monotonic clock. It stays valid across a handover.
using Time = std::chrono::time_point<std::chrono::steady_clock, Duration>;

inline constexpr Time kNever = Time::max();
/// Earlier than any clock reading, and safe to add durations to or subtract from a reading.
inline constexpr Time kDistantPast = Time(Duration::min() / 4);

constexpr void advance_time(Time& time, Time candidate) { time = std::max(time, candidate); }

inline constexpr Duration kLeaseDuration = std::chrono::seconds(3);
inline constexpr Duration kMaxPacketLifetime = std::chrono::seconds(2);

/// Lengthens a wait so that it holds between two clocks that each drift by under 1%.
constexpr Duration add_drift_margin(Duration duration) { return duration + duration * 21 / 1000; }

/// The latest local time at which an event can have happened that a peer has called `age` old.
constexpr Time get_latest_time(Duration age, Time now) { return now - (age - age / 32); }

/// After this long, no frame that was sent before a fence is still in the underlay.
inline constexpr Duration kFenceDuration = add_drift_margin(kMaxPacketLifetime);

/// After this long without a grant, no frame sent under a lease is still in the underlay.
inline constexpr Duration kFormatCloseDelay = add_drift_margin(kLeaseDuration + kMaxPacketLifetime);

}  // namespace overlay::protocol
