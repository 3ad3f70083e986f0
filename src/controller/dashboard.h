#pragma once

#include "controller/dashboard_view.h"
#include "controller/replica.h"

namespace overlay::controller {

/// The data that dashboard/dashboard.js draws, as described in docs/controller.md.
std::string make_dashboard_json(Replica& replica, const DashboardQuery& query);

}  // namespace overlay::controller
