// Operations on tenant Ethernet frames. VLAN tags before the IP header are skipped and preserved.
#pragma once

#include <cstdint>
#include <functional>

#include "wire/bytes.h"

namespace overlay::wire {

inline constexpr size_t kEthernetHeaderSize = 14;
inline constexpr size_t kMaxFrameSize = 9216;

constexpr bool is_multicast(MacAddress mac) { return (mac >> 40) & 1U; }

struct FlowInfo {
  /// Covers only fields that every fragment repeats: the IP addresses, or for other frames the MAC
  /// addresses and the EtherType.
  uint32_t hash;
  /// The inner ECN field, 0 for frames that are not IP.
  uint8_t ecn;
};

/// `frame` has at least kEthernetHeaderSize bytes. It may lie in memory that a guest is writing.
FlowInfo classify_flow(Bytes frame);

/// Applies an outer ECN field to the inner packet, as RFC 6040 section 4.2 specifies. Returns false
/// if the frame must be dropped.
bool apply_outer_ecn(uint8_t outer_ecn, MutableBytes frame);

/// Size of the Ethernet header with its VLAN tags.
size_t get_link_header_size(Bytes frame);

inline constexpr size_t kMaxTooBigReplySize = 1280 + 32;

/// Writes the ICMP fragmentation-needed or ICMPv6 packet-too-big frame that answers `frame`, which
/// may be truncated after its headers. The reply comes from the original destination. Returns its
/// size, or 0 where ICMP is forbidden or meaningless: non-IP, multicast, ICMP errors, later
/// fragments, invalid sources, IPv4 without DF. `output` has kMaxTooBigReplySize bytes.
size_t build_too_big_reply(Bytes frame, uint32_t ip_mtu, MutableBytes output);

/// True for a well-formed IPv4 packet without DF.
bool is_fragmentable(Bytes frame);

/// Splits a fragmentable frame into frames of at most `max_frame_size` bytes, in order. Each is
/// valid only during its `emit` call.
void fragment_ipv4(Bytes frame, size_t max_frame_size, const std::function<void(Bytes)>& emit);

}  // namespace overlay::wire
