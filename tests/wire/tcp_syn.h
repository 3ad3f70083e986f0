#pragma once

#include "tests/wire/packet_builder.h"

namespace overlay::testing {

inline constexpr uint8_t kTcpSyn = 0x02;
inline constexpr uint8_t kTcpAck = 0x10;

inline Buffer make_mss_option(uint16_t mss) {
  return {2, 4, static_cast<uint8_t>(mss >> 8), static_cast<uint8_t>(mss)};
}

/// An IP packet with a checksummed TCP header and no payload. `options` has a multiple of 4 bytes.
inline PacketBuilder make_tcp_packet(bool is_ipv4, const Buffer& options, uint8_t flags = kTcpSyn) {
  Buffer header = {0x12, 0x34, 0, 80, 0, 0, 0, 1, 0, 0, 0, 0, 0, flags, 0xFF, 0xFF, 0, 0, 0, 0};
  header.insert(header.end(), options.begin(), options.end());
  header[12] = header.size() / 4 << 4;
  wire::Checksum checksum;
  if (is_ipv4) {
    checksum.add_ipv4_pseudo_header(kSourceIpv4, kDestinationIpv4, wire::kProtocolTcp,
                                    header.size());
  } else {
    checksum.add_bytes(kSourceIpv6)
        .add_ipv6_pseudo_header(kDestinationIpv6, wire::kProtocolTcp, header.size());
  }
  wire::store_big_endian(&header[16], checksum.add_bytes(header).finish());
  PacketBuilder packet = PacketBuilder(0).add_bytes(header);
  return is_ipv4 ? packet.add_ipv4({.protocol = wire::kProtocolTcp})
                 : packet.add_ipv6({.next_header = wire::kProtocolTcp});
}

}  // namespace overlay::testing
