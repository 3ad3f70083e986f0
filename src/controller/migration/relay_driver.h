// Keeps a moved VM's earlier hosts in its entry until the unmanaged hosts have acknowledged it.
#pragma once

#include "controller/membership/host_sessions.h"
#include "protocol/migration/move_steps.h"

namespace overlay::controller {

class RelayDriver {
 public:
  /// Call after the other steps of `decision`, whose VMs it leaves for the next one.
  void decide(Decision& decision, const HostSessions& sessions, const Presence& presence,
              Clock::time_point now);

 private:
  /// What this replica has seen of one Vm.awaited_revision.
  struct Wait {
    uint64_t revision = 0;
    Clock::time_point started_at;
    std::optional<Clock::time_point> acknowledged_at;
  };

  /// By VM name.
  absl::flat_hash_map<std::string, Wait> waits_;
  Clock::time_point next_pass_time_;
};

/// The unmanaged hosts that some VM awaits, each with the name of one such VM.
std::map<std::string, std::string> find_awaited_hosts(const inventory::Inventory& inventory);

}  // namespace overlay::controller
