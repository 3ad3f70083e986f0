// ARP for IPv4 over Ethernet, RFC 826.
#pragma once

#include <optional>

#include "wire/bytes.h"

namespace overlay::io {

inline constexpr size_t kArpPacketSize = 28;
inline constexpr uint16_t kArpRequest = 1;
inline constexpr uint16_t kArpReply = 2;
/// Hardware type 1, protocol type 0x0800, and the address sizes 6 and 4.
inline constexpr uint64_t kArpPrefix = 0x0001'0800'06'04;

struct ArpPacket {
  uint16_t operation = kArpRequest;
  wire::MacAddress sender_mac = 0;
  wire::Ipv4Address sender_address = 0;
  wire::MacAddress target_mac = 0;
  wire::Ipv4Address target_address = 0;
};

inline void write_arp_packet(uint8_t* output, const ArpPacket& packet) {
  wire::store_big_endian<uint64_t>(output, kArpPrefix << 16 | packet.operation);
  wire::store_mac(output + 8, packet.sender_mac);
  wire::store_big_endian(output + 14, packet.sender_address);
  wire::store_mac(output + 18, packet.target_mac);
  wire::store_big_endian(output + 24, packet.target_address);
}

inline std::optional<ArpPacket> parse_arp_packet(wire::Bytes input) {
  const uint8_t* data = input.data();
  if (input.size() < kArpPacketSize || wire::load_big_endian<uint64_t>(data) >> 16 != kArpPrefix) {
    return std::nullopt;
  }
  return ArpPacket{wire::load_big_endian<uint16_t>(data + 6), wire::load_mac(data + 8),
                   wire::load_big_endian<uint32_t>(data + 14), wire::load_mac(data + 18),
                   wire::load_big_endian<uint32_t>(data + 24)};
}

}  // namespace overlay::io
