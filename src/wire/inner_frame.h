// Operations on tenant Ethernet frames. VLAN tags before the IP header are skipped and preserved.
// Every frame has at least kEthernetHeaderSize bytes. A guest that rewrites a frame during a call
// affects only the contents of the result, never its bounds.
#pragma once

#include <cstdint>
#include <functional>

#include "wire/bytes.h"
#include "wire/flow_hash.h"
#include "wire/headers.h"

namespace overlay::wire {

inline constexpr size_t kMaxFrameSize = 9216;

constexpr bool is_multicast(MacAddress mac) { return (mac >> 40) & 1U; }

/// The combinations that RFC 6040 section 4.2 marks as currently unused. `outer` is not Not-ECT.
constexpr bool is_unused_ecn(uint8_t outer, uint8_t inner) {
  return inner == kNotEct || (inner == kEct1 && outer == kEct0) ||
         (inner == kCongestionExperienced && outer == kEct1);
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
