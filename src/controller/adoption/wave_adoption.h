// Adoption as the first step of a wave. The agent of each of the wave's hosts runs `take-over`, and
// the wave is not confirmed until all of them are managed.
#pragma once

#include "controller/fleet_state.h"
#include "controller/membership/host_sessions.h"

namespace overlay::controller {

/// True for an unmanaged host that reports its ports and is not exempt.
bool is_adoptable(const schema::Host& host);
/// Those hosts, sorted.
std::vector<std::string> list_adoptable_hosts(const FleetState& state);
/// Those, or none if `options` adopt no hosts.
std::vector<std::string> list_hosts_to_adopt(const FleetState& state,
                                             const schema::WaveOptions& options);

/// Those of WavePlan.unadopted_hosts whose wave has started. None once the plan has ended.
std::vector<std::string> list_due_hosts(const schema::WavePlan& plan);

/// Takes the hosts that are no longer adoptable from WavePlan.unadopted_hosts.
void remove_adopted_hosts(const FleetState& state, schema::WavePlan& plan);

/// The due hosts of a running rollout, each with the error of its last attempt.
std::vector<api::Blocker> find_adoption_blockers(const FleetState& state, const Presence& presence);

/// Repeats the command to the agents of this replica, so that a pause needs no message.
class TakeOverSender {
 public:
  void send_commands(const FleetState& state, const HostSessions& sessions, Clock::time_point now);

 private:
  Clock::time_point next_time_;
};

}  // namespace overlay::controller
