#pragma once

#include "protocol/time.h"

namespace overlay::protocol {

/// A peer's permission to send in one format, and this worker's use of it.
struct Lease {
  Time expires_at = kDistantPast;
  /// Grants for requests up to this time are void.
  Time revoked_at = kDistantPast;
  /// When this process, or one that handed over to it, last sent a frame.
  Time last_sent = kDistantPast;
  /// The frames sent up to this time, on any path of the format, are delivered or never will be.
  /// Only a peer that cannot fence, or whose build lacks the format, gives this proof.
  Time drained_until = kDistantPast;
};

}  // namespace overlay::protocol
