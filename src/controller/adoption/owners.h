// Only `take-over` and `hand-back` change who has the traffic of a host's bridges, and the host's
// agent reports the result. The inventory's `managed` follows them, and differs in between.
#pragma once

#include "controller/fleet_state.h"
#include "controller/membership/presence.h"

namespace overlay::controller {

/// True if overlayd may have the traffic of the bridges of `host`, which is an inventory's entry.
bool is_adopted(const FleetState& state, const schema::Host& host);

/// The same, or the host is managed and its agent has not reported that it is not adopted.
bool needs_hand_back(const FleetState& state, const schema::Host& host);

/// Throws RequestError if `edit` makes a host managed or unmanaged that needs a take-over or a
/// hand-back for that.
void check_owner_kept(const FleetState& state, const schema::InventoryEdit::SetFlag& edit);

/// The same for the hosts of `spec`. One that is managed only by default stays unmanaged instead,
/// with a warning in `response`.
void keep_owners(const FleetState& state, schema::InventorySpec& spec,
                 api::ChangeResponse& response);

/// Throws RequestError if `change`, which a file makes, removes a connected host that reports VMs.
/// A file need not list those, so it can lack a host that has joined without anyone's noticing.
void check_live_hosts_kept(const FleetState& state, const Presence& presence,
                           const schema::InventoryChange& change);

}  // namespace overlay::controller
