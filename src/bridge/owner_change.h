// Moves the host's tenant traffic between the kernel and overlayd without loss or reordering. The
// owner changes in one store. The new owner's frames for each peer then wait until the old owner's
// paths to that peer are drained (protocol/adopted/owner_drain.h), so a slow peer delays no other's
// frames:
//
//                 The new owner's frames wait in   The old owner has sent its last frame
//   take-over     the workers' backlogs            at the change
//   hand-back     PacketHold                       when the workers report the peer as flushed
//
// Received packets wait in PacketHold until this host's old owner has delivered the earlier ones,
// which depends on no peer.
#pragma once

#include <mutex>
#include <thread>

#include "bridge/packet_hold.h"
#include "bridge/path_survey.h"
#include "datapath/adopted/release_schedule.h"
#include "io/probe/echo_prober.h"
#include "protocol/adopted/owner_drain.h"

namespace overlay::bridge {

/// What overlayd's workers have forwarded since a hand-back. Any thread may use it.
class FlushProgress {
 public:
  /// Each of `worker_count` workers makes the two reports once, the second for every peer.
  explicit FlushProgress(uint32_t worker_count) : worker_count_(worker_count) {}

  void report_received_packets() { ++inbound_report_count_; }
  void report_peer(wire::Ipv4Address peer, protocol::Time last_packet_time);

  bool are_received_packets_delivered() const { return inbound_report_count_ == worker_count_; }
  /// Returns the time of the peer's last packet, once every worker has reported it.
  std::optional<protocol::Time> find_last_packet_time(wire::Ipv4Address peer) const;

 private:
  struct PeerReports {
    uint32_t count = 0;
    protocol::Time last_packet_time = protocol::kDistantPast;
  };

  uint32_t worker_count_;
  std::atomic<uint32_t> inbound_report_count_ = 0;
  mutable std::mutex mutex_;
  std::map<wire::Ipv4Address, PeerReports> peers_;
};

/// The functions throw std::runtime_error.
class OwnerChange {
 public:
  struct Plan {
    SteeringOwner new_owner = kOwnerKernel;
    /// In addition to the results of measure_paths().
    std::map<wire::Ipv4Address, protocol::PeerPaths> peers;
    /// Proceeds although the held frames may exceed the capacity.
    bool is_forced = false;
  };

  struct Result {
    /// No frame was delayed by more.
    protocol::Duration hold_duration{};
    uint64_t held_count = 0;
    uint64_t dropped_count = 0;
  };

  /// They run on the thread of the change, in this order.
  struct Callbacks {
    /// For a hand-back, once the workers get no new frames.
    std::function<std::shared_ptr<FlushProgress>(const PeerSet&)> start_flush;
    /// The new owner gets the received packets. With an `error`, the old one keeps all traffic.
    std::function<void(const std::string& error)> on_owner_changed;
    std::function<void(const Result&)> on_finished;
  };

  /// overlayd has dropped its frames for a silent peer by then.
  static constexpr protocol::Duration kFlushTimeout = std::chrono::seconds(7);

  /// Begins to count the frames for each peer. The held frames may take `capacity_bytes`.
  OwnerChange(Steering steering, const PeersByNetwork& networks, size_t capacity_bytes);
  /// Waits for the drains of a started hand-back, but for no flush.
  ~OwnerChange();

  /// These three are for the time before start().
  void add_clsact_qdisc(int ifindex);
  /// See PathSurvey. The change measures a peer that was idle until then once it gets a frame.
  void measure_paths(std::optional<protocol::Duration> known_spread,
                     std::function<void(const std::string& warning)> on_finished);
  void update_networks(const PeersByNetwork& networks);

  /// The workers must follow the result from before the start of a take-over.
  std::shared_ptr<const datapath::ReleaseSchedule> get_schedule() const { return schedule_; }
  void start(Plan plan, Callbacks callbacks);
  bool is_started() const { return thread_.joinable(); }

 private:
  struct Peer {
    protocol::OwnerDrain drain;
    bool is_measured = false;
    /// Destinations::Traffic::frame_count at the change.
    uint64_t earlier_frame_count = 0;
    bool is_drained = false;
    /// In a take-over.
    bool has_held_frames = false;
  };

  void run_change(const std::stop_token& stop);
  /// Throws if the traffic so far would fill the holds before the drains end.
  void check_capacity() const;
  void attach_uplink_programs();
  void change_owner();
  /// Returns true if the gate of the received packets is open.
  bool advance_received_packets(protocol::Time now);
  void advance_drain(wire::Ipv4Address address, Peer& peer, protocol::Time now);
  /// Returns true once no frame for the drained peer is delayed.
  bool advance_release(wire::Ipv4Address address, const Peer& peer, protocol::Time now);
  /// Returns true when every peer is finished.
  bool advance_peers();
  bool is_hand_back() const { return plan_.new_owner == kOwnerKernel; }

  Netlink netlink_;
  Steering steering_;
  size_t capacity_bytes_;
  PeersByNetwork networks_;
  Destinations destinations_{steering_, networks_};
  /// Starts the counts. A frame counts for every peer unless `destinations_` has its entry by then.
  PacketHold hold_{netlink_, steering_, destinations_, capacity_bytes_};
  io::EchoProber prober_{steering_.get_state().host_address};
  std::shared_ptr<datapath::ReleaseSchedule> schedule_;
  /// The classifier has counted every frame from this time on.
  protocol::Time observed_since_;
  /// Their frames may have been counted for other peers.
  PeerSet changed_peers_;
  std::shared_ptr<io::SpreadMeter> meter_;
  std::optional<PathSurvey> survey_;
  std::vector<int> attached_uplinks_;

  Plan plan_;
  Callbacks callbacks_;
  std::shared_ptr<FlushProgress> flush_;
  /// Those that are not finished.
  std::map<wire::Ipv4Address, Peer> peers_;
  protocol::Time closed_at_;
  protocol::Time changed_at_;
  protocol::Time flush_deadline_;
  Result result_;
  std::jthread thread_;
};

}  // namespace overlay::bridge
