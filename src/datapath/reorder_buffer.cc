#include "datapath/reorder_buffer.h"

#include "wire/directed_copy.h"

namespace overlay::datapath {
namespace {

using namespace std::chrono_literals;
using protocol::Duration;
using protocol::Time;

/// A number that is further ahead counts as an earlier one.
constexpr uint16_t kWindowSize = wire::kMaxSequenceNumber / 2;
constexpr size_t kMaxHeldBytes = size_t{8} << 20;
constexpr Duration kMinGapTimeout = 500ms;
/// One request costs its receiver about a millisecond, and fits protocol::kMinPathMtu.
constexpr int kMaxRequestedFrameCount = 128;
/// What a request may add to those, if a round trip is long enough for kRetransmissionRate.
constexpr uint32_t kMaxFurtherFrameCount = 896;
/// Retransmissions must not sustain the congestion that has caused a loss.
constexpr double kRetransmissionRate = 16384;
constexpr double kRetransmissionBurstSize = 32768;
/// A lost answer is repeated after this long at the latest, which is well within kMinGapTimeout.
constexpr Duration kMaxAnswerInterval = 150ms;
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
constexpr uint16_t kMaxOverloadDistance = 512;
constexpr size_t kMaxRetransmittedFrameCount = 131072;
/// These bytes contain the sequence number.
constexpr size_t kMinTunnelHeaderSize = 8;

InboundPacket to_inbound_packet(const state::HeldPacket& held) {
  return {
      .payload = {reinterpret_cast<const uint8_t*>(held.payload().data()), held.payload().size()},
      .source = held.source(),
      .source_port = static_cast<uint16_t>(held.source_port()),
      .format = protocol::read_format(held.format()),
      .ecn = static_cast<uint8_t>(held.ecn())};
}

/// The wait and the packet's transit together stay within protocol::kMaxPacketLifetime.
Duration get_gap_timeout(Duration round_trip) {
  const Duration timeout = std::min(round_trip * 5 / 4, protocol::kMaxPacketLifetime - round_trip);
  return timeout > round_trip ? std::max(timeout, kMinGapTimeout) : kMinGapTimeout;
}

const auto& find_oldest_packet(const std::multimap<uint32_t, state::HeldPacket>& packets) {
  return *std::ranges::min_element(packets, {},
                                   [](const auto& entry) { return entry.second.serial_number(); });
}

}  // namespace

ReorderBuffer::ReorderBuffer(Context& context, Transmitter& transmitter, Uplink& uplink,
                             Tables& tables, PacketHandler handle_packets)
    : context_(context),
      transmitter_(transmitter),
      uplink_(uplink),
      tables_(tables),
      handle_packets_(std::move(handle_packets)),
      overflow_count_(uplink.get_overflow_count()) {
  budget_.set_rate(kRetransmissionRate, kRetransmissionBurstSize);
}

bool ReorderBuffer::admit_unexpected_frame(Peer& peer, const InboundPacket& packet,
                                           wire::Bytes frame, uint16_t field) {
  const PathKey key = get_key(packet);
  const uint16_t number = field & wire::kMaxSequenceNumber;
  state::HeldPacket held;
  held.set_number(number);
  held.set_hash(wire::identify_frame(frame).hash);
  held.set_is_retransmission(field != number);
  const FrameKey frame_key = {key, number, held.hash()};
  if (!held.is_retransmission()) {
    prune_retransmissions();
    // In a stream of equal frames, a late original can stand in for the new frame with its number.
    // That one then has an unexpected number, and is discarded instead.
    if (number == get_next_number(peer, key) && !gaps_.contains(key) &&
        held.hash() == get_worker(peer, key).paths.get_last_frame(get_path(key)).hash) {
      return admit_packet(peer, packet, std::move(held));
    }
    if (const auto entry = retransmitted_frames_.extract(frame_key);
        entry && context_.now - entry.mapped() < kMaxHoldTime) {
      ++context_.counters[kDuplicates];
      return false;
    }
    return admit_packet(peer, packet, std::move(held));
  }
  const auto gap = gaps_.find(key);
  const uint16_t distance = wire::get_sequence_distance(get_next_number(peer, key), number);
  if (gap != gaps_.end() && !gap->second.packets.empty() && number != wire::kNoSequenceNumber) {
    const auto& packets = gap->second.packets;
    const uint32_t index = 2 * (gap->second.next_position + distance) + 1;
    if (index < packets.rbegin()->first && !packets.contains(index) &&
        may_hold(peer, key, distance)) {
      record_retransmission(frame_key, context_.now);
      return admit_packet(peer, packet, std::move(held));
    }
  }
  ++context_.counters[kDuplicates];
  return false;
}

bool ReorderBuffer::admit_marker(Peer& peer, const InboundPacket& packet,
                                 const wire::ControlMessage& marker, bool is_format_open) {
  const uint64_t incarnation = get_worker(peer, get_key(packet)).answered_incarnation;
  // Before a process has had a lease reply, its numbers may still begin anew.
  state::HeldPacket held;
  held.set_is_marker(true);
  held.set_number(marker.incarnation == incarnation
                      ? protocol::parse_payload<paths::Marker>(marker).next_number() &
                            wire::kMaxSequenceNumber
                      : wire::kNoSequenceNumber);
  if (!is_format_open && held.number() != wire::kNoSequenceNumber &&
      !gaps_.contains(get_key(packet))) {
    get_next_number(peer, get_key(packet)) = held.number();
  }
  return is_releasing_ || admit_packet(peer, packet, std::move(held));
}

void ReorderBuffer::record_retransmission(const FrameKey& frame_key, Time received_at) {
  retransmitted_frames_[frame_key] = received_at;
  retransmitted_numbers_.set(std::get<1>(frame_key) & wire::kMaxSequenceNumber);
}

void ReorderBuffer::prune_retransmissions() {
  if (context_.now - pruned_at_ <= protocol::kMaxPacketLifetime) {
    return;
  }
  pruned_at_ = context_.now;
  absl::erase_if(retransmitted_frames_,
                 [&](const auto& entry) { return context_.now - entry.second > kMaxHoldTime; });
  retransmitted_numbers_.reset();
  for (const auto& [frame_key, received_at] : retransmitted_frames_) {
    retransmitted_numbers_.set(std::get<1>(frame_key) & wire::kMaxSequenceNumber);
  }
}

void ReorderBuffer::check_overflow() {
  const uint64_t overflow_count = uplink_.get_overflow_count();
  if (std::exchange(overflow_count_, overflow_count) != overflow_count) {
    overflowed_at_ = context_.now;
  }
}

bool ReorderBuffer::may_hold(Peer& peer, const PathKey& key, uint16_t distance) {
  const Time now = context_.now;
  protocol::InboundWorker& worker = get_worker(peer, key);
  if (worker.answered_incarnation == 0 ||
      protocol::has_path(worker.paths.get_fenced_paths(), get_path(key)) ||
      now - worker.overloaded_at < kOverloadDuration) {
    return false;
  }
  prune_retransmissions();
  if (!gaps_.contains(key)) {
    check_overflow();
  }
  overflowed_at_ = held_bytes_ > kMaxHeldBytes ? now : overflowed_at_;
  if (now - overflowed_at_ < kOverloadDuration && distance > kMaxOverloadDistance) {
    worker.overloaded_at = now;
    return false;
  }
  return held_bytes_ <= 2 * kMaxHeldBytes &&
         retransmitted_frames_.size() <= kMaxRetransmittedFrameCount;
}

bool ReorderBuffer::admit_packet(Peer& peer, const InboundPacket& packet, state::HeldPacket held) {
  const PathKey key = get_key(packet);
  const uint16_t number = held.number();
  const bool is_marker = held.is_marker();
  uint16_t& next_number = get_next_number(peer, key);
  const uint16_t distance = wire::get_sequence_distance(next_number, number);
  const bool is_numbered = number != wire::kNoSequenceNumber;
  // A marker that later frames have overtaken says nothing about the next one.
  const bool is_late_marker = is_marker && is_numbered && distance > kWindowSize;
  auto entry = gaps_.find(key);
  const bool is_in_order =
      is_late_marker ||
      (is_numbered && distance <= kWindowSize &&
       ((distance == 0 && entry == gaps_.end()) || may_hold(peer, key, distance)));
  if (entry == gaps_.end() && is_in_order && !is_late_marker && distance != 0) {
    entry = gaps_.emplace(key, Gap{.opened_at = context_.now}).first;
    // No two gaps of a path may have the same time.
    context_.update_time();
  }
  const uint16_t following_number = wire::advance_sequence_number(number, is_marker ? 0 : 1);
  if (entry == gaps_.end()) {
    next_number = is_numbered && !is_late_marker ? following_number : next_number;
    return true;
  }

  Gap& gap = entry->second;
  held.set_payload(packet.payload.data(), packet.payload.size());
  held.set_source(packet.source);
  held.set_source_port(packet.source_port);
  held.set_format(packet.format);
  held.set_ecn(packet.ecn);
  held.set_serial_number(held_count_++);
  gap.last_arrival = context_.now;
  held.set_held_at(protocol::write_time(context_.now));
  deadline_ = context_.now;
  if (!is_in_order) {
    abandon_gap(gap, next_number);
    next_number = is_numbered ? following_number : next_number;
    released_packets_.push_back(std::move(held));
    return false;
  }
  uint32_t index = 2 * (gap.next_position + (is_late_marker ? 0 : distance)) + (is_marker ? 0 : 1);
  if (is_marker && !gap.packets.empty()) {
    // A restarted sender's numbers are unrelated, and its marker must not overtake.
    index = std::max(index, (gap.packets.rbegin()->first + 1) & ~1U);
  }
  if (!gap.packets.empty() && gap.further_request_at == protocol::kNever &&
      index / 2 > (gap.packets.rbegin()->first + 1) / 2 &&
      get_worker(peer, key).round_trip >= kMinDistantRoundTrip) {
    gap.further_position = (gap.packets.rbegin()->first + 1) / 2;
    gap.further_request_at = context_.now + kFurtherRequestDelay;
  }
  held_bytes_ += packet.payload.size();
  gap.packets.emplace(index, std::move(held));
  // Without a gap before it, a packet follows only released ones.
  if (gap.is_confirmed || gap.packets.size() == 1) {
    advance_gap(gap, next_number);
  }
  return false;
}

void ReorderBuffer::advance_gap(Gap& gap, uint16_t& next_number) {
  uint32_t position = std::max(gap.next_position, gap.skipped_until);
  while (!gap.packets.empty() && gap.packets.begin()->first / 2 <= position) {
    auto node = gap.packets.extract(gap.packets.begin());
    position = std::max(position, (node.key() + 1) / 2);
    held_bytes_ -= node.mapped().payload().size();
    released_packets_.push_back(std::move(node.mapped()));
  }
  next_number = wire::advance_sequence_number(next_number, position - gap.next_position);
  gap.next_position = position;
  gap.is_confirmed &= !gap.packets.empty();
}

void ReorderBuffer::abandon_gap(Gap& gap, uint16_t& next_number) {
  if (gap.packets.empty()) {
    return;
  }
  const bool is_confirmed = gap.is_confirmed;
  const auto first_index = std::ssize(released_packets_);
  gap.skipped_until = gap.packets.rbegin()->first / 2;
  advance_gap(gap, next_number);
  if (is_confirmed) {
    return;
  }
  const auto is_discarded = [&](const state::HeldPacket& held) {
    if (held.is_retransmission()) {
      retransmitted_frames_.erase({get_key(to_inbound_packet(held)), held.number(), held.hash()});
    }
    return held.is_retransmission();
  };
  released_packets_.erase(std::remove_if(released_packets_.begin() + first_index,
                                         released_packets_.end(), is_discarded),
                          released_packets_.end());
  std::ranges::sort(released_packets_.begin() + first_index, released_packets_.end(), {},
                    &state::HeldPacket::serial_number);
}

void ReorderBuffer::on_lease_request(Peer& peer, const wire::ControlMessage& request) {
  protocol::InboundWorker& worker = peer.get_inbound().get_worker(request.worker, context_.now);
  const auto epoch = protocol::parse_payload<paths::SenderEpoch>(request);
  worker.round_trip = std::chrono::milliseconds(epoch.round_trip_ms());
  if (worker.answered_incarnation == request.incarnation) {
    return;
  }
  // A sender that knows only an earlier process of this host continues the numbers for that one.
  const uint32_t digest_seed = epoch.digest_seed();
  if (worker.answered_incarnation == 0 && digest_seed != 0 &&
      digest_seed != worker.paths.get_digest_seed()) {
    return;
  }
  // A new process has no copies of its predecessor's frames, and begins with the first number. One
  // that knows the seed is not new: its request is late or replayed, or follows such a request.
  if (worker.answered_incarnation == 0) {
    abandon_gaps(peer.get_address());
  } else if (digest_seed != worker.paths.get_digest_seed()) {
    abandon_gaps(peer.get_address());
    worker.next_numbers = protocol::kFirstSequenceNumbers;
  }
  worker.answered_incarnation = request.incarnation;
  write_snapshot(context_, peer.get_address(), request.worker, worker);
}

void ReorderBuffer::abandon_gaps(std::optional<wire::Ipv4Address> source, wire::FormatSet formats) {
  for (auto& [key, gap] : gaps_) {
    Peer* peer = tables_.find_peer(std::get<0>(key));
    if (peer != nullptr && source.value_or(peer->get_address()) == peer->get_address() &&
        wire::has_format(formats, std::get<2>(key))) {
      abandon_gap(gap, get_next_number(*peer, key));
    }
  }
  release_packets();
}

protocol::PathSet ReorderBuffer::abandon_silent_gaps(Peer& peer, uint8_t worker_index,
                                                     protocol::PathSet paths) {
  protocol::PathSet active_paths = 0;
  for (auto& [key, gap] : gaps_) {
    if (std::get<0>(key) != peer.get_address() || get_worker_index(key) != worker_index ||
        !protocol::has_path(paths, get_path(key))) {
      continue;
    }
    if (context_.now - gap.last_arrival > protocol::kPathTimeout / 2) {
      abandon_gap(gap, get_next_number(peer, key));
    } else {
      active_paths |= protocol::to_path_set(get_path(key));
    }
  }
  release_packets();
  return active_paths;
}

void ReorderBuffer::release_packets() {
  const std::vector<state::HeldPacket> released = std::exchange(released_packets_, {});
  std::vector<InboundPacket> packets;
  std::ranges::transform(released, std::back_inserter(packets), to_inbound_packet);
  CrashLog* log = context_.config.crash_log.get();
  for (const state::HeldPacket& held : released) {
    if (log != nullptr && held.is_retransmission()) {
      log->retransmissions.append({.received_at = context_.now,
                                   .peer = held.source(),
                                   .hash = held.hash(),
                                   .source_port = static_cast<uint16_t>(held.source_port()),
                                   .number = static_cast<uint16_t>(held.number()),
                                   .format = held.format()});
    }
  }
  is_releasing_ = true;
  for (size_t index = 0; index < packets.size(); index += kBatchSize) {
    handle_packets_(
        std::span(packets).subspan(index, std::min(kBatchSize, packets.size() - index)));
  }
  is_releasing_ = false;
  std::erase_if(gaps_, [](const auto& entry) { return entry.second.packets.empty(); });
}

Time ReorderBuffer::get_expiry(const Gap& gap, const protocol::InboundWorker& worker) const {
  const Time held_at = protocol::read_time(find_oldest_packet(gap.packets).second.held_at());
  const Duration timeout = get_gap_timeout(worker.round_trip);
  // After a pause, an answer may be in the uplink's backlog, and further frames not yet requested.
  return std::max(held_at + timeout,
                  resumed_at_ + std::min(kBacklogReadTime + worker.round_trip, timeout));
}

void ReorderBuffer::run_timers() {
  const Time now = context_.now;
  if (now < deadline_) {
    return;
  }
  resumed_at_ = now - kMinPauseDuration > next_request_at_ ? now : resumed_at_;
  for (auto& [key, gap] : gaps_) {
    Peer* peer = tables_.find_peer(std::get<0>(key));
    uint16_t unused_number = 1;
    if (peer == nullptr) {
      abandon_gap(gap, unused_number);
    } else if (now >= gap.request_at && !gap.packets.empty() &&
               now >= get_expiry(gap, get_worker(*peer, key))) {
      abandon_gap(gap, get_next_number(*peer, key));
    }
  }
  // A request has the digest of the frames before the gap, so they are delivered first.
  release_packets();
  deadline_ = protocol::kNever;
  for (auto& [key, gap] : gaps_) {
    if (now >= gap.request_at) {
      send_request(*tables_.find_peer(std::get<0>(key)), key, gap);
    }
    if (now >= gap.further_request_at) {
      send_further_request(*tables_.find_peer(std::get<0>(key)), key, gap);
    }
    deadline_ = std::min({deadline_, gap.request_at, gap.further_request_at});
  }
  next_request_at_ = deadline_;
}

paths::Retransmission ReorderBuffer::make_request(Peer& peer, const PathKey& key, const Gap& gap,
                                                  uint32_t position) {
  const protocol::InboundWorker& worker = get_worker(peer, key);
  paths::Retransmission request;
  request.set_path(get_path(key));
  request.set_digest(worker.paths.get_last_frame(get_path(key)).digest);
  request.set_idle_ms(
      std::min(worker.paths.get_idle_time(get_path(key), context_.now), 2 * kMaxHoldTime) / 1ms);
  request.set_first_number(get_next_number(peer, key));
  request.set_gap_id(protocol::write_time(gap.opened_at));
  for (; position < gap.packets.rbegin()->first / 2 &&
         request.offsets_size() < kMaxRequestedFrameCount;
       ++position) {
    if (!gap.packets.contains(2 * position + 1)) {
      request.add_offsets(position - gap.next_position);
    }
  }
  // Repeated requests may all be answered, so they stay small.
  const uint32_t end_position =
      std::min(gap.packets.rbegin()->first / 2,
               position + (gap.request_count == 0 ? kMaxFurtherFrameCount : 0));
  for (; position < end_position && !gap.packets.contains(2 * position + 1); ++position) {
    request.set_further_count(request.further_count() + 1);
  }
  request.set_end_position(position);
  request.set_is_confirmed(gap.is_confirmed);
  const auto& [index, first] = find_oldest_packet(gap.packets);
  if (!gap.is_confirmed && !first.is_marker()) {
    request.set_held_hash(first.hash());
    request.set_held_offset(index / 2 - gap.next_position);
  }
  return request;
}

void ReorderBuffer::transmit_request(Peer& peer, const PathKey& key,
                                     const paths::Retransmission& request, unsigned attempt) {
  const protocol::InboundWorker& worker = get_worker(peer, key);
  wire::ControlMessage message = {.type = protocol::kRetransmissionRequest,
                                  .worker = get_worker_index(key)};
  protocol::set_payload(message, request);
  // The route of the peer's last request is tried first, then other ports in both formats.
  const wire::FormatSet formats =
      context_.policy.build_formats &
      (attempt == 0 ? wire::to_set(protocol::get_format(worker.reply_path)) : wire::kAllFormats);
  for (const wire::Format format : wire::kFormats) {
    if (wire::has_format(formats, format)) {
      transmitter_.add_control_message(
          peer.get_address(), (worker.reply_path + attempt) % wire::kLaneCount, format, message);
    }
  }
}

void ReorderBuffer::send_request(Peer& peer, const PathKey& key, Gap& gap) {
  const paths::Retransmission request = make_request(peer, key, gap, gap.next_position);
  const unsigned attempt = gap.request_count++;
  transmit_request(peer, key, request, attempt);
  gap.request_at = std::min(
      context_.now + peer.get_session().get_round_trip().get_timeout(attempt / 4, context_.now),
      get_expiry(gap, get_worker(peer, key)));
}

void ReorderBuffer::send_further_request(Peer& peer, const PathKey& key, Gap& gap) {
  gap.further_request_at = protocol::kNever;
  paths::Retransmission request =
      make_request(peer, key, gap, std::max(gap.further_position, gap.next_position));
  // This asks for no end message. One would skip the earlier frames if their answer is lost.
  request.set_end_position(0);
  request.set_further_count(0);
  if (!request.offsets().empty()) {
    transmit_request(peer, key, request, /*attempt=*/0);
  }
}

void ReorderBuffer::answer_request(Peer& peer, paths::Retransmission request) {
  if (request.path() >= protocol::kPathCount || request.offsets_size() > kMaxRequestedFrameCount) {
    return;
  }
  const Duration latest_round_trip = peer.get_session().get_round_trip().get_latest();
  if (context_.now - answers_pruned_at_ > kMaxAnswerInterval) {
    answers_pruned_at_ = context_.now;
    absl::erase_if(answered_requests_,
                   [&](const auto& entry) { return entry.second.expires_at <= context_.now; });
  }
  // The receiver repeats a request until its answer arrives.
  const RequestKey key = {peer.get_address(), request.path(), request.gap_id()};
  const bool is_further_request = request.end_position() == 0;
  if (const auto entry = answered_requests_.find(key);
      !is_further_request && entry != answered_requests_.end() &&
      context_.now < entry->second.expires_at &&
      wire::get_sequence_distance(entry->second.first_number, request.first_number()) <
          entry->second.frame_count) {
    return;
  }
  const std::chrono::duration<double> round_trip = latest_round_trip;
  const double max_count = std::min<double>(kRetransmissionRate * round_trip.count(),
                                            kMaxRequestedFrameCount + kMaxFurtherFrameCount);
  uint32_t unsent_count = request.further_count();
  for (; unsent_count > 0 && !request.offsets().empty() && request.offsets_size() < max_count;
       --unsent_count) {
    request.add_offsets(*request.offsets().rbegin() + 1);
  }
  request.set_end_position(request.end_position() - unsent_count);
  request.set_is_overloaded(context_.is_uplink_stalled ||
                            !budget_.try_consume(request.offsets_size(), context_.now, {}));
  request.set_is_refused(request.is_overloaded() || !peer.retransmit_frames(request));
  if (is_further_request) {
    return;
  }
  if (!request.is_refused()) {
    answered_requests_[key] = {
        .expires_at = context_.now + std::min(latest_round_trip, kMaxAnswerInterval),
        .first_number = request.first_number(),
        .frame_count = request.offsets().empty() ? 1 : *request.offsets().rbegin() + 1};
    // Scattered frames are a steady loss, which a pause would turn into a growing backlog.
    if (request.offsets_size() >= kMaxRequestedFrameCount &&
        request.offsets(kMaxRequestedFrameCount - 1) - request.offsets(0) <
            kMaxRequestedFrameCount) {
      peer.on_long_gap(request.path(), request.first_number());
    }
  }
  request.clear_offsets();
  wire::ControlMessage end = {.type = protocol::kRetransmissionEnd};
  protocol::set_payload(end, request);
  transmitter_.add_control_message(peer.get_address(), protocol::get_port_index(request.path()),
                                   protocol::get_format(request.path()), std::move(end));
}

void ReorderBuffer::add_segment(Peer& peer, InboundPacket packet, const paths::Segment& segment,
                                uint64_t field) {
  const auto entry = gaps_.find(get_key(packet));
  if (entry == gaps_.end() || segment.header_size() < kMinTunnelHeaderSize ||
      segment.header_size() >= segment.packet_size() ||
      segment.packet_size() > wire::kMaxTunnelHeaderSize + wire::kMaxDirectedCopySize) {
    return;
  }
  std::vector<uint8_t>& partial_payload = entry->second.partial_payload;
  // After a loss, the segments so far can be those of another frame, and of another network.
  if (segment.offset() != partial_payload.size() || partial_payload.size() < kMinTunnelHeaderSize ||
      wire::load_sequence_field(partial_payload.data()) != field) {
    partial_payload.clear();
    if (segment.offset() != 0) {
      return;
    }
  }
  partial_payload.insert(partial_payload.end(), segment.data().begin(), segment.data().end());
  if (partial_payload.size() < segment.packet_size()) {
    return;
  }
  const std::vector<uint8_t> payload = std::exchange(partial_payload, {});
  packet.payload = payload;
  packet.ecn = segment.ecn();
  const wire::Bytes frame = packet.payload.subspan(segment.header_size());
  if (wire::identify_frame(payload).hash == segment.hash() &&
      wire::load_sequence_field(payload.data()) == field &&
      (field & wire::kRetransmissionFlag) != 0) {
    admit_unexpected_frame(peer, packet, frame, field);
  }
}

void ReorderBuffer::on_message(Peer& peer, const InboundPacket& packet,
                               const wire::ControlMessage& message) {
  if (message.type == protocol::kRetransmissionSegment) {
    add_segment(peer, packet, protocol::parse_payload<paths::Segment>(message), message.nonce);
    return;
  }
  auto payload = protocol::parse_payload<paths::Retransmission>(message);
  if (message.type == protocol::kRetransmissionRequest) {
    answer_request(peer, std::move(payload));
    return;
  }
  const PathKey key = get_key(packet);
  const auto entry = gaps_.find(key);
  if (entry == gaps_.end() || protocol::write_time(entry->second.opened_at) != payload.gap_id() ||
      payload.end_position() <= entry->second.skipped_until) {
    return;
  }
  Gap& gap = entry->second;
  if (payload.is_overloaded()) {
    get_worker(peer, key).overloaded_at = context_.now;
  }
  // The digest of a request that an answer has outdated may match no copies any more.
  if (payload.is_refused() && !payload.is_overloaded() &&
      payload.first_number() != get_next_number(peer, key)) {
    return;
  }
  if (!payload.is_refused()) {
    gap.is_confirmed = true;
    // What this host's own uplink may have dropped again is requested again, until the timeout.
    check_overflow();
    const bool is_overloaded = context_.now - overflowed_at_ < kOverloadDuration;
    gap.skipped_until = is_overloaded ? gap.skipped_until : payload.end_position();
    advance_gap(gap, get_next_number(peer, key));
    if (gap.next_position < payload.end_position()) {
      deadline_ = context_.now;
      return;
    }
  } else if (payload.end_position() > gap.next_position) {
    abandon_gap(gap, get_next_number(peer, key));
  }
  gap.request_at = deadline_ = context_.now;
  gap.request_count = 0;
}

void ReorderBuffer::save(state::Engine& saved) const {
  for (const auto& [key, gap] : gaps_) {
    for (const auto& [index, packet] : gap.packets) {
      state::HeldPacket& saved_packet = *saved.add_reordered_packets() = packet;
      saved_packet.set_index(index - 2 * gap.next_position);
      saved_packet.set_is_gap_confirmed(gap.is_confirmed);
    }
  }
  for (const auto& [frame_key, received_at] : retransmitted_frames_) {
    if (context_.now - received_at < protocol::kFenceDuration) {
      const auto& [key, number, hash] = frame_key;
      state::RetransmittedFrame& frame = *saved.add_retransmitted_frames();
      frame.set_source(std::get<0>(key));
      frame.set_source_port(std::get<1>(key));
      frame.set_format(std::get<2>(key));
      frame.set_number(number);
      frame.set_hash(hash);
    }
  }
}

void ReorderBuffer::restore(const state::Engine& saved) {
  for (const state::HeldPacket& held : saved.reordered_packets()) {
    protocol::check_state(wire::is_lane_port(held.source_port()), "reordered packet");
    // A format that the build lacks is closed, so only its markers can be held.
    if (!wire::has_format(context_.policy.build_formats, protocol::read_format(held.format()))) {
      continue;
    }
    Gap& gap = gaps_.try_emplace(get_key(to_inbound_packet(held)), Gap{.opened_at = context_.now})
                   .first->second;
    gap.is_confirmed = held.is_gap_confirmed();
    gap.packets.emplace(held.index(), held);
    held_bytes_ += held.payload().size();
    held_count_ = std::max(held_count_, held.serial_number() + 1);
    deadline_ = context_.now;
  }
  for (const state::RetransmittedFrame& frame : saved.retransmitted_frames()) {
    const PathKey key = {frame.source(), frame.source_port(),
                         protocol::read_format(frame.format())};
    record_retransmission({key, frame.number(), frame.hash()}, context_.now);
  }
}

void ReorderBuffer::restore_retransmission(const CrashLog::Retransmission& frame) {
  if (frame.format < wire::kFormatCount) {
    const PathKey key = {frame.peer, frame.source_port, protocol::read_format(frame.format)};
    record_retransmission({key, frame.number, frame.hash}, frame.received_at);
  }
}

}  // namespace overlay::datapath
