// The classifier of an adopted host numbers the intervals in which no peer has changed between its
// kernel's source ports and overlayd's. It writes that arrival phase into the reserved bits of each
// VXLAN header's first word. The bits never leave the host.
#pragma once

#include <cstdint>

namespace overlay::wire {

inline constexpr uint32_t kArrivalPhaseMask = 0xFFFFFF;
/// The phase of a packet that has not passed the classifier.
inline constexpr uint32_t kNoArrivalPhase = 0;

/// Keeps 23 bits of `change_count`.
constexpr uint32_t make_arrival_phase(uint32_t change_count) {
  return (change_count | 0x800000) & kArrivalPhaseMask;
}

/// Increases with `phase`, for phases within 2^22 of `reference`.
constexpr int32_t get_arrival_rank(uint32_t phase, uint32_t reference) {
  return static_cast<int32_t>((phase - reference) << 9);
}

}  // namespace overlay::wire
