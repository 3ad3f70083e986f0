#pragma once

#include <map>
#include <set>
#include <string>

#include "wire/bytes.h"

namespace overlay::io {

struct SendingInterfaces {
  bool has_address = false;
  std::set<std::string> names;
  /// None of `names` has the address, so their routes may have IPv6 next hops (RFC 8950).
  bool is_routed = false;
  /// The address count of each interface's largest IPv4 subnet, if it has one.
  std::map<std::string, uint64_t> subnet_sizes;
};

/// The interface that has `address`. If that one has no ARP, as when a routed host keeps its
/// address on lo, every other interface with an IPv4 address, and those that may be unnumbered
/// uplinks.
SendingInterfaces find_sending_interfaces(wire::Ipv4Address address);

/// Empties `socket`, which is subscribed to link and IPv4 address notifications. Returns false if
/// all were about tenants' devices, and none about `known_ifindexes`.
bool read_host_notifications(int socket, const std::set<int>& known_ifindexes);

}  // namespace overlay::io
