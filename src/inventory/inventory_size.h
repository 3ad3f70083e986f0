#pragma once

#include "inventory/rules.h"
#include "schema/operator_api.pb.h"

namespace overlay::inventory {

/// A network's rules count as one entry for every this many.
inline constexpr uint64_t kRulesPerEntry = 8;

/// `entries` is a schema::InventorySpec or a schema::InventoryChange.
schema::v1::CapacityRequest measure_inventory(const auto& entries) {
  uint64_t entry_count = entries.hosts_size() + entries.networks_size() + entries.vms_size();
  for (const schema::Network& network : entries.networks()) {
    entry_count += measure_rules(network) / kRulesPerEntry;
  }
  schema::v1::CapacityRequest size;
  size.set_entry_count(entry_count);
  size.set_encoded_size(entries.ByteSizeLong());
  return size;
}

}  // namespace overlay::inventory
