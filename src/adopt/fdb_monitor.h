#pragma once

#include <set>

#include "io/netlink.h"

namespace overlay::adopt {

/// Tells whether a forwarding entry of a bridge or a VXLAN device has changed.
class FdbMonitor {
 public:
  FdbMonitor();
  /// Readable after a change of any entry.
  int get_descriptor() const { return nl_socket_get_fd(socket_.get()); }
  /// True if an entry for one of `macs` may have changed since the last call.
  bool consume_changes(const std::set<uint64_t>& macs);

 private:
  io::NetlinkSocket socket_ = io::open_netlink_socket(NETLINK_ROUTE);
};

}  // namespace overlay::adopt
