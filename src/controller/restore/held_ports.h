// No file lists the VMs that hosts have reported since a backup. Each host names those of its own
// tables when it rejoins, and the `apply` that ends the recovery takes them from there.
#pragma once

#include "controller/fleet_state.h"
#include "controller/membership/presence.h"

namespace overlay::controller {

/// Stores the ports and the own entry of `hello` during a recovery, unless the host has named newer
/// ones.
void record_held_ports(const schema::Hello& hello, Decision& decision);

/// Returns `edit`, which ends a recovery, with the additions, moves and removals that its hosts'
/// reports would cause. Leaves out each one that would make the recovery fail, with a warning in
/// `response`.
schema::InventoryEdit merge_held_ports(const Decision& decision, const Presence& presence,
                                       schema::InventoryEdit edit, api::ChangeResponse& response);

}  // namespace overlay::controller
