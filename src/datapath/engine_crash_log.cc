// Engine's recovery from its predecessor's CrashLog.
#include "datapath/engine_implementation.h"
#include "datapath/transport/crash_log.h"
#include "datapath/transport/inbound_snapshots.h"

namespace overlay::datapath {

void Engine::replay_crash_log() {
  Pipeline& pipeline = implementation_->begin_operation();
  Context& context = pipeline.context;
  restore_snapshots(context, pipeline.tables);
  CrashLog* log = context.config.crash_log.get();
  if (log == nullptr) {
    return;
  }
  // The record begins anew after a reboot, when the times of earlier entries mean nothing.
  const protocol::Time start_time = context.config.runtime_record->get_complete_since();
  const auto is_recent = [&](protocol::Time time, protocol::Duration lifetime) {
    return time >= std::max(start_time, context.now - lifetime) && time <= context.now;
  };
  for (const CrashLog::FirstFragment& fragment : log->first_fragments.list_entries()) {
    if (is_recent(fragment.sent_at, FragmentCache::kLifetime)) {
      context.fragments.add_datagram(
          fragment.source, {fragment.datagram_key, static_cast<uint32_t>(fragment.flow_hash)},
          fragment.sent_at);
    }
  }
  const auto find_worker = [&](const auto& entry) -> protocol::InboundWorker* {
    Peer* peer = pipeline.tables.find_peer(entry.peer);
    return peer != nullptr && is_recent(entry.received_at, kMaxHoldTime) &&
                   entry.port_offset < wire::kMaxWorkerCount * wire::kLaneCount
               ? &peer->get_inbound().get_worker(entry.port_offset / wire::kLaneCount, context.now)
               : nullptr;
  };
  for (const CrashLog::Receipt& entry : log->receipts.list_entries()) {
    if (protocol::InboundWorker* worker = find_worker(entry)) {
      worker->receipts.add_receipt(entry.receipt, entry.received_at);
    }
  }
  for (const CrashLog::LargeFrameHash& entry : log->large_frame_hashes.list_entries()) {
    if (protocol::InboundWorker* worker = find_worker(entry)) {
      worker->large_frame_hashes.add(entry.port_offset % wire::kLaneCount, entry.hash);
    }
  }
  for (const CrashLog::Retransmission& frame : log->retransmissions.list_entries()) {
    if (is_recent(frame.received_at, kMaxHoldTime)) {
      pipeline.repair_receiver.restore_retransmission(frame);
    }
  }
  // The frames get new entries, which are cleared when they are settled.
  for (const CrashLog::LargeFrame& frame : log->large_frames.take_entries()) {
    Peer* peer = pipeline.tables.find_peer(frame.peer);
    if (peer != nullptr && is_recent(frame.sent_at, kMaxHoldTime)) {
      peer->restore_large_frame(frame);
    }
  }
  implementation_->complete_operation();
}

}  // namespace overlay::datapath
