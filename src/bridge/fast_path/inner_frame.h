// The headers of a tenant's frame, as far as the fast path needs them.
#pragma once

#include "bridge/bpf_support.h"
#include "wire/flow_hash.h"

#pragma clang attribute push([[gnu::always_inline]], apply_to = function)
namespace overlay::bridge::bpf {

struct InnerFrame {
  wire::MacAddress destination;
  wire::MacAddress source;
  /// That of wire::classify_flow().
  uint32_t flow_hash;
  /// The frames on the wire. Their sum is the same however GSO and GRO divide a stream.
  uint32_t segment_count;
  uint32_t max_segment_size;
  /// The bytes that each segment repeats, if `segment_count` exceeds 1.
  uint32_t header_size;
  uint16_t ether_type;
  /// DSCP and ECN.
  uint8_t traffic_class;
  uint8_t protocol;
};

/// Parses the frame at `offset`. Returns false unless it is an untagged, unfragmented IPv4 packet
/// without options, or an IPv6 packet without extension headers, with 8 bytes of TCP, UDP, ICMP or
/// a tunnel. Only the addresses and `ether_type` are valid then, and are 0 in a short frame.
inline bool parse_inner_frame(const __sk_buff* skb, uint32_t offset, InnerFrame& frame) {
  using namespace wire;
  constexpr uint8_t kProtocolIpInIp = 4, kProtocolGre = 47, kProtocolEsp = 50;
  constexpr uint32_t kMinTransportSize = 8;
  // The IP header is aligned.
  alignas(8) uint8_t buffer[2 + kEthernetHeaderSize + kIpv6HeaderSize + kMinTransportSize];
  uint8_t* const ip = buffer + 2 + kEthernetHeaderSize;
  const bool is_complete =
      load_bytes(skb, offset, buffer + 2,
                 kEthernetHeaderSize + kIpv4HeaderSize + kMinTransportSize) == 0;
  frame.destination =
      uint64_t{load_big_endian<uint16_t>(buffer + 2)} << 32 | load_big_endian<uint32_t>(buffer + 4);
  frame.source = load_big_endian<uint64_t>(buffer + 8) >> 16;
  frame.ether_type = load_big_endian<uint16_t>(ip - 2);
  if (!is_complete) {
    return false;
  }
  uint64_t addresses = 0;
  uint32_t ports = 0;
  if (frame.ether_type == kEtherTypeIpv4) {
    // A packet over 65,535 bytes has the size 0.
    if (ip[0] != 0x45 || load_big_endian<uint16_t>(ip + 2) < kIpv4HeaderSize + kMinTransportSize ||
        (load_big_endian<uint16_t>(ip + 6) & (kMoreFragments | kFragmentOffsetMask)) != 0) {
      return false;
    }
    addresses =
        uint64_t{load_big_endian<uint32_t>(ip + 12)} << 32 | load_big_endian<uint32_t>(ip + 16);
    ports = load_big_endian<uint32_t>(ip + kIpv4HeaderSize);
    frame.traffic_class = ip[1];
    frame.protocol = ip[9];
    frame.header_size = kEthernetHeaderSize + kIpv4HeaderSize;
  } else {
    if (frame.ether_type != kEtherTypeIpv6 ||
        load_bytes(skb, offset + kEthernetHeaderSize, ip, kIpv6HeaderSize + kMinTransportSize) !=
            0 ||
        load_big_endian<uint16_t>(ip + 4) < kMinTransportSize) {
      return false;
    }
#pragma unroll
    for (size_t index = 8; index < kIpv6HeaderSize; index += 8) {
      addresses = mix_bits(addresses) ^ load_big_endian<uint64_t>(ip + index);
    }
    ports = load_big_endian<uint32_t>(ip + kIpv6HeaderSize);
    frame.traffic_class = load_big_endian<uint16_t>(ip) >> 4;
    frame.protocol = ip[6];
    frame.header_size = kEthernetHeaderSize + kIpv6HeaderSize;
  }
  const uint8_t protocol = frame.protocol;
  const bool has_ports = protocol == kProtocolTcp || protocol == kProtocolUdp;
  const uint32_t gso_size = skb->gso_size;
  if (!has_ports && (gso_size != 0 || (protocol != kProtocolIcmp && protocol != kProtocolIcmpv6 &&
                                       protocol != kProtocolIpInIp && protocol != kProtocolGre &&
                                       protocol != kProtocolEsp))) {
    return false;
  }
  frame.flow_hash = hash_flow_fields(addresses, protocol, has_ports ? ports : 0);
  frame.segment_count = 1;
  frame.max_segment_size = skb->len - offset;
  if (gso_size == 0) {
    return true;
  }
  uint8_t data_offset = kUdpHeaderSize / 4 << 4;
  if (protocol == kProtocolTcp) {
    load_bytes(skb, offset + frame.header_size + 12, &data_offset, sizeof data_offset);
  }
  frame.header_size += (data_offset >> 4) * 4;
  if (frame.max_segment_size > frame.header_size + gso_size) {
    frame.segment_count = (frame.max_segment_size - frame.header_size + gso_size - 1) / gso_size;
    frame.max_segment_size = frame.header_size + gso_size;
  }
  return true;
}

}  // namespace overlay::bridge::bpf
#pragma clang attribute pop
