// From a tunnel to a port.
#include <algorithm>
#include <bit>

#include "datapath/fan_out_meter.h"
#include "datapath/pipeline_delivery.h"
#include "wire/tcp_mss.h"

namespace overlay::datapath {
namespace {

constexpr uint8_t kEcnCongestionExperienced = 3;
constexpr uint8_t kEcnCapable1 = 1;

/// True if `source` may have moved to `sender`. A host that takes this one for
/// unmanaged sends without a grant, and names the VM's location only in its reply to a refusal.
bool may_have_missed_move(const Context& context, const Vm& source, const Peer& sender) {
  return !sender.is_unmanaged() && (context.is_unmanaged || !is_on_unmanaged_host(source));
}

}  // namespace

size_t Pipeline::poll_uplink() {
  const size_t packet_count = uplink_.receive(inbound_packets_);
  const std::span<const UplinkError> errors = uplink_.receive_errors();
  if (packet_count == 0 && errors.empty() && control.get_deadline() > context.now) {
    return 0;
  }
  context.update_time();
  for (const UplinkError& error : errors) {
    control.handle_error(error);
  }
  if (packet_count != 0) {
    ports.get_scheduler().begin_uplink_batch(packet_count);
    const std::span packets = std::span(inbound_packets_).first(packet_count);
    kernel_receiver.begin_batch(packets);
    handle_packets(packets);
    ports.flush();
    kernel_receiver.finish_batch();
    ports.get_scheduler().end_uplink_batch();
    uplink_.release();
  }
  control.run_deferred();
  complete_batch();
  return packet_count;
}

bool Pipeline::read_uplink_backlog(std::optional<uint64_t>& token) {
  token = token ? *token : uplink_.mark_backlog();
  while (!uplink_.is_backlog_read(*token) && poll_uplink() != 0) {
  }
  token = uplink_.is_backlog_read(*token) ? std::nullopt : token;
  return !token;
}

[[gnu::always_inline]] inline bool Pipeline::decode_packet(const InboundPacket& packet,
                                                           wire::TunnelHeader& header) {
  const wire::Codec* codec = context.config.codecs[packet.format];
  if (codec == nullptr) [[unlikely]] {
    ++context.counters[kDropFormatMismatch];
    return false;
  }
  const wire::DecodeResult result = codec->decode_header(packet.payload, header);
  if (result != wire::DecodeResult::kOk || !has_valid_size(header.frame)) [[unlikely]] {
    // A build with only the old format sends its test for an unmanaged host to the new one's port.
    const wire::Codec* old_codec = context.config.codecs[wire::kOldFormat];
    if (old_codec != nullptr &&
        old_codec->decode_header(packet.payload, header) == wire::DecodeResult::kOk &&
        header.is_control) {
      return true;
    }
    ++context.counters[result == wire::DecodeResult::kUnsupportedOption ? kDropUnsupportedOption
                                                                        : kDropMalformed];
    return false;
  }
  return true;
}

[[gnu::always_inline]] inline std::span<DecodedPacket> Pipeline::decode_packets(
    std::span<const InboundPacket> packets) {
  // Formats alternate at random in a mixed fleet. Taking one format at a time makes the call of its
  // codec predictable, and each result keeps its packet's index.
  static_assert(kBatchSize <= 64);
  std::array<uint64_t, wire::kFormatCount> index_masks = {};
  for (size_t index = 0; index < packets.size(); ++index) {
    for (const wire::Format format : wire::kFormats) {
      index_masks[format] |= uint64_t{packets[index].format == format} << index;
    }
  }
  bool has_invalid_packet = false;
  for (uint64_t mask : index_masks) {
    for (; mask != 0; mask &= mask - 1) {
      const size_t index = std::countr_zero(mask);
      DecodedPacket& decoded = decoded_packets_[index];
      if (decode_packet(packets[index], decoded.header)) [[likely]] {
        decoded.packet = &packets[index];
        decoded.allowing_rule = kUnjudged;
        decoded.source_hash = VmIndex<Vm>::hash_key(
            {decoded.header.vni, ValidatedFrame::from_bytes(decoded.header.frame).source});
        tables.get_vm_index().prefetch_bucket(decoded.source_hash);
      } else {
        decoded.packet = nullptr;
        has_invalid_packet = true;
      }
    }
  }
  const std::span<DecodedPacket> batch = std::span(decoded_packets_).first(packets.size());
  if (has_invalid_packet) [[unlikely]] {
    const auto is_invalid = [](const DecodedPacket& decoded) { return decoded.packet == nullptr; };
    return {batch.begin(), std::remove_if(batch.begin(), batch.end(), is_invalid)};
  }
  return batch;
}

void Pipeline::prefetch_sources(std::span<const DecodedPacket> batch) const {
  struct Source {
    const Peer* peer;
    const InboundPacket* packet;
  };
  std::array<Source, kBatchSize> sources;
  size_t count = 0;
  for (const DecodedPacket& decoded : batch) {
    if (const Peer* peer =
            decoded.source != nullptr ? decoded.source->peer.get_resolved_peer() : nullptr) {
      peer->prefetch_for_receive<0>(*decoded.packet);
      sources[count++] = {peer, decoded.packet};
    }
  }
  for (const auto& [peer, packet] : std::span(sources).first(count)) {
    peer->prefetch_for_receive<1>(*packet);
  }
  for (const auto& [peer, packet] : std::span(sources).first(count)) {
    peer->prefetch_for_receive<2>(*packet);
  }
}

void Pipeline::handle_packets(std::span<const InboundPacket> packets) {
  const std::span<DecodedPacket> batch = decode_packets(packets);
  const VmIndex<Vm>& vm_index = tables.get_vm_index();
  for (DecodedPacket& decoded : batch) {
    decoded.source = vm_index.guess_entry(decoded.source_hash);
    common::prefetch_line(decoded.source);
  }
  // A host has few destinations, so their entries are cached, and frames often arrive in runs.
  VmKey previous_key = {.vni = UINT32_MAX};
  Vm* destination_vm = nullptr;
  for (DecodedPacket& decoded : batch) {
    const VmKey key = {decoded.header.vni,
                       ValidatedFrame::from_bytes(decoded.header.frame).destination};
    if (key != previous_key) {
      previous_key = key;
      destination_vm =
          vm_index.confirm_entry(vm_index.guess_entry(VmIndex<Vm>::hash_key(key)), key);
    }
    decoded.destination = destination_vm;
  }
  for (DecodedPacket& decoded : batch) {
    decoded.source = vm_index.confirm_entry(
        decoded.source,
        {decoded.header.vni, ValidatedFrame::from_bytes(decoded.header.frame).source});
  }
  if (tables.get_peers().size() > kMaxCachedPeerCount) {
    prefetch_sources(batch);
  }
  if (ports.get_enforcer().has_networks()) {
    ports.get_enforcer().judge_steady_frames(batch);
  }
  SenderLimits& limits = control.get_sender_limits();
  if (limits.is_measuring()) [[unlikely]] {
    for (const DecodedPacket& decoded : batch) {
      if (!decoded.header.is_control) {
        limits.count_frame(*decoded.packet, decoded.header.vni, decoded.source);
      }
    }
  }
  limits.finish_batch(packets.size());
  for (const auto& [packet, header, source, destination, source_hash, allowing_rule] : batch) {
    if (header.is_control) [[unlikely]] {
      // A marker's reply promises that the frames before it are with their guests.
      ports.flush();
      control.handle_packet(*packet, header.frame);
      moves.on_control_packet();
    } else if (repair_receiver.admit_frame(*packet, header)) [[likely]] {
      receive_frame(*packet, header, source, destination, allowing_rule, /*is_admitted=*/false);
    }
  }
  if (!shed_broadcast_counts_.empty()) [[unlikely]] {
    count_shed_broadcasts();
  }
}

[[gnu::always_inline]] inline void Pipeline::accept_frame(const InboundPacket& packet,
                                                          const SourceTags& tags, const Vm& source,
                                                          const Vm* destination,
                                                          ValidatedFrame frame) {
  if (destination != nullptr && (source.is_moving || destination->is_moving) &&
      !moves.admit_frame(packet.source, source, *destination, frame.bytes,
                         /*is_shared=*/false)) [[unlikely]] {
    ++context.counters[kDropLateAfterMove];
    return;
  }
  if (ports.get_scheduler().is_shedding() && shed_frame(source, destination)) [[unlikely]] {
    return;
  }
  if (packet.ecn != wire::kNotEct &&
      wire::is_unused_ecn(packet.ecn, wire::classify_flow(frame.bytes).ecn)) [[unlikely]] {
    ++context.counters[kEcnUnused];
  }
  // Only these two outer values can change the inner packet.
  if (packet.ecn == kEcnCongestionExperienced || packet.ecn == kEcnCapable1) [[unlikely]] {
    const wire::MutableBytes copy = ports.copy_frame(frame);
    if (!wire::apply_outer_ecn(packet.ecn, copy)) {
      ++context.counters[kDropEcn];
      return;
    }
    frame.bytes = copy;
  }

  if (destination == nullptr) [[unlikely]] {
    deliver_broadcast(packet.source, source, tags, frame.bytes);
    return;
  }
  if (context.clamps_mss && wire::find_tcp_syn(frame.bytes) != 0) [[unlikely]] {
    frame.bytes = clamp_mss(*destination, frame);
  }
  deliver(source, tags, *destination, frame.bytes);
}

[[gnu::always_inline]] inline bool Pipeline::admit_peer_frame(Peer& peer,
                                                              const InboundPacket& packet,
                                                              const wire::TunnelHeader& header) {
  if (!responder.accepts(peer.get_inbound(), packet.format) &&
      (peer.is_unmanaged() || !wire::is_lane_port(packet.source_port) ||
       !responder.accepts_late_frames(packet.format))) [[unlikely]] {
    ++context.counters[kDropFormatMismatch];
    return false;
  }
  if (!peer.on_frame_received(packet, header.frame)) [[unlikely]] {
    if (!fenced_frames.admit_frame(peer, packet, header)) {
      return false;
    }
    peer.on_frame_received(packet, header.frame);
  }
  ++context.counters[get_format_counter(kReceivedVxlan, packet.format)];
  return true;
}

bool Pipeline::handle_relay_frame(const InboundPacket& packet, const wire::TunnelHeader& header,
                                  const Vm* source, const Vm* destination) {
  StaleEntryRelay& relay = moves.get_relay();
  Peer* peer = tables.find_peer(packet.source);
  if (context.is_unmanaged || peer == nullptr) {
    return false;
  }
  if (source != nullptr) {
    return source->host == packet.source && responder.accepts(peer->get_inbound(), packet.format) &&
           relay.relay_frame(packet, *source, destination, header.frame);
  }
  const StaleEntryRelay::RelayedFrame relayed =
      peer->is_unmanaged() ? StaleEntryRelay::RelayedFrame()
                           : relay.decode_frame(packet.source, header.vni, header.frame);
  if (relayed.destinations.empty()) {
    return false;
  }
  if (admit_peer_frame(*peer, packet, header)) {
    const ValidatedFrame frame = ValidatedFrame::from_bytes(ports.copy_frame(relayed.frame));
    InboundPacket original = packet;
    original.source = relayed.source->host;
    for (const Vm* receiver : relayed.destinations) {
      accept_frame(original, {.may_have_relay = true, .is_relayed = true}, *relayed.source,
                   receiver, frame);
    }
  }
  return true;
}

[[gnu::always_inline]] inline void Pipeline::receive_frame(const InboundPacket& packet,
                                                           const wire::TunnelHeader& header,
                                                           Vm* source, Vm* destination,
                                                           uint16_t allowing_rule,
                                                           bool is_admitted) {
  SourceTags tags = {.sender = {.option = header.tags, .allowing_rule = allowing_rule}};
  // The source port shows a kernel also if the tables have missed the hand-back of its host.
  if (!moves.get_relay().empty() &&
      (source == nullptr || is_on_unmanaged_host(*source) ||
       (destination != nullptr && !wire::is_lane_port(packet.source_port)))) [[unlikely]] {
    if (handle_relay_frame(packet, header, source, destination)) {
      return;
    }
    tags.may_have_relay = source != nullptr;
  }
  ValidatedFrame frame = ValidatedFrame::from_bytes(header.frame);
  bool is_broadcast = wire::is_multicast(frame.destination);
  bool is_source_inferred = false;
  bool needs_notice = false;
  if (source == nullptr) [[unlikely]] {
    const ResolvedFrame resolved = resolve_frame(packet, header.vni, frame);
    frame = resolved.frame;
    source = resolved.source;
    destination = resolved.destination;
    is_broadcast = !resolved.is_directed && wire::is_multicast(frame.destination);
    is_source_inferred = resolved.is_source_inferred;
    needs_notice = resolved.needs_notice;
  }
  Peer* peer =
      source != nullptr && source->host == packet.source ? source->peer.get_peer() : nullptr;
  if (peer == nullptr) [[unlikely]] {
    peer = tables.find_peer(packet.source);
    if (peer == nullptr || source == nullptr || !source->placement.may_send_from(packet.source)) {
      const bool is_first_attempt = !is_admitted;
      // The path did carry the frame, so it counts in the lane's digest.
      if (peer != nullptr && is_first_attempt) {
        is_admitted = peer->on_frame_received(packet, header.frame) &&
                      responder.accepts(peer->get_inbound(), packet.format);
        // A VM that is newer than the tables may not know that its destination has left.
        const bool has_left = source == nullptr && destination != nullptr &&
                              destination->host != context.config.address;
        moves.on_misdirected_frame(packet.source, has_left ? destination : source);
      }
      if (source == nullptr && (is_admitted || peer == nullptr) &&
          unknown_sources.hold_packet(
              packet, {header.vni, ValidatedFrame::from_bytes(header.frame).source}, is_admitted)) {
        return;
      }
      const bool is_late = source != nullptr && source->placement.has_left(packet.source);
      if (source != nullptr && is_first_attempt && is_admitted && !is_late &&
          may_have_missed_move(context, *source, *peer) &&
          unknown_sources.hold_packet(packet, source->key, is_admitted)) {
        return;
      }
      ++context.counters[is_late ? kDropLateAfterMove : kDropUnknownSource];
      return;
    }
  }
  if (!is_admitted && !admit_peer_frame(*peer, packet, header)) [[unlikely]] {
    return;
  }
  if (needs_notice) [[unlikely]] {
    source = check_gateway_notice(*peer, packet, *source, header);
    if (source == nullptr) {
      return;
    }
  }
  if (is_source_inferred) [[unlikely]] {
    source->network->extra_addresses.claim_address_for_host(packet.source, frame.source);
    if (!source->network->policy.allows_all()) {
      possible_senders_ =
          match_possible_senders(*source->network, header.tags, packet, frame.source);
      tags.sender.possible_senders = possible_senders_;
      if (header.tags.empty() && source->network->policy.is_enforced() &&
          !source->network->extra_addresses.is_listed(frame.source) &&
          frame.source != source->key.mac && !context.is_unmanaged &&
          !always_carries_tags(*source->network, packet.format)) {
        const auto verdict = gateway_sources.check_source(*peer, {header.vni, frame.source});
        if (verdict.is_dropped) {
          ++context.counters[kDropUnknownSource];
          return;
        }
        tags.hold_queue = verdict.queue;
      }
    }
  } else if (frame.source != source->key.mac) [[unlikely]] {
    tables.claim_address(*source, frame.source);
  }
  if (frame.source != source->key.mac) [[unlikely]] {
    if (tags.hold_queue == nullptr) {
      tags.hold_queue = gateway_sources.find_blocking_queue(*peer, {header.vni, frame.source});
    }
    if (wire::is_multicast(frame.destination)) {
      source->network->extra_addresses.announce_owner(frame.source);
    }
  }
  if (!is_broadcast && (destination == nullptr || destination->port == nullptr)) [[unlikely]] {
    if (destination == nullptr && accept_for_extra_address(packet, tags, *source, frame)) {
      return;
    }
    moves.on_misdirected_frame(packet.source, destination);
    const bool is_late =
        destination != nullptr && destination->placement.has_left(context.config.address);
    if (is_late && frame.source == source->key.mac && packet.ecn != kEcnCongestionExperienced) {
      if (ports.get_enforcer().allows_late_frame(*source, tags.sender, *destination, frame.bytes) &&
          moves.get_removed_ports().retain_frame(packet.source, *source, *destination,
                                                 frame.bytes)) {
        return;
      }
    }
    ++context.counters[is_late ? kDropLateAfterMove : kDropUnknownDestination];
    return;
  }
  accept_frame(packet, tags, *source, is_broadcast ? nullptr : destination, frame);
}

void Pipeline::release_unknown_sources(const schema::TableUpdate& update) {
  for (const UnknownSources::HeldPacket& held : unknown_sources.follow_update(update)) {
    if (wire::TunnelHeader header; decode_packet(held.packet, header)) {
      context.counters[get_format_counter(kReceivedVxlan, held.packet.format)] +=
          held.is_admitted ? 1 : 0;
      const ValidatedFrame frame = ValidatedFrame::from_bytes(header.frame);
      receive_frame(held.packet, header, tables.find_vm({header.vni, frame.source}),
                    tables.find_vm({header.vni, frame.destination}), SenderTags().allowing_rule,
                    held.is_admitted);
      ports.flush();
    }
  }
}

bool Pipeline::accept_for_extra_address(const InboundPacket& packet, const SourceTags& tags,
                                        const Vm& source, const ValidatedFrame& frame) {
  const ExtraAddresses& addresses = source.network->extra_addresses;
  // The sender has chosen this host, so an owner elsewhere does not count.
  for (const std::span<Vm* const> receivers :
       {addresses.get_receivers(frame.destination), addresses.get_candidates(frame.destination)}) {
    const FanOutMeter meter(context, ports, receivers);
    bool is_accepted = false;
    for (const Vm* receiver : receivers) {
      if (receiver->port != nullptr && receiver != &source) {
        accept_frame(packet, tags, source, receiver, frame);
        is_accepted = true;
      }
    }
    if (is_accepted) {
      return true;
    }
  }
  return false;
}

bool Pipeline::shed_frame(const Vm& source, const Vm* destination) {
  tables.update_members(*source.network);
  const std::span<const Vm* const> receivers =
      destination != nullptr ? std::span<const Vm* const>(&destination, 1)
                             : std::span<const Vm* const>(source.network->local_vms);
  if (receivers.empty() || !ports.get_scheduler().should_shed(*receivers[0]->port->load.network,
                                                              source.key.mac, receivers.size())) {
    return false;
  }
  ++context.counters[kDropOverload];
  if (destination != nullptr) {
    ++destination->port->counters[kVmReceivedDrops];
  } else {
    ++shed_broadcast_counts_[source.network];
  }
  return true;
}

wire::Bytes Pipeline::clamp_mss(const Vm& destination, const ValidatedFrame& frame) {
  const wire::MutableBytes copy = ports.copy_frame(frame);
  const size_t max_frame_size =
      destination.encapsulation->get_max_frame_size(context.get_link_mtu());
  context.counters[kMssClamped] += wire::clamp_tcp_mss(copy, max_frame_size) ? 1 : 0;
  return copy;
}

}  // namespace overlay::datapath
