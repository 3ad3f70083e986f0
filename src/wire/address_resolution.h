#pragma once

#include <algorithm>

#include "wire/neighbor_message.h"

namespace overlay::wire {

/// True for ARP, RARP and an IPv6 neighbor solicitation other than duplicate address detection.
inline bool is_address_resolution(Bytes frame) {
  constexpr uint16_t kEtherTypeRarp = 0x8035;
  const LinkHeader link = parse_link_header(frame);
  const Bytes packet = frame.subspan(link.size);
  if (link.ether_type != kEtherTypeIpv6) {
    return link.ether_type == kEtherTypeArp || link.ether_type == kEtherTypeRarp;
  }
  return packet.size() > kIpv6HeaderSize && packet[6] == kProtocolIcmpv6 &&
         packet[kIpv6HeaderSize] == kIcmpv6Solicitation &&
         std::ranges::any_of(packet.subspan(8, 16), [](uint8_t byte) { return byte != 0; });
}

}  // namespace overlay::wire
