// Keeps flows in order while a VM moves.
//
// Toward the VM: once its guest has left, the old host relays frames to the new one. A sender that
// learns the new location holds its frames, flushes its lanes to the old host, and asks that host
// to flush its own lanes to the new one. Then it sends directly.
//
// From the VM: the new host holds the guest's frames until the old host has flushed its lanes to
// every peer in the VM's network.
//
// If the old host is dead, the controller withdraws it, which ends both waits. Without a controller
// they end just before the held frames would expire. Either way, receivers discard what the old
// host sends after newer frames have passed it.
#pragma once

#include <list>
#include <set>

#include "datapath/tables.h"

namespace overlay::datapath {

constexpr uint64_t get_sender_id(wire::Ipv4Address address, uint8_t worker) {
  return uint64_t{address} << 8 | worker;
}

struct Move {
  /// One exchange with the old host.
  struct Drain {
    enum class Phase : uint8_t { kNotStarted, kFlushing, kRequesting, kDone };
    Phase phase = Phase::kNotStarted;
    Flush flush;
    protocol::Time request_time;
    protocol::Time retry_at;
    unsigned attempt_count = 0;
    wire::Cookie cookie;
    HoldQueue queue;

    bool is_running() const { return phase == Phase::kFlushing || phase == Phase::kRequesting; }
  };

  Vm* vm = nullptr;
  wire::Ipv4Address old_host = 0;
  wire::Ipv4Address new_host = 0;
  protocol::Time started_at;
  /// When the tables made `new_host` the VM's host.
  protocol::Time retargeted_at = protocol::kNever;
  /// On the old host: the workers of other hosts that have retargeted, as get_sender_id(). Their
  /// plain broadcasts were sent after the move, and are not for this host to relay.
  std::set<uint64_t> retargeted_senders;
  /// On the old host: the (incarnation, nonce) of each granted flush, so that a lost reply does not
  /// repeat the work.
  std::set<std::pair<uint64_t, uint64_t>> granted_flushes;
  /// On the old host: this worker has flushed the VM's own frames.
  bool is_egress_flushed = false;
  /// On the new host.
  bool has_arrived = false;
  /// Plain broadcasts that this host gave to the new host before the move. They must arrive while
  /// that host still withholds them from the VM, which has had them on the old host.
  std::optional<Flush> earlier_broadcasts;
  /// Frames from this host's VMs to the moving VM. On the old host it never runs, and its queue
  /// holds the frames that may be relayed only after another worker's.
  Drain ingress;
  /// On the new host: frames from the moving VM.
  Drain egress;
  /// `ingress` has finished at least once.
  bool is_ingress_drained = false;
  /// Asks the new host for a fence when `ingress` has stalled. Its queue stays empty.
  Drain fence_request;

  /// On the old host: the oldest frame from the queue that `relay_flush` has yet to confirm.
  protocol::Time relayed_since = protocol::kNever;
  Flush relay_flush;
  /// On the old host: no other VM of the network has this one's MAC digest.
  bool has_unique_digest = false;
  /// On the old host: the move is ending.
  bool is_withdrawn = false;
  /// On the old host: the marked variants of the sources' encapsulations.
  std::map<std::pair<std::shared_ptr<const Encapsulation>, wire::RelayMark>,
           std::shared_ptr<const Encapsulation>>
      marked_encapsulations;

  std::shared_ptr<MoveFence> fence;
  /// An earlier process may have delivered their direct frames, so all their relays are late.
  std::set<wire::Ipv4Address> earlier_direct_senders;
  /// This worker has set `fence->egress_fenced_at`.
  bool has_fenced_egress = false;
};

/// What Moves needs from the pipeline.
class MoveForwarder {
 public:
  virtual ~MoveForwarder() = default;
  /// Routes a frame that a local VM sent earlier.
  virtual void forward_held_frame(HeldFrame& frame) = 0;
  /// Forwards what the guest left in its port.
  virtual void read_port_empty(LocalPort& port) = 0;
};

/// A frame that came as a directed copy or with a relay mark.
struct RestoredFrame {
  wire::MacAddress vm;
  wire::RelayMark mark;
  wire::Bytes bytes;
};

class Moves final : public VmListener {
 public:
  Moves(Context& context, Transmitter& transmitter, LocalPorts& ports, Tables& tables,
        EngineObserver& observer, MoveForwarder& forwarder);
  ~Moves() override;

  void on_vm_changed(Vm& vm) override;
  void on_vm_removed(Vm& vm) override;
  /// Call after Tables::apply().
  void forward_released_frames();
  void on_guest_state_changed(Move& move);

  /// True if this is the old host and the guest has left it.
  bool is_relaying(const Move& move) const;
  /// True unless the guest is known to run on the other host or on neither.
  bool is_guest_present(const Move& move) const;
  /// Sends a frame for the moving VM on to its new host. It came from the host `origin`.
  void relay(Move& move, Vm& source, const ValidatedFrame& frame, wire::Ipv4Address origin);
  /// Restores in place the addresses of a frame from the host `sender` whose source MAC has the
  /// group bit set. `is_complete` is as for wire::restore_directed_copy().
  RestoredFrame restore_frame(uint32_t vni, wire::Ipv4Address sender, wire::MutableBytes frame,
                              bool is_complete = true) const;
  /// Returns false if the frame needs no holding.
  bool hold_ingress(Move& move, Vm& source, const ValidatedFrame& frame);
  bool hold_egress(Move& move, const ValidatedFrame& frame);

  /// For a frame from the host `sender` whose source or destination is moving, or that has a
  /// `mark`. Returns false, after counting the drop, if newer frames have passed it. Otherwise the
  /// frame must be delivered before on_batch_complete().
  bool admit_frame(wire::Ipv4Address sender, wire::RelayMark mark, const Vm& source,
                   const Vm* destination, wire::Bytes frame);
  /// Call before a frame that was not relayed is delivered to a VM that is moving or accepts late
  /// relays. The frame comes from the host `sender`, which may be this one.
  void record_direct_frame(wire::Ipv4Address sender, const Vm& source, const Vm& destination,
                           wire::Bytes frame);
  void on_batch_complete() {
    if (fence_lock_.owns_lock()) [[unlikely]] {
      fence_lock_.unlock();
    }
  }
  /// True if `host` was the old host of the last move of `vm`, which may be null.
  bool was_withdrawn(wire::Ipv4Address host, const Vm* vm) const;
  /// Discards, from now on, what the old host relays from the VMs on `sender`.
  void fence_sender(Move& move, wire::Ipv4Address sender);
  /// False while `peer` is a VM's new host and another worker is far behind with reading, as after
  /// a pause. The old host may have stopped waiting for that worker to read the VM's last frames.
  bool may_grant_lease(wire::Ipv4Address peer) const;

  /// Makes other workers wait for the frames that local guests have yet to take from or for the VMs
  /// that are leaving `old_host`.
  void order_backlogs(wire::Ipv4Address old_host);

  /// The move that `request` is about, if this is its old host.
  Move* find_outgoing(const wire::ControlMessage& request) const;
  /// The same, if this is its new host.
  Move* find_incoming(const wire::ControlMessage& request) const;
  /// Sends `reply`, granted, once the frames that `requester` must wait for have been delivered.
  void start_flush(Move& move, wire::Ipv4Address requester, const wire::ControlMessage& reply);
  void on_flush_reply(wire::Ipv4Address responder, const wire::ControlMessage& reply);

  bool empty() const { return moves_.empty(); }
  bool has_pending() const;
  protocol::Time get_deadline() const { return deadline_; }
  void update();

  void save(state::Engine& saved, HeldFrameCodec& codec) const;
  void restore(const state::Engine& saved, HeldFrameCodec& codec);

 private:
  struct FlushJob {
    VmKey vm;
    wire::Ipv4Address requester;
    wire::ControlMessage reply;
    protocol::Time started_at;
    bool has_listed_peers = false;
    /// Peers that are not flushed yet.
    std::vector<std::pair<wire::Ipv4Address, Flush>> peers;
    /// Afterward: the network's other moving VMs, whose old hosts may still be relaying the frames.
    std::vector<VmKey> relayed_vms;
    protocol::Time relay_request_time = protocol::kNever;
    protocol::Time relay_retry_at;
    unsigned relay_attempt_count = 0;

    bool is_egress() const { return reply.flush_kind == wire::FlushKind::kEgress; }
  };

  struct Withdrawal {
    wire::Ipv4Address host;
    protocol::Time time;
    /// Frames from the VM up to this time came from `host`.
    protocol::Time egress_fenced_at = protocol::kDistantPast;
    /// On the new host, while the VM accepts late relays.
    std::shared_ptr<MoveFence> fence;
  };

  void schedule_update();
  void withdraw_old_host(Move& move);
  void end_move(Vm& vm);

  void relay_backlog(Move& move);
  /// The mark for a frame from `source` that joined a local guest's backlog at `enqueued_at`.
  wire::RelayMark get_backlog_mark(const Vm& source, protocol::Time enqueued_at);
  std::shared_ptr<const Encapsulation> get_marked_encapsulation(Move& move, Vm& source,
                                                                wire::RelayMark mark);
  /// Prepares the marks of a move that leaves this host.
  void start_relay(Move& move);
  /// False until the new host has said, during this move, whether it accepts relay marks.
  bool is_new_host_known(const Move& move) const;
  /// The VM that is leaving `old_host`, or has last left it, and whose MAC has `digest`.
  std::optional<wire::MacAddress> find_relayed_vm(uint32_t vni, wire::Ipv4Address old_host,
                                                  uint32_t digest) const;
  /// The only local VM of the network whose MAC has `digest`.
  std::optional<wire::MacAddress> find_local_vm(uint32_t vni, uint32_t digest) const;
  void send_to_new_host(const Move& move, const std::shared_ptr<const Encapsulation>& encapsulation,
                        const ValidatedFrame& frame);
  /// Relays the queued frames that no other worker's must precede.
  void advance_relay(Move& move);
  /// Relays what it can in order now that this host is withdrawn, and drops the rest.
  void end_relay(Move& move);
  void publish_relay_order(const Move& move);

  bool admit_from_old_host(const Move& move);
  /// False if `vm` is authorized on `host`, but this host knows that its guest is not there yet.
  bool may_run_on(const Vm& vm, wire::Ipv4Address host) const;
  /// The fence for frames to `destination`. Null unless it is moving to this host or just has.
  MoveFence* find_incoming_fence(const Vm& destination);
  /// For a frame with the origin `mark` that the old host of `destination` has relayed.
  bool admit_relayed_frame(const Vm& destination, wire::RelayMark mark, const Vm& source,
                           wire::Bytes frame);
  /// Records that a frame for `destination` left the guest `source` on the host `origin`.
  void record_origin(const Vm& destination, const Vm& source, wire::Ipv4Address origin,
                     wire::Bytes frame);
  /// True if `frame` waited here, as the old host of its source, until newer frames could pass it.
  bool is_overtaken(const HeldFrame& frame);
  bool is_relay_fenced(const Move& move, const Vm& source);
  /// True if a frame from the source's new host `sender` may have waited there since an earlier
  /// move, and so does not prove that the guest has arrived.
  bool may_be_from_earlier_move(wire::Ipv4Address sender, const Vm& source) const;
  /// The result stays unchanged until on_batch_complete().
  const MoveFence& read_fence(const MoveFence& fence);
  const MoveFence& read_fence(const Move& move) { return read_fence(*move.fence); }
  /// Waits until no worker is delivering a frame that it checked against a fence.
  std::unique_lock<std::shared_mutex> lock_fences();
  void fence_egress(Move& move);
  /// Makes later frames for these local VMs wait for what any worker has for them now.
  void add_barriers(std::span<const Vm* const> vms);

  void on_arrival(Move& move);
  void start_drain(Move& move, Move::Drain& drain);
  protocol::Duration get_retry_interval(const Peer& peer, unsigned attempt_count) const;
  void advance_drain(Move& move, Move::Drain& drain);
  void advance_broadcast_flush(Move& move);
  /// Readdresses the plain broadcasts that are held for the two hosts. They could otherwise reach
  /// the VM on both hosts or on neither.
  void direct_held_broadcasts(const Move& move);
  /// Ends the drains whose held frames are about to expire.
  void abandon_stalled_drains(Move& move);
  void finish_drain(Move& move, Move::Drain& drain);
  /// Repeats the drains toward the network's other moving VMs.
  void restart_ingress_drains(const Move& move);
  /// True if a frame from `vm` waits for another VM's move.
  bool holds_ingress_from(VmKey vm) const;
  /// True while frames that the job must flush have not been given to their peers.
  bool has_queued_frames(const FlushJob& job, const Move& move) const;
  /// On a withdrawn old host: drops the VM's own frames, which its next move here would admit.
  void drop_unflushed_egress(const Move& move);
  /// Repeats the network's egress flushes, because held frames are joining other queues.
  void restart_egress_flushes(uint32_t vni);
  void list_peers(FlushJob& job);
  /// Drops what an egress flush would wait for in vain.
  void drop_frames_for_silent_peers(const FlushJob& job);
  /// True if the peer has answered nothing for kSkipDelay while `job` ran.
  bool is_silent(const Peer& peer, const FlushJob& job) const;
  /// Returns true once no other move's old host has a frame of the job's VM left to relay.
  bool advance_relay_flushes(FlushJob& job);
  bool advance_job(FlushJob& job);

  Context& context_;
  Transmitter& transmitter_;
  LocalPorts& ports_;
  Tables& tables_;
  EngineObserver& observer_;
  MoveForwarder& forwarder_;
  absl::btree_map<VmKey, std::unique_ptr<Move>> moves_;
  absl::btree_map<VmKey, Withdrawal> withdrawals_;
  std::shared_lock<std::shared_mutex> fence_lock_;
  std::list<FlushJob> jobs_;
  /// Frames of ended moves. They are forwarded once the table update is complete.
  HoldQueue released_;
  protocol::Time deadline_ = protocol::kNever;
  protocol::Time last_event_;
  protocol::Time updated_at_ = protocol::kDistantPast;
};

}  // namespace overlay::datapath
