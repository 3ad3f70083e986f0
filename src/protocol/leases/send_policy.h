#pragma once

#include "protocol/stage.h"

namespace overlay::protocol {

/// What a host may send, given its build and its assignment.
struct SendPolicy {
  wire::FormatSet build_formats = 0;
  wire::FormatSet sent_formats = 0;
  /// Usable toward a peer that offers none of sent_formats.
  wire::FormatSet last_resort_formats = 0;
  /// The tables are the controller's current ones, so a peer marked unmanaged really is.
  bool is_joined = false;
  bool allows_unleased = false;
  /// The last resort is also for a peer that offers one of sent_formats, but is silent in it.
  bool avoids_silent_formats = false;
};

inline SendPolicy make_send_policy(wire::FormatSet build_formats,
                                   const schema::Assignment& assignment, bool is_joined) {
  const StageInfo& stage = kStageInfo[assignment.stage()];
  wire::FormatSet sent_formats = stage.sent_formats;
  wire::FormatSet last_resort_formats = get_fallback_formats(assignment);
  if (!is_joined) {
    // The disk may be older or newer than the fleet. Falling back is harmless, but a newer format
    // is used only toward a peer that has left the older one.
    sent_formats |= wire::to_set(wire::kOldFormat);
    last_resort_formats = wire::kAllFormats;
  }
  sent_formats &= build_formats;
  return {.build_formats = build_formats,
          .sent_formats = sent_formats != 0 ? sent_formats : build_formats,
          .last_resort_formats = static_cast<wire::FormatSet>(last_resort_formats & build_formats),
          .is_joined = is_joined,
          .allows_unleased = is_joined && stage.allows_unleased,
          .avoids_silent_formats = is_joined || assignment.keeps_new_format()};
}

/// The policy toward an exempt host. Even a disk may be trusted that a host is exempt: no host at
/// its address can close the old format before this one has rejoined.
inline SendPolicy make_exempt_policy(SendPolicy policy) {
  policy.sent_formats |= policy.build_formats & wire::to_set(wire::kOldFormat);
  policy.allows_unleased = true;
  return policy;
}

}  // namespace overlay::protocol
