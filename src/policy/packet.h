// What the rules and the connection table need to know of a frame, and its parser.
//
// A header that the parser cannot reach or trust leaves the protocol or the port unknown. Such a
// packet matches every denial that could apply to it, and only the permissions that surely do.
//
// A parser takes a `Reader` with get_size(), and with read_bytes(offset, output, size), which
// returns false if the frame is too short. It reads each byte once, so a guest that rewrites its
// frame meanwhile affects only the result.
#pragma once

#include "policy/portable.h"
#include "wire/flow_hash.h"

namespace overlay::policy {

inline constexpr uint8_t kProtocolSctp = 132;

inline constexpr uint32_t kTcpHeaderSize = 20;
inline constexpr uint8_t kTcpFin = 0x01;
inline constexpr uint8_t kTcpSyn = 0x02;
inline constexpr uint8_t kTcpReset = 0x04;
inline constexpr uint8_t kTcpAck = 0x10;

/// What a rule matches besides tags: a class in the upper half, and a destination port or an ICMP
/// type in the lower one. The classes below 256 are the IP protocols.
using Service = uint32_t;
/// Added to the protocol.
inline constexpr uint32_t kUnknownPortClass = 256;
inline constexpr uint32_t kUnknownProtocolClass = 512;
inline constexpr uint32_t kNonIpClass = 513;
/// No packet has it. Its rules are those that can decide about an exempt packet: see kExemptFlag.
inline constexpr uint32_t kExemptClass = 514;
inline constexpr uint32_t kServiceClassCount = 515;

/// The protocols of IPv4 that are extension headers in IPv6: AH, mobility, HIP and shim6. A packet
/// with such a header matches the rules for that protocol, and those for what follows it.
inline constexpr uint32_t kHeaderProtocolCount = 4;
OVERLAY_POLICY_STEP constexpr uint8_t get_header_protocol(uint32_t index) {
  return index == 0 ? 51 : index == 1 ? 135 : index == 2 ? 139 : 140;
}

/// The flags of a Service, above its class. With kExemptFlag, a denial applies only if it names the
/// packet's port, its ICMP type or one of its header protocols.
inline constexpr Service kExemptFlag = 1 << 27;
/// Shifted by the index of get_header_protocol().
inline constexpr Service kHeaderProtocolFlag = 1 << 28;

OVERLAY_POLICY_STEP Service get_header_flag(uint8_t protocol) {
  Service flag = 0;
  OVERLAY_POLICY_UNROLL
  for (uint32_t index = 0; index < kHeaderProtocolCount; ++index) {
    flag |= get_zero_mask(protocol ^ get_header_protocol(index)) & kHeaderProtocolFlag << index;
  }
  return flag;
}

OVERLAY_POLICY_STEP constexpr Service get_service_flags(Service service) {
  return service & ~(kExemptFlag - 1);
}

OVERLAY_POLICY_STEP constexpr uint32_t get_service_class(Service service) {
  return service % kExemptFlag >> 16;
}

OVERLAY_POLICY_STEP constexpr Service make_service(uint32_t service_class, uint16_t port = 0) {
  return service_class << 16 | port;
}

enum class PacketKind : uint8_t {
  /// It belongs to no connection.
  kUntracked,
  /// Address resolution, neighbor discovery, multicast listener discovery, or DHCP between a
  /// client's and a server's port. See also is_exempt().
  kExempt,
  kTcpSegment,
  /// Of any protocol but TCP and ICMP.
  kDatagram,
  /// Also the other ICMP queries, such as timestamps.
  kEchoRequest,
  kEchoReply,
  kIcmpError,
};

enum class FragmentKind : uint8_t {
  /// Also a fragment whose datagram cannot be judged.
  kNone,
  /// It has the whole transport header.
  kFirst,
  /// It cannot overwrite a field of the transport header that the rules judge.
  kLater,
};

struct Packet {
  /// An IPv4 address or the hash of an IPv6 address, XOR `vlan_mask`.
  uint64_t source_address;
  uint64_t destination_address;
  /// 0 without a VLAN ID.
  uint32_t vlan_mask;
  uint32_t fragment_id;
  Service service;
  /// For an ICMP query and its reply, the requester's is the identifier, and the responder's also
  /// depends on the query's type. Both are 0 for another protocol without ports.
  uint16_t source_port;
  uint16_t destination_port;
  uint16_t ip_offset;
  uint16_t transport_offset;
  /// That after the VLAN tags.
  uint16_t ether_type;
  uint8_t protocol;
  uint8_t tcp_flags;
  PacketKind kind;
  FragmentKind fragment;
};

OVERLAY_POLICY_STEP constexpr bool has_ports(uint8_t protocol) {
  return protocol == wire::kProtocolTcp || protocol == wire::kProtocolUdp ||
         protocol == kProtocolSctp;
}

OVERLAY_POLICY_STEP constexpr bool is_icmp(uint8_t protocol) {
  return protocol == wire::kProtocolIcmp || protocol == wire::kProtocolIcmpv6;
}

OVERLAY_POLICY_STEP constexpr uint8_t get_echo_request_type(uint8_t protocol) {
  return protocol == wire::kProtocolIcmp ? 8 : 128;
}

OVERLAY_POLICY_STEP constexpr bool is_icmp_query(uint8_t protocol, uint8_t type) {
  // Echo, timestamp, information, address mask, node information and extended echo.
  return protocol == wire::kProtocolIcmp
             ? type == 8 || type == 13 || type == 15 || type == 17 || type == 42
             : type == 128 || type == 139 || type == 160;
}

OVERLAY_POLICY_STEP constexpr uint8_t get_icmp_reply_type(uint8_t query_type) {
  return query_type == 8 ? 0 : query_type + 1;
}

OVERLAY_POLICY_STEP constexpr uint8_t get_icmp_query_type(uint8_t reply_type) {
  return reply_type == 0 ? 8 : reply_type - 1;
}

/// The service of the packets that `reply` answers.
OVERLAY_POLICY_STEP Service get_reverse_service(const Packet& reply) {
  return get_service_flags(reply.service) |
         make_service(reply.protocol, reply.kind == PacketKind::kEchoReply
                                          ? get_icmp_query_type(reply.service)
                                          : reply.source_port);
}

OVERLAY_POLICY_STEP PacketKind classify_icmp(bool is_ipv6, uint8_t protocol, uint8_t type) {
  if (is_ipv6 != (protocol == wire::kProtocolIcmpv6)) {
    return PacketKind::kUntracked;
  }
  if (is_icmp_query(protocol, type)) {
    return PacketKind::kEchoRequest;
  }
  if (const uint8_t query_type = get_icmp_query_type(type);
      is_icmp_query(protocol, query_type) && get_icmp_reply_type(query_type) == type) {
    return PacketKind::kEchoReply;
  }
  // Unreachable, too big, time exceeded and parameter problem.
  if (is_ipv6 ? type >= 1 && type <= 4 : type == 3 || type == 11 || type == 12) {
    return PacketKind::kIcmpError;
  }
  // Neighbor discovery without redirects, and the listener messages that it needs on a bridge.
  return is_ipv6 && ((type >= 130 && type <= 136) || type == 143) ? PacketKind::kExempt
                                                                  : PacketKind::kUntracked;
}

OVERLAY_POLICY_STEP bool is_dhcp_port(bool is_ipv6, uint16_t port) {
  return static_cast<uint16_t>(port - (is_ipv6 ? 546 : 67)) <= 1;
}

OVERLAY_POLICY_STEP bool is_dhcp(bool is_ipv6, uint16_t source_port, uint16_t destination_port) {
  return is_dhcp_port(is_ipv6, destination_port) && is_dhcp_port(is_ipv6, source_port) &&
         source_port != destination_port;
}

/// True if `packet` needs no rule in a stateful network. RFC 2131 and RFC 8415 fix only DHCP's
/// destination ports, but a datagram from another port can also belong to an ordinary flow.
OVERLAY_POLICY_STEP bool is_exempt(const Packet& packet) {
  return packet.kind == PacketKind::kExempt ||
         (packet.kind == PacketKind::kDatagram && packet.protocol == wire::kProtocolUdp &&
          is_dhcp_port(packet.ether_type == wire::kEtherTypeIpv6, packet.destination_port));
}

/// Completes `packet`, which has its protocol, from the first 8 bytes of its transport header.
OVERLAY_POLICY_STEP void classify_transport(uint64_t header, Packet& packet) {
  const bool is_ipv6 = packet.ether_type == wire::kEtherTypeIpv6;
  const uint8_t protocol = packet.protocol;
  if (has_ports(protocol)) [[likely]] {
    const auto source_port = static_cast<uint16_t>(header >> 48);
    const auto destination_port = static_cast<uint16_t>(header >> 32);
    packet.source_port = source_port;
    packet.destination_port = destination_port;
    packet.service = make_service(protocol, destination_port);
    packet.kind = protocol == wire::kProtocolTcp ? PacketKind::kTcpSegment : PacketKind::kDatagram;
    if (protocol == wire::kProtocolUdp && is_dhcp(is_ipv6, source_port, destination_port))
        [[unlikely]] {
      packet.kind = PacketKind::kExempt;
    }
  } else if (is_icmp(protocol)) {
    packet.source_port = packet.destination_port = static_cast<uint16_t>(header >> 16);
    packet.service = make_service(protocol, header >> 56);
    packet.kind = classify_icmp(is_ipv6, protocol, header >> 56);
    if (packet.kind == PacketKind::kEchoRequest) {
      packet.destination_port ^= header >> 56 ^ get_echo_request_type(protocol);
    } else if (packet.kind == PacketKind::kEchoReply) {
      packet.source_port ^= get_icmp_query_type(header >> 56) ^ get_echo_request_type(protocol);
    }
  } else {
    packet.service = make_service(protocol);
    packet.kind = PacketKind::kDatagram;
  }
}

/// Where an IP packet's payload lies in its frame and in its datagram.
struct IpPayload {
  uint32_t offset;
  /// Link-layer padding may follow.
  uint32_t end_offset;
  uint32_t fragment_offset;
  bool has_more_fragments;
  /// The get_header_flag() of each extension header before it.
  Service header_flags;
};

template <typename Reader>
OVERLAY_POLICY_STEP bool parse_ipv4_header(const Reader& reader, Packet& packet,
                                           IpPayload& payload) {
  using wire::load_big_endian;
  const uint32_t offset = packet.ip_offset;
  alignas(8) uint8_t header[wire::kIpv4HeaderSize];
  if (!reader.read_bytes(offset, header, sizeof header) || header[0] < 0x45 || header[0] > 0x4f) {
    return false;
  }
  packet.source_address = load_big_endian<uint32_t>(header + 12) ^ packet.vlan_mask;
  packet.destination_address = load_big_endian<uint32_t>(header + 16) ^ packet.vlan_mask;
  packet.protocol = header[9];
  packet.fragment_id = load_big_endian<uint16_t>(header + 4);
  // A packet over 65,535 bytes has the size 0.
  const uint32_t size = load_big_endian<uint16_t>(header + 2);
  const uint32_t fragment_field = load_big_endian<uint16_t>(header + 6);
  payload = {.offset = offset + (header[0] & 0xf) * 4,
             .end_offset = size != 0 ? offset + size : UINT32_MAX,
             .fragment_offset = (fragment_field & wire::kFragmentOffsetMask) * 8,
             .has_more_fragments = (fragment_field & wire::kMoreFragments) != 0};
  return true;
}

inline constexpr uint8_t kIpv6FragmentHeader = 44;
inline constexpr uint8_t kIpv6AuthenticationHeader = 51;

/// Those of RFC 7045 except ESP, whose contents are encrypted.
OVERLAY_POLICY_STEP constexpr bool is_extension_header(uint8_t type) {
  constexpr uint64_t kOne = 1;
  constexpr uint64_t kLowTypes = kOne << 0 | kOne << 43 | kOne << kIpv6FragmentHeader |
                                 kOne << kIpv6AuthenticationHeader | kOne << 60;
  return type < 64 ? (kLowTypes >> type & 1) != 0 : type == 135 || type == 139 || type == 140;
}

/// Advances `payload` and `packet.protocol` past one extension header. Returns false if that is
/// truncated, or can be overwritten by another fragment.
template <typename Reader>
OVERLAY_POLICY_STEP bool skip_extension_header(const Reader& reader, Packet& packet,
                                               IpPayload& payload) {
  alignas(8) uint8_t header[8];
  payload.header_flags |= get_header_flag(packet.protocol);
  if (payload.has_more_fragments || payload.fragment_offset != 0 ||
      !reader.read_bytes(payload.offset, header, sizeof header)) {
    return false;
  }
  if (packet.protocol == kIpv6FragmentHeader) {
    const auto field = wire::load_big_endian<uint16_t>(header + 2);
    payload.offset += 8;
    payload.fragment_offset = field & ~7U;
    payload.has_more_fragments = (field & 1) != 0;
    packet.fragment_id = wire::load_big_endian<uint32_t>(header + 4);
  } else {
    payload.offset +=
        packet.protocol == kIpv6AuthenticationHeader ? (header[1] + 2) * 4 : (header[1] + 1) * 8;
  }
  packet.protocol = header[0];
  return payload.offset <= payload.end_offset;
}

OVERLAY_POLICY_STEP uint64_t hash_ipv6_address(const uint8_t* address) {
  return wire::mix_bits(wire::mix_bits(wire::load_big_endian<uint64_t>(address)) ^
                        wire::load_big_endian<uint64_t>(address + 8));
}

template <typename Reader>
OVERLAY_POLICY_STEP bool parse_ipv6_headers(const Reader& reader, Packet& packet,
                                            IpPayload& payload) {
  constexpr int kMaxExtensionHeaderCount = 8;
  alignas(8) uint8_t header[wire::kIpv6HeaderSize];
  if (!reader.read_bytes(packet.ip_offset, header, sizeof header) || header[0] >> 4 != 6) {
    return false;
  }
  packet.source_address = hash_ipv6_address(header + 8) ^ packet.vlan_mask;
  packet.destination_address = hash_ipv6_address(header + 24) ^ packet.vlan_mask;
  packet.protocol = header[6];
  const uint32_t offset = packet.ip_offset + wire::kIpv6HeaderSize;
  const uint32_t size = wire::load_big_endian<uint16_t>(header + 4);
  payload = {.offset = offset, .end_offset = size != 0 ? offset + size : UINT32_MAX};
  OVERLAY_POLICY_UNROLL_FOR_BPF
  for (int count = 0; count < kMaxExtensionHeaderCount; ++count) {
    if (!is_extension_header(packet.protocol)) [[likely]] {
      return true;
    }
    if (!reader.skip_header(packet, payload)) {
      return false;
    }
  }
  return !is_extension_header(packet.protocol);
}

/// Completes `packet`, which has its protocol. An ICMP error need only quote 8 bytes of the
/// transport header.
template <typename Reader>
OVERLAY_POLICY_STEP void parse_ip_payload(const Reader& reader, const IpPayload& payload,
                                          bool is_quoted, Packet& packet) {
  constexpr uint32_t kTcpFlagsOffset = 13;
  const bool is_ipv6 = packet.ether_type == wire::kEtherTypeIpv6;
  const uint8_t protocol = packet.protocol;
  const bool is_tcp = protocol == wire::kProtocolTcp;
  if (payload.fragment_offset != 0) [[unlikely]] {
    // RFC 1858. Only the first fragment of IPv6 determines the protocol.
    if (payload.fragment_offset > kTcpFlagsOffset || !(is_tcp || is_ipv6)) {
      packet.service = make_service(kUnknownPortClass + protocol);
      packet.fragment = FragmentKind::kLater;
    }
    return;
  }
  const uint32_t header_size = is_tcp && !is_quoted ? kTcpHeaderSize : 8;
  alignas(8) uint8_t header[8] = {};
  if ((has_ports(protocol) || is_icmp(protocol)) &&
      (payload.offset + header_size > payload.end_offset ||
       payload.offset + header_size > reader.get_size() ||
       !reader.read_bytes(payload.offset, header, sizeof header))) [[unlikely]] {
    packet.service = make_service(kUnknownPortClass + protocol);
    return;
  }
  packet.transport_offset = payload.offset;
  classify_transport(wire::load_big_endian<uint64_t>(header), packet);
  if (is_tcp && !is_quoted) {
    reader.read_bytes(payload.offset + kTcpFlagsOffset, &packet.tcp_flags, 1);
  }
  if (payload.has_more_fragments) [[unlikely]] {
    packet.fragment = FragmentKind::kFirst;
    // Another fragment could overwrite the quoted packet. RFC 6980 forbids the second case.
    if (packet.kind == PacketKind::kIcmpError ||
        (packet.kind == PacketKind::kExempt && is_icmp(protocol))) {
      packet.kind = PacketKind::kUntracked;
    }
  }
}

/// Parses the IP packet that `packet.ether_type`, `packet.ip_offset` and `packet.vlan_mask`
/// describe.
template <typename Reader>
OVERLAY_POLICY_STEP void parse_ip_packet(const Reader& reader, bool is_quoted, Packet& packet) {
  packet.service = make_service(kUnknownProtocolClass);
  IpPayload payload = {};
  if (packet.ether_type == wire::kEtherTypeIpv6 ? parse_ipv6_headers(reader, packet, payload)
                                                : parse_ipv4_header(reader, packet, payload))
      [[likely]] {
    parse_ip_payload(reader, payload, is_quoted, packet);
  }
  packet.service |= payload.header_flags;
}

OVERLAY_POLICY_STEP constexpr bool is_vlan_type(uint16_t ether_type) {
  return ether_type == wire::kEtherTypeVlan || ether_type == wire::kEtherTypeServiceVlan ||
         ether_type == 0x9100;
}

/// In an `outer_tag`: its type is 802.1ad.
inline constexpr int32_t kServiceTagFlag = 1 << 16;

/// Sets the fields that parse_ip_packet() needs, and clears the others. Returns false, with
/// `packet` complete, for a frame that is not plainly IP. `outer_tag` is the tag control field that
/// Linux has removed from the frame, or -1.
template <typename Reader>
OVERLAY_POLICY_STEP bool parse_link_headers(const Reader& reader, int32_t outer_tag,
                                            Packet& packet) {
  constexpr uint16_t kEtherTypeRarp = 0x8035;
  constexpr uint16_t kMinEtherType = 0x0600;
  constexpr uint8_t kSnapAccessPoint = 0xaa;
  packet = {};
  uint32_t offset = wire::kEthernetHeaderSize;
  const uint32_t outer_tag_count = outer_tag >= 0 ? 1 : 0;
  uint32_t vlan_ids = outer_tag >= 0 ? outer_tag & 0xfff : 0;
  alignas(4) uint8_t field[wire::kVlanTagSize] = {};
  reader.read_bytes(offset - sizeof field, field, sizeof field);
  uint16_t ether_type = wire::load_big_endian<uint16_t>(field + 2);
  OVERLAY_POLICY_UNROLL_FOR_BPF
  for (uint32_t count = 0; count < wire::kMaxVlanTagCount; ++count) {
    if (!is_vlan_type(ether_type) || outer_tag_count + count == wire::kMaxVlanTagCount ||
        !reader.read_bytes(offset, field, sizeof field)) [[likely]] {
      break;
    }
    vlan_ids = vlan_ids << 12 | (wire::load_big_endian<uint16_t>(field) & 0xfff);
    ether_type = wire::load_big_endian<uint16_t>(field + 2);
    offset += sizeof field;
  }
  packet.ether_type = ether_type;
  packet.ip_offset = offset;
  packet.vlan_mask = vlan_ids * 0x9E3779B1;
  if (ether_type == wire::kEtherTypeIpv4 || ether_type == wire::kEtherTypeIpv6) [[likely]] {
    return true;
  }
  // Some guests accept IP behind more tags, or behind an IEEE 802.2 SNAP header.
  const bool may_have_ip = is_vlan_type(ether_type) ||
                           (ether_type < kMinEtherType && reader.read_bytes(offset, field, 1) &&
                            field[0] == kSnapAccessPoint);
  packet.service = make_service(may_have_ip ? kUnknownProtocolClass : kNonIpClass);
  if (ether_type == wire::kEtherTypeArp || ether_type == kEtherTypeRarp) {
    packet.kind = PacketKind::kExempt;
  }
  return false;
}

/// Prepares `quoted` for parse_ip_packet() of the packet that the ICMP `error` quotes.
OVERLAY_POLICY_STEP void locate_quoted_packet(const Packet& error, Packet& quoted) {
  quoted = {};
  quoted.vlan_mask = error.vlan_mask;
  quoted.ip_offset = error.transport_offset + wire::kIcmpHeaderSize;
  quoted.ether_type = error.ether_type;
}

}  // namespace overlay::policy
