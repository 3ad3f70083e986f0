// The inventory changes that the controllers make by themselves: the steps of VM moves and the end
// of VNI quarantines.
#pragma once

#include "controller/discovery/former_members.h"
#include "controller/migration/relay_driver.h"
#include "controller/rollout/health_monitor.h"

namespace overlay::controller {

class InventoryDriver {
 public:
  struct Observations {
    const HostSessions& sessions;
    const HostDirectory& directory;
    const HealthMonitor& health;
    Clock::time_point now;
  };

  void decide(Decision& decision, const Observations& observations);

 private:
  /// When this replica first saw a condition hold, by the name of its subject and a revision.
  using StartTimes = std::map<std::pair<std::string, uint64_t>, Clock::time_point>;

  /// Carries the key's start time over to `timers`, and returns the time since.
  Clock::duration get_age(const StartTimes::key_type& key, Clock::time_point now,
                          StartTimes& timers) const;
  void decide_quarantines(Decision& decision, const Observations& observations,
                          const Presence& presence, StartTimes& timers) const;

  StartTimes timers_;
  RelayDriver relay_driver_;
  FormerMemberDriver former_member_driver_;
};

}  // namespace overlay::controller
