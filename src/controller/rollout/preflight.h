#pragma once

#include "controller/replica.h"

namespace overlay::controller {

/// Has the hosts probe their paths in both formats, and reports what a rollout would hurt. Blocks
/// until they answer. Throws RequestError.
api::PreflightReport run_preflight(Replica& replica, const api::PreflightRequest& request,
                                   const std::function<bool()>& is_cancelled);

}  // namespace overlay::controller
