// The kernel queues datagrams while it resolves their next hop, by default for 3 s. That exceeds
// protocol::kMaxPacketLifetime, on which drains and the closing of a format depend. The limit must
// be the kernel's own, because the queue outlives a paused or crashed process.
#pragma once

#include "wire/bytes.h"

namespace overlay::io::udp {

/// Shortens the ARP retransmission interval of the interfaces that send from `address`, so that
/// resolution fails within 1 s. Logs a warning if it cannot, as without CAP_NET_ADMIN.
void limit_arp_queue_time(wire::Ipv4Address address);

}  // namespace overlay::io::udp
