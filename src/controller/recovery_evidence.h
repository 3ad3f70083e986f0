// The file that ends a restore says nothing of moves and quarantines, so the backup's are compared
// with the tables that the hosts reported when they rejoined.
#pragma once

#include "controller/fleet_state.h"
#include "controller/presence.h"

namespace overlay::controller {

/// The moves that one of their hosts still has armed, and that the other does not contradict.
std::vector<schema::Vm> find_armed_vms(const FleetState& state, const Presence& presence);

/// Throws RequestError if `change` gives a VNI to another network while a host may have the old
/// one.
void check_recovered_vnis(const FleetState& state, const Presence& presence,
                          const schema::InventoryChange& change);
/// Throws RequestError if `change` finishes a move of the backup that no host can report on.
void check_recovered_moves(const FleetState& state, const Presence& presence,
                           const schema::InventoryChange& change);

}  // namespace overlay::controller
