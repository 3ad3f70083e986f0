// The flow of a tenant frame. Every frame has at least kEthernetHeaderSize bytes, and a guest that
// rewrites it during a call affects only the result.
#pragma once

#include <algorithm>

#include "wire/headers.h"

namespace overlay::wire {

/// Changes whenever a flow may get another hash, so that the next process drains its lanes first.
inline constexpr uint32_t kFlowHashVersion = 2;

struct FlowInfo {
  /// Covers the IP addresses, the protocol and any TCP, UDP or SCTP ports. For other frames it
  /// covers the MAC addresses and the EtherType.
  uint32_t hash;
  /// The inner ECN and DSCP fields, 0 for frames that are not IP.
  uint8_t ecn;
  uint8_t dscp = 0;
  /// A later fragment has no ports, so its `hash` is not its flow's.
  enum class Part : uint8_t { kWhole, kFirstFragment, kLaterFragment } part = Part::kWhole;
  /// A later fragment with the end of its datagram.
  bool is_last_fragment = false;
  /// Equal for the fragments of one datagram.
  uint64_t datagram_key = 0;
};

/// Multiplies, folds the high half down and multiplies again, so that every input bit reaches both
/// ends of the result's upper half.
constexpr uint64_t mix_bits(uint64_t value) {
  value *= 0x9E3779B97F4A7C15;
  return (value ^ value >> 32) * 0xD6E8FEB86659FD93;
}

/// `ports` is 0 for a protocol without any.
constexpr uint32_t hash_flow_fields(uint64_t addresses, uint8_t protocol, uint64_t ports) {
  return mix_bits(addresses + (ports << 8 | protocol) * 0xC2B2AE3D27D4EB4F) >> 32;
}

/// `transport` starts at the header of `protocol`, or is empty for a later fragment.
inline uint32_t hash_ip_flow(uint64_t addresses, uint8_t protocol, Bytes transport) {
  constexpr uint8_t kProtocolSctp = 132;
  const bool has_ports =
      (protocol == kProtocolTcp) | (protocol == kProtocolUdp) | (protocol == kProtocolSctp);
  const uint64_t ports =
      has_ports && transport.size() >= 4 ? load_big_endian<uint32_t>(transport.data()) : 0;
  return hash_flow_fields(addresses, protocol, ports);
}

/// `packet` has at least kIpv6HeaderSize bytes.
FlowInfo classify_ipv6_flow(Bytes packet);

[[gnu::always_inline]] inline FlowInfo classify_flow(Bytes frame) {
  const LinkHeader link = parse_link_header(frame);
  const Bytes packet = frame.subspan(link.size);
  if (link.ether_type == kEtherTypeIpv4 && packet.size() >= kIpv4HeaderSize) [[likely]] {
    const auto addresses = load_big_endian<uint64_t>(&packet[12]);
    const auto fragment_field = load_big_endian<uint16_t>(&packet[6]);
    const size_t header_size = (load_big_endian_once<uint8_t>(packet.data()) & 0x0FU) * 4;
    const uint8_t ecn = packet[1] & kEcnMask;
    const uint8_t dscp = packet[1] >> 2;
    // Invalid sizes must not put the ECN field or the frame's padding in place of the ports.
    const size_t total_size = std::clamp(size_t{load_big_endian_once<uint16_t>(&packet[2])},
                                         kIpv4HeaderSize, packet.size());
    const Bytes transport =
        packet.first(total_size).subspan(std::clamp(header_size, kIpv4HeaderSize, total_size));
    if ((fragment_field & (kMoreFragments | kFragmentOffsetMask)) == 0) [[likely]] {
      return {hash_ip_flow(addresses, packet[9], transport), ecn, dscp};
    }
    const bool is_first = (fragment_field & kFragmentOffsetMask) == 0;
    return {hash_ip_flow(addresses, packet[9], is_first ? transport : Bytes()),
            ecn,
            dscp,
            is_first ? FlowInfo::Part::kFirstFragment : FlowInfo::Part::kLaterFragment,
            (fragment_field & kMoreFragments) == 0,
            mix_bits(addresses) ^ load_big_endian<uint16_t>(&packet[4]) << 8 ^ packet[9]};
  }
  if (link.ether_type == kEtherTypeIpv6 && packet.size() >= kIpv6HeaderSize) {
    return classify_ipv6_flow(packet);
  }
  // In an IEEE 802.3 frame the field is a length, which differs between the frames of one flow.
  constexpr uint16_t kMinEtherType = 0x0600;
  const uint64_t ether_type = link.ether_type >= kMinEtherType ? link.ether_type : 0;
  const uint64_t key = mix_bits(load_mac(frame.data())) ^ load_mac(&frame[6]) ^ ether_type << 48;
  return {static_cast<uint32_t>(mix_bits(key) >> 32), 0};
}

}  // namespace overlay::wire
