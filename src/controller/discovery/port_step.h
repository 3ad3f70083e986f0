// The next change that one reported port calls for. docs/discovery.md states the rules.
#pragma once

#include <functional>
#include <optional>

#include "inventory/inventory.h"
#include "schema/host_api.pb.h"

namespace overlay::controller {

/// True if a host has been disconnected for so long that another may claim its VMs.
using IsHostLost = std::function<bool(const inventory::HostEntry& host)>;

/// Returns a validated change with `revision`, or nothing if the inventory has nothing to learn
/// from `port` of `host`. Throws inventory::RequestError if it refuses the port for now.
std::optional<schema::InventoryChange> plan_port_step(const inventory::Inventory& inventory,
                                                      const inventory::HostEntry& host,
                                                      const schema::ReportedPort& port,
                                                      uint64_t revision,
                                                      const IsHostLost& is_host_lost);

}  // namespace overlay::controller
