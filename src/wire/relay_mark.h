// The old host of a VM move marks each frame that it passes to the new one with the host that the
// frame came from. The mark takes 14 bits that are reserved in both tunnel headers, so the frame
// does not grow and a receiver that does not know the mark ignores it. It is never sent to a stock
// host, because Linux drops VXLAN packets with reserved bits.
#pragma once

#include "wire/bytes.h"

namespace overlay::wire {

using RelayMark = uint16_t;

inline constexpr RelayMark kNoRelayMark = 0;
/// The frame's source runs on the old host, so the frame has not been relayed.
inline constexpr RelayMark kLocalSourceMark = 1;
inline constexpr RelayMark kMaxRelayMark = 0x3FFF;

/// Two hosts share a mark only if their addresses differ by a multiple of 16,381.
constexpr RelayMark get_origin_mark(Ipv4Address origin) { return 2 + origin % 16381; }

constexpr bool is_origin_mark(RelayMark mark) { return mark > kLocalSourceMark; }

/// `header` is a VXLAN or Geneve header.
inline RelayMark load_relay_mark(const uint8_t* header) {
  return (header[1] << 8 | header[7]) & kMaxRelayMark;
}

/// The reserved bits of `header` must be zero.
inline void store_relay_mark(uint8_t* header, RelayMark mark) {
  header[1] |= mark >> 8;
  header[7] = mark & 0xFF;
}

}  // namespace overlay::wire
