#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "protocol/safeguard.h"
#include "protocol/time.h"
#include "schema/tables.pb.h"
#include "wire/format.h"

namespace overlay::protocol {

struct StageInfo {
  std::string_view name;
  wire::FormatSet accepted_formats;
  /// The newest of these that a peer grants is used.
  wire::FormatSet sent_formats;
  /// VXLAN may go to an unmanaged peer, which cannot grant a lease.
  bool allows_unleased;
};

/// Indexed by schema::Stage.
inline constexpr std::array<StageInfo, schema::Stage_ARRAYSIZE> kStageInfo = {{
    {"legacy", wire::to_set(wire::kOldFormat), wire::to_set(wire::kOldFormat), true},
    {"expanded", wire::kAllFormats, wire::to_set(wire::kOldFormat), true},
    {"switched", wire::kAllFormats, wire::kAllFormats, true},
    {"committed", wire::kAllFormats, wire::kAllFormats, false},
    {"contracted", wire::to_set(wire::kNewFormat), wire::to_set(wire::kNewFormat), false},
}};

/// What a pair may use, beyond the formats of its stage, if it can exchange nothing in those.
inline wire::FormatSet get_fallback_formats(const schema::Assignment& assignment) {
  if (assignment.stage() == schema::STAGE_CONTRACTED && !assignment.finalized()) {
    return wire::to_set(wire::kOldFormat);
  }
  return assignment.keeps_new_format() ? wire::to_set(wire::kNewFormat) : 0;
}

/// How long a starting build must wait before it is live. `previous_open_formats` is what the last
/// process on this boot recorded; without a record, leases for any format may be outstanding.
inline Duration get_start_delay(wire::FormatSet build_formats,
                                std::optional<wire::FormatSet> previous_open_formats) {
  const bool lacks_open_format =
      (previous_open_formats.value_or(wire::kAllFormats) & ~build_formats) != 0;
  return lacks_open_format && is_enabled(Safeguard::kStartBarrier) ? kFormatCloseDelay : Duration{};
}

}  // namespace overlay::protocol
