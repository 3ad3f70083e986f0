// A file that ends a recovery can be older than the hosts. Each host names its own entry when it
// rejoins, so that such a file neither removes it nor changes its owner.
#pragma once

#include "controller/fleet_state.h"

namespace overlay::controller {

/// What the host `name` has sent in this recovery. Null if that is older than the backup.
const schema::HeldPorts* find_current_tables(const FleetState& state, const std::string& name);

/// Corrects the hosts of `spec`, and adds those that have joined since it was written. Names each
/// difference in `response`.
void merge_held_hosts(const FleetState& state, schema::InventorySpec& spec,
                      api::ChangeResponse& response);

/// The same for the owner of a host that first rejoins after the recovery has ended. Call after
/// join_rollout().
void keep_late_hand_back(const schema::Hello& hello, Decision& decision);

/// The inventory cannot change before the recovery ends, so this only notes the eviction of `names`
/// for remove_evicted_hosts(). Throws RequestError.
void record_evictions(const google::protobuf::RepeatedPtrField<std::string>& names,
                      Decision& decision);
/// Also removes their VMs, except those that any eviction keeps.
void remove_evicted_hosts(const FleetState& state, schema::InventorySpec& spec);

}  // namespace overlay::controller
