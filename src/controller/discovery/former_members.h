// Forgets the hosts that have left a network and have saved that, so that no later quarantine of
// its VNI awaits them. A reported network is removed with the last of them, and needs no
// quarantine.
#pragma once

#include "controller/fleet_state.h"
#include "controller/membership/presence.h"

namespace overlay::controller {

class FormerMemberDriver {
 public:
  void decide(Decision& decision, const Presence& presence, Clock::time_point now);

 private:
  /// When this replica first saw that a host had saved its tables, by VNI and host address.
  std::map<std::pair<uint32_t, uint32_t>, Clock::time_point> save_times_;
  Clock::time_point next_pass_time_;
};

}  // namespace overlay::controller
