// One worker's forwarding pipeline and peer protocol. It opens no socket, starts no thread and
// reads time only through Clock, so the daemon and the simulation run the same code.
//
// With several workers, each has an Engine with the same tables, ports and assignment. One worker
// polls a given port, and wire::select_receive_worker decides which one receives a packet.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "datapath/adopted/release_schedule.h"
#include "datapath/counters.h"
#include "datapath/frame_observer.h"
#include "datapath/port.h"
#include "datapath/shared_state.h"
#include "datapath/uplink.h"
#include "datapath/vm_counters.h"
#include "datapath/vm_key.h"
#include "protocol/runtime_record.h"
#include "protocol/time.h"
#include "schema/diagnostics.pb.h"
#include "schema/tables.pb.h"
#include "wire/control_message.h"
#include "wire/dscp_classes.h"
#include "wire/inner_frame.h"

namespace overlay::datapath {

struct CrashLog;
class EchoHandler;
class LeaseReleases;
class ReceiveMaps;
class RevisionVerifier;
class RuleEnforcer;
struct TransmitTables;

class Clock {
 public:
  virtual ~Clock() = default;
  virtual protocol::Time now() = 0;
};

/// Called from within Engine methods. A callback must not call the engine.
class EngineObserver {
 public:
  virtual ~EngineObserver() = default;
  /// A frame from `vm` was too big and ICMP cannot say so. `headers` holds its first 128 bytes.
  virtual void on_too_big(VmKey vm, wire::Bytes headers, uint32_t frame_size, uint32_t ip_mtu) = 0;
  /// The underlay lost this large frame, but the path carries its size now. Its MTU may have fallen
  /// and risen again. No ICMP is sent, and `ip_mtu` is the path's present MTU.
  virtual void on_suspected_too_big(VmKey vm, wire::Bytes headers, uint32_t frame_size,
                                    uint32_t ip_mtu) = 0;
  /// get_move_reports() has changed.
  virtual void on_move_progress() = 0;
  /// That worker's get_next_deadline() has moved earlier. It may be this one.
  virtual void wake_worker(uint32_t worker_index) = 0;
  /// `packet` is for another worker. Pass a copy to that worker's handle_redirected_packet().
  virtual void on_redirect(uint32_t worker_index, const InboundPacket& packet) = 0;
};

using wire::ControlKey;

struct EngineConfig {
  wire::Ipv4Address address = 0;
  uint32_t underlay_mtu = 1600;
  wire::CodecTable codecs = {};
  /// The first key signs control messages, and every key verifies them.
  std::vector<ControlKey> control_keys;
  /// Random for each start and each worker.
  uint64_t incarnation = 0;
  uint32_t worker_index = 0;
  uint32_t worker_count = 1;
  wire::DscpClasses dscp_classes = {};
  /// Limit on the memory for frames that wait.
  size_t hold_capacity_bytes = size_t{16} << 20;
  /// All workers of a host must get the same object.
  std::shared_ptr<SharedState> shared_state = std::make_shared<SharedState>();
  /// All workers of a host, and of its next process, must get the same content.
  std::shared_ptr<protocol::RuntimeRecord> runtime_record =
      std::make_shared<protocol::RuntimeRecord>();
  /// This worker's, which its next process must get too. May be null.
  std::shared_ptr<CrashLog> crash_log = nullptr;
  /// The engine belongs to a StartCheck, and grants no lease.
  bool is_starting = false;
  /// A kernel VXLAN device can receive this host's old-format packets while the engine runs.
  bool shares_kernel_port = true;
};

class Engine {
 public:
  /// Identifies a port until detach_port().
  using PortId = uint32_t;

  Engine(EngineConfig config, Clock& clock, Uplink& uplink, EngineObserver& observer);
  ~Engine();

  /// Takes the page faults that the first frames would otherwise wait for.
  void prefault_memory();

  /// During a move, handles the packets that have arrived so far. Call it on every forwarding
  /// worker before apply_tables() on any, because the update may retire their sender. Returns
  /// false if some packets are still with another worker: call it again after that one has run.
  bool read_backlog();
  /// Optional before apply_tables(), which then takes less time: call stage_tables() until it
  /// returns true. The worker can forward between the calls, with its old tables.
  void start_staging(const schema::TableUpdate& update);
  bool stage_tables(const schema::TableUpdate& update);
  void apply_tables(const schema::TableUpdate& update);
  /// Uses the assignment read from disk. It only chooses which format to ask for first: until
  /// set_assignment(), the host accepts every format in its build and sends only under leases.
  void restore_assignment(const schema::Assignment& assignment);
  /// Applies a controller's answer to this process. Apply the controller's tables first.
  void set_assignment(const schema::Assignment& assignment);
  /// True once the last set_assignment() may be confirmed.
  bool is_assignment_in_effect() const;
  /// Formats for which a peer may hold a lease or that may be in flight from this host. A handover
  /// needs a build that has all of them. Opening a format happens only within set_assignment().
  wire::FormatSet get_open_formats() const;
  /// True while large frames toward a newly unmanaged host are checked.
  bool is_hand_back_pending() const;
  /// True while any frame waits for a lease, a drain, a probe or a guest.
  bool has_held_frames() const;
  /// True while a frame is in the backlog of the peer `address`.
  bool has_held_frames(wire::Ipv4Address address) const;
  /// True while a frame is held elsewhere, such as for a move. It may yet go to any peer.
  bool has_frames_outside_backlogs() const;
  /// True while a frame waits for a local guest.
  bool has_queued_frames() const;
  /// Returns when the last frame was sent to the peer `address`, once it has acknowledged the
  /// recent ones up to `time` or is unmanaged. Call repeatedly, with a time at which its backlog
  /// was empty.
  std::optional<protocol::Time> advance_flush(wire::Ipv4Address address, protocol::Time time);
  /// Delays the frames for other hosts. A null `schedule` ends that.
  void set_release_schedule(std::shared_ptr<const ReleaseSchedule> schedule);
  /// The MTUs of the kernel's routes, by peer. As under kernel VXLAN, they limit the packets for an
  /// unmanaged host.
  void set_route_mtus(std::map<wire::Ipv4Address, uint32_t> mtus);
  /// Lets a classifier send the frames of adopted ports. Null `tables` end that.
  void set_transmit_tables(std::shared_ptr<TransmitTables> tables);
  /// The same for the frames to adopted ports.
  void set_receive_maps(std::shared_ptr<ReceiveMaps> maps);
  /// Adds that classifier's latest frames to get_counters() and get_vm_counters().
  void collect_kernel_counts() const;
  /// For the ports that this worker polls.
  std::vector<schema::MoveReport> get_move_reports() const;
  void set_control_keys(std::vector<ControlKey> keys);

  /// `port` must outlive the attachment. Frames for a local VM without a port wait for one.
  /// `is_polled` is true for exactly one worker.
  PortId attach_port(VmKey vm, Port& port, bool is_polled = true);
  void detach_port(PortId id);
  /// Call when the port's guest state may have changed.
  void update_guest_state(PortId id);

  /// Forwards one batch and returns its size. 0 means that the source is empty.
  size_t poll_port(PortId id);
  /// True if poll_port() has frames to forward even if the device has none.
  bool has_unsent_frames(PortId id) const;
  /// True if poll_port() must be called again before the worker waits for the device.
  bool needs_poll(PortId id) const;
  /// True if the port may be polled behind a stalled uplink, although it sends to other hosts.
  bool has_transmit_credit(PortId id) const;
  /// True if the port has no such allowance, and its newest held frame is for a reachable peer.
  bool is_waiting_for_link(PortId id) const;
  /// A broadcast to many hosts takes several polls. Call this on every worker before export_state()
  /// on any.
  void finish_broadcasts();
  size_t poll_uplink();
  void handle_redirected_packet(const InboundPacket& packet);

  /// The time at which run_timers() has work. Any other call can move it earlier.
  protocol::Time get_next_deadline() const;
  void run_timers();

  /// The approximate size of export_state(), without the ports' queues.
  size_t estimate_state_size() const;
  /// Serializes leases, lanes and held frames for a handover. All workers must have stopped. The
  /// old process can carry on if the handover fails.
  std::string export_state() const;
  /// Call after apply_tables() and attach_port(), before any poll. The state includes the
  /// assignment. Throws std::runtime_error if it is invalid or needs a format that is not linked.
  void import_state(const std::string& state);

  /// Takes the place of import_state() after a start without a handover.
  void replay_crash_log();

  const Counters& get_counters() const;
  /// This worker's part of the port's counters.
  const VmCounters& get_vm_counters(PortId id) const;
  /// Null removes the port's observer.
  void set_frame_observer(PortId id, std::shared_ptr<FrameObserver> observer);
  /// Summaries of the peers with recent traffic.
  std::vector<schema::PeerReport> summarize_peers() const;
  /// Starts measuring the first `lane_count` lanes to a peer in every format of the build.
  void start_probe(wire::Ipv4Address peer, uint32_t lane_count);
  /// False once every path of start_probe() has been measured or has timed out.
  bool is_probing(wire::Ipv4Address peer) const;
  void send_echo_request(wire::Ipv4Address peer, wire::Format format, uint8_t port_index);
  /// Empty if the peer is not in the tables.
  std::optional<schema::PeerReport> describe_peer(wire::Ipv4Address peer) const;
  schema::TraceReport trace_frame(VmKey source, wire::Bytes frame) const;

  EchoHandler& get_echo_handler();
  RevisionVerifier& get_witnesses();
  LeaseReleases& get_lease_releases();
  RuleEnforcer& get_rule_enforcer();
  /// See ConnectionTables::set_table().
  void reload_connection_tables();
  /// Gives a local guest the frames of policy::take_connection_probes().
  void deliver_probes(VmKey vm, std::span<const OwnedFrame> probes);

  class Implementation;
  /// For the simulation, whose classifier reads the tables directly.
  Implementation& get_implementation() { return *implementation_; }

 private:
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace overlay::datapath
