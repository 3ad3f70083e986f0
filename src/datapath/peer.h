#pragma once

#include <optional>
#include <queue>

#include "common/prefetch.h"
#include "datapath/leases/aliases.h"
#include "datapath/transmitter.h"
#include "datapath/transport/backlog.h"
#include "datapath/transport/inbound_frames.h"
#include "datapath/transport/large_frame_check.h"
#include "datapath/transport/offloaded_lanes.h"
#include "datapath/transport/repair_sender.h"
#include "protocol/adopted/unleased_barrier.h"
#include "protocol/adopted/unleased_mtu.h"
#include "protocol/leases/inbound_aliases.h"
#include "protocol/leases/responder.h"
#include "protocol/transport/path_survey.h"
#include "protocol/transport/rate_threshold.h"
#include "wire/inner_frame.h"

namespace overlay::datapath {

class HeldFrameCodec;

/// Peers whose run_protocol() is due now or later. Entries name peers by address, so they can
/// outlive them.
struct PeerSchedule {
  using Timer = std::pair<protocol::Time, wire::Ipv4Address>;
  std::vector<wire::Ipv4Address> ready;
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers;
};

/// Proves that every frame given to a peer before some time has been delivered.
struct Flush {
  protocol::Time requested_at;
  /// When the last of those frames had left the hold queues.
  protocol::Time sent_at = protocol::kNever;
  /// The lanes that still hold some of them, and those that are proven.
  protocol::LaneSet holding_lanes = 0;
  protocol::LaneSet flushed_lanes = 0;
  /// Toward an unmanaged host, UnleasedBarrier::are_frames_drained() stands in for the proof.
  bool needs_probe = false;
};

/// The frames to and from one host. send() is the fast path: two comparisons admit a frame. Any
/// other frame joins the backlog, and run_protocol() decides its fate.
class alignas(64) Peer final : private protocol::RequestSink {
 public:
  Peer(Context& context, Transmitter& transmitter, PeerSchedule& schedule, const Tables& tables,
       wire::Ipv4Address address);

  /// Call when the host's entry or the context's policy changes.
  void configure(const schema::Host& host);
  /// Overrides that field of the host's entry.
  void set_unmanaged(bool is_unmanaged);
  void apply_policy();
  /// After a change of Context::route_mtus.
  void apply_route_mtu();

  wire::Ipv4Address get_address() const { return address_; }
  bool is_unmanaged() const { return is_unmanaged_; }
  /// Frames from the peer's kernel may have arrived until this time.
  protocol::Time get_kernel_frames_end() const { return kernel_frames_end_; }
  /// What the peer's latest message to this worker announced. Empty until one has arrived.
  std::optional<wire::CapabilitySet> get_capabilities() const { return capabilities_; }
  void set_capabilities(wire::CapabilitySet capabilities) { capabilities_ = capabilities; }
  protocol::InboundPeer& get_inbound() { return inbound_; }
  protocol::InboundAliases& get_inbound_aliases() { return inbound_aliases_; }
  const protocol::PeerSession& get_session() const { return session_; }
  const protocol::LaneTable& get_lanes() const { return lanes_; }
  /// The MTU of the lane's current path, or a lower bound.
  uint16_t get_size_limit(uint8_t lane) const;
  protocol::Time get_last_held_at() const { return last_held_at_; }
  /// True if a frame for the peer was sent or held within a lease duration.
  bool has_recent_frames() const {
    return context_.now - std::max(session_.get_last_sent(), last_held_at_) <
           protocol::kLeaseDuration;
  }

  /// What send() and on_frame_received() read is a chain of dependent loads. Each step starts
  /// loading one link, and reads those of the steps before, so a batch takes each in its own pass.
  template <int kStep>
  void prefetch_for_send(uint32_t flow_hash) const {
    const uint8_t lane = select_lane(flow_hash);
    if constexpr (kStep == 0) {
      common::prefetch_line(&renewal_times_);
      common::prefetch_line(&admissions_);
      common::prefetch_line(&repair_sender_);
      session_.prefetch_for_sent();
      lanes_.get_lane(lane).prefetch_for_sent();
      tracker_.prefetch_log_table();
    } else if constexpr (kStep == 1) {
      tracker_.prefetch_log_pointer(admissions_[lane].path);
    } else if constexpr (kStep == 2) {
      tracker_.prefetch_log(admissions_[lane].path);
    } else {
      tracker_.prefetch_ring_end(admissions_[lane].path);
    }
  }
  /// The same for on_offloaded_packet().
  template <int kStep>
  void prefetch_for_record(uint8_t lane) const {
    prefetch_for_send<kStep>(lane);
    if constexpr (kStep == 0) {
      common::prefetch_line(&offloaded_lanes_);
    } else if (kStep == 1 && offloaded_lanes_ != nullptr) {
      offloaded_lanes_->prefetch_lane(lane % wire::kLaneCount);
    }
  }
  template <int kStep>
  void prefetch_for_receive(const InboundPacket& packet) const {
    if constexpr (kStep == 0) {
      common::prefetch_line(&may_be_unmanaged_);
    } else {
      prefetch_frame_record<kStep - 1>(inbound_, packet);
    }
  }

  static uint8_t select_lane(uint32_t flow_hash) { return flow_hash % wire::kLaneCount; }
  /// The lanes that `frame` may take on a host without DSCP classes. Moves name lanes in that way.
  static protocol::LaneSet get_possible_lanes(wire::Bytes frame) {
    const wire::FlowInfo flow = wire::classify_flow(frame);
    return flow.part == wire::FlowInfo::Part::kLaterFragment ? UINT16_MAX
                                                             : 1U << select_lane(flow.hash);
  }
  /// The index of the source port that `lane` uses now.
  uint8_t get_port_index(uint8_t lane) const {
    return protocol::get_port_index(lanes_.get_lane(lane).get_path());
  }

  void send(const std::shared_ptr<const Encapsulation>& encapsulation, const ValidatedFrame& frame,
            uint32_t broadcast_id = 0) {
    send(encapsulation, frame, wire::classify_flow(frame.bytes), broadcast_id);
  }
  /// `flow` is that of `frame`.
  void send(const std::shared_ptr<const Encapsulation>& encapsulation, const ValidatedFrame& frame,
            const wire::FlowInfo& flow, uint32_t broadcast_id = 0);

  /// Sends a frame to one VM, even if it has a group address.
  void send_to(wire::MacAddress destination,
               const std::shared_ptr<const Encapsulation>& encapsulation,
               const ValidatedFrame& frame, uint32_t broadcast_id = 0);

  /// Accounts for a tenant packet from the peer. Returns false if its path is fenced.
  [[gnu::always_inline]] bool on_frame_received(const InboundPacket& packet, wire::Bytes frame) {
    if (!wire::is_lane_port(packet.source_port)) [[unlikely]] {
      // A frame from a lane's port comes from an agent, whatever a stale disk says.
      if (may_be_unmanaged_ && packet.format == wire::kOldFormat) {
        on_unmanaged_traffic();
      }
      return true;
    }
    return record_frame(context_, inbound_, packet, frame);
  }

  void on_repair_request(paths::Retransmission request);

  void on_batch_sent();
  /// For SendOffload::collect_packets(). It may schedule run_protocol().
  void on_offloaded_packet(const OffloadedPacket& packet);
  /// Takes the lanes back from the classifier, until the next run_protocol().
  void revoke_offloaded_lanes(protocol::LaneSet lanes = protocol::kAllLanes);
  void on_agent_message(const wire::ControlMessage& message);
  /// Takes a lease, marker, fence or receipt reply to this worker, or a stage notice.
  void on_reply(const wire::ControlMessage& reply);
  /// `request` is the quoted message if it is ours and authentic. Otherwise the error is a hint,
  /// unless `quoted_frame`, which may be empty, is the start of an unacknowledged frame.
  void on_uplink_error(const UplinkError& error, const std::optional<wire::ControlMessage>& request,
                       wire::Bytes quoted_frame);
  /// Applies the MTU of a router's ICMP error, if the peer is unmanaged and so answers no probe.
  /// Returns false if the error is ignored.
  bool lower_unleased_mtu(uint16_t mtu);
  /// The peer calls itself managed in a request or notice, which may be outdated or replayed. A
  /// sender without a lease asks it, because only a lease reply has the revision of that claim.
  void check_adoption();
  /// Tells the peer's recent senders to ask again, because the answer has changed.
  void send_stage_notices();
  /// A notice with a `cookie` is about a fence, and prompts a lease request even from an idle peer.
  void send_stage_notice(uint8_t worker_index, protocol::PathId path, wire::Cookie cookie = {});
  /// Sends a request or notice of a payload type once, without a lease and in no lane's order. The
  /// caller repeats it with a rising `attempt`, which selects other paths for it and its reply. Its
  /// nonce is `request_time`, its cookie the peer's newest, and its worker `worker` or this one.
  void send_message(wire::MessageType type, std::vector<uint8_t> payload,
                    protocol::Time request_time, unsigned attempt,
                    std::optional<uint8_t> worker = std::nullopt);
  /// Sends the type after `request.type`, on the path that `request` asked for.
  void send_reply(const wire::ControlMessage& request, std::vector<uint8_t> payload);

  /// Selects paths, releases held frames, sends requests and schedules the next call.
  void run_protocol();
  /// Does nothing if an earlier timer has replaced this one.
  void on_timer(protocol::Time deadline);

  /// Call until it returns true.
  bool advance_flush(Flush& flush) { return get_flushed_lanes(flush) == UINT16_MAX; }
  /// The same for each lane, so that a dead path delays no other.
  protocol::LaneSet get_flushed_lanes(Flush& flush);
  /// Voids the grants of `format` for the requests up to `time`, and drains its paths. Call until
  /// it returns true, which means that no frame under those grants can still be delivered.
  bool release_format(wire::Format format, protocol::Time time);
  /// Asks the peer for a sign of life, even if no frame is for it.
  /// With `do_frames_wait`, the peer is polled even if it has sent no request.
  void request_answer(bool do_frames_wait);
  /// For an unmanaged peer. The result is 0 if it answers no probe.
  void measure_unleased_round_trip();
  protocol::Duration get_unleased_round_trip() const { return unleased_barrier_.get_round_trip(); }
  /// Appends the matching held frames to `output`, each lane's in order.
  void take_frames(const HoldPool::Predicate& predicate, HoldQueue& output);
  /// Replaces each held plain broadcast of the network `vni` with a directed copy for each of
  /// `vms`.
  void direct_held_broadcasts(uint32_t vni, std::span<const wire::MacAddress> vms);
  bool may_hold_frames_of(VmKey source) const { return backlog_.may_hold_frames_of(source); }
  bool has_held_frames() const { return backlog_.get_holding_lanes() != 0; }
  /// Formats whose paths must still be measured before their large frames are settled.
  wire::FormatSet get_unconfirmed_formats() const { return large_frames_.get_measurable_formats(); }
  /// The peer has become unmanaged, and its fences or the large frames from before are not settled.
  bool is_hand_back_pending() const {
    return (is_unmanaged_ && !unleased_barrier_.is_open()) ||
           (session_.is_unleased() && large_frames_.get_unconfirmed_paths() != 0);
  }
  /// Keeps the frames of a deleted network from reaching a successor with its VNI.
  void purge_network(uint32_t vni);

  void start_probe(uint32_t lane_count);
  bool is_probing() const { return survey_.get_paths() != 0; }
  protocol::Time get_probe_started_at() const { return survey_.get_start_time(); }

  /// False if the peer is as a restart would leave it.
  bool has_state() const;
  /// Also true for an idle peer whose unleased gate the next process would have to open again.
  bool needs_handover() const;
  void save(state::Peer& saved, HeldFrameCodec& codec) const;
  void restore(const state::Peer& saved, HeldFrameCodec& codec);
  void restore_large_frame(const CrashLog::LargeFrame& frame) {
    if (wire::has_format(context_.policy.build_formats, protocol::get_format(frame.path))) {
      size_losses_.restore_frame(frame);
      schedule_now();
    }
  }

 private:
  /// What send() may do on a lane without run_protocol().
  struct Admission {
    /// 0 while the lane is blocked or has held frames.
    uint16_t max_outer_size = 0;
    protocol::PathId path = 0;
  };

  uint32_t get_flow_hash(VmKey source, const wire::FlowInfo& flow) {
    uint32_t hash = flow.hash;
    if (flow.part != wire::FlowInfo::Part::kWhole) [[unlikely]] {
      hash = context_.fragments.get_flow_hash(source, flow, context_.now);
    }
    const wire::DscpClasses& classes = context_.config.dscp_classes;
    return classes.empty() ? hash : classes.apply_to_hash(hash, flow.dscp);
  }

  /// Gives `frame` the addresses that the peer can decode. Returns false if it needs no such frame.
  bool encode_addresses(VmKey source, ValidatedFrame& frame) const;
  /// The size of `frame` after encode_addresses().
  size_t get_wire_size(const HeldFrame& frame) const;

  [[gnu::always_inline]] void transmit_frame(
      uint8_t lane, const std::shared_ptr<const Encapsulation>& encapsulation,
      const PrebuiltHeader& header, const ValidatedFrame& frame, uint8_t ecn) {
    if (frame.source == encapsulation->source.mac) [[likely]] {
      transmit_encoded_frame(lane, encapsulation, header, frame, ecn);
    } else {
      transmit_with_aliases(lane, encapsulation, header, frame, ecn);
    }
  }

  void transmit_with_aliases(uint8_t lane,
                             const std::shared_ptr<const Encapsulation>& encapsulation,
                             const PrebuiltHeader& header, ValidatedFrame frame, uint8_t ecn);

  void transmit_encoded_frame(size_t lane,
                              const std::shared_ptr<const Encapsulation>& encapsulation,
                              const PrebuiltHeader& header, const ValidatedFrame& frame,
                              uint8_t ecn);

  /// `frame` is what is copied of `packet`.
  [[gnu::always_inline]] void track_packet(protocol::PathId path, const SentPacket& packet,
                                           const ValidatedFrame& frame) {
    if (tracker_.add_packet(path, packet, frame) &&
        timer_deadline_ > context_.now + LargeFrameCheck::kConfirmationDelay) {
      schedule_now();
    }
  }
  /// See protocol::LaneDemand.
  protocol::PathSet get_unrepeatable_paths() const;
  protocol::PathSet get_full_window_paths() const;

  /// RepairSender::on_frame_sent(), if the peer reads numbers on `path`.
  void number_frame(protocol::PathId path,
                    const std::shared_ptr<const Encapsulation>& encapsulation,
                    wire::MutableBytes header, const ValidatedFrame& frame);
  void create_repair_sender();

  protocol::LaneSet get_offloaded_lanes() const {
    return offloaded_lanes_ != nullptr ? offloaded_lanes_->get_granted_lanes() : 0;
  }
  /// True if the peer's frames are recent enough for a classifier to keep its lanes.
  bool has_recent_traffic() const;
  /// Gives the classifier the lanes that `admissions_` has open, and revokes the others.
  void update_grants();
  /// Call before a decision that depends on the frames that have been sent.
  void collect_offloaded_frames();
  void on_offloaded_frames(uint8_t lane, uint32_t frame_count, protocol::Time sent_at);
  /// Follows LaneTable::on_sent().
  void on_format_sent(wire::Format format, protocol::Time sent_at);
  /// No further frame of `lane` is sent without run_protocol().
  void close_lane(uint8_t lane);

  void send_request(const wire::ControlMessage& request) override;
  void schedule_now();
  /// Starts loading all that a request or a reply makes run_protocol() read.
  void prefetch_protocol_state() const;
  void reset_heartbeat_countdown();
  /// Returns true if it has requested a reply that frees many copies.
  bool request_early_report(wire::Format format);
  void on_heartbeat_due(wire::Format format);
  /// A lease reply reports the paths, so one is requested soon after every frame, budget allowing.
  void schedule_path_check();
  void run_path_check();
  void on_unmanaged_traffic();
  void on_stage_notice(const wire::ControlMessage& notice);
  /// True if this host may have sent the peer a frame without a lease within a packet lifetime.
  bool may_have_unleased_frames() const {
    return session_.is_unleased() || context_.now < kernel_frames_end_;
  }
  void configure_session();
  void update_unleased_barrier();
  void send_unleased_probe();
  /// True if a move or the unleased gate waits for a reply, and frames depend on it or the peer
  /// has shown that it is alive. It is then polled as for held frames.
  bool needs_route_search() const;
  void on_lease_reply(wire::ControlMessage reply, const paths::Status& status);
  void on_marker_reply(const wire::ControlMessage& reply, const paths::Status& status);
  void on_path_fence_reply(const wire::ControlMessage& reply, const paths::Status& status);
  /// Puts the frames that the fenced path has not delivered back into their lanes.
  void resend_frames(const paths::LastFrame& last_frame, protocol::Time last_delivery,
                     protocol::Time drained_until);
  /// The largest outer size that the lane sends without a measurement.
  uint16_t get_admitted_size(uint8_t lane) const;
  /// How long a frame may wait for an MTU measurement. That takes many round trips, so on a slow
  /// pair it exceeds kMaxHoldTime, which is for a silent peer.
  protocol::Duration get_size_timeout() const;
  /// Paused frames may only be delayed. They therefore get the pool's extended capacity for a
  /// packet's lifetime, and are sent before that is full.
  void update_pausing();
  protocol::LaneDemand get_lane_demand() const;
  void select_paths();
  protocol::Time send_requests();
  void request_flush(wire::FormatSet formats, protocol::Time time);
  /// True if the lane may send the frames of flows that it does not hold.
  bool can_admit_frames(uint8_t lane) const;
  void update_admissions();

  void send_on_slow_path(const std::shared_ptr<const Encapsulation>& encapsulation,
                         const ValidatedFrame& frame, uint32_t flow_hash, uint32_t broadcast_id);
  void hold_frame(HeldFrame* frame, uint32_t flow_hash, uint32_t broadcast_id);
  protocol::LaneTable::Fit check_size(uint8_t lane, size_t outer_size, protocol::Time enqueued_at);
  /// True if a take-over still delays a frame that has arrived at `arrival_time`.
  bool is_delayed(protocol::Time arrival_time) const {
    return context_.release_schedule &&
           context_.release_schedule->get_release_time(address_, arrival_time) > context_.now;
  }
  void release_frames();
  /// Sends, fragments or refuses `head`, the first frame of `turn`. Returns false if it has to
  /// wait.
  bool release_first_frame(Backlog::Turn turn, const HeldFrame& head);
  void handle_oversize_frame(uint8_t lane, const HeldFrame& frame, const PrebuiltHeader& header);

  // Read for every frame.
  Context& context_;
  Transmitter& transmitter_;
  wire::Ipv4Address address_;
  uint16_t heartbeat_countdown_;
  /// Lanes with a frame in the transmitter's current batch.
  protocol::LaneSet unstamped_lanes_ = 0;
  std::array<protocol::Time, wire::kFormatCount> renewal_times_ = {};
  protocol::Time path_check_at_ = protocol::kNever;
  protocol::Time timer_deadline_ = protocol::kNever;
  /// A lease reply has reported on the frames sent up to this time.
  protocol::Time checked_until_ = protocol::kDistantPast;
  alignas(64) std::array<Admission, wire::kLaneCount> admissions_;
  /// Null until a network with `loss_repair` has sent the peer a frame.
  std::unique_ptr<RepairSender> repair_sender_;
  /// Null until a classifier has been granted a lane.
  std::unique_ptr<OffloadedLanes> offloaded_lanes_;
  /// By the peer's latest lease reply.
  bool supports_loss_repair_ = false;
  bool accepts_offload_ = false;
  bool may_be_unmanaged_ = false;
  protocol::InboundPeer inbound_;

  bool is_unmanaged_ = false;
  bool is_ready_ = false;
  /// See protocol::LaneDemand.
  bool may_pause_ = false;
  /// The notices since the last lease reply. Each is answered on another route.
  uint8_t notice_count_ = 0;
  protocol::UnleasedMtu unleased_mtu_;
  std::optional<wire::CapabilitySet> capabilities_;
  /// By its latest lease reply or notice.
  bool accepts_aliases_ = false;
  protocol::InboundAliases inbound_aliases_;
  const Tables& tables_;
  PeerSchedule& schedule_;
  protocol::Time kernel_frames_end_ = protocol::kDistantPast;
  protocol::Time offload_poll_at_ = protocol::kNever;
  protocol::Time last_held_at_ = protocol::kDistantPast;
  protocol::Time pause_abandoned_at_ = protocol::kDistantPast;
  /// Frames sent up to this time must be proven delivered, in `flushed_formats_`.
  protocol::Time flush_time_ = protocol::kDistantPast;
  wire::FormatSet flushed_formats_ = 0;
  protocol::Time flush_polled_at_ = protocol::kDistantPast;
  protocol::Time answer_requested_at_ = protocol::kDistantPast;
  /// The last request_answer() for which frames waited.
  protocol::Time frames_waited_at_ = protocol::kDistantPast;
  protocol::Time adoption_checked_at_ = protocol::kDistantPast;
  protocol::PathSurvey survey_;
  /// From a notice about a fence. Lease requests echo it until one is answered.
  std::optional<wire::Cookie> notice_cookie_;
  protocol::RateThreshold frame_rate_;
  protocol::UnleasedBarrier unleased_barrier_;
  protocol::PeerSession session_;
  protocol::LaneTable lanes_;
  Backlog backlog_;
  SizeLosses size_losses_;
  DeliveryTracker tracker_;
  LargeFrameCheck large_frames_;
};

}  // namespace overlay::datapath
