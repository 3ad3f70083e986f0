// One step of a VM's move, as a change of the inventory.
#pragma once

#include "inventory/inventory.h"
#include "protocol/migration/move_steps.h"

namespace overlay::controller {

/// Adds the next step of `vm` to `change` if `evidence` permits it, and returns its description.
/// `change` then has `revision`.
std::optional<std::string_view> add_move_step(const inventory::Inventory& inventory, schema::Vm vm,
                                              const protocol::MoveEvidence& evidence,
                                              uint64_t revision, schema::InventoryChange& change);

}  // namespace overlay::controller
