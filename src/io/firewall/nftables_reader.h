// Reads the rules of nftables, which include those of iptables-nft and ebtables-nft. It leaves out
// Overlay's own tables. Every function throws std::runtime_error.
#pragma once

#include "io/firewall/ruleset.h"
#include "io/netlink.h"

namespace overlay::io::firewall {

class NftablesMonitor {
 public:
  NftablesMonitor();
  /// Readable after a transaction.
  int get_descriptor() const { return ::nl_socket_get_fd(socket_.get()); }
  /// True if read_chains() may have another result than at the last call.
  bool consume_changes();
  /// A concurrent transaction can leave the result inconsistent, and is then a change.
  Ruleset read_chains();

 private:
  NetlinkSocket socket_ = open_netlink_socket(NETLINK_NETFILTER);
  /// Closing such a socket can wait for an RCU grace period.
  NetlinkSocket query_socket_{nullptr, ::nl_socket_free};
};

}  // namespace overlay::io::firewall
