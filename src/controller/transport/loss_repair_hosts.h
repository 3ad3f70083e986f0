#pragma once

#include <string>
#include <vector>

#include "controller/fleet_state.h"

namespace overlay::controller {

/// Names the hosts whose frames are not repaired, in each network with `loss_repair` that `change`
/// writes or gives a VM. `state` is the one before `change`.
std::vector<std::string> list_loss_repair_warnings(const FleetState& state,
                                                   const schema::InventoryChange& change);

}  // namespace overlay::controller
