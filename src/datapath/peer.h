#pragma once

#include <queue>

#include "datapath/transmitter.h"
#include "protocol/lane.h"
#include "protocol/responder.h"
#include "wire/inner_frame.h"

namespace overlay::datapath {

class HeldFrameCodec;

/// Peers whose service() is due now or later. Entries name peers by address, so they can outlive
/// them.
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
  /// Masks of the lanes that still hold some of them, and of those that are proven.
  uint16_t holding_lanes = 0;
  uint16_t flushed_lanes = 0;
};

/// The frames toward one host. send() is the fast path: two comparisons admit a frame. Any other
/// frame joins its lane's hold queue, and service() decides its fate with the protocol state.
class alignas(64) Peer final : private protocol::RequestSink {
 public:
  Peer(Context& context, Transmitter& transmitter, PeerSchedule& schedule,
       wire::Ipv4Address address);
  ~Peer() override;

  /// Call when the host's entry or the context's policy changes.
  void configure(const schema::Host& host);
  void apply_policy();

  wire::Ipv4Address get_address() const { return address_; }
  bool is_unmanaged() const { return is_unmanaged_; }
  /// Frames from the peer's kernel may have arrived until this time.
  protocol::Time get_kernel_frames_end() const { return kernel_frames_end_; }
  /// What the peer's latest message to this worker announced. Empty until one has arrived.
  std::optional<wire::CapabilitySet> get_capabilities() const { return capabilities_; }
  void set_capabilities(wire::CapabilitySet capabilities) { capabilities_ = capabilities; }
  protocol::InboundPeer& get_inbound() { return inbound_; }
  const protocol::PeerSession& get_session() const { return session_; }

  /// Start loading what send() and on_frame_received() read.
  void prefetch_for_send() const {
    __builtin_prefetch(&attention_times_);
    __builtin_prefetch(&admissions_);
  }
  void prefetch_for_receive() const { __builtin_prefetch(&may_be_stock_); }

  static uint8_t select_lane(const wire::FlowInfo& flow) { return flow.hash % wire::kLaneCount; }

  /// A mask of the lanes that `frame` may take, on this host or any other.
  static uint16_t get_possible_lanes(wire::Bytes frame) {
    return 1U << select_lane(wire::classify_flow(frame));
  }

  [[gnu::always_inline]] void send(const std::shared_ptr<const Encapsulation>& encapsulation,
                                   const ValidatedFrame& frame, uint32_t broadcast_id = 0) {
    const wire::FlowInfo flow = wire::classify_flow(frame.bytes);
    const uint8_t lane = select_lane(flow);
    const Admission admission = admissions_[lane];
    const PrebuiltHeader& header = encapsulation->tagged[admission.format];
    if (wire::kOuterHeaderSize + header.size + frame.bytes.size() <= admission.max_outer_size &&
        context_.now < attention_times_[admission.format]) [[likely]] {
      transmit(lane, *encapsulation, header, frame, flow.ecn);
    } else {
      hold(lane,
           context_.hold_pool.allocate(frame, encapsulation, encapsulation->source, context_.now),
           broadcast_id);
    }
  }

  /// Sends a frame to one VM, even if it has a group address.
  void send_to(wire::MacAddress destination,
               const std::shared_ptr<const Encapsulation>& encapsulation,
               const ValidatedFrame& frame, uint32_t broadcast_id = 0);

  /// Accounts for a tenant packet from the peer. Returns false if its format is fenced.
  bool on_frame_received(const InboundPacket& packet, wire::Bytes frame) {
    const uint16_t lane = packet.source_port - wire::kFirstLanePort;
    // A frame from a lane's port comes from an agent, whatever a stale disk says.
    if (may_be_stock_ && packet.format == wire::kVxlan && !wire::is_lane_port(packet.source_port))
        [[unlikely]] {
      on_stock_traffic();
    }
    const size_t outer_size = wire::kOuterHeaderSize + packet.payload.size();
    if ((outer_size <= protocol::kBasePathMtu && !inbound_.has_fenced) ||
        !wire::is_lane_port(packet.source_port)) {
      return true;
    }
    protocol::InboundLanes& lanes = inbound_.get_worker(lane / wire::kLaneCount, context_.now);
    if (wire::has_format(lanes.fenced_formats, packet.format)) {
      return false;
    }
    if (outer_size > protocol::kBasePathMtu && frame.size() >= wire::kDigestedSize) {
      lanes.receipts.add(lane % wire::kLaneCount, wire::hash_large_frame(frame.data(), outer_size));
    }
    return true;
  }

  void on_batch_sent();
  void on_agent_message(const wire::ControlMessage& message);
  /// Takes a lease, marker, fence or receipt reply to this worker, or a stage notice.
  void on_reply(const wire::ControlMessage& reply);
  /// `request` is the quoted message if it is ours and authentic. Otherwise the error is a hint.
  void on_uplink_error(const UplinkError& error,
                       const std::optional<wire::ControlMessage>& request);
  /// Tells the peer's recent senders to ask again, because the offered formats changed.
  void send_stage_notices();
  /// Sends a request or notice of a payload type once, without a lease and in no lane's order. The
  /// caller repeats it with a rising `attempt`, which selects other paths for it and its reply. Its
  /// nonce is `request_time`, its cookie the peer's newest, and its worker `worker` or this one.
  void send_message(wire::MessageType type, std::vector<uint8_t> payload,
                    protocol::Time request_time, unsigned attempt,
                    std::optional<uint8_t> worker = std::nullopt);
  /// Sends the type after `request.type`, on the path that `request` asked for.
  void send_reply(const wire::ControlMessage& request, std::vector<uint8_t> payload);

  /// Runs the protocol, releases held frames and schedules the next call.
  void service();
  /// Schedules service() unless an earlier timer has replaced this one.
  void on_timer(protocol::Time deadline);

  /// Call until it returns true.
  bool advance_flush(Flush& flush) {
    return get_flushed_lanes(flush) == (1U << wire::kLaneCount) - 1;
  }
  /// The same for each lane, so that a dead path delays no other. Returns a mask.
  uint16_t get_flushed_lanes(Flush& flush);
  /// Asks the peer for a sign of life, even if no frame is for it.
  void request_answer();
  /// Appends the matching held frames to `output`, each lane's in order.
  void take_frames(const HoldPool::Predicate& predicate, HoldQueue& output);
  /// Replaces each held plain broadcast of the network `vni` with a directed copy for each of
  /// `vms`.
  void direct_held_broadcasts(uint32_t vni, std::span<const wire::MacAddress> vms);
  bool has_held_frames() const;
  /// Formats whose paths must still be measured before their large frames are settled.
  wire::FormatSet get_unconfirmed_formats() const;
  /// The peer has become unmanaged, and large frames from before are not settled.
  bool is_settling_hand_back() const;
  /// Keeps the frames of a deleted network from causing signals on a successor with its VNI.
  void forget_network(uint32_t vni);

  void start_probe(uint32_t lane_count);
  bool is_probing() const;
  schema::PeerReport summarize() const;
  schema::PeerReport describe() const;

  /// False if the peer is as a restart would leave it.
  bool has_state() const;
  void save(state::Peer& saved, HeldFrameCodec& codec) const;
  void restore(const state::Peer& saved, HeldFrameCodec& codec);

 private:
  /// What send() may do on a lane without service().
  struct Admission {
    /// 0 while the lane is blocked or has held frames.
    uint16_t max_outer_size = 0;
    wire::Format format = wire::kVxlan;
  };

  struct LaneState {
    HeaderLog header_log;
    HoldQueue queue;
    protocol::Lane lane;
  };

  [[gnu::always_inline]] void transmit(uint8_t lane, const Encapsulation& encapsulation,
                                       const PrebuiltHeader& header, const ValidatedFrame& frame,
                                       uint8_t ecn) {
    const wire::Format format = admissions_[lane].format;
    transmitter_.add_frame(address_, lane, format, header, frame, ecn);
    if (unstamped_lanes_ == 0) {
      transmitter_.notify_after_flush(*this);
      session_.prefetch_for_sent(format);
    }
    lanes_[lane].lane.prefetch_for_sent(format);
    unstamped_lanes_ |= 1U << lane;
    const size_t outer_size = wire::kOuterHeaderSize + header.size + frame.bytes.size();
    if (outer_size > protocol::kBasePathMtu) {
      log_large_frame(lane, encapsulation, frame, outer_size);
    }
    if (--heartbeat_countdown_ == 0) [[unlikely]] {
      on_heartbeat_due(format);
    }
    transmitter_.flush_if_full();
  }

  void send_request(const wire::ControlMessage& request, wire::Format via) override;
  void reset_lanes(protocol::Time created_at);
  void schedule_now();
  void hold(uint8_t lane, HeldFrame* frame, uint32_t broadcast_id);
  /// For a request that may take any path. Each `attempt` tries another format.
  wire::Format select_request_format(unsigned attempt) const;
  void on_heartbeat_due(wire::Format format);
  void on_stock_traffic();
  void on_lease_reply(const wire::ControlMessage& reply);
  void on_marker_reply(const wire::ControlMessage& reply);
  protocol::LaneDemand get_demand(uint8_t lane) const;
  /// The MTU of the lane's current path, or a lower bound.
  uint16_t get_size_limit(uint8_t lane) const;
  protocol::Lane::Fit check_size(uint8_t lane, size_t outer_size, protocol::Time enqueued_at);
  /// Sends, fragments or refuses the frames at the head of a lane, until one has to wait.
  void release_frames(uint8_t lane);
  void handle_oversize_frame(uint8_t lane, const HeldFrame& frame, const PrebuiltHeader& header);
  /// When a backlog's release may continue.
  protocol::Time get_release_time() const;
  /// Call after release_frames() for every lane.
  void finish_release();
  void update_admissions();

  void log_large_frame(uint8_t lane, const Encapsulation& encapsulation,
                       const ValidatedFrame& frame, size_t outer_size);
  void confirm_large_frames(const wire::ControlMessage& reply);
  /// `reply` completed a round on its lane's current path.
  void settle_at_marker(const wire::ControlMessage& reply, bool is_measured);
  HeaderLog::LossHandler get_loss_handler();
  static bool has_large_frames_on_path(const LaneState& state);
  bool is_measurable(wire::Format format) const;
  /// True while the lane must keep its format for the sake of its unconfirmed frames.
  bool needs_current_path(uint8_t lane) const;
  void expire_large_frames(uint8_t lane);
  /// These two return when the lane's unconfirmed frames next need attention.
  protocol::Time request_confirmation(uint8_t lane);
  protocol::Time request_receipts(uint8_t lane, HeaderLog::Audit& audit);
  /// Returns true once the lane's large frames sent up to `time` are confirmed or signalled. After
  /// a move, their signals could no longer be routed.
  bool settle_large_frames(LaneState& state, protocol::Time time);

  // Read for every frame.
  Context& context_;
  Transmitter& transmitter_;
  wire::Ipv4Address address_;
  uint16_t heartbeat_countdown_;
  /// Lanes with a frame in the transmitter's current batch.
  uint16_t unstamped_lanes_ = 0;
  std::array<protocol::Time, wire::kFormatCount> attention_times_ = {};
  alignas(64) std::array<Admission, wire::kLaneCount> admissions_;
  bool may_be_stock_ = false;
  protocol::InboundPeer inbound_;

  bool is_unmanaged_ = false;
  bool is_ready_ = false;
  uint8_t probed_lane_count_ = 0;
  uint16_t stock_mtu_ = 0;
  uint32_t large_frames_since_request_ = 0;
  std::optional<wire::CapabilitySet> capabilities_;
  /// A backlog leaves in windows, each with the frames held since the last one, and waits for a
  /// reply between them. Sent at once, it would overflow a slower peer and leave our own uplink
  /// unread.
  uint32_t release_budget_ = 0;
  bool is_releasing_ = false;
  uint8_t first_released_lane_ = 0;
  protocol::Time release_paused_at_ = protocol::kDistantPast;
  PeerSchedule& schedule_;
  protocol::Time created_at_;
  protocol::Time kernel_frames_end_ = protocol::kDistantPast;
  protocol::Time timer_deadline_ = protocol::kNever;
  protocol::Time flush_time_ = protocol::kDistantPast;
  protocol::Time flush_polled_at_ = protocol::kDistantPast;
  protocol::Time answer_requested_at_ = protocol::kDistantPast;
  protocol::Time probe_started_at_ = protocol::kDistantPast;
  protocol::PeerSession session_;
  std::array<LaneState, wire::kLaneCount> lanes_;
};

}  // namespace overlay::datapath
