// Reads the rules of nftables, which include those of iptables-nft and ebtables-nft. It leaves out
// Overlay's own tables. Every function throws std::runtime_error.
#pragma once

#include "io/firewall/ruleset.h"
#include "io/netlink.h"

namespace overlay::io::firewall {

/// A concurrent transaction can leave the result inconsistent. NftablesMonitor then has a change.
void append_nftables_chains(Ruleset& ruleset);

class NftablesMonitor {
 public:
  NftablesMonitor();
  /// Readable after a transaction.
  int get_descriptor() const { return ::nl_socket_get_fd(socket_.get()); }
  /// True if append_nftables_chains() may have another result than at the last call.
  bool consume_changes();

 private:
  NetlinkSocket socket_ = open_netlink_socket(NETLINK_NETFILTER);
};

}  // namespace overlay::io::firewall
