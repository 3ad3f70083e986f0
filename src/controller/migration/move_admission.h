// Which hosts a VM's move needs.
#pragma once

#include "controller/fleet_state.h"
#include "controller/membership/host_directory.h"

namespace overlay::controller {

/// Throws inventory::RequestError if a move that `change` starts cannot start now, or if `change`
/// makes a host unmanaged that a move needs.
void check_new_moves(const FleetState& state, const Presence& presence,
                     const schema::InventoryChange& change);

/// Throws inventory::RequestError if `change` cancels a move whose guest has arrived on a host that
/// is present. That would delete the guest's device, and the move finishes within seconds.
void check_cancellations(const inventory::Inventory& inventory, const Presence& presence,
                         const schema::InventoryChange& change);

/// The hosts that must have applied the move of `vm` before its guest migrates: its two hosts,
/// which tell the others. A move that keeps no order needs all of its network. A forced move needs
/// no absent host but the new one. `change` may add hosts, or alter whether they are managed.
std::set<std::string> find_required_hosts(const inventory::Inventory& inventory,
                                          const Presence& presence, const schema::Vm& vm,
                                          bool is_forced,
                                          const schema::InventoryChange& change = {});

}  // namespace overlay::controller
