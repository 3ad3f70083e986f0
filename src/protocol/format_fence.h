#pragma once

#include "protocol/time.h"
#include "wire/control_message.h"

namespace overlay::protocol {

/// A pending request to a peer of release 0.2.0, which fences only a whole format. It refuses if a
/// request in that format has arrived since it issued `cookie`.
struct FormatFence {
  wire::Format format;
  /// The nonce of every copy. No frame has been sent in the format since.
  Time requested_at;
  wire::Cookie cookie;
  Time retry_at = kDistantPast;
  uint8_t attempt_count = 0;
};

}  // namespace overlay::protocol
