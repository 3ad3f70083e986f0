#pragma once

#include "controller/fleet_state.h"
#include "controller/rollout/health_monitor.h"

namespace overlay::controller {

struct ChangeResult {
  api::ChangeResponse response;
  /// The affected hosts, if `response` lacks them. A thousand names would cost the decision thread
  /// more than the change does.
  inventory::AddressSet unlisted_hosts;
};

/// Drafts the operator's request in `decision`, which a dry run or a repeated request leaves
/// unchanged. Throws RequestError.
ChangeResult decide_request(const api::ChangeRequest& request, const HostDirectory& directory,
                            const HealthMonitor& health, Decision& decision);

}  // namespace overlay::controller
