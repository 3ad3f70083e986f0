#pragma once

#include "datapath/uplink.h"

namespace overlay::io::udp {

/// Makes the kernel drop the VXLAN datagrams of `sources` before they take memory of `socket`. It
/// judges a GRO run by its first datagram. Without `sources`, or if the kernel refuses the filter,
/// none are dropped.
///
/// This replaces the filter of open_receive_socket(), so the sockets of all workers must be open.
void set_source_filter(int socket, std::span<const datapath::BlockedSource> sources);

}  // namespace overlay::io::udp
