// What the workers of one host share about moves.
//
// Each worker has its own copy of the locations and grants, and frames take no lock. Messages and
// changes are published as events, which every worker applies between two batches and in the same
// order. An answer that depends on a change waits until all have.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <mutex>

#include "datapath/adopted/direct_senders.h"
#include "datapath/adopted/unicast_copies.h"
#include "datapath/migration/broadcast_copies.h"
#include "datapath/migration/retained_frames.h"
#include "wire/move_message.h"

namespace overlay::datapath {

class EngineObserver;

struct MoveEvent {
  /// 0 for a change of this host's state.
  wire::Ipv4Address sender;
  std::shared_ptr<const wire::MoveMessage> message;
};

class SharedMoveState {
 public:
  /// Call for each worker before any publishes, and again if its incarnation changes.
  void add_worker(uint32_t index, uint64_t incarnation);
  std::vector<uint64_t> get_incarnations() const;

  /// `observer` wakes the workers.
  void publish_event(const MoveEvent& event, EngineObserver& observer);
  bool has_work(uint32_t worker) const { return workers_[worker].has_work.load(); }
  /// Appends the worker's new events to `events`.
  void take_events(uint32_t worker, std::vector<MoveEvent>& events);
  void on_events_applied(uint32_t worker, size_t count, EngineObserver& observer);
  uint64_t get_published_count() const { return published_count_; }
  /// True if every worker has applied `count` events. Each gets work when that may have changed.
  bool is_applied(uint64_t count) const;

  BroadcastCopies broadcast_copies;
  UnicastCopies unicast_copies;
  DirectSenders direct_senders;
  RetainedFrames retained_frames;

 private:
  struct Worker {
    std::atomic<bool> has_work = false;
    std::atomic<uint64_t> applied_count = 0;
    uint64_t incarnation = 0;
    std::vector<MoveEvent> events;
  };

  void wake_worker(uint32_t index, EngineObserver& observer);

  mutable std::mutex mutex_;
  std::array<Worker, wire::kMaxWorkerCount> workers_;
  std::atomic<uint32_t> worker_count_ = 0;
  std::atomic<uint64_t> published_count_ = 0;
};

}  // namespace overlay::datapath
