// Closing a format by evidence. The receiver has stopped granting it, and asks each lease holder:
//
//   receiver: release FORMAT, no cookie      holder: not released; cookie = its clock
//   receiver: release FORMAT, that cookie    holder: voids the grants for its requests up to the
//                                            cookie's time, and starts to drain the format
//   receiver: repeats that                   holder: released, once the format is drained
//
// Every granted request preceded the cookie, so a grant that is still in flight is void too. A
// replayed request voids only what the original did, and the holder keeps no state.
#pragma once

#include <optional>

#include "wire/control_message.h"

namespace overlay::protocol {

/// A notice to the holder's worker. Its reply is a kReleaseReply with the same nonce.
inline constexpr wire::MessageType kReleaseRequest{18};
inline constexpr wire::MessageType kReleaseReply{19};

/// The payload of both messages.
struct ReleaseMessage {
  wire::Format format = {};
  /// The worker of the host that closes the format, and that of the holder.
  uint8_t closing_worker = 0;
  uint8_t holder_worker = 0;
  /// The requester is not live. Otherwise the holder keeps its lease until its lanes have left.
  bool is_urgent = false;
  /// Only in a reply.
  uint8_t holder_worker_count = 0;
  bool is_released = false;
  wire::Cookie cookie;

  std::vector<uint8_t> encode_payload() const;
  /// Empty if the payload is too short, or a field is out of range.
  static std::optional<ReleaseMessage> decode_payload(wire::Bytes payload);
};

}  // namespace overlay::protocol
