// The fleet's UDP port for VXLAN. Every host's entry has the same one, so it reaches each host with
// its tables.
#pragma once

#include "inventory/inventory.h"

namespace overlay::inventory {

/// 0 while no host has named one.
uint32_t get_vxlan_port(const Inventory& inventory);

/// Adds to `change` whatever gives every host the port that its own hosts name. Throws RequestError
/// if hosts would disagree, or if overlayd forwards on the previous port.
void spread_vxlan_port(const Inventory& inventory, schema::InventoryChange& change);

}  // namespace overlay::inventory
