// One worker's part in VM moves. docs/moves.md has the rules, and `protocol` the state machines.
//
// Each route switches by itself: its sender holds, drains and asks the receiver for a grant. The
// new host pulls what the old one has. No other host, and no controller, is waited for.
#pragma once

#include "datapath/adopted/stale_entry_relay.h"
#include "datapath/adopted/unmanaged_senders.h"
#include "datapath/message_handler.h"
#include "datapath/migration/move_notices.h"
#include "datapath/migration/moved_connections.h"
#include "datapath/migration/moving_port.h"
#include "datapath/migration/removed_ports.h"

namespace overlay::datapath {

class Moves final : public VmListener, public MessageHandler {
 public:
  Moves(Context& context, Transmitter& transmitter, LocalPorts& ports, Tables& tables,
        EngineObserver& observer, MoveForwarder& forwarder);
  ~Moves() override;

  void on_placement_changing(Vm& vm, const protocol::Placement& placement) override;
  void on_vm_removed(Vm& vm) override;
  void apply_tables(const schema::TableUpdate& update);
  /// Call after a device has been attached or detached.
  void follow_tables();
  void schedule_update(protocol::Time time) { moves_.schedule_update(time); }
  void request_update() { moves_.schedule_update(moves_.engine.now); }

  /// `source` is moving, and its guest has sent frames.
  void on_guest_frames(const Vm& source);
  /// See MovingPort::must_defer_frames().
  bool must_defer_frames(const Vm& source);
  /// Call before the peers release held frames. See MovingPort::detect_stall().
  void detect_stalls();
  /// For a frame that needs_route(). Returns false if it may be sent.
  bool hold_frame(const Vm& source, const Vm& destination, const ValidatedFrame& frame);
  /// True if no frame from the local `source` to `destination` waits for a move.
  bool is_route_open(const Vm& source, wire::MacAddress destination) const {
    const auto port = ports_.find(source.key);
    return port != ports_.end() && port->second.get_routes().is_open(destination);
  }
  /// Returns MoveGrants::admits_frame(), and tells `sender` of a refusal.
  bool admit_frame(wire::Ipv4Address sender, const Vm& source, const Vm& destination,
                   wire::Bytes frame, bool is_shared);
  /// For a frame that the rules allow to `destination`, which moves or has a relay host. Returns
  /// false if it is to be delivered now.
  bool take_inbound_frame(const Vm& source, const Vm& destination, wire::Bytes frame,
                          bool is_relayed) {
    return is_on_unmanaged_host(source) &&
           unmanaged_senders_.take_frame(source.host, destination, frame, is_relayed);
  }
  /// The same for a frame that the rules have yet to judge. Returns false if they are to do so now.
  bool hold_unjudged_frame(const Vm& source, const Vm& destination, wire::Bytes frame,
                           bool is_relayed) {
    return is_on_unmanaged_host(source) &&
           unmanaged_senders_.hold_unjudged_frame(source.host, destination, frame, is_relayed);
  }
  /// `sender` takes `vm` to be elsewhere than this host does. Whichever knows less is told.
  /// `vm` may be null.
  void on_misdirected_frame(wire::Ipv4Address sender, const Vm* vm);
  /// Asks `host` where its tables have `vm`. The reply's location is empty if they lack it.
  void request_location(wire::Ipv4Address host, VmKey vm, unsigned attempt) {
    wire::MoveMessage request = make_location_message(vm, {});
    request.set_attempt(attempt);
    request.set_location_nonce(moves_.engine.now.time_since_epoch().count());
    moves_.send_message(host, std::move(request));
  }
  MoveNotices& get_notices() { return notices_; }
  StaleEntryRelay& get_relay() { return relay_; }
  RemovedPorts& get_removed_ports() { return removed_ports_; }

  void on_message(Peer& peer, const InboundPacket& packet,
                  const wire::ControlMessage& message) override;
  /// Any control packet may complete a drain.
  void on_control_packet() {
    if (moves_.is_draining) {
      request_update();
    }
  }
  protocol::Time get_deadline() const {
    const bool is_due =
        moves_.shared.has_work(moves_.engine.config.worker_index) || !moves_.batches.empty();
    return is_due && !backlog_token_ ? protocol::kDistantPast : moves_.deadline;
  }
  void update_moves();

  bool empty() const { return moving_vms_.empty(); }
  std::vector<schema::MoveReport> get_reports() const;

  /// Call before the peers are saved, with all workers stopped.
  void save(state::Engine& saved, HeldFrameCodec& codec);
  /// Call after the peers are restored.
  void restore(const state::Engine& saved, HeldFrameCodec& codec);

 private:
  void load_record();
  /// Applies the locations in `event`, and its grant if that is this host's.
  void apply_event(const MoveEvent& event);
  void learn_location(VmKey key, const protocol::Location& location);
  /// Ignores `move` unless the tables have it.
  void restore_retirement(const schema::MoveReport& move);
  /// True if the answer to one of `events_` must follow the frames of unmanaged hosts that have
  /// reached this host. Their kernels send no marker behind them.
  bool has_unmanaged_drain();
  /// Applies and returns `events_`.
  std::vector<MoveEvent> apply_events();
  void dispatch_message(wire::Ipv4Address sender, const wire::MoveMessage& message);
  /// Answers a location request, and corrects an outdated location in any other message.
  void answer_location(wire::Ipv4Address sender, const wire::MoveMessage& message,
                       const wire::VmLocation& location);
  /// The departed VMs whose held frames can only be sent to the hosts that they wait for.
  std::set<VmKey> list_departed_sources() const;
  /// Forwards again what this worker's ports have put into the queue of `vm`.
  void reclaim_frames(const Vm& vm, bool includes_broadcasts);
  void forward_released_frames();

  MoveContext moves_;
  Transmitter& transmitter_;
  MoveGrants grants_{moves_};
  MoveNotices notices_{moves_, grants_};
  UnmanagedSenders unmanaged_senders_{moves_};
  StaleEntryRelay relay_{moves_};
  RemovedPorts removed_ports_{moves_};
  ColdTransfers cold_transfers_{moves_};
  std::set<VmKey> moving_vms_;
  std::map<VmKey, MovingPort> ports_;
  /// The networks of which a VM has changed since follow_tables().
  std::set<uint32_t> changed_vnis_;
  bool has_snapshot_ = false;
  /// Since the last apply_events().
  bool has_learned_location_ = false;
  /// Taken from the shared state, and applied once the uplink's backlog has been read.
  std::vector<MoveEvent> events_;
  std::optional<uint64_t> backlog_token_;
  protocol::Time backlog_read_at_ = protocol::kDistantPast;
  /// That of the last pull that has_unmanaged_drain() has seen.
  uint64_t sync_id_ = 0;
};

}  // namespace overlay::datapath
