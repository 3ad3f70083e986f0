// ARP (RFC 826) and IPv6 neighbor solicitations and advertisements (RFC 4861), in untagged frames.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "wire/headers.h"

namespace overlay::wire {

/// An IPv4 address is mapped to ::ffff:0:0/96.
using NeighborAddress = std::array<uint8_t, 16>;

inline constexpr uint8_t kIcmpv6Solicitation = 135;
inline constexpr uint8_t kIcmpv6Advertisement = 136;

struct NeighborMessage {
  /// The address that the sender says it has, and its link-layer address.
  NeighborAddress claimed_address;
  MacAddress claimed_mac;
  /// Set in a request for another address than `claimed_address`.
  std::optional<NeighborAddress> target_address;
};

/// `frame` has an Ethernet header. False for all frames that parse_neighbor_message() rejects for
/// their type.
[[gnu::always_inline]] inline bool may_be_neighbor_message(Bytes frame) {
  constexpr size_t kTypeOffset = kEthernetHeaderSize + kIpv6HeaderSize;
  const auto ether_type = load_big_endian<uint16_t>(&frame[kEthernetHeaderSize - 2]);
  return ether_type == kEtherTypeArp ||
         (ether_type == kEtherTypeIpv6 && frame.size() > kTypeOffset &&
          frame[kEthernetHeaderSize + 6] == kProtocolIcmpv6 &&
          (frame[kTypeOffset] == kIcmpv6Solicitation ||
           frame[kTypeOffset] == kIcmpv6Advertisement));
}

/// `bytes` has 4 or 16 bytes.
inline NeighborAddress make_neighbor_address(Bytes bytes) {
  NeighborAddress address = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};
  std::ranges::copy(bytes, address.end() - bytes.size());
  return address;
}

/// Returns nothing for a probe of duplicate address detection, which claims no address yet.
inline std::optional<NeighborMessage> parse_neighbor_message(Bytes frame) {
  if (!may_be_neighbor_message(frame)) {
    return std::nullopt;
  }
  const Bytes packet = frame.subspan(kEthernetHeaderSize);
  Bytes claimed;
  Bytes target;
  MacAddress claimed_mac = load_mac(&frame[6]);
  if (load_big_endian<uint16_t>(&frame[kEthernetHeaderSize - 2]) == kEtherTypeArp) {
    constexpr size_t kArpSize = 28;
    // Ethernet, IPv4, the sizes of their addresses, and the upper byte of the operation.
    constexpr std::array<uint8_t, 7> kPrefix = {0, 1, 8, 0, 6, 4, 0};
    constexpr uint8_t kRequest = 1;
    if (packet.size() < kArpSize || !std::ranges::equal(packet.first(kPrefix.size()), kPrefix)) {
      return std::nullopt;
    }
    claimed_mac = load_mac(&packet[8]);
    claimed = packet.subspan(14, 4);
    target = packet[7] == kRequest ? packet.subspan(24, 4) : claimed;
  } else {
    constexpr size_t kTargetOffset = kIpv6HeaderSize + 8;
    if (packet.size() < kTargetOffset + sizeof(NeighborAddress)) {
      return std::nullopt;
    }
    target = packet.subspan(kTargetOffset, sizeof(NeighborAddress));
    claimed = packet[kIpv6HeaderSize] == kIcmpv6Solicitation
                  ? packet.subspan(8, sizeof(NeighborAddress))
                  : target;
  }
  if (std::ranges::all_of(claimed, [](uint8_t byte) { return byte == 0; })) {
    return std::nullopt;
  }
  return NeighborMessage{.claimed_address = make_neighbor_address(claimed),
                         .claimed_mac = claimed_mac,
                         .target_address = std::ranges::equal(claimed, target)
                                               ? std::nullopt
                                               : std::optional(make_neighbor_address(target))};
}

}  // namespace overlay::wire
