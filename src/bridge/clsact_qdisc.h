// Linux deactivates a device while it adds a clsact qdisc, and drops the packets that are queued on
// it or sent to it meanwhile. No tc program can precede that qdisc, so an nftables rule forwards
// those packets to the segmenter, where the classifier holds them behind the host's gate.
#pragma once

#include "bridge/packet_hold.h"

namespace overlay::bridge {

/// Does nothing if the device `ifindex` is down or has a tc hook. Throws std::runtime_error, and
/// adds no qdisc, if packets would be lost, as before Linux 5.16.
void add_clsact_qdisc_without_loss(Netlink& netlink, Steering& steering, PacketHold& hold,
                                   int ifindex);

}  // namespace overlay::bridge
