// A host that has rebooted cannot tell whether its disk is current. Without a controller it asks
// its witnesses for the table revision that it must have.
//
// The question is a marker with `is_granted` set. The answer is the marker's reply with
// `is_granted` set and the revision in place of the lane's digest. A host whose release or tables
// have no witnesses replies as to any marker.
#pragma once

#include <optional>

#include "schema/tables.pb.h"
#include "wire/control_message.h"

namespace overlay::protocol {

/// The answer of a host that is not a witness of the requester.
inline constexpr uint64_t kUnknownRevision = 0;

inline bool is_witness_request(const wire::ControlMessage& message) {
  return message.type == wire::MessageType::kMarker && message.is_granted;
}

/// Turns the reply to a witness request from `requester` into the answer.
inline void set_required_revision(const schema::WitnessList& list, wire::Ipv4Address requester,
                                  wire::ControlMessage& reply) {
  reply.is_granted = !list.witnesses().empty();
  reply.lane_digests[reply.lane] = kUnknownRevision;
  for (const schema::Witness& witness : list.witnesses()) {
    if (witness.address() == requester) {
      reply.lane_digests[reply.lane] = witness.required_revision();
    }
  }
}

/// Empty if the sender of `reply` knows nothing of witnesses.
inline std::optional<uint64_t> get_required_revision(const wire::ControlMessage& reply) {
  return reply.is_granted ? std::optional(reply.lane_digests[reply.lane]) : std::nullopt;
}

}  // namespace overlay::protocol
