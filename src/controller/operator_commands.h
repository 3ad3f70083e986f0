#pragma once

#include "controller/fleet_state.h"
#include "controller/health_monitor.h"

namespace overlay::controller {

/// Drafts the operator's request in `decision`, which a dry run or a repeated request leaves
/// unchanged. Throws RequestError.
api::ChangeResponse decide_request(const api::ChangeRequest& request,
                                   const HostDirectory& directory, const HealthMonitor& health,
                                   Decision& decision);

}  // namespace overlay::controller
