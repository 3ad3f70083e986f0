#pragma once

#include <set>

#include "io/netlink.h"

namespace overlay::adopt {

struct FdbChanges {
  std::set<uint64_t> macs;
  std::set<int> ifindexes;
  /// Notifications were lost, so any entry may have changed.
  bool is_incomplete = false;

  bool includes_any_mac(const std::set<uint64_t>& watched_macs) const;
  bool includes_any_port(const std::set<int>& watched_ifindexes) const;
};

/// Tells whether a forwarding entry of a bridge or a VXLAN device has changed.
class FdbMonitor {
 public:
  FdbMonitor();
  /// Readable after a change of any entry.
  int get_descriptor() const { return nl_socket_get_fd(socket_.get()); }
  /// Those since the last call.
  FdbChanges consume_changes();

 private:
  io::NetlinkSocket socket_ = io::open_netlink_socket(NETLINK_ROUTE);
};

}  // namespace overlay::adopt
