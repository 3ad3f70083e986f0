// The nftables table `bridge overlayd`. It stays without a process, so a port gets no tenant frame
// before overlayd has attached its classifier.
//
// A rule cannot match a port's bridge without CONFIG_NFT_BRIDGE_META. So two unattached ports
// exchange frames only if one is known to be on another bridge: overlayd has listed it, it has
// exchanged a frame with such a port, or a complete flood from it has reached no attached port.
#pragma once

#include <cstdint>
#include <optional>
#include <set>

#include "io/netlink.h"

namespace overlay::io {

/// Its functions throw std::runtime_error.
class BridgePortFilter {
 public:
  struct Contents {
    std::set<int> attached_ifindexes;
    /// The ports of the bridges without the classifier.
    std::set<int> other_ifindexes;
    /// Those of them that may forward frames from `guest_macs` and `further_macs`.
    std::set<int> exempt_ifindexes;
    /// A frame from one of these blocks a port that is not in `other_ifindexes`.
    std::set<uint64_t> guest_macs;
    /// Those of them whose VM has no running guest on its own bridge. They block the others too.
    std::set<uint64_t> absent_macs;
    /// Only the frames from these are dropped, because other owners' guests use them too.
    std::set<uint64_t> further_macs;
    /// Those of `other_ifindexes` that are no TAP devices, such as a firewall bridge's veth device.
    std::set<int> trunk_ifindexes;
    /// A frame from one of these passes only if both its ports are known to be on another bridge,
    /// or one is in `trunk_ifindexes`.
    std::set<uint64_t> listed_macs;

    bool operator==(const Contents&) const = default;
  };

  /// Also repairs the table if another writer has changed it. Otherwise equal `contents` cause no
  /// transaction, because ebtables 1.8.9 fails if one is concurrent.
  void write_table(const Contents& contents);
  void remove_table();

 private:
  nl_sock* get_socket();
  bool has_table();
  /// True if another socket may have changed the table since the last call.
  bool read_foreign_changes();

  NetlinkSocket socket_{nullptr, ::nl_socket_free};
  /// What this object has last written.
  std::optional<Contents> contents_;
  NetlinkSocket monitor_{nullptr, ::nl_socket_free};
};

}  // namespace overlay::io
