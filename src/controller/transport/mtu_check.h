// Finds the VMs that a change would leave with a smaller usable MTU, from the underlay MTUs that
// the hosts are configured with. Preflight repeats this with measured paths.
#pragma once

#include <absl/functional/function_ref.h>

#include "controller/fleet_state.h"
#include "inventory/mtu.h"

namespace overlay::controller {

uint32_t get_underlay_mtu(const FleetState& state, uint32_t host_address);

/// By host address. A traversal of all networks would otherwise search for each port's host by
/// name.
using UnderlayMtus = absl::flat_hash_map<uint32_t, uint32_t>;
UnderlayMtus collect_underlay_mtus(const FleetState& state);
/// The smallest underlay MTU among the network's hosts.
uint32_t get_underlay_mtu(const UnderlayMtus& mtus, const inventory::NetworkEntry& network);

/// Adds the network's VMs on the hosts that `is_selected`, if those change to the new format.
void check_network_mtu(const inventory::NetworkEntry& network, const UnderlayMtus& mtus,
                       absl::FunctionRef<bool(uint32_t address)> is_selected,
                       inventory::MtuReductions& reductions);
/// For the VMs on `host_addresses`, if those hosts change to the new format.
inventory::MtuReductions check_switch_mtu(const FleetState& state,
                                          const inventory::AddressSet& host_addresses);
/// For existing VMs that `change` alters, and the peers of those that it moves or whose host gets
/// another MTU.
inventory::MtuReductions check_change_mtu(const FleetState& state,
                                          const schema::InventoryChange& change);

}  // namespace overlay::controller
