#pragma once

#include <deque>

#include "datapath/move_record.h"
#include "datapath/tables.h"

namespace overlay::datapath {

/// What moves need from the pipeline.
class MoveForwarder {
 public:
  virtual ~MoveForwarder() = default;
  /// Routes a frame that a local VM sent earlier. It is unicast or a directed copy.
  virtual void forward_held_frame(HeldFrame& frame) = 0;
  /// Forwards what the guest left in its port.
  virtual void read_port_empty(LocalPort& port) = 0;
  virtual uint64_t mark_uplink_backlog() = 0;
  /// Handles the packets that `token` covers. Returns false if the rest is up to another worker,
  /// which may have stopped for a handover.
  virtual bool read_uplink_backlog(uint64_t token) = 0;
};

/// A message about `vm`, and about the route to it from `source` if that is not null.
wire::MoveMessage make_move_message(const Vm& vm, const Vm* source, unsigned attempt);
/// True if the sender of `message` has the same epoch and host for `vm` as this worker.
bool is_same_location(const wire::VmLocation& location, const Vm& vm);

/// What the parts of one worker's moves share: their view of the host, and their outbox.
class MoveContext {
 public:
  MoveContext(Context& engine, Tables& tables, LocalPorts& ports, EngineObserver& observer,
              MoveForwarder& forwarder);

  wire::Ipv4Address get_address() const { return engine.config.address; }
  /// False for an unmanaged host or one of release 0.2.0. Its frames need no grant.
  bool uses_routes(wire::Ipv4Address host) const;
  /// The lanes on which the frames that `flush` covers have reached `host`. Call until it is all.
  wire::LaneSet advance_flush(wire::Ipv4Address host, Flush& flush);
  /// Replaces the network's held broadcasts for `host` with a copy for each of its VMs.
  void direct_held_broadcasts(const Vm& member, wire::Ipv4Address host);
  const protocol::Grant* find_grant(const Vm& destination, wire::MacAddress source) const;
  /// Continues from the silence that is recorded for the VM's present epoch.
  protocol::MoveTimer restore_timer(const Vm& vm, MoveWait wait) const;
  /// `waited` is that of the timer, or 0 after an answer.
  void record_timer(const Vm& vm, MoveWait wait, protocol::Duration waited);
  /// Has every worker apply `location`, if it is plausible and new.
  void publish_location(uint32_t vni, const wire::VmLocation& location);
  uint64_t publish_event(const MoveEvent& event) { return shared.publish_event(event, observer); }
  bool is_applied(uint64_t sequence) {
    return shared.is_applied(sequence, engine.config.worker_index);
  }

  /// `host` may be this one.
  void send_message(wire::Ipv4Address host, wire::MoveMessage message);
  /// Sends `reply` once every worker has applied what has been published so far.
  void send_reply(wire::Ipv4Address host, wire::MoveMessage reply);
  /// Sends what is batched, and the replies that need not wait any more.
  void flush_messages();
  void schedule_update(protocol::Time time) { deadline = std::min(deadline, time); }

  Context& engine;
  Tables& tables;
  LocalPorts& ports;
  EngineObserver& observer;
  MoveForwarder& forwarder;
  SharedMoveState& shared;
  /// By destination and source.
  absl::btree_map<std::pair<VmKey, wire::MacAddress>, protocol::Grant> grants;
  /// Frames whose way has changed. They are forwarded again, in this order, before any other.
  HoldQueue released;
  protocol::Time deadline = protocol::kNever;
  /// A marker's reply may complete a drain.
  bool is_draining = false;

 private:
  struct DeferredReply {
    uint64_t sequence;
    wire::Ipv4Address host;
    wire::MoveMessage message;
  };

  /// The host, and whether the batch takes the other format than the frames do.
  using BatchKey = std::pair<wire::Ipv4Address, bool>;

  void send_batch(BatchKey key, const wire::MoveBatch& batch);

  std::map<BatchKey, wire::MoveBatch> batches_;
  std::deque<DeferredReply> deferred_replies_;
  unsigned batch_count_ = 0;
};

}  // namespace overlay::datapath
