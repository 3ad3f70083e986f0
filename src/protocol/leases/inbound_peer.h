#pragma once

#include <vector>

#include "protocol/compat/acknowledgement_log.h"
#include "protocol/transport/inbound_paths.h"
#include "protocol/transport/inbound_streams.h"
#include "protocol/transport/receipt_log.h"

namespace overlay::protocol {

/// The part of an InboundWorker that its next process needs after a crash.
struct InboundSnapshot {
  wire::Ipv4Address peer;
  uint32_t worker;
  uint32_t count_seed;
  /// The InboundStream of `next_numbers`, or 0. Release 0.4.0 leaves it 0.
  uint32_t stream_id;
  uint64_t answered_incarnation;
  std::array<InboundPaths::LastFrame, kPathCount> last_frames;
  /// 0 for a port that is not synchronized.
  SequenceNumbers next_numbers;
};
static_assert(sizeof(InboundSnapshot) == 600, "the layout is that of crash log version 3");

/// A classifier's part in the paths of an InboundWorker.
struct InboundOffload {
  /// The classifier's counts, as far as InboundPaths includes them.
  std::array<uint32_t, kPathCount> frame_counts = {};
  /// When it has last delivered a frame of them.
  Time delivered_at = kDistantPast;
  /// Their last frame's headers changed while they were read.
  PathSet incomplete_paths = 0;
  PathSet granted_paths = 0;
  /// A fence request for them waits.
  PathSet withheld_paths = 0;
};

/// The receiver's view of one worker of a peer.
struct InboundWorker {
  InboundPaths paths;
  InboundStreams streams = {};
  /// Empty until it is needed. Null if the crash log is absent or full.
  std::optional<InboundSnapshot*> snapshot = std::nullopt;
  /// The process whose lease request was last answered, or 0.
  uint64_t answered_incarnation = 0;
  /// A crash may have lost the position of a stream, although the counts have kept their seed.
  bool may_have_lost_stream = false;
  /// The paths whose header slots are in the crash log, if they can be.
  PathSet attached_paths = 0;
  ReceiptLog receipts = {};
  /// Takes the place of `receipts` while InboundPaths::needs_hashes().
  compat::AcknowledgementLog large_frame_hashes = {};
  /// Null unless the host has a classifier.
  std::unique_ptr<InboundOffload> offload = nullptr;
  /// When a gap of the worker was last skipped because this host was overloaded.
  Time overloaded_at = kDistantPast;
  /// From its last lease request.
  Duration round_trip{};
  /// When a request last arrived in each format.
  std::array<Time, wire::kFormatCount> last_request_time = {};
  /// When the worker was last told that a fence discards its frames.
  Time notified_at = kDistantPast;
  /// The path on which the last request asked for its reply.
  PathId reply_path = make_path_id(wire::kOldFormat, 0);
  /// The cookie of the last lease request, and since when replies have not replaced it.
  int64_t echoed_cookie_time = 0;
  Time echoed_since = kNever;

  /// Call for each lease request that is answered. Returns true if the earlier replies were lost,
  /// so that this one should leave from every source port.
  bool needs_reply_sweep(const wire::ControlMessage& request, Time now);
  /// Call after a change of the path's last frame.
  void update_snapshot(PathId path) const { update_snapshot(path, paths.get_last_frame(path)); }
  /// The same without reading `last_frame` back, which would wait for all earlier stores.
  void update_snapshot(PathId path, InboundPaths::LastFrame last_frame) const {
    if (InboundSnapshot* saved = snapshot.value_or(nullptr)) {
      saved->last_frames[path] = last_frame;
    }
  }
  /// Frames may have been delivered without a receipt until `now`.
  void invalidate_receipts(Time now);
};

/// The receiver's view of one peer.
class InboundPeer {
 public:
  InboundPeer(RuntimeRecord& record, wire::Ipv4Address address)
      : record_(&record), address_(address) {}

  InboundWorker& get_worker(uint8_t worker, Time now) {
    if (worker >= workers_.size()) [[unlikely]] {
      add_workers(worker + 1, now);
    }
    return workers_[worker];
  }
  InboundWorker* find_worker(size_t worker) {
    return worker < workers_.size() ? &workers_[worker] : nullptr;
  }
  const InboundWorker* find_worker(size_t worker) const {
    return worker < workers_.size() ? &workers_[worker] : nullptr;
  }
  /// False if no path has been fenced, which saves frames a look at their worker's fences.
  bool may_have_fences() const { return may_have_fences_; }
  /// Use this to set a fence.
  InboundPaths& edit_fences(uint8_t worker, Time now);
  bool fence_earlier_mappings(uint8_t worker, const paths::SenderMapping& mapping, Time issued_at,
                              Time now);
  bool has_earlier_mapping(const paths::SenderMapping& mapping, Time now) const {
    return InboundPaths::has_earlier_mapping(*record_, address_, mapping, now);
  }
  void expire_fences(uint8_t worker, Time read_until);
  /// This host's kernel may have delivered a frame of any old-format path until `end_time`.
  void on_kernel_frames(Time end_time, Time now);
  wire::Ipv4Address get_address() const { return address_; }

  /// The peer can send only the old format, and was granted it at the contracted stage.
  bool has_exception() const { return has_exception_; }
  void grant_exception() { has_exception_ = true; }
  /// The tables say that the peer keeps the old format for good.
  bool is_exempt() const { return is_exempt_; }
  void set_exempt(bool is_exempt) { is_exempt_ = is_exempt; }

  /// The workers that sent a request within a lease duration, with their reply paths.
  std::vector<std::pair<uint8_t, PathId>> list_recent_workers(Time now) const;
  /// True if a worker has recently sent a request, or was asked for one after a discarded frame.
  bool has_recent_request(Time now) const;
  bool has_received() const { return !workers_.empty(); }
  size_t get_worker_count() const { return workers_.size(); }
  void invalidate_receipts(Time now);

  void save(state::Peer& saved) const;
  void restore(const state::Peer& saved, Time now);

 private:
  void add_workers(size_t count, Time now);

  /// By the peer's worker index, up to the highest that has sent a packet.
  std::vector<InboundWorker> workers_;
  bool may_have_fences_ = false;
  bool has_exception_ = false;
  bool is_exempt_ = false;
  RuntimeRecord* record_;
  wire::Ipv4Address address_;
};

}  // namespace overlay::protocol
