#pragma once

#include "wire/bytes.h"

namespace overlay::io::udp {

/// True if the interfaces of `address`, with the devices below them, include a veth or netkit
/// device and no NIC. Such a link passes on the aggregates of a peer's kernel.
bool is_on_virtual_link(wire::Ipv4Address address);

}  // namespace overlay::io::udp
