// The file that ends a restore says nothing of moves and quarantines, so the backup's are compared
// with the tables that the hosts reported when they rejoined.
#pragma once

#include "controller/fleet_state.h"
#include "controller/membership/presence.h"

namespace overlay::controller {

/// The moves that one of their hosts still has armed, and that the other does not contradict. If
/// neither has reported, every other host of the network that has must agree.
std::vector<schema::Vm> find_armed_vms(const FleetState& state, const Presence& presence);
/// The networks of `change`, which ends a recovery, that no connected host has or will get.
std::set<uint32_t> find_unreported_vnis(const FleetState& state, const Presence& presence,
                                        const schema::InventoryChange& change);
/// Arms the moves that `hellos` report for those networks, unless the new host has already got
/// tables without the move, or a host that joined earlier knew it to be over.
void recover_unreported_moves(const std::vector<const schema::Hello*>& hellos, Decision& decision);
/// Ends each recovered move that one of `hellos` knows to be over, or replaces it with the VM's
/// later move. Its reporter was outdated.
void end_contradicted_moves(const std::vector<const schema::Hello*>& hellos, Decision& decision);

/// Throws RequestError if `change`, which `edit` makes to end a recovery, could give a VNI to a
/// second network or finish a move that is still armed.
void check_recovery(const FleetState& state, const Presence& presence,
                    const schema::InventoryEdit& edit, const schema::InventoryChange& change);
/// True if each managed host of `spec` has sent its Hello since the recovery began.
bool have_all_hosts_reported(const FleetState& state, const schema::InventorySpec& spec);

}  // namespace overlay::controller
