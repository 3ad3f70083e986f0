// A VXLAN device that learns drops a frame whose source has a static entry for another host. The
// classifier's packets cross that device, and the entries' author does not follow Overlay's moves.
// So the static entry of a VM is removed once the VM moves. The device then learns the address.
#pragma once

#include "bridge/link_index.h"
#include "daemon/membership/table_set.h"
#include "wire/bytes.h"

namespace overlay::daemon {

class StaleTunnelEntries {
 public:
  /// Call only while overlayd is the owner. Reads only the devices of the networks in which a VM
  /// has got another host since the last call. Throws std::runtime_error.
  void remove_entries(bridge::Netlink& netlink, const bridge::LinkIndex& links,
                      const TableSet& tables);

 private:
  std::optional<uint64_t> revision_;
  /// In the order of the tables. The address is 0 during a move.
  std::vector<std::pair<TableSet::VmIdentifier, wire::Ipv4Address>> hosts_;
};

}  // namespace overlay::daemon
