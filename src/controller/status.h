// Read-only views of the fleet for operators.
#pragma once

#include "controller/fleet_state.h"
#include "controller/host_directory.h"

namespace overlay::controller {

api::FleetStatus make_status(const FleetState& state, const Presence& presence,
                             bool is_store_available);

/// Evaluates the request's conditions once. A revision of 0 must have been resolved.
api::WaitResponse check_wait_conditions(const FleetState& state, const Presence& presence,
                                        const api::WaitRequest& request);

}  // namespace overlay::controller
