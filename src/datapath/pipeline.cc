#include "datapath/pipeline.h"

#include <algorithm>
#include <bit>

#include "wire/address_resolution.h"
#include "wire/directed_copy.h"
#include "wire/gateway_notice.h"
#include "wire/tcp_mss.h"

namespace overlay::datapath {
namespace {

/// Held frames that leave between two polls: about a millisecond's work on a kernel uplink.
constexpr uint32_t kReleaseQuota = 256;
/// On a congested uplink, the ports may forward this many frames for each held one that leaves.
constexpr size_t kPortWeight = 4;
/// The hosts that a broadcast reaches in one poll: about 100 microseconds on a kernel uplink.
constexpr size_t kBroadcastStepSize = 8;
constexpr uint8_t kEcnCongestionExperienced = 3;
constexpr uint8_t kEcnCapable1 = 1;

bool has_valid_size(wire::Bytes frame) {
  return frame.size() >= wire::kEthernetHeaderSize && frame.size() <= wire::kMaxFrameSize;
}

/// True if the Linux bridge has already given the frame to `destination`, unless the classifier of
/// the adoption tracks `source_mac`. It then annotates broadcasts, and discards second copies.
bool is_bridged(const Vm& source, const Vm& destination, wire::MacAddress source_mac) {
  return source_mac != source.key.mac && source.port->is_adopted && destination.port->is_adopted;
}

/// True while the classifier gives the frames from `source` for `destination` to overlayd.
bool is_diverted(const Vm& source, const Vm& destination) {
  return source.port->has_bridge() && source.port->device->bridge->is_diverted(destination.key.mac);
}

/// False for a frame that the host's own stack can have sent. A gateway's port accepts any source
/// address, and a device above it sends MLD, IGMP, LLDP and the like as soon as it is up.
bool is_from_guest(const Vm& source, const ValidatedFrame& frame) {
  return frame.source == source.key.mac || !wire::is_multicast(frame.destination) ||
         source.network->extra_addresses.is_listed(frame.source) ||
         wire::is_address_resolution(frame.bytes);
}

/// What a broadcast from `source` costs, in unicast frames. A copy for another host counts twice,
/// because it cannot share a system call or a packet with the next one. A broadcast that takes
/// several polls is alone in its batch.
size_t get_broadcast_cost(const Vm& source) {
  const Network& network = *source.network;
  if (network.peers.size() > kBroadcastStepSize) {
    return kBatchSize;
  }
  return source.is_routed
             ? 2 * network.routed_vms.size()
             : 2 * (network.peers.size() + network.directed_vms.size()) + network.local_vms.size();
}

/// Starts loading what the uplink will copy, so that the transfer overlaps the work on the batch's
/// headers. The port has prefetched the first three cache lines.
[[gnu::always_inline]] inline void prefetch_body(wire::Bytes frame) {
  constexpr size_t kCacheLineSize = 64;
  constexpr size_t kMaxPrefetchedSize = 1536;
  constexpr int kLevel2Locality = 2;
  const size_t end = std::min(frame.size(), kMaxPrefetchedSize);
  for (size_t offset = 3 * kCacheLineSize; offset < end; offset += kCacheLineSize) {
    __builtin_prefetch(frame.data() + offset, 0, kLevel2Locality);
  }
}

/// `tags` is the tag option, or empty to use the inventory's tags.
Policy::RuleSet match_source_rules(const Vm& source, wire::Bytes tags) {
  std::array<uint32_t, wire::kMaxTagCount> option_tags;
  const size_t tag_count = std::min(tags.size() / sizeof(uint32_t), option_tags.size());
  for (size_t index = 0; index < tag_count; ++index) {
    option_tags[index] = wire::load_big_endian<uint32_t>(&tags[index * sizeof(uint32_t)]);
  }
  return source.network->policy.match_source(
      tags.empty() ? Policy::Tags(source.tags) : Policy::Tags(option_tags.data(), tag_count));
}

/// True if a frame in `format` has a tag option whenever its VM has tags.
bool always_carries_tags(const Network& network, wire::Format format) {
  return wire::kFormatInfo[format].tag_option_header_size != 0 && !network.may_omit_tags;
}

/// SourceTags::possible_senders for `packet`, which has neither an alias nor a tag option, and is
/// from `mac`.
std::vector<Policy::RuleSet> match_possible_senders(const Network& network,
                                                    const InboundPacket& packet,
                                                    wire::MacAddress mac) {
  std::vector<Policy::RuleSet> rule_sets;
  bool has_untagged_sender = false;
  for (const Vm* vm : network.extra_addresses.get_candidates(mac)) {
    if (vm->placement.may_send_from(packet.source)) {
      rule_sets.push_back(network.policy.match_source(vm->tags));
      has_untagged_sender |= vm->tags.empty();
    }
  }
  if (always_carries_tags(network, packet.format)) {
    // The sender has no tags. If the tables list no such VM, they or the sender's are outdated.
    if (has_untagged_sender) {
      rule_sets.clear();
    }
    rule_sets.push_back(network.policy.match_source({}));
  }
  return rule_sets;
}

/// Charges its lifetime to the network of `receivers`, if there are several and one is local. A
/// lifetime with a flush is left out, because that serves other networks and has its own charges.
class FanOutMeter {
 public:
  FanOutMeter(Context& context, LocalPorts& ports, std::span<Vm* const> receivers)
      : clock_(context.clock), ports_(ports), flush_count_(ports.get_flush_count()) {
    if (receivers.size() > 1 && ports.get_scheduler().is_metering_fan_out()) {
      start_time_ = clock_.now();
      const auto local = std::ranges::find_if(receivers, &Vm::port);
      network_ = local != receivers.end() ? (*local)->port->load.network : nullptr;
    }
  }
  FanOutMeter(const FanOutMeter&) = delete;
  FanOutMeter& operator=(const FanOutMeter&) = delete;
  ~FanOutMeter() {
    if (network_ != nullptr && ports_.get_flush_count() == flush_count_) {
      ports_.get_scheduler().charge_fan_out(*network_, clock_.now() - start_time_);
    }
  }

 private:
  Clock& clock_;
  LocalPorts& ports_;
  uint64_t flush_count_;
  NetworkLoad* network_ = nullptr;
  protocol::Time start_time_;
};

}  // namespace

Pipeline::Pipeline(EngineConfig config, Clock& clock, Uplink& uplink, EngineObserver& observer)
    : context(std::move(config), clock),
      transmitter(context, uplink),
      ports(context, uplink, observer),
      kernel_sender(context, uplink, tables),
      tables(context, transmitter, schedule, ports),
      responder(wire::get_formats(context.config.codecs), context.config.incarnation, context.now),
      moves(context, transmitter, ports, tables, observer, *this),
      fenced_frames(context, uplink, tables, responder,
                    [this](const InboundPacket& packet) {
                      handle_packets({&packet, 1});
                      ports.flush();
                    }),
      repair_receiver(context, transmitter, uplink, tables,
                      [this](std::span<const InboundPacket> packets) {
                        handle_packets(packets);
                        ports.flush();
                      }),
      control(context, transmitter, uplink, tables, moves, responder, fenced_frames,
              repair_receiver, observer),
      gateway_sources(context, tables, moves, control.get_witnesses().get_revision_check(),
                      std::bind_front(&Pipeline::deliver_released_frame, this)),
      kernel_receiver(*this, uplink, observer),
      uplink_(uplink),
      observer_(observer) {
  tables.on_addresses_changing = std::bind_front(&GatewaySources::on_vm_changing, &gateway_sources);
  tables.on_location_changing = [this](const Vm& vm) { kernel_sender.remove_routes(vm); };
  tables.on_location_learned = std::bind_front(&KernelReceiver::follow_vm, &kernel_receiver);
  tables.on_peer_removed = std::bind_front(&KernelSender::remove_peer, &kernel_sender);
  control.get_sender_limits().on_limit = [this](wire::Ipv4Address peer, VmKey source) {
    if (LocalPort* port = ports.find(source)) {
      kernel_sender.remove_routes(*port, peer);
    }
  };
  control.register_handler(wire::kMoveBatch, MessageRole::kRequest, moves);
}

void Pipeline::check_stalled_uplink() {
  if (context.is_uplink_stalled) [[unlikely]] {
    context.is_uplink_stalled = uplink_.is_stalled();
  }
}

void Pipeline::resume_release() {
  check_stalled_uplink();
  if (context.pacing_deficit != 0 && !uplink_.is_congested()) [[unlikely]] {
    context.pacing_deficit = 0;
  }
}

size_t Pipeline::poll_port(LocalPort& port) {
  check_stalled_uplink();
  size_t frame_count = 1;
  if (port.broadcast.peers.empty()) [[likely]] {
    if (port.kernel_source != nullptr) {
      kernel_sender.begin_port_read(port);
    }
    frame_count = forward_port_batch(port, kBatchSize);
    if (port.kernel_source != nullptr) {
      kernel_sender.finish_port_read(port, frame_count);
    }
  }
  if (!port.broadcast.peers.empty()) [[unlikely]] {
    continue_broadcast(port, kBroadcastStepSize);
  }
  if (frame_count != 0) {
    context.pacing_deficit -= std::min(context.pacing_deficit, frame_count);
    complete_batch();
  }
  // After a full batch, the worker polls again without a pause.
  return port.broadcast.peers.empty() ? frame_count : kBatchSize;
}

void Pipeline::continue_broadcast(LocalPort& port, size_t max_peer_count) {
  context.update_time();
  auto& [frame, broadcast_id, peers] = port.broadcast;
  for (; max_peer_count != 0 && !peers.empty(); --max_peer_count, peers.pop_back()) {
    const ValidatedFrame copy = ValidatedFrame::from_bytes(frame);
    if (control.get_sender_limits().admit_frame(*peers.back(), *port.vm, copy.source)) {
      peers.back()->send(port.vm->encapsulation, copy, broadcast_id);
    }
  }
  transmitter.flush();
  if (peers.empty()) {
    std::erase(broadcasting_ports_, &port);
  }
}

void Pipeline::finish_broadcasts() {
  while (!broadcasting_ports_.empty()) {
    continue_broadcast(*broadcasting_ports_.back(), SIZE_MAX);
    complete_batch();
  }
}

size_t Pipeline::forward_port_batch(LocalPort& port, size_t max_copy_count) {
  const GuestInput::Batch batch =
      port.input.read_batch(*port.device, port_frames_, port.observer.get());
  if (batch.read_count == 0) {
    return 0;
  }
  size_t consumed_count = batch.frames.size();
  if (port.vm != nullptr) {
    consumed_count = forward_frames(*port.vm, batch.frames, max_copy_count);
    for (const TooBigSignal& signal : batch.too_big_signals) {
      if (check_source(*port.vm, wire::load_mac(&signal.headers[6]))) {
        ++context.counters[kTooBig];
        context.too_big_signals.emplace_back(signal).sender = port.key.mac;
      }
    }
  } else {
    context.counters[kDropUnknownSource] += consumed_count;
  }
  transmitter.flush();
  port.input.finish_batch(*port.device, batch, consumed_count);
  return batch.read_count - std::min(batch.read_count - 1, batch.frames.size() - consumed_count);
}

void Pipeline::count_sent_drop(const Vm& source, Counter reason) {
  ++context.counters[reason];
  if (source.port != nullptr) {
    ++source.port->counters[kVmSentDrops];
  }
}

bool Pipeline::check_source(const Vm& source, wire::MacAddress mac) {
  const bool is_valid = mac == source.key.mac || tables.claim_address(source, mac);
  if (!is_valid) {
    count_sent_drop(source, kDropSpoofedSource);
  }
  return is_valid;
}

size_t Pipeline::forward_frames(Vm& source, std::span<const wire::Bytes> frames,
                                size_t max_copy_count) {
  const VmKey source_key = source.key;
  size_t valid_count = 0;
  uint64_t annotated_mask = 0;
  size_t consumed_count = 0;
  const ExtraAddresses& extra_addresses = source.network->extra_addresses;
  const bool has_listed_addresses = extra_addresses.has_listed_addresses();
  for (size_t copy_count = 0; consumed_count < frames.size(); ++consumed_count) {
    const wire::Bytes bytes = frames[consumed_count];
    if (!has_valid_size(bytes)) [[unlikely]] {
      count_sent_drop(source, kDropMalformed);
      continue;
    }
    ValidatedFrame frame = ValidatedFrame::from_bytes(bytes);
    if (wire::is_multicast(frame.destination)) [[unlikely]] {
      tables.update_members(*source.network);
      copy_count += get_broadcast_cost(source) - 1;
    } else if (has_listed_addresses) [[unlikely]] {
      copy_count +=
          std::max<size_t>(extra_addresses.get_receivers(frame.destination).size(), 1) - 1;
    }
    if (++copy_count > max_copy_count && valid_count != 0) [[unlikely]] {
      break;
    }
    if (frame.source != source_key.mac) [[unlikely]] {
      const bool is_annotated = wire::is_multicast(frame.source) && source.port->device->bridge;
      if (is_annotated) {
        frame = remove_annotation(source, bytes, valid_count);
      }
      if (!check_source(source, frame.source)) {
        continue;
      }
      annotated_mask |= uint64_t{is_annotated} << valid_count;
    }
    tables.prefetch_vm({source_key.vni, frame.destination});
    valid_frames_[valid_count++] = frame;
  }
  may_split_broadcast_ = valid_count == 1 && max_copy_count <= kBatchSize;
  std::array<Vm*, kBatchSize> destinations;
  for (size_t index = 0; index < valid_count; ++index) {
    destinations[index] = tables.find_vm({source_key.vni, valid_frames_[index].destination});
    __builtin_prefetch(destinations[index]);
  }
  for (const Vm* destination : std::span(destinations).first(valid_count)) {
    if (destination != nullptr && destination->peer != nullptr) {
      destination->peer->prefetch_for_send();
    }
  }
  if (source.is_moving &&
      std::ranges::any_of(std::span(valid_frames_).first(valid_count), [&](const auto& frame) {
        return is_from_guest(source, frame);
      })) [[unlikely]] {
    moves.on_guest_frames(source);
  }
  for (size_t index = 0; index < valid_count; ++index) {
    if ((annotated_mask >> index & 1) != 0) [[unlikely]] {
      forward_annotated_frame(source, index);
      continue;
    }
    prefetch_body(valid_frames_[index].bytes);
    forward(source, destinations[index], valid_frames_[index]);
  }
  return consumed_count;
}

bool Pipeline::read_port_empty(LocalPort& port) {
  for (size_t batch = 0; batch < kMaxPortReadCount / kBatchSize; ++batch) {
    if (port.device == nullptr || !port.is_polled || forward_port_batch(port, SIZE_MAX) == 0) {
      return true;
    }
  }
  return false;
}

void Pipeline::forward_held_frame(HeldFrame& frame) {
  Vm* source = tables.find_vm(frame.encapsulation->source);
  if (source == nullptr || source->port == nullptr) {
    ++context.counters[kDropUnknownSource];
    return;
  }
  const uint32_t vni = source->key.vni;
  const bool is_directed = wire::is_directed_copy(frame.get_bytes());
  const auto [destination, original] =
      is_directed ? restore_directed_frame(tables, vni, {frame.data(), frame.size})
                  : AttributedFrame{find_addressed_vm(tables, vni, frame.get_bytes()),
                                    ValidatedFrame::from_bytes(frame.get_bytes())};
  if (destination != nullptr) {
    forward_to_vm(*source, *destination, original, frame.broadcast_id);
  } else if (is_directed) {
    count_sent_drop(*source, kDropUnknownDestination);
  } else {
    forward_to_extra_address(*source, original);
  }
}

[[gnu::always_inline]] inline void Pipeline::forward(Vm& source, Vm* destination,
                                                     const ValidatedFrame& frame) {
  if (wire::is_multicast(frame.destination)) [[unlikely]] {
    forward_broadcast(source, frame);
    return;
  }
  if (destination == nullptr) [[unlikely]] {
    forward_to_extra_address(source, frame);
    return;
  }
  if (destination == &source) [[unlikely]] {
    count_sent_drop(source, kDropUnknownDestination);
    return;
  }
  if ((source.is_routed || destination->is_moving) && needs_route(source, *destination) &&
      moves.hold_frame(source, *destination, frame)) [[unlikely]] {
    return;
  }
  if (destination->peer != nullptr) {
    if (control.get_sender_limits().admit_frame(*destination->peer, source, frame.source))
        [[likely]] {
      destination->peer->send(source.encapsulation, frame);
      if (kernel_sender.is_enabled()) {
        offer_route(source, *destination, frame);
      }
    }
  } else if (destination->port != nullptr) {
    deliver_locally(source, *destination, frame);
  } else {
    count_sent_drop(source, kDropUnknownDestination);
  }
}

void Pipeline::forward_to_vm(Vm& source, Vm& destination, const ValidatedFrame& frame,
                             uint32_t broadcast_id) {
  const ValidatedFrame copy = direct_shared_frame(destination, frame);
  if (needs_route(source, destination) && moves.hold_frame(source, destination, copy)) {
    return;
  }
  if (destination.peer != nullptr && destination.peer->is_unmanaged()) {
    destination.peer->send(source.encapsulation, copy, broadcast_id);
  } else if (destination.peer != nullptr) {
    destination.peer->send_to(destination.key.mac, source.encapsulation, copy, broadcast_id);
  } else if (destination.port != nullptr) {
    deliver_locally(source, destination, frame);
  } else {
    count_sent_drop(source, kDropUnknownDestination);
  }
}

void Pipeline::forward_to_extra_address(Vm& source, const ValidatedFrame& frame) {
  bool is_forwarded = false;
  for (Vm* receiver : source.network->extra_addresses.get_receivers(frame.destination)) {
    if (receiver == &source) {
      continue;
    }
    if (receiver->peer != nullptr) {
      forward(source, receiver, direct_shared_frame(*receiver, frame));
    } else {
      forward_to_vm(source, *receiver, frame);
    }
    is_forwarded = true;
  }
  if (!is_forwarded) {
    count_sent_drop(source, kDropUnknownDestination);
  }
}

void Pipeline::deliver_locally(const Vm& source, const Vm& destination,
                               const ValidatedFrame& frame) {
  const ExtraAddresses& addresses = source.network->extra_addresses;
  // The classifier cannot tell a second copy from a shared address from another host's frame.
  if (!is_bridged(source, destination, frame.source) || addresses.is_exclusive(frame.source) ||
      is_diverted(source, destination)) {
    deliver(source, {}, destination, ports.copy_frame(frame));
  }
}

void Pipeline::forward_broadcast(Vm& source, const ValidatedFrame& frame) {
  Network& network = *source.network;
  tables.update_members(network);
  broadcast_count_ = std::max(broadcast_count_ + 1, 1U);
  if (!source.is_routed) {
    if (network.local_vms.size() > 1) {
      deliver_broadcast(context.config.address, source, {}, ports.copy_frame(frame));
    }
    if (may_split_broadcast_ && network.peers.size() > kBroadcastStepSize) {
      PartialBroadcast& partial = source.port->broadcast;
      partial.frame.resize(frame.bytes.size());
      frame.copy_to(partial.frame.data(), partial.frame.size());
      partial.broadcast_id = broadcast_count_;
      partial.peers = network.peers;
      broadcasting_ports_.push_back(source.port);
    } else {
      for (Peer* peer : network.peers) {
        if (control.get_sender_limits().admit_frame(*peer, source, frame.source)) {
          peer->send(source.encapsulation, frame, broadcast_count_);
        }
      }
    }
  }
  for (Vm* destination : source.is_routed ? network.routed_vms : network.directed_vms) {
    if (destination != &source && !has_bridge_copy(source, *destination)) {
      forward_to_vm(source, *destination, frame, broadcast_count_);
    }
  }
}

[[gnu::always_inline]] inline void Pipeline::deliver(const Vm& source, const SourceTags& tags,
                                                     const Vm& destination, wire::Bytes frame) {
  const Policy& policy = destination.network->policy;
  if (policy.allows_all() ||
      check_policy(match_source_rules(source, tags.option), tags, destination)) [[likely]] {
    deliver_allowed_frame(source, tags, destination, frame);
  }
}

void Pipeline::deliver_released_frame(wire::Ipv4Address sender, VmKey destination_key,
                                      wire::Bytes frame) {
  const ValidatedFrame validated = ValidatedFrame::from_bytes(frame);
  const Vm* source = tables.find_sender({destination_key.vni, validated.source}, sender);
  const Vm* destination = tables.find_vm(destination_key);
  if (source == nullptr || !source->placement.may_send_from(sender)) {
    ++context.counters[kDropUnknownSource];
  } else if (destination == nullptr || destination->port == nullptr) {
    ++context.counters[kDropUnknownDestination];
  } else {
    std::vector<Policy::RuleSet> possible_senders;
    if (source->key.mac != validated.source) {
      InboundPacket packet = {};
      packet.source = sender;
      packet.format = wire::kOldFormat;
      possible_senders = match_possible_senders(*source->network, packet, validated.source);
    }
    deliver(*source, {.possible_senders = possible_senders}, *destination,
            ports.copy_frame(validated));
    ports.flush();
  }
}

[[gnu::always_inline]] inline bool Pipeline::check_policy(const Policy::RuleSet& source_rules,
                                                          const SourceTags& tags,
                                                          const Vm& destination) {
  const auto is_allowed = [&](const Policy::RuleSet& rules) {
    return destination.network->policy.allows_match(rules, destination.destination_rules);
  };
  if (tags.possible_senders.empty() ? is_allowed(source_rules)
                                    : std::ranges::all_of(tags.possible_senders, is_allowed)) {
    return true;
  }
  ++context.counters[kDropPolicy];
  ++destination.port->counters[kVmReceivedDrops];
  return false;
}

[[gnu::always_inline]] inline void Pipeline::deliver_allowed_frame(const Vm& source,
                                                                   const SourceTags& tags,
                                                                   const Vm& destination,
                                                                   wire::Bytes frame) {
  if (tags.hold_queue != nullptr) [[unlikely]] {
    gateway_sources.hold_frame(*tags.hold_queue, destination, frame);
    return;
  }
  if ((destination.is_moving || tags.may_have_relay) &&
      moves.take_inbound_frame(source, destination, frame, tags.is_relayed)) [[unlikely]] {
    return;
  }
  // The guest's new host tells a late frame by the grant of its VM.
  if (destination.is_moving && destination.port->is_departed &&
      wire::load_mac(&frame[6]) != source.key.mac) [[unlikely]] {
    ports.queue_for_transfer(*destination.port, frame, source.key.mac);
    return;
  }
  ports.deliver(*destination.port, frame);
}

void Pipeline::deliver_broadcast(wire::Ipv4Address sender, const Vm& source, const SourceTags& tags,
                                 wire::Bytes frame) {
  tables.update_members(*source.network);
  const FanOutMeter meter(context, ports, source.network->local_vms);
  const bool allows_all = source.network->policy.allows_all();
  const Policy::RuleSet source_rules = match_source_rules(source, tags.option);
  for (const Vm* destination : source.network->local_vms) {
    if (destination != &source && !has_bridge_copy(source, *destination) &&
        !(sender == context.config.address && annotation_ == 0 &&
          is_bridged(source, *destination, wire::load_mac(&frame[6])) &&
          !is_diverted(source, *destination)) &&
        (!(source.is_moving || destination->is_moving) ||
         moves.admit_frame(sender, source, *destination, frame, /*is_shared=*/true)) &&
        (allows_all || check_policy(source_rules, tags, *destination))) {
      destination->port->has_staged_broadcast = true;
      deliver_allowed_frame(source, tags, *destination, frame);
    }
  }
}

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

[[gnu::always_inline]] inline std::span<Pipeline::DecodedPacket> Pipeline::decode_packets(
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
        tables.prefetch_vm({decoded.header.vni, wire::load_mac(&decoded.header.frame[6])});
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

void Pipeline::handle_packets(std::span<const InboundPacket> packets) {
  const std::span<DecodedPacket> batch = decode_packets(packets);
  for (DecodedPacket& decoded : batch) {
    const ValidatedFrame frame = ValidatedFrame::from_bytes(decoded.header.frame);
    decoded.source = tables.find_vm({decoded.header.vni, frame.source});
    decoded.destination = tables.find_vm({decoded.header.vni, frame.destination});
    __builtin_prefetch(decoded.source);
  }
  for (const DecodedPacket& decoded : batch) {
    if (decoded.source != nullptr && decoded.source->peer != nullptr) {
      decoded.source->peer->prefetch_for_receive();
    }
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
  for (const auto& [packet, header, source, destination] : batch) {
    if (header.is_control) [[unlikely]] {
      // A marker's reply promises that the frames before it are with their guests.
      ports.flush();
      control.handle_packet(*packet, header.frame);
      moves.on_control_packet();
    } else if (repair_receiver.admit_frame(*packet, header)) [[likely]] {
      receive_frame(*packet, header, source, destination);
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

Pipeline::ResolvedFrame Pipeline::resolve_frame(const InboundPacket& packet, uint32_t vni,
                                                ValidatedFrame frame) {
  if (wire::is_gateway_notice(frame.destination, frame.source)) {
    return {.frame = frame,
            .source = find_notice_sender(tables, vni, packet.source),
            .needs_notice = true};
  }
  Peer* peer = tables.find_peer(packet.source);
  // A kernel sends from other ports, and a host that waits for its take-over is sent no aliases.
  const bool is_encoded = peer != nullptr &&
                          peer->get_inbound_aliases().are_required(context.now) &&
                          wire::is_lane_port(packet.source_port) && !context.is_unmanaged;
  const auto [source, decoded, receiver, needs_notice] =
      decode_sender(tables, vni, packet.source, frame, is_encoded);
  ResolvedFrame resolved = {.frame = frame,
                            .source = source,
                            .destination = nullptr,
                            .is_directed = wire::is_multicast(decoded.source),
                            .is_source_inferred = source == nullptr,
                            .needs_notice = needs_notice};
  if (receiver != nullptr) {
    resolved.is_directed = true;
    resolved.destination = receiver;
    resolved.frame = ValidatedFrame::from_bytes(ports.copy_frame(decoded));
  } else if (resolved.is_directed) {
    const AttributedFrame restored = restore_directed_frame(tables, vni, ports.copy_frame(decoded));
    resolved.destination = restored.vm;
    resolved.frame = restored.frame;
  } else {
    resolved.destination = tables.find_vm({vni, decoded.destination});
    if (decoded.source != frame.source) {
      resolved.frame = ValidatedFrame::from_bytes(ports.copy_frame(decoded));
    }
  }
  if (source == nullptr && !is_encoded) {
    resolved.source = tables.find_sender({vni, resolved.frame.source}, packet.source);
  }
  return resolved;
}

Vm* Pipeline::check_gateway_notice(Peer& peer, const InboundPacket& packet, const Vm& guess,
                                   const wire::TunnelHeader& header) {
  protocol::InboundAliases& aliases = peer.get_inbound_aliases();
  const ValidatedFrame frame = ValidatedFrame::from_bytes(header.frame);
  if (wire::is_gateway_notice(frame.destination, frame.source)) {
    aliases.on_gateway_notice(packet.format, packet.source_port, frame.source);
    return nullptr;
  }
  const Network& network = *guess.network;
  Vm* sender = nullptr;
  for (Vm* vm : network.extra_addresses.get_candidates(frame.source & ~wire::kGroupBit)) {
    if (!vm->placement.may_send_from(packet.source)) {
      continue;
    }
    if (aliases.has_gateway_notice(packet.format, packet.source_port,
                                   wire::get_notice_digest(frame.bytes, vm->key.mac))) {
      return vm;
    }
    // The rules do not depend on the VM then, so a lost notice need not cost the frame.
    if (vm == network.extra_addresses.get_gateway() &&
        (network.policy.allows_all() || !header.tags.empty())) {
      sender = vm;
    }
  }
  context.counters[kDropUnknownSource] += sender == nullptr ? 1 : 0;
  return sender;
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
                                                           Vm* source, Vm* destination) {
  SourceTags tags = {.option = header.tags};
  if (!moves.get_relay().empty() && (source == nullptr || is_on_unmanaged_host(*source)))
      [[unlikely]] {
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
  Peer* peer = source != nullptr && source->host == packet.source ? source->peer : nullptr;
  if (peer == nullptr) [[unlikely]] {
    peer = tables.find_peer(packet.source);
    if (peer == nullptr || source == nullptr || !source->placement.may_send_from(packet.source)) {
      // The path did carry the frame, so it counts in the lane's digest.
      if (peer != nullptr) {
        peer->on_frame_received(packet, header.frame);
        // A VM that is newer than the tables may not know that its destination has left.
        const bool has_left = source == nullptr && destination != nullptr &&
                              destination->host != context.config.address;
        moves.on_misdirected_frame(packet.source, has_left ? destination : source);
      }
      const bool is_late = source != nullptr && source->placement.has_left(packet.source);
      ++context.counters[is_late ? kDropLateAfterMove : kDropUnknownSource];
      return;
    }
  }
  if (!admit_peer_frame(*peer, packet, header)) [[unlikely]] {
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
    if (header.tags.empty() && !source->network->policy.allows_all()) {
      possible_senders_ = match_possible_senders(*source->network, packet, frame.source);
      tags.possible_senders = possible_senders_;
      if (!source->network->extra_addresses.is_listed(frame.source) &&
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
      const Policy& policy = source->network->policy;
      if (policy.allows_match(match_source_rules(*source, tags.option),
                              policy.match_destination(destination->tags)) &&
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

void Pipeline::count_shed_broadcasts() {
  for (const auto& [network, count] : shed_broadcast_counts_) {
    tables.update_members(*network);
    for (const Vm* receiver : network->local_vms) {
      receiver->port->counters[kVmReceivedDrops] += count;
    }
  }
  shed_broadcast_counts_.clear();
}

wire::Bytes Pipeline::clamp_mss(const Vm& destination, const ValidatedFrame& frame) {
  const wire::MutableBytes copy = ports.copy_frame(frame);
  const size_t max_frame_size =
      destination.encapsulation->get_max_frame_size(context.get_link_mtu());
  context.counters[kMssClamped] += wire::clamp_tcp_mss(copy, max_frame_size) ? 1 : 0;
  return copy;
}

void Pipeline::route_too_big_signal(TooBigSignal& signal) {
  Vm* source = tables.find_vm({signal.vni, signal.sender});
  if (signal.sender == 0) {
    const DecodedFrame decoded = decode_sender(tables, signal.vni, context.config.address,
                                               ValidatedFrame::from_bytes(signal.headers),
                                               /*is_encoded=*/false, /*is_outbound=*/true);
    decoded.frame.copy_addresses(signal.headers.data());
    source = decoded.sender;
  }
  if (wire::is_directed_copy(signal.headers)) {
    const bool has_trailer = wire::has_directed_trailer(signal.headers);
    restore_directed_frame(tables, signal.vni, signal.headers, /*is_complete=*/false);
    if (has_trailer && signal.trailer != 0) {
      wire::store_mac(signal.headers.data(), signal.trailer | wire::kGroupBit);
      signal.frame_size -= wire::kDirectedTrailerSize;
      signal.max_frame_size -= wire::kDirectedTrailerSize;
    }
  }
  const ValidatedFrame frame = ValidatedFrame::from_bytes(signal.headers);
  if (source == nullptr && signal.sender == 0) {
    source = tables.find_sender({signal.vni, frame.source}, context.config.address);
  }
  if (source == nullptr) {
    return;
  }
  const uint32_t link_header_size = wire::get_link_header_size(frame.bytes);
  const uint32_t ip_mtu = signal.max_frame_size - std::min(link_header_size, signal.max_frame_size);
  std::array<uint8_t, wire::kMaxTooBigReplySize> buffer;
  const wire::Bytes headers = frame.bytes.first(std::min(frame.bytes.size(), kRecordedHeadersSize));
  if (signal.is_suspected) {
    observer_.on_suspected_too_big(source->key, headers, signal.frame_size, ip_mtu);
    return;
  }
  const size_t reply_size = wire::build_too_big_reply(frame.bytes, ip_mtu, buffer);
  const bool has_reply = reply_size != 0 && source->port != nullptr;
  if (!has_reply || source->port->is_departed) {
    observer_.on_too_big(source->key, headers, signal.frame_size, ip_mtu);
  }
  if (!has_reply) {
    return;
  }
  // The reply is this host's, not the destination's, so no tag rule applies to it. If the guest has
  // left, its new host pulls the reply.
  ports.deliver_too_big_reply(*source->port,
                              ValidatedFrame::from_bytes(wire::Bytes(buffer).first(reply_size)),
                              {{headers.begin(), headers.end()}, signal.frame_size, ip_mtu});
}

void Pipeline::complete_batch() {
  context.release_quota = kReleaseQuota;
  while (!schedule.ready.empty() || !context.too_big_signals.empty()) {
    // Servicing a peer can append to the list.
    for (size_t index = 0; index < schedule.ready.size(); ++index) {
      if (Peer* peer = tables.find_peer(schedule.ready[index])) {
        peer->run_protocol();
      }
    }
    schedule.ready.clear();
    for (TooBigSignal& signal : std::exchange(context.too_big_signals, {})) {
      route_too_big_signal(signal);
    }
  }
  transmitter.flush();
  if (context.release_quota != kReleaseQuota && context.pacing_deficit == 0 &&
      uplink_.is_congested()) {
    context.pacing_deficit = kPortWeight * (kReleaseQuota - context.release_quota);
  }
  ports.reset_copies();
}

}  // namespace overlay::datapath
