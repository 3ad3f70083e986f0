#pragma once

#include <cstdint>

namespace overlay::adopt {

/// Returns the MAC address of the other end of the veth device `ifindex`, or 0 unless that end is
/// in another network namespace, as a container's or a DHCP server's is.
uint64_t find_veth_peer_mac(int ifindex);

}  // namespace overlay::adopt
