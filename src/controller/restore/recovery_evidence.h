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

/// Throws RequestError if `change` gives a VNI to another network while a host may have the old
/// one.
void check_recovered_vnis(const FleetState& state, const Presence& presence,
                          const schema::InventoryChange& change);
/// The same for a network that is newer than the lost history, whose quarantines are unknown.
void check_unknown_networks(const FleetState& state, const Presence& presence,
                            const schema::InventoryChange& change);
/// True if each managed host of `spec` has sent its Hello since the recovery began.
bool have_all_hosts_reported(const FleetState& state, const schema::InventorySpec& spec);
/// Throws RequestError if `change` finishes a move of the backup that no host can report on.
void check_recovered_moves(const FleetState& state, const Presence& presence,
                           const schema::InventoryChange& change);

}  // namespace overlay::controller
