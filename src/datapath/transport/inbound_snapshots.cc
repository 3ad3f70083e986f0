#include "datapath/transport/inbound_snapshots.h"

#include <map>

#include "datapath/tables.h"
#include "datapath/transport/crash_log.h"

namespace overlay::datapath {
namespace {

using protocol::InboundSnapshot;
using protocol::PathId;
using protocol::RecordKind;

/// The entry's value is the worker count, which decides the worker that receives a path.
protocol::RecordKey get_record_key(const Context& context) {
  return {RecordKind::kInboundSnapshots, context.config.worker_index};
}

bool are_snapshots_valid(const Context& context) {
  return protocol::decode_number(context.config.runtime_record->find_entry(
             get_record_key(context))) == context.config.worker_count;
}

std::span<InboundSnapshot> get_snapshots(CrashLog& log) {
  return std::span(log.snapshots).first(std::min(log.snapshot_count, log.snapshots.size()));
}

std::span<CrashLog::LastHeaders> get_last_headers(CrashLog& log) {
  return std::span(log.last_headers)
      .first(std::min(log.last_headers_count, log.last_headers.size()));
}

/// `entry` is a snapshot or a CrashLog::LastHeaders.
uint32_t select_worker(const auto& entry, uint32_t worker_count) {
  return wire::select_receive_worker(
      entry.peer, wire::kFirstLanePort + entry.worker * wire::kLaneCount, worker_count);
}

/// Appends each of `receipts` to the log of the worker that receives its path.
template <typename Entry, size_t kSize>
void distribute_receipts(std::vector<Entry> receipts, EntryRing<Entry, kSize> CrashLog::*ring,
                         uint32_t worker_count,
                         const std::function<std::shared_ptr<CrashLog>(uint32_t)>& get_log) {
  // A full log keeps its newest receipts.
  std::ranges::stable_sort(receipts, {}, &Entry::received_at);
  for (uint32_t index = 0; index < worker_count && !receipts.empty(); ++index) {
    const std::shared_ptr<CrashLog> log = get_log(index);
    for (const Entry& receipt : receipts) {
      if (log != nullptr &&
          wire::select_receive_worker(receipt.peer, wire::kFirstLanePort + receipt.port_offset,
                                      worker_count) == index) {
        ((*log).*ring).append(receipt);
      }
    }
  }
}

void restore_snapshot(Context& context, const InboundSnapshot& snapshot,
                      protocol::InboundWorker& worker) {
  // The kernel may have delivered old-format frames since. Their paths begin anew, with a new seed.
  const bool is_complete = !context.config.shares_kernel_port;
  if (is_complete) {
    worker.paths.set_count_seed(snapshot.count_seed);
  }
  worker.answered_incarnation = snapshot.answered_incarnation;
  worker.may_have_lost_stream =
      snapshot.answered_incarnation == 0 && snapshot.stream_id != wire::kNoStreamId;
  protocol::visit_paths(
      is_complete ? protocol::kAllPaths : protocol::get_format_paths(wire::kNewFormat),
      [&](PathId path) {
        const protocol::HeaderSlot* slot = worker.paths.get_headers().find_slot(path);
        if (is_complete || snapshot.last_frames[path].fingerprint > wire::kNoFrameFingerprint ||
            (slot != nullptr && slot->frame_size != 0 && !slot->is_offloaded &&
             slot->count == snapshot.last_frames[path].count)) {
          worker.paths.set_last_frame(path, snapshot.last_frames[path]);
        }
      });
  if (!is_complete) {
    worker.paths.set_provisional_frames(snapshot.last_frames);
  }
  if (snapshot.stream_id != wire::kNoStreamId) {
    protocol::InboundStream& stream =
        worker.streams.get_stream(snapshot.stream_id, /*is_new=*/false);
    stream.next_numbers = snapshot.next_numbers;
    for (size_t port = 0; port < wire::kLaneCount; ++port) {
      stream.synchronized_ports |= stream.next_numbers[port] != 0 ? 1U << port : 0;
    }
  }
}

}  // namespace

void write_snapshot(Context& context, wire::Ipv4Address peer, uint8_t worker_index,
                    protocol::InboundWorker& worker) {
  CrashLog* log = context.config.crash_log.get();
  protocol::RuntimeRecord& record = *context.config.runtime_record;
  worker.snapshot = nullptr;
  // The engine of a start check delivers no frame, so the snapshots stay valid.
  if (context.config.is_starting) {
    return;
  }
  if (log == nullptr) {
    record.erase_entry(get_record_key(context));
    return;
  }
  if (!are_snapshots_valid(context)) {
    log->snapshot_count = log->last_headers_count = 0;
    record.put_entry(get_record_key(context), protocol::encode_number(context.config.worker_count));
  }
  const std::span<InboundSnapshot> snapshots = get_snapshots(*log);
  const size_t index =
      std::ranges::find_if(snapshots,
                           [&](const InboundSnapshot& other) {
                             return other.peer == peer && other.worker == worker_index;
                           }) -
      snapshots.begin();
  if (index == log->snapshots.size()) {
    return;
  }
  InboundSnapshot& snapshot = log->snapshots[index];
  // A process that is killed here leaves an entry for no peer.
  snapshot.peer = 0;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  snapshot.worker = worker_index;
  snapshot.count_seed = worker.paths.get_count_seed();
  // The snapshot has room for one stream, so the next process must take no other for a new one.
  snapshot.answered_incarnation =
      worker.streams.get_all().size() > 1 ? 0 : worker.answered_incarnation;
  const protocol::InboundStream stream = worker.streams.get_all().empty()
                                             ? protocol::InboundStream{}
                                             : worker.streams.get_all().front();
  snapshot.stream_id = stream.id;
  snapshot.next_numbers = stream.next_numbers;
  protocol::visit_paths(protocol::kAllPaths, [&](PathId path) {
    snapshot.last_frames[path] = worker.paths.get_last_frame(path);
  });
  std::atomic_signal_fence(std::memory_order_seq_cst);
  snapshot.peer = peer;
  log->snapshot_count = std::max(snapshots.size(), index + 1);
  worker.snapshot = &snapshot;
}

void attach_path(Context& context, wire::Ipv4Address peer, uint8_t worker_index,
                 protocol::InboundWorker& worker, PathId path) {
  worker.attached_paths |= protocol::to_path_set(path);
  if (!worker.snapshot) {
    write_snapshot(context, peer, worker_index, worker);
  }
  if (worker.snapshot == nullptr) {
    return;
  }
  CrashLog& log = *context.config.crash_log;
  const std::span<CrashLog::LastHeaders> entries = get_last_headers(log);
  const size_t index = std::ranges::find_if(entries,
                                            [&](const CrashLog::LastHeaders& entry) {
                                              return entry.peer == peer && entry.path == path &&
                                                     entry.worker == worker_index;
                                            }) -
                       entries.begin();
  if (index == log.last_headers.size()) {
    return;
  }
  protocol::LastHeaders& headers = worker.paths.get_headers();
  const protocol::HeaderSlot* slot = headers.find_slot(path);
  log.last_headers[index] = {peer, worker_index, path,
                             slot != nullptr ? *slot : protocol::HeaderSlot{}};
  log.last_headers[index].slot.is_offloaded = worker.paths.is_offloaded() ? 1 : 0;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  log.last_headers_count = std::max(entries.size(), index + 1);
  headers.set_slot(path, &log.last_headers[index].slot);
}

void move_snapshots(protocol::RuntimeRecord& record, uint32_t worker_count,
                    const std::function<std::shared_ptr<CrashLog>(uint32_t)>& get_log) {
  std::map<uint32_t, std::vector<InboundSnapshot>> snapshots_by_worker;
  std::map<uint32_t, std::vector<CrashLog::LastHeaders>> headers_by_worker;
  std::vector<CrashLog::Receipt> receipts;
  std::vector<CrashLog::LargeFrameHash> large_frame_hashes;
  for (uint32_t index = 0; index < wire::kMaxWorkerCount; ++index) {
    const protocol::RecordKey key = {RecordKind::kInboundSnapshots, index};
    const uint64_t old_count = protocol::decode_number(record.find_entry(key)).value_or(0);
    if (old_count == 0 || old_count == worker_count || old_count > wire::kMaxWorkerCount) {
      continue;
    }
    // A process that is killed before the end leaves no entry for a log that it has changed.
    record.erase_entry(key);
    const std::shared_ptr<CrashLog> log = get_log(index);
    if (log == nullptr) {
      continue;
    }
    std::ranges::copy(log->receipts.take_entries(), std::back_inserter(receipts));
    std::ranges::copy(log->large_frame_hashes.take_entries(),
                      std::back_inserter(large_frame_hashes));
    for (const CrashLog::LastHeaders& entry : get_last_headers(*log)) {
      if (entry.worker < wire::kMaxWorkerCount && select_worker(entry, old_count) == index) {
        headers_by_worker[select_worker(entry, worker_count)].push_back(entry);
      }
    }
    for (const InboundSnapshot& snapshot : get_snapshots(*log)) {
      if (snapshot.worker < wire::kMaxWorkerCount && select_worker(snapshot, old_count) == index) {
        snapshots_by_worker[select_worker(snapshot, worker_count)].push_back(snapshot);
      }
    }
  }
  distribute_receipts(std::move(receipts), &CrashLog::receipts, worker_count, get_log);
  distribute_receipts(std::move(large_frame_hashes), &CrashLog::large_frame_hashes, worker_count,
                      get_log);
  for (const auto& [index, snapshots] : snapshots_by_worker) {
    if (const std::shared_ptr<CrashLog> log = get_log(index)) {
      log->snapshot_count = std::min(snapshots.size(), log->snapshots.size());
      std::copy_n(snapshots.begin(), log->snapshot_count, log->snapshots.begin());
      const std::vector<CrashLog::LastHeaders>& headers = headers_by_worker[index];
      log->last_headers_count = std::min(headers.size(), log->last_headers.size());
      std::copy_n(headers.begin(), log->last_headers_count, log->last_headers.begin());
      record.put_entry({RecordKind::kInboundSnapshots, index},
                       protocol::encode_number(worker_count));
    }
  }
}

void restore_snapshots(Context& context, Tables& tables) {
  CrashLog* log = context.config.crash_log.get();
  protocol::RuntimeRecord& record = *context.config.runtime_record;
  for (uint64_t index = context.config.worker_count; index < wire::kMaxWorkerCount; ++index) {
    record.erase_entry({RecordKind::kInboundSnapshots, index});
  }
  if (log == nullptr || context.is_unmanaged || !are_snapshots_valid(context)) {
    record.erase_entry(get_record_key(context));
    return;
  }
  for (CrashLog::LastHeaders& entry : get_last_headers(*log)) {
    Peer* peer = tables.find_peer(entry.peer);
    if (peer != nullptr && entry.worker < wire::kMaxWorkerCount &&
        entry.path < protocol::kPathCount) {
      peer->get_inbound()
          .get_worker(entry.worker, context.now)
          .paths.get_headers()
          .set_slot(entry.path, &entry.slot);
    }
  }
  for (const InboundSnapshot& snapshot : get_snapshots(*log)) {
    Peer* peer = tables.find_peer(snapshot.peer);
    if (peer != nullptr && snapshot.worker < wire::kMaxWorkerCount) {
      restore_snapshot(context, snapshot,
                       peer->get_inbound().get_worker(snapshot.worker, context.now));
    }
  }
}

}  // namespace overlay::datapath
