// Keeps a LinkIndex in step with the kernel, by reading only the devices that notifications name.
// Every function throws std::runtime_error.
#pragma once

#include <chrono>
#include <set>

#include "bridge/link_index.h"

namespace overlay::bridge {

/// True if the two states of a device agree, apart from their addresses, counters and the settings
/// of their kind. Those have timers.
bool has_same_state(const Link& left, const Link& right);

class LinkCache {
 public:
  struct Changes {
    /// The devices that are new, gone or changed, also in their qdiscs or tc filters.
    std::set<int> ifindexes;
    /// One of them is or was of a kind that can carry the host's own traffic.
    bool has_host_device = false;
    /// The index has every change that Linux has announced before this time.
    std::chrono::steady_clock::time_point read_time;
  };

  explicit LinkCache(Netlink& netlink) : netlink_(netlink) {}

  /// Readable after a change, until read_notifications() or refresh_links().
  int get_descriptor() const { return monitor_.get_descriptor(); }
  /// Does not wait for the RTNL lock.
  void read_notifications();
  /// For a change that Linux has not announced.
  void invalidate_link(int ifindex) { stale_.ifindexes.insert(ifindex); }
  /// Returns the changes since the last call that has returned. The first call reads all devices.
  Changes refresh_links();

  const LinkIndex& get_index() const { return index_; }

 private:
  void read_all_links();
  void read_addresses();
  void read_stale_links();
  /// Sets Link::vlans on the bridges of the changed ports.
  void read_vlans();
  /// A new port may replace one that has just lost its carrier, which Linux announces up to a
  /// second later.
  void read_ports(int master_ifindex);
  /// The device keeps its addresses.
  void replace_link(int ifindex, std::optional<Link> link);
  void record_change(const Link* link);

  Netlink& netlink_;
  LinkMonitor monitor_;
  LinkIndex index_;
  LinkMonitor::Notifications stale_ = {.has_overflow = true};
  Changes changes_;
};

}  // namespace overlay::bridge
