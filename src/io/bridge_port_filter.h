// The nftables table `bridge overlayd`. It stays without a process, so a port gets no tenant frame
// before overlayd has attached its classifier.
//
// A rule cannot match a port's bridge without CONFIG_NFT_BRIDGE_META. So the table drops a frame
// for an unattached port if it is from a VM's address, or if a bridge has forwarded between either
// of its ports and an attached one.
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
    /// Ports of other bridges that may forward frames from `guest_macs`.
    std::set<int> exempt_ifindexes;
    std::set<uint64_t> guest_macs;

    bool operator==(const Contents&) const = default;
  };

  /// Creates the table if it is missing.
  void write_table(const Contents& contents);
  void remove_table();

 private:
  nl_sock* get_socket();
  bool has_table();

  NetlinkSocket socket_{nullptr, ::nl_socket_free};
  /// What this object has last written.
  std::optional<Contents> contents_;
};

}  // namespace overlay::io
