// Lists the ports of a host that have a guest, by network.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "adopt/bridge_types.h"

namespace overlay::adopt {

class GuestPorts {
 public:
  /// Includes a bridge that has lost its VXLAN device since an earlier call, as its guests still
  /// run. Removes what an earlier guest of a port has left in the bridge's table and on the port.
  /// `links` are updated to match.
  std::vector<VxlanNetwork> read_networks(Netlink& netlink, std::vector<Link>& links);

 private:
  /// By the bridge's ifindex.
  std::map<int, uint32_t> vnis_;
};

}  // namespace overlay::adopt
