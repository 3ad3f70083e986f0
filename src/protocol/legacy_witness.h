// The witness messages of release 0.2.0. The request is a marker with `is_granted` set. The reply
// is that marker's, with `is_granted` set and the revision in place of the lane's digest.
#pragma once

#include "protocol/request_sink.h"
#include "protocol/witness.h"

namespace overlay::protocol {

/// No other marker has this nonce.
inline const uint64_t kLegacyWitnessNonce = to_nonce(kDistantPast);

inline wire::ControlMessage make_legacy_witness_request(wire::Format format, uint8_t lane,
                                                        uint64_t incarnation) {
  return {.type = wire::MessageType::kMarker,
          .format = format,
          .lane = lane,
          .reply_format = format,
          .reply_lane = lane,
          .is_granted = true,
          .incarnation = incarnation,
          .nonce = kLegacyWitnessNonce};
}

inline bool is_legacy_witness_request(const wire::ControlMessage& message) {
  return message.type == wire::MessageType::kMarker && message.is_granted;
}

/// Without `is_granted`, the requester would take any reply for a confirmation.
inline wire::ControlMessage make_legacy_witness_reply(wire::ControlMessage request,
                                                      uint64_t required_revision) {
  request.type = wire::MessageType::kMarkerReply;
  request.lane_digests[request.lane] = required_revision;
  return request;
}

/// Turns the reply to make_legacy_witness_request() into a kWitnessReply.
inline void translate_legacy_witness_reply(wire::ControlMessage& message) {
  if (message.type == wire::MessageType::kMarkerReply && message.nonce == kLegacyWitnessNonce) {
    message.type = kWitnessReply;
    // This reply cannot say that it is provisional, so a later release must confirm in its own.
    message.payload = encode_witness_reply(
        message.is_granted ? message.lane_digests[message.lane] : kUnknownRevision,
        wire::has_capability(message.capabilities, wire::Capability::kPayloads));
  }
}

}  // namespace overlay::protocol
