// Read-only views of the fleet for operators.
#pragma once

#include "controller/replica.h"

namespace overlay::controller {

/// The managed hosts that no replica hears from.
std::vector<std::string> find_absent_hosts(const FleetState& state, const Presence& presence);

/// `on_state`, if given, is called with the state that the status describes.
api::FleetStatus make_status(const Replica& replica,
                             const std::function<void(const FleetState&)>& on_state = {});

/// Evaluates the request's conditions once. A revision of 0 must have been resolved.
api::WaitResponse check_wait_conditions(const FleetState& state, const Presence& presence,
                                        const schema::PathCheck& path_check,
                                        const api::WaitRequest& request);

}  // namespace overlay::controller
