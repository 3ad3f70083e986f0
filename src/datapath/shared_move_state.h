// What the workers of one host share about moves.
//
// Each worker has its own copy of the locations and grants, and frames take no lock. A change is
// published as an event, which every worker applies between two batches and in the same order. An
// answer that depends on the change waits until all have.
#pragma once

#include <array>
#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <variant>

#include "datapath/vm_key.h"
#include "protocol/move_gate.h"
#include "protocol/route.h"
#include "protocol/runtime_record.h"

namespace overlay::datapath {

class EngineObserver;

struct LocationEvent {
  VmKey vm;
  protocol::Location location;
};

struct GrantEvent {
  VmKey destination;
  wire::MacAddress source;
  protocol::Grant grant;
};

struct MessageEvent {
  wire::Ipv4Address sender;
  std::shared_ptr<const wire::MoveMessage> message;
};

/// The first alternative only shows that each worker has passed this point.
using MoveEvent = std::variant<std::monostate, LocationEvent, GrantEvent, MessageEvent>;

class SharedMoveState {
 public:
  struct EventBatch {
    std::vector<MoveEvent> events;
    /// That of the last event.
    uint64_t sequence;
  };

  /// Call for each worker before any publishes, and again if its incarnation changes.
  void add_worker(uint32_t index, uint64_t incarnation, protocol::Time now);
  std::vector<uint64_t> get_incarnations() const;

  /// Returns the event's sequence number. `observer` wakes the workers.
  uint64_t publish_event(const MoveEvent& event, EngineObserver& observer);
  /// Records and publishes the location, unless `record` has it or a newer one.
  void publish_location(const LocationEvent& event, protocol::RuntimeRecord& record,
                        EngineObserver& observer);
  /// Erases the location from `record`, unless that has a newer one.
  void forget_location(const LocationEvent& event, protocol::RuntimeRecord& record);
  bool has_work(uint32_t worker) const { return workers_[worker].has_work.load(); }
  EventBatch take_events(uint32_t worker);
  void on_events_applied(uint32_t worker, uint64_t sequence, EngineObserver& observer);
  uint64_t get_sequence() const;
  /// True if every worker has applied the events up to `sequence`. Otherwise `worker` gets work
  /// when that may have changed.
  bool is_applied(uint64_t sequence, uint32_t worker);

  /// Calls `function` with the gate of a VM that has left or reached this host, and returns its
  /// result.
  template <typename Function>
  auto use_gate(VmKey vm, const Function& function) {
    const std::lock_guard lock(mutex_);
    return function(gates_[vm]);
  }
  void erase_gate(VmKey vm);
  /// Call before use_gate() decides on a lease, so that close_gate() sees one or the other.
  void on_lease_requested(wire::Ipv4Address peer, protocol::Time now);
  /// Closes the gate and returns true if none of `peers` can have uninformed frames in flight.
  bool close_gate(VmKey vm, const std::vector<wire::Ipv4Address>& peers, protocol::Time now);

 private:
  struct Worker {
    std::atomic<bool> has_work = false;
    bool is_waiting = false;
    uint64_t incarnation = 0;
    uint64_t applied_sequence = 0;
    std::vector<MoveEvent> events;
  };

  uint64_t append_event(const MoveEvent& event, EngineObserver& observer);
  void wake_worker(uint32_t index, EngineObserver& observer);

  mutable std::mutex mutex_;
  std::array<Worker, wire::kMaxWorkerCount> workers_;
  uint32_t worker_count_ = 0;
  uint64_t sequence_ = 0;
  std::map<VmKey, protocol::MoveGate> gates_;
  /// An earlier process may have granted any peer a lease until this time.
  protocol::Time started_at_ = protocol::kDistantPast;
  std::map<wire::Ipv4Address, protocol::Time> lease_times_;
};

}  // namespace overlay::datapath
