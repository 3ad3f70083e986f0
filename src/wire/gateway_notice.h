// Both addresses of a gateway's frame for a group that the IP destination does not imply are
// arbitrary, so neither has room for an alias. A notice therefore precedes it on its path: an empty
// frame for address 0, whose source is a digest of the gateway's address and of that frame.
#pragma once

#include <array>

#include "wire/directed_copy.h"
#include "wire/frame_digest.h"

namespace overlay::wire {

/// A notice without its source address.
inline constexpr std::array<uint8_t, kEthernetHeaderSize> kGatewayNotice = {};

constexpr bool is_gateway_notice(MacAddress destination, MacAddress source) {
  return destination == 0 && (source & kGroupBit) != 0;
}

/// The source address of the notice for `frame`. It does not depend on the frame's addresses.
inline MacAddress get_notice_digest(Bytes frame, MacAddress gateway) {
  const Bytes body = frame.subspan(kEthernetHeaderSize - sizeof(uint16_t));
  return XXH3_64bits_withSeed(body.data(), body.size(), gateway) >> 16 | kGroupBit;
}

}  // namespace overlay::wire
