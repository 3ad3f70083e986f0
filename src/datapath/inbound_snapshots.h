// Keeps each path's last delivered frame in the CrashLog. After a crash, senders can then still
// tell lost frames from delivered ones whose acknowledgement is missing.
#pragma once

#include "datapath/context.h"
#include "protocol/inbound_peer.h"

namespace overlay::datapath {

class Tables;

/// Copies all of `worker`, which belongs to `peer`, and sets its `snapshot`.
void write_snapshot(Context& context, wire::Ipv4Address peer, uint8_t worker_index,
                    protocol::InboundWorker& worker);

/// Call at a start without a handover, before any packet is read.
void restore_snapshots(Context& context, Tables& tables);

}  // namespace overlay::datapath
