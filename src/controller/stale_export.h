// An `apply` replaces the whole inventory, so that of an export undoes every edit made since.
#pragma once

#include "controller/fleet_state.h"

namespace overlay::controller {

/// Throws inventory::RequestError, which names the edits, if an operator has changed the inventory
/// since it was exported at `version`. The steps of a move are no edits.
void check_export_is_current(const FleetState& state, const schema::InventoryVersion& version);

}  // namespace overlay::controller
