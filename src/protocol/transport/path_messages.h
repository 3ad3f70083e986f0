#pragma once

#include "protocol/paths.pb.h"
#include "wire/control_message.h"

namespace overlay::protocol {

/// Asks the receiver to discard what still arrives on some paths of the requesting worker.
inline constexpr wire::MessageType kPathFenceRequest{64};
inline constexpr wire::MessageType kPathFenceReply{65};
/// The same for all paths of all workers that an earlier mapping used. Each worker of the receiver
/// replies.
inline constexpr wire::MessageType kMappingFenceRequest{66};
inline constexpr wire::MessageType kMappingFenceReply{67};
/// A receiver's notice of a gap in a path's sequence numbers, and the message that follows the
/// requested frames on that path.
inline constexpr wire::MessageType kRetransmissionRequest{68};
inline constexpr wire::MessageType kRetransmissionEnd{70};
/// Carries a requested frame on another route than its path, which is silent.
inline constexpr wire::MessageType kRepairSegment{72};
/// One request costs its receiver about a millisecond, and fits kMinPathMtu.
inline constexpr int kMaxRequestedFrameCount = 128;
/// The limit of paths::Retransmission::further_count.
inline constexpr uint32_t kMaxFurtherFrameCount = 8064;

inline void set_payload(wire::ControlMessage& message,
                        const google::protobuf::MessageLite& payload) {
  message.payload.resize(payload.ByteSizeLong());
  payload.SerializeWithCachedSizesToArray(message.payload.data());
}

/// A payload that is absent or malformed has default fields.
template <typename Payload>
Payload parse_payload(const wire::ControlMessage& message) {
  Payload payload;
  if (!payload.ParseFromArray(message.payload.data(), static_cast<int>(message.payload.size()))) {
    payload.Clear();
  }
  return payload;
}

}  // namespace overlay::protocol
