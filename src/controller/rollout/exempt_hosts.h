// A host that shares a network with an exempt host must keep the old format for it. These checks
// keep any other build out of such a network.
#pragma once

#include <grpcpp/support/status.h>

#include "controller/fleet_state.h"

namespace overlay::controller {

/// Throws RequestError.
void check_exempt_peers(const FleetState& state, const schema::InventoryChange& change);
/// OK, or the refusal of the join.
grpc::Status check_exempt_peers(const FleetState& state, const schema::Hello& hello);

}  // namespace overlay::controller
