// Computes the changes that an unmanaged host's forwarding entries need.
//
// The inventory knows where a VM on a managed host is. Any other VM may have migrated without a
// call, so its entries are left to the kernel's learning, or to the program that writes them. A
// forced plan takes the inventory as the authority for everything that the kernel does not learn.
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
  /// Removals from a flood list that only the program which added the destination may make.
  std::vector<FdbChange> flood_removals;
  /// A routing daemon has yet to follow the move of a VM that awaits this host.
  bool has_stale_entries = false;

  std::vector<FdbChange> list_changes(bool removes_foreign_entries) const;
};

/// Leaves out the networks whose VNI is not in the inventory.
FdbPlan plan_fdb_changes(const HostView& view, std::span<const VxlanNetwork> networks,
                         bool is_forced = false);
void apply_fdb_changes(Netlink& netlink, std::span<const FdbChange> changes);
/// Applies plans until the kernel's entries match `view`, and returns the count of changes. Throws
/// std::runtime_error if they do not.
size_t synchronize_entries(Netlink& netlink, const HostView& view, bool is_forced);
/// An unmanaged host sends IGMP and IPv6 packets of its own into each network, and its peers learn
/// their source address. This one tells a take-over there that no guest is behind it.
uint64_t get_host_mac(uint32_t host_address);
bool is_host_mac(const HostView& view, uint64_t mac);
/// Gives that address to the VXLAN devices and bridges of the inventory's networks, unless the
/// bridge has an IP address.
void set_host_macs(Netlink& netlink, const HostView& view, std::span<const VxlanNetwork> networks);

/// Returns a line of input for `bridge -batch`.
std::string format_fdb_change(const FdbChange& change);

}  // namespace overlay::adopt
