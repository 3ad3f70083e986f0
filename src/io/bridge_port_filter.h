// The nftables table `bridge overlayd`, which drops what a bridge forwards from a listed port to
// one that is not listed. It stays without a process, so a new port gets no frame before overlayd
// has attached its classifier.
#pragma once

#include <optional>
#include <set>

#include "io/netlink.h"

namespace overlay::io {

/// Its functions throw std::runtime_error.
class BridgePortFilter {
 public:
  /// Creates the table if it is missing.
  void set_ports(const std::set<int>& ifindexes);
  void remove_table();

 private:
  nl_sock* get_socket();
  bool has_table();

  NetlinkSocket socket_{nullptr, ::nl_socket_free};
  /// What this object has last written.
  std::optional<std::set<int>> ifindexes_;
};

}  // namespace overlay::io
