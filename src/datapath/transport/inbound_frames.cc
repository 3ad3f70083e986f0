#include "datapath/transport/inbound_frames.h"

#include "datapath/compat/frame_hashes.h"

namespace overlay::datapath {
namespace {

using protocol::InboundPaths;
using protocol::InboundWorker;
using protocol::PathId;

uint16_t get_port_offset(const InboundPacket& packet) {
  return packet.source_port - wire::kFirstLanePort;
}

PathId get_path(const InboundPacket& packet) {
  return protocol::make_path_id(packet.format, get_port_offset(packet));
}

size_t get_outer_size(const InboundPacket& packet) {
  return wire::kOuterHeaderSize + packet.payload.size();
}

[[gnu::noinline]] void add_receipt(Context& context, InboundWorker& worker,
                                   const InboundPacket& packet, wire::Bytes frame) {
  if (frame.size() < wire::kRecordedHeadersSize) {
    return;
  }
  const PathId path = get_path(packet);
  const wire::FrameSample sample = wire::get_frame_sample(frame);
  const auto fill_receipt = [&](protocol::Receipt& receipt) {
    receipt.sample = sample;
    receipt.count = worker.paths.get_last_frame(path).count;
    receipt.frame_size = frame.size();
    receipt.path = path;
  };
  fill_receipt(worker.receipts.append_receipt(context.now));
  if (CrashLog* log = context.config.crash_log.get()) {
    log->receipts.append_in_place([&](CrashLog::Receipt& entry) {
      entry.received_at = context.now;
      entry.peer = packet.source;
      entry.port_offset = get_port_offset(packet);
      fill_receipt(entry.receipt);
    });
  }
}

[[gnu::always_inline]] inline void set_last_frame(InboundWorker& worker, PathId path,
                                                  protocol::HeaderSlot& slot, wire::Bytes frame,
                                                  bool is_repeat, protocol::Time now) {
  // Large frames have equal headers only in synthetic traffic, and nothing else tells them apart.
  const bool needs_body_hash = is_repeat && frame.size() > slot.headers.size();
  const InboundPaths::LastFrame last_frame =
      worker.paths.on_frame(path, needs_body_hash ? wire::hash_body(frame) : 0, now);
  worker.update_snapshot(path, last_frame);
  slot.set_frame(wire::get_recorded_headers(frame), frame.size(),
                 is_repeat ? slot.repeat_count + 1 : 0, last_frame.count);
}

/// record_frame() for any frame.
[[gnu::noinline]] bool record_unusual_frame(Context& context, protocol::InboundPeer& inbound,
                                            const InboundPacket& packet, wire::Bytes frame) {
  const uint8_t worker_index = get_port_offset(packet) / wire::kLaneCount;
  const PathId path = get_path(packet);
  InboundWorker& worker = inbound.get_worker(worker_index, context.now);
  InboundPaths& paths = worker.paths;
  if (protocol::has_path(paths.get_fenced_paths(), path) && inbound.may_have_fences()) {
    return false;
  }
  if (!protocol::has_path(worker.attached_paths, path)) {
    attach_path(context, packet.source, worker_index, worker, path);
  }
  if (paths.needs_hashes()) {
    compat::record_frame_hashes(worker, packet.source, get_port_offset(packet), path, frame,
                                get_outer_size(packet), context.config.crash_log.get(),
                                context.now);
    worker.update_snapshot(path);
    return true;
  }
  if (context.is_overtaken) {
    paths.on_overtaken_frame(path, context.now);
    worker.update_snapshot(path);
  } else {
    protocol::HeaderSlot& slot = paths.get_header_slot(path);
    set_last_frame(worker, path, slot, frame, slot.has_headers_of(frame), context.now);
  }
  if (get_outer_size(packet) > protocol::kMinPathMtu) {
    add_receipt(context, worker, packet, frame);
  }
  return true;
}

}  // namespace

bool record_frame(Context& context, protocol::InboundPeer& inbound, const InboundPacket& packet,
                  wire::Bytes frame) {
  const PathId path = get_path(packet);
  InboundWorker* worker = inbound.find_worker(get_port_offset(packet) / wire::kLaneCount);
  protocol::HeaderSlot* slot =
      worker != nullptr ? worker->paths.get_headers().find_slot(path) : nullptr;
  if (slot == nullptr ||
      !protocol::has_path(worker->attached_paths & ~worker->paths.get_fenced_paths(), path) ||
      worker->paths.needs_hashes() || context.is_overtaken || slot->may_have_headers_of(frame))
      [[unlikely]] {
    return record_unusual_frame(context, inbound, packet, frame);
  }
  set_last_frame(*worker, path, *slot, frame, /*is_repeat=*/false, context.now);
  if (get_outer_size(packet) > protocol::kMinPathMtu) {
    add_receipt(context, *worker, packet, frame);
  }
  return true;
}

}  // namespace overlay::datapath
