// The old host of a VM move marks each frame that it passes to the new one with the host that the
// frame came from. Only overlayd hosts that announce support exchange such frames.
//
// As in a directed copy, the group bit of the source MAC is set. The VM's MAC is replaced with an
// alias that holds the mark and a digest of that MAC, so the frame does not grow.
#pragma once

#include "wire/directed_copy.h"

namespace overlay::wire {

using RelayMark = uint16_t;

inline constexpr RelayMark kNoRelayMark = 0;
/// The frame's source runs on the old host, so the frame has not been relayed.
inline constexpr RelayMark kLocalSourceMark = 1;
inline constexpr RelayMark kMaxRelayMark = 0x3FFF;

/// Two hosts share a mark only if their addresses differ by a multiple of 16,381.
constexpr RelayMark get_origin_mark(Ipv4Address origin) { return 2 + origin % 16381; }

constexpr bool is_origin_mark(RelayMark mark) { return mark > kLocalSourceMark; }

/// Differs for any two MACs that share their first two bytes.
constexpr uint32_t hash_mac(MacAddress mac) { return mac ^ (mac >> 32) * 0x9E3779B1; }

struct RelayAlias {
  static constexpr RelayAlias from_mac(MacAddress mac) {
    return {.vm_digest = static_cast<uint32_t>(mac),
            .mark = static_cast<RelayMark>((mac >> 42) << 8 | (mac >> 32 & 0xFF)),
            .is_unicast = (mac >> 41 & 1) != 0};
  }

  /// The group bit stays clear.
  constexpr MacAddress to_mac() const {
    return MacAddress{mark} >> 8 << 42 | MacAddress{is_unicast} << 41 |
           (MacAddress{mark} & 0xFF) << 32 | vm_digest;
  }

  uint32_t vm_digest;
  RelayMark mark;
  /// Otherwise the frame is a directed copy.
  bool is_unicast;
};

}  // namespace overlay::wire
