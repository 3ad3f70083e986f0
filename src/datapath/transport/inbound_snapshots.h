// Keeps each path's last delivered frame in the CrashLog. After a crash, senders can then still
// tell lost frames from delivered ones whose acknowledgement is missing.
#pragma once

#include <functional>

#include "datapath/context.h"
#include "protocol/leases/inbound_peer.h"

namespace overlay::datapath {

class Tables;

/// Copies all of `worker`, which belongs to `peer`, and sets its `snapshot`.
void write_snapshot(Context& context, wire::Ipv4Address peer, uint8_t worker_index,
                    protocol::InboundWorker& worker);

/// Call before the first frame of `path` is recorded. It moves the path's header slot to the crash
/// log, unless that is full.
void attach_path(Context& context, wire::Ipv4Address peer, uint8_t worker_index,
                 protocol::InboundWorker& worker, protocol::PathId path);

/// Moves the snapshots and receipts of a process with another worker count to the logs of the
/// workers that receive their paths now. `get_log` takes a worker's index, and may return null.
/// Call before restore_snapshots().
void move_snapshots(protocol::RuntimeRecord& record, uint32_t worker_count,
                    const std::function<std::shared_ptr<CrashLog>(uint32_t)>& get_log);

/// Call at a start without a handover, before any packet is read.
void restore_snapshots(Context& context, Tables& tables);

}  // namespace overlay::datapath
