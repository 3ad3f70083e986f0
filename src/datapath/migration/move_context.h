#pragma once

#include <deque>
#include <random>
#include <set>

#include "datapath/tables.h"
#include "protocol/migration/transfer.h"

namespace overlay::datapath {

/// Bounds the time for which one port keeps the worker from the others.
inline constexpr size_t kMaxPortReadCount = 64 * kBatchSize;

/// What moves need from the pipeline.
class MoveForwarder {
 public:
  virtual ~MoveForwarder() = default;
  /// Routes a frame that a local VM sent earlier. It is unicast or a directed copy.
  virtual void forward_held_frame(HeldFrame& frame) = 0;
  /// Forwards the frames in the guest's port. Returns false if it stopped after
  /// kMaxPortReadCount of them.
  virtual bool read_port_empty(LocalPort& port) = 0;
  /// Handles the packets that had arrived at the first of consecutive calls with `token`. Returns
  /// false if the rest is up to another worker, which may have stopped for a handover.
  virtual bool read_uplink_backlog(std::optional<uint64_t>& token) = 0;
  /// Checks a frame that the host `sender` sent earlier against the current tables, and delivers
  /// it.
  virtual void deliver_released_frame(wire::Ipv4Address sender, VmKey destination_key,
                                      wire::Bytes frame) = 0;
  /// The tables have got a location from another host, and the moves have followed them.
  virtual void on_locations_learned() = 0;
  virtual void on_location_reply(wire::Ipv4Address sender, const wire::MoveMessage& reply) = 0;
};

/// From this attempt on, a message also takes a random path.
inline constexpr unsigned kRandomPathAttempt = 3;

/// How long a sender or a new host waits for an old host that has been retired once already.
inline constexpr protocol::Duration kMissedHostTimeout = std::chrono::seconds(1);

/// A message about `vm`, and about the route to it from `source` if that is not null.
wire::MoveMessage make_move_message(const Vm& vm, const Vm* source, unsigned attempt);
wire::MoveMessage make_location_message(VmKey vm, const protocol::Location& location);
/// True if `location` has the version and host that this worker has for `vm`.
bool is_same_location(const wire::VmLocation& location, const Vm& vm);
/// False for an unmanaged host, whose frames need no grant. `peer` may be null.
inline bool uses_routes(const Peer* peer) { return peer == nullptr || !peer->is_unmanaged(); }
inline bool uses_routes(const PeerPointer& peer) {
  return peer == nullptr || !peer.get_host().is_unmanaged();
}
inline bool is_on_unmanaged_host(const Vm& vm) { return !uses_routes(vm.peer); }
bool has_unmanaged_member(const Network& network);

/// What the parts of one worker's moves share: their view of the host, and their outbox.
struct MoveContext {
  struct DeferredReply {
    uint64_t event_count;
    wire::Ipv4Address host;
    wire::MoveMessage message;
  };

  /// A move of which this worker has learned only after the retirement of its old host.
  struct MissedMove {
    wire::Ipv4Address old_host;
    uint64_t version;
    protocol::Time expires_at;
  };

  wire::Ipv4Address get_address() const { return engine.config.address; }
  /// The previous host of `vm`, or else the old host of a MissedMove, or 0.
  wire::Ipv4Address get_old_host(const Vm& vm) const;
  /// Random, and different for each call.
  uint64_t make_id() const {
    return engine.config.incarnation + engine.now.time_since_epoch().count();
  }
  /// The lanes on which the frames that `flush` covers have reached `host`. Call until it is all.
  wire::LaneSet advance_flush(wire::Ipv4Address host, Flush& flush);
  /// Replaces the network's held broadcasts for `host` with a copy for each of its VMs.
  void direct_held_broadcasts(const Vm& member, wire::Ipv4Address host);
  /// Moves the frames for `vm` from its host's hold queues to `released`, except those that are
  /// from one of `kept_sources`.
  void release_frames_for(const Vm& vm, const std::set<VmKey>& kept_sources = {});
  void schedule_update(protocol::Time time) { deadline = std::min(deadline, time); }

  void publish_event(wire::Ipv4Address sender, wire::MoveMessage message);
  void publish_location(VmKey vm, const protocol::Location& location) {
    publish_event(0, make_location_message(vm, location));
  }

  /// Requests for which no unicast frame waits are paced, so that in a large network they and their
  /// replies do not queue in front of the others. Returns false, and schedules an update, if the
  /// next one must wait. Call on_paced_request() after sending it.
  bool may_send_paced_request();
  void on_paced_request();
  /// `host` may be this one.
  void send_message(wire::Ipv4Address host, wire::MoveMessage message);
  /// Tells `host` the location of `vm`, and asks for the one that it knows.
  /// A non-null `source` also tells `host` that it lacks the grant of the route from there.
  void send_notice(const Vm& vm, wire::Ipv4Address host, unsigned attempt,
                   const Vm* source = nullptr);
  /// Sends the chunks that are due from `writer` to the host of `vm`.
  void send_chunks(const Vm& vm, protocol::TransferWriter& writer, unsigned pull_attempt);
  /// The same to `host`, each in a copy of `header`, which has the attempt of the pull.
  void send_chunks(wire::Ipv4Address host, const wire::MoveMessage& header,
                   protocol::TransferWriter& writer);
  /// Sends `reply` once every worker has applied what has been published so far.
  void send_reply(wire::Ipv4Address host, wire::MoveMessage reply);
  /// Sends what is batched, and the replies that need not wait any more.
  void flush_messages();
  void send_batch(wire::Ipv4Address host, const wire::MoveBatch& batch);

  Context& engine;
  Tables& tables;
  LocalPorts& ports;
  EngineObserver& observer;
  MoveForwarder& forwarder;
  SharedMoveState& shared = engine.config.shared_state->moves;
  /// Frames whose way has changed. They are forwarded again, in this order, before any other.
  HoldQueue released = {};
  protocol::Time deadline = protocol::kNever;
  /// A marker's reply may complete a drain.
  bool is_draining = false;
  std::map<wire::Ipv4Address, wire::MoveBatch> batches = {};
  std::deque<DeferredReply> deferred_replies = {};
  std::map<VmKey, MissedMove> missed_moves = {};
  protocol::Time paced_until = protocol::kDistantPast;
  std::minstd_rand path_generator{engine.config.incarnation};
};

}  // namespace overlay::datapath
