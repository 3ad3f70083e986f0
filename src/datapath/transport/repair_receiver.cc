#include "datapath/transport/repair_receiver.h"

#include "wire/directed_copy.h"

namespace overlay::datapath {
namespace {

using namespace std::chrono_literals;
using protocol::Duration;
using protocol::Time;
using wire::FrameRole;
using wire::get_sequence_distance;
using wire::kManagementVni;
using wire::kNoStreamId;

constexpr size_t kMaxHeldBytes = size_t{16} << 20;
constexpr Duration kMinGapTimeout = 500ms;
/// From this round trip on, a further loss in a gap could time out if its request had to follow the
/// answer for the first. The losses within kFurtherRequestDelay share one request.
constexpr Duration kMinDistantRoundTrip = 100ms;
constexpr Duration kFurtherRequestDelay = 10ms;
/// A timer that is this late shows that the worker was paused. It then reads its uplink's backlog
/// within kBacklogReadTime.
constexpr Duration kMinPauseDuration = 100ms;
constexpr Duration kBacklogReadTime = 50ms;
/// For this long after a sign of overload, the gaps of heavy senders are skipped at once.
constexpr Duration kOverloadDuration = 200ms;
/// A sender is heavy if one of its paths is this many frames ahead of a gap. The others have not
/// caused the overload, and their frames cost little to repeat.
constexpr int32_t kMaxOverloadDistance = 512;

/// The wait and the packet's transit together stay within protocol::kMaxPacketLifetime.
Duration get_gap_timeout(Duration round_trip) {
  const Duration timeout = std::min(round_trip * 5 / 4, protocol::kMaxPacketLifetime - round_trip);
  return timeout > round_trip ? std::max(timeout, kMinGapTimeout) : kMinGapTimeout;
}

}  // namespace

RepairReceiver::RepairReceiver(Context& context, Transmitter& transmitter, Uplink& uplink,
                               Tables& tables, PacketHandler handle_packets)
    : context_(context),
      transmitter_(transmitter),
      uplink_(uplink),
      tables_(tables),
      handle_packets_(std::move(handle_packets)),
      overflow_count_(uplink.get_overflow_count()) {}

protocol::InboundStream& RepairReceiver::get_stream(Peer& peer, const PathKey& key,
                                                    uint32_t stream_id) {
  // The first lease request names the only stream that can be older than this host's state.
  protocol::InboundWorker& worker = get_worker(peer, key);
  return worker.streams.get_stream(stream_id, /*is_new=*/worker.answered_incarnation != 0);
}

void RepairReceiver::set_next_number(Peer& peer, const PathKey& key, uint32_t stream_id,
                                     uint32_t number) {
  protocol::InboundStream& stream = get_stream(peer, key, stream_id);
  stream.next_numbers[key.get_port_index()] = number;
  stream.synchronized_ports |= 1U << key.get_port_index();
  protocol::InboundWorker& worker = get_worker(peer, key);
  protocol::InboundSnapshot* snapshot = worker.snapshot.value_or(nullptr);
  if (snapshot != nullptr && snapshot->stream_id == stream_id) [[likely]] {
    snapshot->next_numbers[key.get_port_index()] = number;
  } else if (snapshot != nullptr || !worker.snapshot) {
    write_snapshot(context_, key.source, key.get_worker_index(), worker);
  }
}

RepairReceiver::OpenGap* RepairReceiver::find_gap(const PathKey& key) {
  const auto entry = gaps_.find(key);
  return entry == gaps_.end() ? nullptr : &entry->second;
}

RepairReceiver::OpenGap& RepairReceiver::open_gap(const PathKey& key) {
  // No two gaps of a path may have the same time.
  context_.update_time();
  inspects_all_frames_ = true;
  deadline_ = context_.now;
  OpenGap& open = gaps_[key];
  open.opened_at = context_.now;
  open.request_at = protocol::kDistantPast;
  open.request_count = 0;
  open.answered_until.reset();
  open.segments.clear();
  return open;
}

Gap::Packet RepairReceiver::copy_packet(const InboundPacket& packet, uint32_t vni) const {
  return {.payload = {packet.payload.begin(), packet.payload.end()},
          .held_at = context_.now,
          .vni = vni,
          .ecn = packet.ecn};
}

bool RepairReceiver::inspect_frame(const InboundPacket& packet, const wire::TunnelHeader& header) {
  if (is_releasing_ || !wire::is_lane_port(packet.source_port)) {
    return true;
  }
  const wire::SequenceNumber sequence = wire::load_sequence_number(header);
  if (sequence.stream_id == kNoStreamId) {
    return !inspects_all_frames_ || admit_unnumbered_frame(packet, header);
  }
  Peer* peer = tables_.find_peer(packet.source);
  return peer == nullptr || admit_numbered_packet(*peer, packet, header.vni, sequence);
}

bool RepairReceiver::admit_unnumbered_frame(const InboundPacket& packet,
                                            const wire::TunnelHeader& header) {
  reserved_bits_.expire_state(context_.now);
  inspects_all_frames_ = !gaps_.empty() || reserved_bits_.is_active();
  OpenGap* open = find_gap(PathKey::from_packet(packet));
  const bool is_inherited_gap = open != nullptr && open->gap.get_stream_id() == kNoStreamId;
  const uint32_t number = reserved_bits_.get_number(packet);
  const bool is_repeat = reserved_bits_.is_repeat(packet);
  if (is_inherited_gap && number != 0) {
    deadline_ = open->last_arrival = context_.now;
    if (open->gap.hold_packet(
            ReservedBitNumbers::unwrap_number(number, open->gap.get_next_number()),
            copy_packet(packet, header.vni))) {
      if (is_repeat) {
        reserved_bits_.add_repeated_frame(packet.source, packet.source_port, number,
                                          wire::identify_frame(header.frame).hash);
      }
      return false;
    }
  }
  if (is_repeat || (number != 0 && reserved_bits_.take_late_original(packet, header.frame))) {
    ++context_.counters[kDuplicates];
    return false;
  }
  if (open == nullptr) {
    return true;
  }
  open->last_arrival = context_.now;
  if (!is_inherited_gap && !open->gap.has_network(header.vni)) {
    open->gap.on_overtaking_frame();
    return true;
  }
  // The sender has stopped numbering this network, and repairs none of its earlier frames.
  open->gap.append_packet(copy_packet(packet, header.vni));
  deadline_ = context_.now;
  return false;
}

bool RepairReceiver::admit_marker(Peer& peer, const InboundPacket& packet,
                                  const wire::ControlMessage& marker, bool is_format_open) {
  if (is_releasing_) {
    return true;
  }
  const auto payload = protocol::parse_payload<paths::Marker>(marker);
  if (payload.stream_id() != kNoStreamId && wire::has_sequence_option(packet.format)) {
    return admit_numbered_packet(peer, packet, kManagementVni,
                                 {payload.stream_id(), payload.next_number()}, is_format_open);
  }
  OpenGap* open = find_gap(PathKey::from_packet(packet));
  if (open == nullptr) {
    return true;
  }
  deadline_ = open->last_arrival = context_.now;
  if (open->gap.get_stream_id() == kNoStreamId && payload.has_reserved_bit_number()) {
    open->gap.hold_packet(open->gap.get_end_number(), copy_packet(packet, kManagementVni));
  } else {
    open->gap.append_packet(copy_packet(packet, kManagementVni));
  }
  return false;
}

bool RepairReceiver::admit_numbered_packet(Peer& peer, const InboundPacket& packet, uint32_t vni,
                                           wire::SequenceNumber sequence, bool may_open_gap) {
  const PathKey key = PathKey::from_packet(packet);
  const bool is_frame = vni != kManagementVni;
  const bool is_original = sequence.role == FrameRole::kOriginal;
  const protocol::InboundStream& stream = get_stream(peer, key, sequence.stream_id);
  OpenGap* open = gaps_.empty() ? nullptr : find_gap(key);
  const bool is_in_gap = open != nullptr && open->gap.get_stream_id() == sequence.stream_id;
  const bool is_synchronized =
      is_in_gap ? open->gap.is_synchronized() : stream.is_synchronized(key.get_port_index());
  const uint32_t next_number = is_in_gap         ? open->gap.get_next_number()
                               : is_synchronized ? stream.next_numbers[key.get_port_index()]
                                                 : sequence.number;
  const int32_t distance = get_sequence_distance(next_number, sequence.number);
  // A repair only fills a gap: frames without a number may have followed one that is closed.
  if (is_frame && ((is_synchronized && distance < 0) ||
                   (!is_original &&
                    !(is_in_gap && is_synchronized &&
                      get_sequence_distance(sequence.number, open->gap.get_end_number()) > 0)))) {
    ++context_.counters[kDuplicates];
    return false;
  }
  if (open == nullptr && !is_frame && (!is_synchronized || distance < 0)) {
    return true;
  }
  const bool must_wait = (open != nullptr || distance != 0 || !is_synchronized) &&
                         (may_open_gap || open != nullptr) && may_hold(peer, key, distance);
  if (open == nullptr && !must_wait) {
    set_next_number(peer, key, sequence.stream_id, sequence.number + (is_frame ? 1 : 0));
    return true;
  }
  if (!is_in_gap) {
    if (open != nullptr && open->gap.get_stream_id() != kNoStreamId) {
      open->gap.skip_all();
      set_next_number(peer, key, open->gap.get_stream_id(), open->gap.get_next_number());
    }
    open = &open_gap(key);
    open->gap.reset_stream(sequence.stream_id, next_number, is_synchronized);
  }
  Gap& gap = open->gap;
  if (gap.has_held_packets() && is_synchronized && open->further_request_at == protocol::kNever &&
      get_sequence_distance(gap.get_end_number(), sequence.number) > 0 &&
      get_worker(peer, key).round_trip >= kMinDistantRoundTrip) {
    open->further_number = gap.get_end_number();
    open->further_request_at = context_.now + kFurtherRequestDelay;
  }
  Gap::Packet held = copy_packet(packet, vni);
  held.role = sequence.role;
  held_bytes_ += packet.payload.size();
  context_.counters[kDuplicates] += gap.hold_packet(sequence.number, std::move(held)) ? 0 : 1;
  if (!must_wait) {
    gap.skip_all();
  }
  deadline_ = open->last_arrival = context_.now;
  return false;
}

bool RepairReceiver::check_overflow() {
  const uint64_t overflow_count = uplink_.get_overflow_count();
  if (std::exchange(overflow_count_, overflow_count) != overflow_count) {
    overflowed_at_ = context_.now;
  }
  return context_.now - overflowed_at_ < kOverloadDuration;
}

bool RepairReceiver::may_hold(Peer& peer, const PathKey& key, int32_t distance) {
  const Time now = context_.now;
  protocol::InboundWorker& worker = get_worker(peer, key);
  if (protocol::has_path(worker.paths.get_fenced_paths(), key.get_path()) ||
      now - worker.overloaded_at < kOverloadDuration) {
    return false;
  }
  if (!gaps_.contains(key)) {
    check_overflow();
  }
  overflowed_at_ = held_bytes_ > kMaxHeldBytes / 2 ? now : overflowed_at_;
  if (now - overflowed_at_ < kOverloadDuration && distance > kMaxOverloadDistance) {
    worker.overloaded_at = now;
    return false;
  }
  return held_bytes_ <= kMaxHeldBytes;
}

void RepairReceiver::complete_lease_reply(Peer& peer, const wire::ControlMessage& request,
                                          wire::ControlMessage& reply) {
  protocol::InboundWorker& worker = peer.get_inbound().get_worker(request.worker, context_.now);
  const auto mapping = protocol::parse_payload<paths::SenderMapping>(request);
  worker.round_trip = std::chrono::milliseconds(mapping.round_trip_ms());
  if (mapping.stream_id() != kNoStreamId) {
    const protocol::InboundStream& stream =
        worker.streams.get_stream(mapping.stream_id(), /*is_new=*/worker.answered_incarnation != 0);
    paths::Status status;
    protocol::write_stream(stream, *status.mutable_stream_position());
    // The concatenation of two encoded messages is their merge.
    const std::string encoded = status.SerializeAsString();
    reply.payload.insert(reply.payload.end(), encoded.begin(), encoded.end());
  }
  if (std::exchange(worker.answered_incarnation, request.incarnation) != request.incarnation) {
    write_snapshot(context_, peer.get_address(), request.worker, worker);
  }
}

void RepairReceiver::on_message(Peer& peer, const InboundPacket& packet,
                                const wire::ControlMessage& message) {
  if (message.type == protocol::kRepairSegment) {
    const auto segment = protocol::parse_payload<paths::RepairSegment>(message);
    if (segment.path() < protocol::kPathCount) {
      on_segment(peer, PathKey::from_path(packet, segment.path()), segment);
    }
    return;
  }
  auto payload = protocol::parse_payload<paths::Retransmission>(message);
  if (message.type == protocol::kRetransmissionRequest) {
    if (payload.path() < protocol::kPathCount &&
        payload.offsets_size() <= protocol::kMaxRequestedFrameCount) {
      peer.on_repair_request(std::move(payload));
    }
  } else if (!payload.is_notice()) {
    const bool is_rerouted =
        payload.silent_request_count() != 0 && payload.path() < protocol::kPathCount;
    on_end_message(
        is_rerouted ? PathKey::from_path(packet, payload.path()) : PathKey::from_packet(packet),
        payload);
  } else if (wire::is_lane_port(packet.source_port) && wire::has_sequence_option(packet.format) &&
             payload.stream_id() != kNoStreamId) {
    InboundPacket notice = packet;
    notice.payload = {};
    admit_numbered_packet(peer, notice, kManagementVni,
                          {payload.stream_id(), payload.end_number()});
  }
}

void RepairReceiver::on_end_message(const PathKey& key, const paths::Retransmission& end) {
  OpenGap* open = find_gap(key);
  if (open == nullptr || protocol::write_time(open->opened_at) != end.gap_id() ||
      open->gap.get_stream_id() != end.stream_id() ||
      open->gap.is_synchronized() == end.is_unsynchronized()) {
    return;
  }
  Gap& gap = open->gap;
  deadline_ = context_.now;
  open->last_arrival = end.silent_request_count() == 0 ? context_.now : open->last_arrival;
  if (end.is_unsynchronized() && !end.is_refused()) {
    context_.counters[kDuplicates] += gap.synchronize(end.first_number(), end.end_number());
  } else if (end.is_refused()) {
    gap.skip_all();
  } else {
    const bool is_outdated =
        open->answered_until && get_sequence_distance(*open->answered_until, end.end_number()) <= 0;
    // What this host's own uplink may have dropped again is requested again, until the timeout.
    if (is_outdated ||
        (get_sequence_distance(gap.get_next_number(), end.end_number()) > 0 && check_overflow())) {
      return;
    }
    open->answered_until = end.end_number();
    gap.skip_until(end.end_number());
  }
  open->request_at = context_.now;
  open->request_count = 0;
}

void RepairReceiver::on_segment(Peer& peer, const PathKey& key,
                                const paths::RepairSegment& segment) {
  OpenGap* open = find_gap(key);
  const wire::Codec* codec = context_.config.codecs[key.format];
  if (open == nullptr || open->gap.get_stream_id() != segment.stream_id() || codec == nullptr ||
      segment.packet_size() > sizeof(PrebuiltHeader::bytes) + wire::kMaxDirectedCopySize) {
    return;
  }
  if (segment.offset() == 0) {
    open->segments.clear();
    open->segmented_number = segment.number();
  }
  if (segment.number() != open->segmented_number || segment.offset() != open->segments.size() ||
      segment.offset() + segment.data().size() > segment.packet_size()) {
    return;
  }
  open->segments.insert(open->segments.end(), segment.data().begin(), segment.data().end());
  if (open->segments.size() < segment.packet_size()) {
    return;
  }
  const std::vector<uint8_t> payload = std::exchange(open->segments, {});
  wire::TunnelHeader header = {};
  if (codec->decode_header(payload, header) != wire::DecodeResult::kOk || header.is_control ||
      wire::load_sequence_number(header).stream_id != segment.stream_id()) {
    ++context_.counters[kDropControlInvalid];
    return;
  }
  // The path itself has carried nothing.
  const Time last_arrival = open->last_arrival;
  admit_numbered_packet(peer,
                        {.payload = payload,
                         .source = key.source,
                         .source_port = key.source_port,
                         .format = key.format},
                        header.vni, wire::load_sequence_number(header));
  open->last_arrival = last_arrival;
}

void RepairReceiver::abandon_gaps(std::optional<wire::Ipv4Address> source,
                                  wire::FormatSet formats) {
  for (auto& [key, open] : gaps_) {
    if (source.value_or(key.source) == key.source && wire::has_format(formats, key.format)) {
      open.gap.skip_all();
    }
  }
  release_packets();
}

protocol::PathSet RepairReceiver::abandon_orphaned_gaps(wire::Ipv4Address source,
                                                        uint8_t worker_index,
                                                        const paths::FenceRequest& fence) {
  protocol::PathSet holding_paths = 0;
  for (auto& [key, open] : gaps_) {
    if (key.source != source || key.get_worker_index() != worker_index ||
        !protocol::has_path(fence.paths(), key.get_path())) {
      continue;
    }
    // Release 0.4.0, which has no stream ID, repairs a gap only on its own path.
    const bool is_fillable =
        fence.stream_id() != kNoStreamId && fence.stream_id() == open.gap.get_stream_id();
    if (is_fillable || context_.now - open.last_arrival <= protocol::kPathTimeout / 2) {
      holding_paths |= protocol::to_path_set(key.get_path());
    } else {
      open.gap.skip_all();
    }
  }
  release_packets();
  return holding_paths;
}

void RepairReceiver::release_packets() {
  std::vector<std::pair<PathKey, std::vector<Gap::Packet>>> released;
  held_bytes_ = 0;
  for (auto& [key, open] : gaps_) {
    released.emplace_back(key, open.gap.take_ready_packets());
    held_bytes_ += open.gap.get_byte_count();
    Peer* peer = tables_.find_peer(key.source);
    if (peer != nullptr && open.gap.is_synchronized() && open.gap.get_stream_id() != kNoStreamId) {
      set_next_number(*peer, key, open.gap.get_stream_id(), open.gap.get_next_number());
    }
  }
  std::erase_if(gaps_, [](const auto& entry) { return !entry.second.gap.has_held_packets(); });
  inspects_all_frames_ = !gaps_.empty() || reserved_bits_.is_active();
  is_releasing_ = true;
  for (const auto& [key, packets] : released) {
    deliver_packets(key, packets);
  }
  is_releasing_ = false;
}

void RepairReceiver::deliver_packets(const PathKey& key, std::span<const Gap::Packet> packets) {
  std::vector<InboundPacket> batch;
  const auto deliver_batch = [&] {
    handle_packets_(batch);
    batch.clear();
  };
  for (const Gap::Packet& packet : packets) {
    if (packet.payload.empty() || context_.sent_packets.is_forgotten(packet.vni, packet.held_at)) {
      context_.counters[kDropUnknownDestination] += packet.is_frame() ? 1 : 0;
      continue;
    }
    const bool is_overtaken = packet.role == FrameRole::kOvertakenRepair;
    if (batch.size() == kBatchSize || (!batch.empty() && is_overtaken != context_.is_overtaken)) {
      deliver_batch();
    }
    context_.is_overtaken = is_overtaken;
    batch.push_back({.payload = packet.payload,
                     .source = key.source,
                     .source_port = key.source_port,
                     .format = key.format,
                     .ecn = packet.ecn});
  }
  if (!batch.empty()) {
    deliver_batch();
  }
  context_.is_overtaken = false;
}

Time RepairReceiver::get_silence_time(Peer& peer, const PathKey& key, const OpenGap& open) {
  return open.last_arrival + get_worker(peer, key).round_trip + protocol::kPathTimeout / 2;
}

Time RepairReceiver::get_expiry(Peer& peer, const PathKey& key, const OpenGap& open) {
  const Duration round_trip = get_worker(peer, key).round_trip;
  const Duration timeout = get_gap_timeout(round_trip);
  // After a pause, an answer may be in the uplink's backlog, and further frames not yet requested.
  return std::max(open.gap.get_oldest_time() + timeout,
                  resumed_at_ + std::min(kBacklogReadTime + round_trip, timeout));
}

void RepairReceiver::run_timers() {
  const Time now = context_.now;
  if (now < deadline_) {
    return;
  }
  resumed_at_ = now - kMinPauseDuration > next_request_at_ ? now : resumed_at_;
  for (auto& [key, open] : gaps_) {
    Peer* peer = tables_.find_peer(key.source);
    if (peer == nullptr || (now >= open.request_at && open.gap.has_held_packets() &&
                            now >= get_expiry(*peer, key, open))) {
      open.gap.skip_all();
    }
  }
  release_packets();
  deadline_ = protocol::kNever;
  for (auto& [key, open] : gaps_) {
    send_requests(*tables_.find_peer(key.source), key, open);
    deadline_ = std::min({deadline_, open.request_at, open.further_request_at});
  }
  next_request_at_ = deadline_;
}

void RepairReceiver::send_requests(Peer& peer, const PathKey& key, OpenGap& open) {
  const Gap& gap = open.gap;
  if (context_.now >= open.request_at) {
    const unsigned attempt = open.request_count++;
    const Time silence_time = get_silence_time(peer, key, open);
    const bool is_silent = context_.now >= silence_time;
    open.silent_request_count = is_silent ? open.silent_request_count + 1 : 0;
    // Repeated requests may all be answered, so they stay small.
    transmit_request(peer, key, open, gap.list_missing_frames(gap.get_next_number(), attempt == 0),
                     attempt);
    open.request_at = std::min(
        {context_.now + peer.get_session().get_round_trip().get_timeout(attempt / 4, context_.now),
         is_silent ? protocol::kNever : silence_time, get_expiry(peer, key, open)});
  }
  if (context_.now >= open.further_request_at) {
    open.further_request_at = protocol::kNever;
    paths::Retransmission request =
        gap.list_missing_frames(open.further_number, /*may_extend=*/false);
    request.set_is_further(true);
    if (!request.offsets().empty()) {
      transmit_request(peer, key, open, std::move(request), /*attempt=*/0);
    }
  }
}

void RepairReceiver::transmit_request(Peer& peer, const PathKey& key, const OpenGap& open,
                                      paths::Retransmission request, unsigned attempt) {
  const protocol::InboundWorker& worker = get_worker(peer, key);
  request.set_path(key.get_path());
  request.set_gap_id(protocol::write_time(open.opened_at));
  request.set_silent_request_count(open.silent_request_count);
  request.set_count_seed(worker.may_have_lost_stream ? 0 : worker.paths.get_count_seed());
  if (request.stream_id() == kNoStreamId) {
    request.set_digest(worker.paths.get_last_frame(key.get_path()).count);
    request.set_first_number(ReservedBitNumbers::wrap_number(request.first_number()));
  }
  wire::ControlMessage message = {.type = protocol::kRetransmissionRequest,
                                  .worker = key.get_worker_index()};
  protocol::set_payload(message, request);
  // The route of the peer's last request is tried first, then other ports in both formats.
  const wire::FormatSet formats =
      context_.policy.build_formats &
      (attempt == 0 ? wire::to_set(protocol::get_format(worker.reply_path)) : wire::kAllFormats);
  for (const wire::Format format : wire::kFormats) {
    if (wire::has_format(formats, format)) {
      transmitter_.add_control_message(key.source, (worker.reply_path + attempt) % wire::kLaneCount,
                                       format, message);
    }
  }
}

}  // namespace overlay::datapath
