#pragma once

#include "wire/control_message.h"
#include "wire/move_messages.pb.h"

namespace overlay::wire {

/// Its payload is a MoveBatch. Replies travel in batches of their own.
inline constexpr MessageType kMoveBatch{32};

/// With the other fields of its message, a chunk fits one payload.
inline constexpr size_t kMaxChunkSize = kMaxPayloadSize - 128;

using LaneSet = uint16_t;
inline constexpr LaneSet kAllLanes = (1U << kLaneCount) - 1;

}  // namespace overlay::wire
