// Ethernet, IPv4, IPv6 and UDP headers. A writer returns the address after its header. A parser
// reads each length once, so its result stays in bounds even if another process rewrites the input.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "wire/bytes.h"
#include "wire/checksum.h"

namespace overlay::wire {

inline constexpr size_t kEthernetHeaderSize = 14;
inline constexpr size_t kVlanTagSize = 4;
/// A frame with more VLAN tags is treated as not IP.
inline constexpr size_t kMaxVlanTagCount = 2;
inline constexpr size_t kIpv4HeaderSize = 20;
inline constexpr size_t kMaxIpv4HeaderSize = 60;
inline constexpr size_t kIpv6HeaderSize = 40;
inline constexpr size_t kUdpHeaderSize = 8;
inline constexpr size_t kIcmpHeaderSize = 8;

inline constexpr MacAddress kBroadcastMac = 0xFFFFFFFFFFFF;

inline constexpr uint16_t kEtherTypeIpv4 = 0x0800;
inline constexpr uint16_t kEtherTypeArp = 0x0806;
inline constexpr uint16_t kEtherTypeVlan = 0x8100;
inline constexpr uint16_t kEtherTypeServiceVlan = 0x88A8;
inline constexpr uint16_t kEtherTypeIpv6 = 0x86DD;

inline constexpr uint8_t kProtocolIcmp = 1;
inline constexpr uint8_t kProtocolTcp = 6;
inline constexpr uint8_t kProtocolUdp = 17;
inline constexpr uint8_t kProtocolIcmpv6 = 58;

inline constexpr uint8_t kIcmpUnreachable = 3;
inline constexpr uint8_t kIcmpCodePortUnreachable = 3;
inline constexpr uint8_t kIcmpCodeFragmentationNeeded = 4;
inline constexpr uint8_t kIcmpv6PacketTooBig = 2;

/// Bits of Ipv4Header::fragment_field. The offset counts 8-byte units.
inline constexpr uint16_t kDontFragment = 0x4000;
inline constexpr uint16_t kMoreFragments = 0x2000;
inline constexpr uint16_t kFragmentOffsetMask = 0x1FFF;

/// Values of the ECN field, the low two bits of the traffic class.
enum Ecn : uint8_t { kNotEct = 0, kEct1 = 1, kEct0 = 2, kCongestionExperienced = 3 };
inline constexpr uint8_t kEcnMask = 3;

/// Loads a value that the compiler may not load again.
template <typename Integer>
Integer load_big_endian_once(const uint8_t* source) {
  auto value = load_big_endian<Integer>(source);
  asm("" : "+r"(value));
  return value;
}

struct LinkHeader {
  /// With VLAN tags.
  uint32_t size;
  /// The EtherType after the VLAN tags.
  uint16_t ether_type;
};

/// `frame` has at least kEthernetHeaderSize bytes.
inline LinkHeader parse_link_header(Bytes frame) {
  LinkHeader header = {kEthernetHeaderSize, load_big_endian_once<uint16_t>(frame.data() + 12)};
  while ((header.ether_type == kEtherTypeVlan || header.ether_type == kEtherTypeServiceVlan) &&
         header.size < kEthernetHeaderSize + kMaxVlanTagCount * kVlanTagSize &&
         header.size + kVlanTagSize <= frame.size())
    [[unlikely]] {
      header.ether_type = load_big_endian_once<uint16_t>(frame.data() + header.size + 2);
      header.size += kVlanTagSize;
    }
  return header;
}

inline uint8_t* write_ethernet_header(uint8_t* output, MacAddress destination, MacAddress source,
                                      uint16_t ether_type) {
  store_mac(output, destination);
  store_mac(output + 6, source);
  store_big_endian<uint16_t>(output + 12, ether_type);
  return output + kEthernetHeaderSize;
}

struct Ipv4Header {
  Ipv4Address source = 0;
  Ipv4Address destination = 0;
  uint8_t protocol = kProtocolUdp;
  /// The header and the payload.
  uint16_t total_size = 0;
  /// DSCP and ECN.
  uint8_t traffic_class = 0;
  uint16_t identification = 0;
  uint16_t fragment_field = kDontFragment;
  uint8_t time_to_live = 64;
  /// With options.
  uint8_t header_size = kIpv4HeaderSize;
};

/// Writes the fixed header and its checksum. Any options must already follow it in `output`.
inline uint8_t* write_ipv4_header(uint8_t* output, const Ipv4Header& header) {
  const uint32_t words[] = {
      uint32_t(0x40 | header.header_size / 4) << 24 | uint32_t{header.traffic_class} << 16 |
          header.total_size,
      uint32_t{header.identification} << 16 | header.fragment_field,
      uint32_t{header.time_to_live} << 24 | uint32_t{header.protocol} << 16,
      header.source,
      header.destination,
  };
  Checksum checksum;
#pragma GCC unroll 5
  for (size_t index = 0; index < std::size(words); ++index) {
    store_big_endian<uint32_t>(output + 4 * index, words[index]);
    checksum.add_word(words[index]);
  }
  checksum.add_bytes({output + kIpv4HeaderSize, output + header.header_size});
  store_big_endian<uint16_t>(output + 10, checksum.finish());
  return output + header.header_size;
}

/// Empty unless `packet` starts with a whole IPv4 header with consistent lengths and a correct
/// checksum. `total_size` may exceed the size of `packet`, as in a packet that ICMP quotes.
inline std::optional<Ipv4Header> parse_ipv4_header(Bytes packet) {
  if (packet.size() < kIpv4HeaderSize) {
    return std::nullopt;
  }
  const uint8_t* data = packet.data();
  const auto first_word = load_big_endian_once<uint32_t>(data);
  const Ipv4Header header = {
      .source = load_big_endian<uint32_t>(data + 12),
      .destination = load_big_endian<uint32_t>(data + 16),
      .protocol = data[9],
      .total_size = static_cast<uint16_t>(first_word),
      .traffic_class = static_cast<uint8_t>(first_word >> 16),
      .identification = load_big_endian<uint16_t>(data + 4),
      .fragment_field = load_big_endian_once<uint16_t>(data + 6),
      .time_to_live = data[8],
      .header_size = static_cast<uint8_t>((first_word >> 24 & 0x0F) * 4),
  };
  if (first_word >> 28 != 4 || header.header_size < kIpv4HeaderSize ||
      header.header_size > packet.size() || header.header_size > header.total_size ||
      compute_checksum(packet.first(header.header_size)) != 0) {
    return std::nullopt;
  }
  return header;
}

using Ipv6Address = std::array<uint8_t, 16>;

struct Ipv6Header {
  Ipv6Address source = {};
  Ipv6Address destination = {};
  uint8_t next_header = kProtocolUdp;
  uint16_t payload_size = 0;
  uint8_t traffic_class = 0;
  uint8_t hop_limit = 64;
};

inline uint8_t* write_ipv6_header(uint8_t* output, const Ipv6Header& header) {
  store_big_endian<uint32_t>(output, 6U << 28 | uint32_t{header.traffic_class} << 20);
  store_big_endian<uint16_t>(output + 4, header.payload_size);
  output[6] = header.next_header;
  output[7] = header.hop_limit;
  std::memcpy(output + 8, header.source.data(), 16);
  std::memcpy(output + 24, header.destination.data(), 16);
  return output + kIpv6HeaderSize;
}

/// Empty unless `packet` starts with a whole IPv6 header. The payload may be truncated.
inline std::optional<Ipv6Header> parse_ipv6_header(Bytes packet) {
  if (packet.size() < kIpv6HeaderSize || packet[0] >> 4 != 6) {
    return std::nullopt;
  }
  Ipv6Header header = {
      .next_header = packet[6],
      .payload_size = load_big_endian_once<uint16_t>(packet.data() + 4),
      .traffic_class = static_cast<uint8_t>(load_big_endian<uint16_t>(packet.data()) >> 4),
      .hop_limit = packet[7],
  };
  std::memcpy(header.source.data(), packet.data() + 8, 16);
  std::memcpy(header.destination.data(), packet.data() + 24, 16);
  return header;
}

/// Writes a header whose checksum is zero, which IPv4 permits.
inline uint8_t* write_udp_header(uint8_t* output, uint16_t source_port, uint16_t destination_port,
                                 size_t payload_size) {
  store_big_endian<uint16_t>(output, source_port);
  store_big_endian<uint16_t>(output + 2, destination_port);
  store_big_endian<uint16_t>(output + 4, kUdpHeaderSize + payload_size);
  store_big_endian<uint16_t>(output + 6, 0);
  return output + kUdpHeaderSize;
}

/// The value of a UDP checksum field, given the sum of the pseudo-header and of the datagram with
/// that field zero. Zero on the wire means "no checksum", so it becomes 0xFFFF.
inline uint16_t finish_udp_checksum(const Checksum& checksum) {
  const uint16_t value = checksum.finish();
  return value == 0 ? 0xFFFF : value;
}

struct UdpDatagram {
  Ipv4Header ip;
  uint16_t source_port;
  uint16_t destination_port;
  Bytes payload;
};

/// Empty unless `packet` is a whole, unfragmented IPv4 UDP datagram whose checksum is zero or
/// correct. Link-layer padding may follow it.
inline std::optional<UdpDatagram> parse_ipv4_udp(Bytes packet) {
  const std::optional<Ipv4Header> ip = parse_ipv4_header(packet);
  if (!ip || ip->protocol != kProtocolUdp || ip->total_size > packet.size() ||
      ip->total_size < ip->header_size + kUdpHeaderSize ||
      (ip->fragment_field & (kMoreFragments | kFragmentOffsetMask)) != 0) {
    return std::nullopt;
  }
  const uint8_t* udp = packet.data() + ip->header_size;
  const size_t udp_size = load_big_endian_once<uint16_t>(udp + 4);
  if (udp_size < kUdpHeaderSize || ip->header_size + udp_size > ip->total_size) {
    return std::nullopt;
  }
  if (load_big_endian<uint16_t>(udp + 6) != 0 &&
      Checksum()
              .add_ipv4_pseudo_header(ip->source, ip->destination, kProtocolUdp, udp_size)
              .add_bytes({udp, udp_size})
              .finish() != 0) {
    return std::nullopt;
  }
  return UdpDatagram{*ip, load_big_endian<uint16_t>(udp), load_big_endian<uint16_t>(udp + 2),
                     Bytes(udp + kUdpHeaderSize, udp + udp_size)};
}

}  // namespace overlay::wire
