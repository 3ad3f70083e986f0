// Host-to-host control messages. Each travels as the inner frame of a tunnel packet on the
// management VNI, with an IEEE local experimental EtherType.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "wire/capability.h"
#include "wire/format.h"

namespace overlay::wire {

/// Each request is even, and its reply is the next value. A component defines its own types beside
/// its payloads, as `MessageType{value}`, in its range: 16-31 for leases and witnesses, 32-63 for
/// moves and 64-79 for paths.
enum class MessageType : uint8_t {
  kLeaseRequest = 0,
  kLeaseReply = 1,
  /// A drain marker or, when padded, an MTU probe.
  kMarker = 2,
  kMarkerReply = 3,
  /// The sender's offered formats changed. It has no reply.
  kStageNotice = 8,
  /// Asks which frames have arrived on a path, of those that a small MTU could have dropped.
  kReceiptRequest = 10,
  kReceiptReply = 11,
};

constexpr bool is_reply(MessageType type) { return (static_cast<uint8_t>(type) & 1U) != 0; }
/// True for a type that has only the common fields and a payload.
constexpr bool is_payload_type(MessageType type) { return static_cast<uint8_t>(type) >= 16; }

/// A reading of the responder's clock. Echoing it proves that a request is recent.
struct Cookie {
  uint64_t incarnation = 0;
  int64_t time_ns = 0;
};

struct ControlMessage {
  MessageType type = MessageType::kLeaseRequest;
  /// The format and the lane that the request is about. Either format field can name a format of a
  /// later release, so check is_known_format() before using it as an index.
  Format format = kVxlan;
  uint8_t lane = 0;
  /// The path that the reply should take.
  Format reply_format = kVxlan;
  uint8_t reply_lane = 0;
  /// The requester's worker.
  uint8_t worker = 0;
  /// In a reply: the lease or fence was granted. In a marker's reply: the responder answers
  /// receipt requests.
  bool is_granted = false;
  /// The sender's tables call it unmanaged, so the kernel may be the one that receives its VXLAN.
  bool is_unmanaged = false;
  /// Formats in the build of the message's sender.
  FormatSet build_formats = 0;
  /// In a reply: formats that the responder grants, and formats that it still delivers. In a
  /// request, `offered_formats` holds those that the requester may send.
  FormatSet offered_formats = 0;
  FormatSet open_formats = 0;
  /// In a reply: the most tags that the responder accepts in the tag option.
  uint8_t max_tag_count = 0;
  /// Outer IP size of a padded marker, 0 for an unpadded one.
  uint16_t probe_size = 0;
  /// The requester's incarnation and nonce. A reply repeats them.
  uint64_t incarnation = 0;
  uint64_t nonce = 0;
  /// A reply issues a cookie, and a request echoes one.
  Cookie cookie;
  /// Only in markers and their replies.
  uint8_t unused_marker_byte = 0;
  /// Only in lease and marker replies to release 0.4.0: a digest for each source port.
  std::array<uint64_t, kLaneCount> lane_digests = {};
  /// Only in that release's receipt messages: the lane's digest before the first receipt.
  uint64_t receipt_digest = 0;
  /// Only in a receipt reply: how long the responder has run. That release also gets the hashes of
  /// large frames, in arrival order.
  int64_t uptime_ns = 0;
  std::vector<uint64_t> receipts = {};
  /// Those of the message's sender.
  CapabilitySet capabilities = 0;
  /// At most kMaxPayloadSize bytes, defined by the type. `receipts` leave no room for any.
  std::vector<uint8_t> payload = {};
};

constexpr bool is_known_format(Format format) { return format < kFormatCount; }

using ControlKey = std::array<uint8_t, 32>;

inline constexpr size_t kMaxReceiptCount = 128;
/// Largest unpadded message, with its Ethernet header. It fits every path.
inline constexpr size_t kMaxControlFrameSize = 1164;
inline constexpr size_t kMaxPayloadSize = 1024;

/// Writes the signed message as an Ethernet frame and returns its size. Padding may follow it.
size_t encode_control_frame(const ControlMessage& message, Ipv4Address source,
                            Ipv4Address destination, const ControlKey& key, MutableBytes output);

/// Empty unless one of `keys` signed the message for this source and destination.
std::optional<ControlMessage> decode_control_frame(Bytes frame, Ipv4Address source,
                                                   Ipv4Address destination,
                                                   std::span<const ControlKey> keys);

/// Reads the type without authenticating the message, for observers of the wire.
std::optional<MessageType> peek_message_type(Bytes frame);

}  // namespace overlay::wire
