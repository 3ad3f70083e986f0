#include "protocol/move_gate.h"

#include <algorithm>

namespace overlay::protocol {

void MoveGate::on_acknowledged(wire::Ipv4Address peer, std::vector<uint64_t> incarnations,
                               Time now) {
  peers_.try_emplace(peer, Acknowledgement{.first_time = now}).first->second.incarnations =
      std::move(incarnations);
}

bool MoveGate::is_informed(wire::Ipv4Address peer, uint64_t incarnation) const {
  const auto entry = peers_.find(peer);
  return entry != peers_.end() && std::ranges::count(entry->second.incarnations, incarnation) != 0;
}

Time MoveGate::get_quiet_time(wire::Ipv4Address peer, Time last_granted) const {
  const auto entry = peers_.find(peer);
  return std::min(last_granted, entry == peers_.end() ? kNever : entry->second.first_time) +
         kFormatCloseDelay;
}

}  // namespace overlay::protocol
