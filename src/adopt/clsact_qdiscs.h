// Linux deactivates a device while it adds a clsact qdisc, and drops the packets that are queued on
// it or sent to it meanwhile. No tc program can precede that qdisc, so an nftables rule forwards
// those packets to the segmenter, where the classifier holds them behind the gate.
#pragma once

#include <span>

#include "adopt/bridge_types.h"

namespace overlay::adopt {

/// Adds the qdisc to each device of `ifindexes` that has no tc hook yet. A device whose packets
/// cannot be held, as before Linux 5.16, gets a warning and no qdisc.
void add_clsact_qdiscs(Netlink& netlink, Steering& steering, Gate& gate,
                       std::span<const int> ifindexes);

}  // namespace overlay::adopt
