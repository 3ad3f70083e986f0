// The path of a frame.
//
// From a port:    check the source MAC -> look up (VNI, destination MAC) -> Peer or local port.
// From a tunnel:  decode -> check the format and the source -> look up -> policy -> local port.
//
// Every step runs on one thread and keeps the order of a batch. A lookup is a chain of dependent
// loads (index, VM, peer), so a batch takes each link in its own pass and their cache misses
// overlap.
#pragma once

#include "datapath/adopted/kernel_receiver.h"
#include "datapath/adopted/kernel_sender.h"
#include "datapath/control_handler.h"
#include "datapath/decoded_packet.h"
#include "datapath/membership/gateway_sources.h"
#include "datapath/membership/unknown_sources.h"
#include "datapath/neighbors/neighbor_requests.h"

namespace overlay::datapath {

/// What is known of a frame's sender.
struct SourceTags {
  SenderTags sender = {};
  /// See GatewaySources::Verdict.
  HoldQueue* hold_queue = nullptr;
  /// The frame is from an unmanaged host, and others may come through a StaleEntryRelay.
  bool may_have_relay = false;
  bool is_relayed = false;
};

class Pipeline final : private MoveForwarder, private NeighborRequests::Forwarder {
 public:
  Pipeline(EngineConfig config, Clock& clock, Uplink& uplink, EngineObserver& observer);

  size_t poll_port(LocalPort& port);
  /// Sends the rest of the PartialBroadcast of `port`, or of every port.
  void finish_broadcast(LocalPort& port);
  void finish_broadcasts();
  /// Sends only the copies whose sender or host a move or `update` concerns, because thousands
  /// would delay the other ports. Call it before tables, ports or moves change.
  void send_affected_copies(const schema::TableUpdate& update = {});
  /// Call at the deadline of `neighbor_requests`.
  void flood_unanswered_requests();
  /// Call once the tables have applied `update`.
  void release_unknown_sources(const schema::TableUpdate& update);
  size_t poll_uplink();
  bool read_uplink_backlog(std::optional<uint64_t>& token) override;
  /// Takes at most kBatchSize packets.
  void handle_packets(std::span<const InboundPacket> packets);

  /// Routes signals, services peers and sends what is batched. It ends every public operation, so
  /// that nothing is batched between them.
  void complete_batch();
  /// Call once the ports have had their turn. Backlogs continue if the uplink has space.
  void resume_release();
  /// Returns drained pairs of adopted VMs to their bridges. Call after Moves::update_moves().
  void resume_bridging();

  // In order of construction.
  Context context;
  Transmitter transmitter;
  PeerSchedule schedule;
  LocalPorts ports;
  KernelSender kernel_sender;
  Tables tables;
  protocol::Responder responder;
  Moves moves;
  FencedFrames fenced_frames;
  RepairReceiver repair_receiver;
  ControlHandler control;
  GatewaySources gateway_sources;
  UnknownSources unknown_sources{context, context.counters, tables};
  KernelReceiver kernel_receiver;
  NeighborRequests neighbor_requests{context.config.shared_state->neighbors, tables, *this,
                                     context.counters};

 private:
  /// Notices the end of a stall.
  void check_stalled_uplink();
  /// A received frame as its guest sent it. Either VM may be null.
  struct ResolvedFrame {
    ValidatedFrame frame;
    Vm* source;
    Vm* destination;
    bool is_directed;
    /// The frame has no alias, so `source` is inferred from its host.
    bool is_source_inferred;
    /// As in DecodedFrame.
    bool needs_notice = false;
  };

  void forward_held_frame(HeldFrame& frame) override;
  bool read_port_empty(LocalPort& port) override;
  void send_to_host(Vm& source, Peer& peer, const ValidatedFrame& frame) override;
  void send_to_vm(Vm& source, Vm& destination, const ValidatedFrame& frame) override;
  void watch_answers(VmKey requester, protocol::Time end_time) override;
  void on_locations_learned() override { release_unknown_sources({}); }
  void on_location_reply(wire::Ipv4Address sender, const wire::MoveMessage& reply) override {
    gateway_sources.on_location_reply(sender, reply);
  }
  /// A GatewaySources::ReleaseHandler.
  void deliver_released_frame(wire::Ipv4Address sender, VmKey destination_key,
                              wire::Bytes frame) override;

  /// Forwards one batch from a port, and leaves peers that need service scheduled. The batch ends
  /// before the frame that would raise its cost above that of `max_copy_count` unicast frames.
  size_t forward_port_batch(LocalPort& port, size_t max_copy_count);
  /// `destination` is the VM with the frame's destination MAC, or null.
  void forward(Vm& source, Vm* destination, const ValidatedFrame& frame,
               const wire::FlowInfo& flow);
  /// Runs the steps of Peer::prefetch_for_send() or prefetch_for_receive() over a batch.
  void prefetch_destinations(std::span<Vm* const> destinations) const;
  void prefetch_sources(std::span<const DecodedPacket> batch) const;
  /// Offers the classifier the later frames between the addresses of `frame`, which forward() has
  /// given to the peer of `destination`.
  void offer_route(Vm& source, const Vm& destination, const ValidatedFrame& frame);
  /// Returns how many of `frames` it has forwarded or dropped.
  size_t forward_frames(Vm& source, std::span<const wire::Bytes> frames, size_t max_copy_count);
  /// Returns false, after counting the drop, unless `source` may send from `mac`.
  bool check_source(const Vm& source, wire::MacAddress mac);
  /// For a unicast frame whose destination is no VM's primary address.
  void forward_to_extra_address(Vm& source, const ValidatedFrame& frame);
  /// From one local VM to another.
  void deliver_locally(const Vm& source, const Vm& destination, const ValidatedFrame& frame);
  /// Counts a dropped frame of `source`, which need not be local.
  void count_sent_drop(const Vm& source, Counter reason);
  /// The slow path to one VM: the frame has waited for a move, or has a group address.
  void forward_to_vm(Vm& source, Vm& destination, const ValidatedFrame& frame,
                     uint32_t broadcast_id = 0);
  void forward_broadcast(Vm& source, const ValidatedFrame& frame);
  /// Returns a copy of `bytes` with the source address restored. `index` is that in the batch.
  ValidatedFrame remove_annotation(const Vm& source, wire::Bytes bytes, size_t index);
  void forward_annotated_frame(Vm& source, size_t index);
  /// True if the bridge has made its own copy of the current broadcast for `destination`.
  bool has_bridge_copy(const Vm& source, const Vm& destination) const;
  void schedule_resume(BridgePort& bridge);
  void continue_broadcast(LocalPort& port, size_t max_peer_count);
  /// Returns false, after counting the drop, if the packet has no valid tunnel header.
  bool decode_packet(const InboundPacket& packet, wire::TunnelHeader& header);
  /// Returns the valid packets, in order.
  std::span<DecodedPacket> decode_packets(std::span<const InboundPacket> packets);
  /// `source` and `destination` are the VMs with the frame's MAC addresses, or null.
  /// `is_admitted` is as in UnknownSources::HeldPacket.
  void receive_frame(const InboundPacket& packet, const wire::TunnelHeader& header, Vm* source,
                     Vm* destination, uint16_t allowing_rule, bool is_admitted);
  /// The StaleEntryRelay's part of receive_frame(). Returns false if the frame is not its concern.
  bool handle_relay_frame(const InboundPacket& packet, const wire::TunnelHeader& header,
                          const Vm* source, const Vm* destination);
  /// Returns false if the frame's format is closed or its path is fenced.
  bool admit_peer_frame(Peer& peer, const InboundPacket& packet, const wire::TunnelHeader& header);
  /// For a frame whose source is no VM's primary address.
  ResolvedFrame resolve_frame(const InboundPacket& packet, uint32_t vni, ValidatedFrame frame);
  /// Returns the VM that the path's latest notice names for the frame, or null if the frame is a
  /// notice or is dropped. `guess` is DecodedFrame::sender.
  Vm* check_gateway_notice(Peer& peer, const InboundPacket& packet, const Vm& guess,
                           const wire::TunnelHeader& header);
  /// The rest of receive_frame(), for a valid frame. `destination` is null for a broadcast.
  void accept_frame(const InboundPacket& packet, const SourceTags& tags, const Vm& source,
                    const Vm* destination, ValidatedFrame frame);
  /// Returns false if no local VM has the frame's destination as an extra address.
  bool accept_for_extra_address(const InboundPacket& packet, const SourceTags& tags,
                                const Vm& source, const ValidatedFrame& frame);
  /// Returns true, after counting the drop, if the frame is shed. `destination` is null for a
  /// broadcast.
  bool shed_frame(const Vm& source, const Vm* destination);
  void count_shed_broadcasts();
  /// Returns a copy of the SYN `frame` that keeps the segments of `destination` small enough for
  /// every format.
  wire::Bytes clamp_mss(const Vm& destination, const ValidatedFrame& frame);
  /// Applies the policy.
  void deliver(const Vm& source, const SourceTags& tags, const Vm& destination, wire::Bytes frame);
  void deliver_allowed_frame(const Vm& source, const SourceTags& tags, const Vm& destination,
                             wire::Bytes frame);
  /// Delivers a broadcast that is addressed to this whole host.
  void deliver_broadcast(wire::Ipv4Address sender, const Vm& source, const SourceTags& tags,
                         wire::Bytes frame);

  void route_too_big_signal(TooBigSignal& signal);

  Uplink& uplink_;
  EngineObserver& observer_;
  uint32_t broadcast_count_ = 0;
  /// The storage of SenderTags::possible_senders.
  std::vector<policy::Tags> possible_senders_;
  /// The current batch has one frame, and its port will be polled again.
  bool may_split_broadcast_ = false;
  /// Those with a PartialBroadcast.
  std::vector<LocalPort*> broadcasting_ports_;
  /// Of the broadcast that is being forwarded, or 0.
  Annotation annotation_ = 0;
  /// The receivers' counters get these once per batch, so that shedding costs no fan-out.
  absl::flat_hash_map<Network*, uint32_t> shed_broadcast_counts_;
  // Batches live here because constructing them would cost every empty poll.
  std::array<wire::Bytes, kBatchSize> port_frames_;
  std::array<ValidatedFrame, kBatchSize> valid_frames_;
  std::array<wire::FlowInfo, kBatchSize> flows_;
  std::array<InboundPacket, kBatchSize> inbound_packets_;
  std::array<DecodedPacket, kBatchSize> decoded_packets_;
  std::array<std::pair<Annotation, OwnedFrame>, kBatchSize> annotated_frames_;
};

}  // namespace overlay::datapath
