// What the certificate of a host that reports its ports may do in the operator API: the calls of
// `take-over` and `hand-back` for that host, once an operator has asked for either.
#pragma once

#include <grpcpp/server_context.h>

#include "controller/fleet_state.h"
#include "controller/membership/presence.h"

namespace overlay::controller {

/// Returns the client's name if it is such a host.
std::optional<std::string> find_reporting_host(const grpc::ServerContext& context,
                                               const FleetState& state);

/// Throws AccessError unless the host `name` may make `request`.
void check_host_request(const FleetState& state, const std::string& name,
                        const api::ChangeRequest& request);

/// The same for a wait.
void check_host_wait(const std::string& name, const api::WaitRequest& request);
/// What blocks another host than `name` can name VMs of any network.
void remove_foreign_details(const std::string& name, api::WaitResponse& response);

/// All hosts and VNIs, but only the networks' settings and the VMs that are in the host's tables.
schema::InventorySpec make_host_spec(const FleetState& state, const std::string& name);

/// Only which hosts are managed and connected.
api::FleetStatus make_host_status(const FleetState& state, const Presence& presence);

}  // namespace overlay::controller
