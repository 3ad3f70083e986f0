// Computes the changes that make a stock host's forwarding entries match the inventory.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "adopt/bridge_types.h"
#include "adopt/host_view.h"

namespace overlay::adopt {

struct FdbChange {
  enum class Action : uint8_t { kAdd, kRemove };

  Action action = Action::kAdd;
  FdbEntry entry;
  std::string device_name;
};

struct FdbPlan {
  /// Additions come first, so a VM that has moved is never without an entry.
  std::vector<FdbChange> changes;
  /// Removals of entries that lead to a host outside the inventory, which may not be imported yet.
  std::vector<FdbChange> foreign_removals;
};

/// Leaves out the networks whose VNI is not in the inventory.
FdbPlan plan_fdb_changes(const HostView& view, std::span<const StockNetwork> networks);
void apply_fdb_changes(Netlink& netlink, std::span<const FdbChange> changes);
/// Returns a line of input for `bridge -batch`.
std::string format_fdb_change(const FdbChange& change);

}  // namespace overlay::adopt
