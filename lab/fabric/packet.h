// Reads underlay frames and builds the fabric's answers to them. It does not use the product's
// tunnel codecs, so a codec bug cannot hide itself from the checkers.
#pragma once

#include <array>
#include <optional>
#include <string_view>
#include <vector>

#include "wire/format.h"
#include "wire/headers.h"

namespace overlay::fabric {

using Frame = std::vector<uint8_t>;

enum class PacketClass : uint8_t { kTenant, kControl, kIcmp, kOther, kArp };
inline constexpr std::array<std::string_view, 5> kPacketClassNames = {"tenant", "control", "icmp",
                                                                      "other", "arp"};

/// The last name stands for every other control packet.
inline constexpr std::array<std::string_view, 19> kMessageNames = {
    "lease_request", "lease_reply",        "marker",           "marker_reply",    "fence_request",
    "fence_reply",   "move_flush_request", "move_flush_reply", "stage_notice",    "receipt_request",
    "receipt_reply", "witness_request",    "witness_reply",    "release_request", "release_reply",
    "echo_request",  "echo_reply",         "move_batch",       "unknown"};

struct ParsedPacket {
  /// The Ethernet frame without its padding.
  wire::Bytes frame;
  PacketClass packet_class = PacketClass::kOther;
  wire::Ipv4Address source = 0;
  wire::Ipv4Address destination = 0;
  bool is_fragmentation_allowed = false;
  /// An ICMP error that quotes a tunnel packet.
  bool is_tunnel_error = false;
  /// Offset in `frame` of the UDP or ICMP header.
  size_t transport_offset = 0;

  /// A TCP segment to or from VXLAN's port number, with which overlay-adopt measures the paths.
  bool is_path_probe = false;

  // The rest is set only for tunnel packets. A path probe has its other port as `source_port`.
  wire::Format format = wire::kVxlan;
  uint16_t source_port = 0;
  /// An index into kMessageNames.
  uint8_t message_index = 0;
  wire::Bytes inner_frame;

  bool is_tunnel() const { return packet_class <= PacketClass::kControl; }
  /// The other packets take the first path, so that a scenario's paths spare the control plane.
  bool has_own_path() const { return is_tunnel() || is_path_probe; }
  /// The low two bits of the IPv4 header's second byte.
  uint8_t get_ecn() const { return frame[wire::kEthernetHeaderSize + 1] & wire::kEcnMask; }
  size_t get_ip_size() const { return frame.size() - wire::kEthernetHeaderSize; }
};

/// Empty unless `frame` is an ARP request or a complete IPv4 packet.
std::optional<ParsedPacket> parse_packet(wire::Bytes frame);

Frame build_arp_reply(const ParsedPacket& request);

/// Rewrites the ECN field and the checksum of an IPv4 frame that parse_packet() accepts.
void set_ecn(wire::MutableBytes frame, wire::Ecn ecn);

enum class IcmpError : uint8_t { kPortUnreachable, kTooBig };

/// The error that the destination or, for kTooBig, the gateway sends about `packet`.
Frame build_icmp_error(const ParsedPacket& packet, IcmpError error, uint16_t mtu);

/// A copy of a control packet or an ICMP error that a sender without the key or the original
/// payload could make: the checksums are valid, but the signed message or the quote is not.
Frame forge_packet(const ParsedPacket& packet, uint64_t random);

}  // namespace overlay::fabric
