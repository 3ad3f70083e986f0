// Refuses a change that a replica lacks the memory for. Every replica applies what one commits, so
// such a change would end them all, and again at each restart.
#pragma once

#include "controller/fleet_state.h"
#include "controller/membership/host_directory.h"

namespace overlay::controller {

/// The bytes that this process can still allocate within the machine's memory, its cgroups' limits
/// and its address-space limit.
uint64_t read_available_memory();
std::string read_boot_id();

// Each throws RequestError.

/// Checks that this replica can receive an inventory and compare it with the current one.
void check_request_memory(const api::CapacityRequest& size);
/// Checks that every replica can apply `change` and send it to its hosts.
void check_change_memory(const FleetState& state, const schema::InventoryChange& change,
                         const HostDirectory& directory);

}  // namespace overlay::controller
