#include "protocol/leases/held_leases.h"

#include <algorithm>

namespace overlay::protocol {

void HeldLeases::on_lease_obtained(wire::Ipv4Address peer, wire::Format format, Time now) {
  Time& recorded_until = recorded_until_.try_emplace({peer, format}, kDistantPast).first->second;
  extend_recorded_time(record_, {RecordKind::kHeldLease, peer, format, worker_index_},
                       now + kFormatCloseDelay, recorded_until);
}

bool HeldLeases::may_have_frames_in_flight(wire::Ipv4Address peer, wire::Format format,
                                           Time now) const {
  return now - kFormatCloseDelay < record_.get_complete_since() ||
         std::ranges::any_of(
             record_.list_entries(RecordKind::kHeldLease, peer), [&](const auto& entry) {
               return entry.first.second == format && now < decode_time(entry.second);
             });
}

}  // namespace overlay::protocol
