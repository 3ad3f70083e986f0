// A lease outlives the process that granted it, and so does its permission to send aliases. Release
// 0.3.0 cannot decode them, and its only start gate for every build is RecordKind::kFencedUntil.
// The end of those leases is therefore stored in that entry, with a suffix that 0.3.0 ignores and
// that exempts this release from the wait.
#pragma once

#include "protocol/runtime_record.h"

namespace overlay::protocol {

inline constexpr RecordKey kFencedUntilKey = {RecordKind::kFencedUntil};
inline constexpr std::string_view kAliasLeaseSuffix = " aliases";

/// Call before a grant is sent. The host is live, so any fence in the entry has expired.
inline void record_alias_lease(RuntimeRecord& record, Time now) {
  constexpr Duration kWriteInterval = std::chrono::milliseconds(250);
  const Time expiry = now + kFormatCloseDelay;
  if (decode_time(record.find_entry(kFencedUntilKey)) < expiry) {
    record.put_entry(kFencedUntilKey,
                     encode_number((expiry + kWriteInterval).time_since_epoch().count())
                         .append(kAliasLeaseSuffix));
  }
}

/// The time before which a process that decodes aliases must not become live.
inline Time get_fence_expiry(const RuntimeRecord& record) {
  const std::optional<std::string> value = record.find_entry(kFencedUntilKey);
  return value && value->ends_with(kAliasLeaseSuffix) ? kDistantPast : decode_time(value);
}

}  // namespace overlay::protocol
