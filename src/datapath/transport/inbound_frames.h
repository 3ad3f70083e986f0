// The receiver's record of what each path has delivered: a count, the last frame's headers, and
// receipts for the frames that a small MTU could have dropped. The crash log has them too.
#pragma once

#include "common/prefetch.h"
#include "datapath/context.h"
#include "datapath/transport/inbound_snapshots.h"
#include "datapath/uplink.h"

namespace overlay::datapath {

/// Step 0 starts loading the part of the packet's InboundWorker that record_frame() reads, and step
/// 1 what that points to.
template <int kStep>
[[gnu::always_inline]] inline void prefetch_frame_record(const protocol::InboundPeer& inbound,
                                                         const InboundPacket& packet) {
  const uint16_t port_offset = packet.source_port - wire::kFirstLanePort;
  const protocol::PathId path = protocol::make_path_id(packet.format, port_offset);
  const protocol::InboundWorker* worker = inbound.find_worker(port_offset / wire::kLaneCount);
  if (worker == nullptr) {
    return;
  }
  if constexpr (kStep == 0) {
    worker->paths.prefetch_path(path);
    common::prefetch_line(&worker->snapshot);
    common::prefetch_line(&worker->attached_paths);
  } else {
    common::prefetch_range(worker->paths.get_headers().find_slot(path), wire::kRecordedHeadersSize);
    if (const protocol::InboundSnapshot* snapshot = worker->snapshot.value_or(nullptr)) {
      common::prefetch_line(&snapshot->last_frames[path]);
    }
  }
}

/// Returns false, and records nothing, if the packet's path is fenced. `packet` is from a lane's
/// port.
bool record_frame(Context& context, protocol::InboundPeer& inbound, const InboundPacket& packet,
                  wire::Bytes frame);

}  // namespace overlay::datapath
