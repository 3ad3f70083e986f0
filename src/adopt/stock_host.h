// A host's kernel VXLAN configuration: one bridge and one VXLAN device for each network.
#pragma once

#include <span>
#include <vector>

#include "adopt/netlink.h"

namespace overlay::adopt {

struct StockNetwork {
  uint32_t vni = 0;
  /// 0 if the route selects the source address.
  uint32_t local_address = 0;
  Link bridge;
  Link vxlan_device;
  /// The other ports of the bridge.
  std::vector<Link> guest_ports;
  /// Of the bridge and of the VXLAN device, without the bridge's own addresses.
  std::vector<FdbEntry> fdb_entries;
};

/// Returns the networks on UDP port 4789 in VNI order. Throws RefusalError for a
/// configuration that overlayd cannot replace.
std::vector<StockNetwork> find_stock_networks(std::span<const Link> links,
                                              std::span<const FdbEntry> fdb_entries);

/// Returns the device that has `address`. Throws RefusalError if this is another machine.
const Link& get_address_holder(std::span<const Link> links, uint32_t address);

}  // namespace overlay::adopt
