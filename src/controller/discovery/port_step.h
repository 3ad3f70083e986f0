// The next change that one reported port calls for. docs/discovery.md states the rules.
#pragma once

#include <functional>

#include "inventory/inventory.h"
#include "schema/host_api.pb.h"

namespace overlay::controller {

/// True if a host has been disconnected for so long that another may claim its VMs.
using IsHostLost = std::function<bool(const inventory::HostEntry& host)>;

struct PortStep {
  enum Outcome : uint8_t {
    /// The inventory has nothing to learn from the port.
    kReflected,
    kChanged,
    /// The port has no VM yet, or is part of a move. Another host's report or loss can change that.
    kPending,
    /// The port awaits a guest that no host of the fleet has, and gets its VM with that guest.
    kAwaitingGuest,
    /// See PortAnswer.standby_vms.
    kStandby,
  };

  Outcome outcome = kReflected;
  /// For kChanged. It has been validated.
  schema::InventoryChange change = {};
};

/// The result depends only on the port and on the VM's entry, which has what the VM's own host
/// reports. Throws inventory::RequestError if it refuses the port for now.
PortStep plan_port_step(const inventory::Inventory& inventory, const inventory::HostEntry& host,
                        const schema::ReportedPort& port, uint64_t revision,
                        const IsHostLost& is_host_lost);

}  // namespace overlay::controller
