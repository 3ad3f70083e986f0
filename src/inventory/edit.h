// Turns an operator's edit into a validated change.
#pragma once

#include <span>

#include "inventory/inventory.h"

namespace overlay::inventory {

enum class ReplaceMode : bool {
  kNormal,
  /// The inventory comes from an old backup and the hosts are already in the state that the edit
  /// describes, so relocations are not moves and VNIs are not quarantined again.
  kRecovery,
};

/// The result has revision 0 if the edit changes nothing, and else `revision`. Throws RequestError.
/// A recovery keeps the moves of `armed_vms` whose destination is the host that the edit lists.
schema::InventoryChange plan_change(const Inventory& inventory, const schema::InventoryEdit& edit,
                                    uint64_t revision, ReplaceMode mode = ReplaceMode::kNormal,
                                    std::span<const schema::Vm> armed_vms = {});
/// Arms those of `armed_vms` that `inventory` lists on, or moving to, their new host. The revision
/// is 0 if there is none. Throws RequestError.
schema::InventoryChange plan_armed_moves(const Inventory& inventory, uint64_t revision,
                                         std::span<const schema::Vm> armed_vms);

/// Such as "added 2 hosts (a, b); removed 1 VM (c)".
std::string describe_change(const Inventory& inventory, const schema::InventoryChange& change);

/// "COUNT NOUNs (first, few, names, ...)".
std::string describe_names(std::string_view noun, const std::vector<std::string>& names);

// Each throws RequestError if there is no such entry.
const HostEntry& get_host(const Inventory& inventory, const std::string& name);
const NetworkEntry& get_network(const Inventory& inventory, const std::string& name);
const schema::Vm& get_vm(const Inventory& inventory, const std::string& name);

}  // namespace overlay::inventory
