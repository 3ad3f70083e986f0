// Operations on tenant Ethernet frames. VLAN tags before the IP header are skipped and preserved.
// Every frame has at least kEthernetHeaderSize bytes. A guest that rewrites a frame during a call
// affects only the contents of the result, never its bounds.
#pragma once

#include <cstdint>
#include <functional>

#include "wire/bytes.h"
#include "wire/headers.h"

namespace overlay::wire {

inline constexpr size_t kMaxFrameSize = 9216;

constexpr bool is_multicast(MacAddress mac) { return (mac >> 40) & 1U; }

struct FlowInfo {
  /// Covers only fields that every fragment repeats: the IP addresses, or for other frames the MAC
  /// addresses and the EtherType.
  uint32_t hash;
  /// The inner ECN field, 0 for frames that are not IP.
  uint8_t ecn;
};

inline FlowInfo classify_flow(Bytes frame) {
  // Multiplies, folds the high half down and multiplies again, so that every input bit reaches both
  // ends of the 32-bit result.
  const auto mix_bits = [](uint64_t value) {
    value *= 0x9E3779B97F4A7C15;
    return (value ^ value >> 32) * 0xD6E8FEB86659FD93;
  };
  const LinkHeader link = parse_link_header(frame);
  const uint8_t* packet = frame.data() + link.size;
  const size_t packet_size = frame.size() - link.size;
  uint64_t key = 0;
  uint8_t ecn = 0;
  if (link.ether_type == kEtherTypeIpv4 && packet_size >= kIpv4HeaderSize) [[likely]] {
    key = load_big_endian<uint64_t>(packet + 12);
    ecn = packet[1] & kEcnMask;
  } else if (link.ether_type == kEtherTypeIpv6 && packet_size >= kIpv6HeaderSize) {
    for (size_t offset = 8; offset < kIpv6HeaderSize; offset += 8) {
      key = mix_bits(key) ^ load_big_endian<uint64_t>(packet + offset);
    }
    ecn = packet[1] >> 4 & kEcnMask;
  } else {
    // In an IEEE 802.3 frame the field is a length, which differs between the frames of one flow.
    constexpr uint16_t kMinEtherType = 0x0600;
    const uint64_t ether_type = link.ether_type >= kMinEtherType ? link.ether_type : 0;
    key = mix_bits(load_mac(frame.data())) ^ load_mac(frame.data() + 6) ^ ether_type << 48;
  }
  return {static_cast<uint32_t>(mix_bits(key) >> 32), ecn};
}

/// Applies an outer ECN field to the inner packet, as RFC 6040 section 4.2 specifies. Returns false
/// if the frame must be dropped.
bool apply_outer_ecn(uint8_t outer_ecn, MutableBytes frame);

/// Size of the Ethernet header with its VLAN tags.
inline size_t get_link_header_size(Bytes frame) { return parse_link_header(frame).size; }

inline constexpr size_t kMaxTooBigReplySize = 1280 + 32;

/// Writes the ICMP fragmentation-needed or ICMPv6 packet-too-big frame that answers `frame`, which
/// may be truncated after its headers. The reply comes from the original destination, or for IPv6
/// multicast from fe80::4f:ff:fe00:0. Returns its size, or 0 where ICMP is forbidden or
/// meaningless: non-IP, IPv4 multicast, ICMP errors, later IPv4 fragments, invalid sources or IPv4
/// headers, IPv4 without DF, an `ip_mtu` below the IP version's minimum. `output` has
/// kMaxTooBigReplySize bytes.
size_t build_too_big_reply(Bytes frame, uint32_t ip_mtu, MutableBytes output);

/// True if `frame` has the headers that build_too_big_reply() writes.
bool is_too_big_reply(Bytes frame);

/// True for a well-formed IPv4 packet without DF.
bool is_fragmentable(Bytes frame);

/// Splits a fragmentable frame into frames of at most `max_frame_size` bytes, in order. Each is
/// valid only during its `emit` call. Emits nothing if `frame` is no longer fragmentable or if
/// `max_frame_size` leaves no room for 8 payload bytes.
void fragment_ipv4(Bytes frame, size_t max_frame_size, const std::function<void(Bytes)>& emit);

}  // namespace overlay::wire
