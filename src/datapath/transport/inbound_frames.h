// The receiver's record of what each path has delivered: a count, the last frame's headers, and
// receipts for the frames that a small MTU could have dropped. The crash log has them too.
#pragma once

#include "datapath/compat/frame_hashes.h"
#include "datapath/transport/inbound_snapshots.h"
#include "datapath/uplink.h"

namespace overlay::datapath {

/// Returns false, and records nothing, if the packet's path is fenced. `packet` is from a lane's
/// port.
[[gnu::always_inline]] inline bool record_frame(Context& context, protocol::InboundPeer& inbound,
                                                const InboundPacket& packet, wire::Bytes frame) {
  const uint16_t port_offset = packet.source_port - wire::kFirstLanePort;
  const uint8_t worker_index = port_offset / wire::kLaneCount;
  const protocol::PathId path = protocol::make_path_id(packet.format, port_offset);
  protocol::InboundWorker& worker = inbound.get_worker(worker_index, context.now);
  protocol::InboundPaths& paths = worker.paths;
  if (inbound.may_have_fences() && protocol::has_path(paths.get_fenced_paths(), path)) {
    return false;
  }
  if (!protocol::has_path(worker.attached_paths, path)) [[unlikely]] {
    attach_path(context, packet.source, worker_index, worker, path);
  }
  const size_t outer_size = wire::kOuterHeaderSize + packet.payload.size();
  CrashLog* log = context.config.crash_log.get();
  if (paths.needs_hashes()) [[unlikely]] {
    compat::record_frame_hashes(worker, packet.source, port_offset, path, frame, outer_size, log,
                                context.now);
    worker.update_snapshot(path);
    return true;
  }
  if (context.is_overtaken) [[unlikely]] {
    paths.on_overtaken_frame(path, context.now);
    worker.update_snapshot(path);
  } else {
    protocol::HeaderSlot& slot = paths.get_header_slot(path);
    const bool is_repeat = slot.has_headers_of(frame);
    // Large frames have equal headers only in synthetic traffic, and nothing else tells them apart.
    const bool needs_body_hash = is_repeat && frame.size() > slot.headers.size();
    paths.on_frame(path, needs_body_hash ? wire::hash_body(frame) : 0, context.now);
    worker.update_snapshot(path);
    slot.set_frame(wire::get_recorded_headers(frame), frame.size(),
                   is_repeat ? slot.repeat_count + 1 : 0, paths.get_last_frame(path).count);
  }
  if (outer_size > protocol::kMinPathMtu && frame.size() >= wire::kRecordedHeadersSize) {
    const protocol::Receipt receipt = {wire::get_frame_sample(frame),
                                       paths.get_last_frame(path).count,
                                       static_cast<uint16_t>(frame.size()), path};
    worker.receipts.add_receipt(receipt, context.now);
    if (log != nullptr) {
      log->receipts.append({context.now, packet.source, port_offset, receipt});
    }
  }
  return true;
}

}  // namespace overlay::datapath
