#include "datapath/transport/repair_sender.h"

#include "datapath/held_frame_codec.h"
#include "datapath/tables.h"

namespace overlay::datapath {
namespace {

using namespace std::chrono_literals;
using protocol::Duration;
using protocol::PathId;
using protocol::Time;
using wire::get_sequence_distance;

/// An answer takes a round trip, so it is extended to what this rate sends in the part of that
/// beyond kUnextendedRoundTrip. RepairBudget sets the pace.
constexpr double kAnsweredFramesPerSecond = 131072;
constexpr Duration kUnextendedRoundTrip = 7ms;
/// Bounds the copying for one request.
constexpr size_t kMaxAnswerBytes = size_t{2} << 20;
/// A full queue passes some frames, so a loss of all for this long is an outage.
constexpr Duration kMinOutageDuration = 20ms;
/// A lost answer is repeated after this long at the latest, which is well within a gap's timeout.
constexpr Duration kMaxAnswerInterval = 150ms;
/// Without a lease for this long, a request is refused.
constexpr Duration kLeaseTimeout = 400ms;
/// Younger frames may only wait for a marker or a probe.
constexpr Duration kMinBacklogAge = 100ms;
/// The pacing timer fires at most this often.
constexpr Duration kPacingInterval = 200us;
/// No frame in flight is further behind the next number. A boundary is moved up to this distance,
/// so that the receiver can compare the numbers.
constexpr uint32_t kMaxBoundaryDistance = 1 << 24;
/// More copies would prolong the pause of a handover.
constexpr size_t kMaxSavedBytes = size_t{8} << 20;
/// With its other fields, a paths::RepairSegment fits the payload of a control message.
constexpr size_t kMaxSegmentSize = 960;

PathId make_numbered_path(size_t port_index) {
  return protocol::make_path_id(wire::kGeneve, port_index);
}

uint32_t get_later_number(uint32_t left, uint32_t right) {
  return get_sequence_distance(left, right) > 0 ? right : left;
}

/// The path on which `request` is answered.
PathId select_answer_path(const paths::Retransmission& request,
                          const protocol::PeerSession& session) {
  const uint32_t count = request.silent_request_count();
  if (count == 0) {
    return request.path();
  }
  // Every second answer begins with the route that last worked, which may be the silent path.
  PathId path = request.path();
  const unsigned first_attempt = count % 2 == 1 ? 0 : count / 2;
  for (unsigned step = 0; step <= wire::kFormatCount && path == request.path(); ++step) {
    const wire::ControlMessage route = session.make_routed_request(
        protocol::kRepairSegment, session.get_answered_until(), first_attempt + step);
    path = protocol::make_path_id(route.format, route.lane);
  }
  return path;
}

}  // namespace

RepairSender::RepairSender(const Environment& environment, uint32_t receiver_seed)
    : environment_(environment),
      context_(environment.context),
      stream_id_(std::max<uint32_t>(
          wire::mix_bits(context_.config.incarnation + protocol::write_time(context_.now)), 1)),
      receiver_seed_(receiver_seed) {}

RepairSender::~RepairSender() {
  for (PathState& state : states_) {
    context_.sent_packets.free_packets(state.copies, nullptr);
  }
}

void RepairSender::on_frame_sent(PathId path,
                                 const std::shared_ptr<const Encapsulation>& encapsulation,
                                 wire::MutableBytes header, const ValidatedFrame& frame) {
  PathState& state = get_state(path);
  if (!encapsulation->has_loss_repair || budget_.is_stopped(context_.now)) {
    state.unnumbered_sent_at = context_.now;
    return;
  }
  wire::store_sequence_number(header, {stream_id_, state.next_number++});
  const size_t outer_size = wire::kOuterHeaderSize + header.size() + frame.bytes.size();
  add_copy(state, encapsulation, frame, outer_size, context_.now);
  budget_.on_frame_sent(outer_size, context_.now);
}

void RepairSender::add_copy(PathState& state,
                            const std::shared_ptr<const Encapsulation>& encapsulation,
                            const ValidatedFrame& frame, size_t outer_size, Time sent_at) {
  context_.sent_packets.add_packet(state.copies,
                                   {.encapsulation = encapsulation.get(),
                                    .sent_at = sent_at,
                                    .frame_size = static_cast<uint32_t>(frame.bytes.size()),
                                    .outer_size = static_cast<uint16_t>(outer_size)},
                                   frame);
  context_.sent_packets.enforce_capacity();
}

void RepairSender::free_copies(PathState& state, uint32_t end_number) {
  const int32_t count = std::max(get_sequence_distance(state.get_first_copied(), end_number), 0);
  context_.sent_packets.free_packets(state.copies, state.copies.find_packet(count).packet);
}

bool RepairSender::on_tail_lost(PathId path, const SentPacket& copy) {
  if (!wire::has_sequence_option(protocol::get_format(path))) {
    return true;
  }
  PathState& state = get_state(path);
  free_copies(state, state.next_number);
  state.first_unrepeated = state.next_number;
  state.boundary = {state.next_number, state.next_number};
  const Network* network = environment_.tables.find_network(copy.encapsulation->source.vni);
  const bool may_have_repairs =
      copy.encapsulation->has_loss_repair ||
      (network != nullptr &&
       (network->has_loss_repair || network->loss_repair_ended_at > copy.sent_at));
  return !may_have_repairs || copy.sent_at > state.overtaken_until;
}

void RepairSender::on_lease_reply(const paths::Status& status, Time request_time) {
  budget_.on_round_trip(context_.now - request_time, context_.now);
  if (std::exchange(receiver_seed_, status.count_seed()) != status.count_seed()) {
    for (PathState& state : states_) {
      state.boundary = {state.first_unrepeated, state.next_number};
      state.is_acknowledged = false;
    }
  }
  const paths::StreamPosition& position = status.stream_position();
  if (position.stream_id() != stream_id_ || position.next_numbers_size() != wire::kLaneCount) {
    return;
  }
  for (uint8_t port = 0; port < wire::kLaneCount; ++port) {
    PathState& state = states_[port];
    if ((position.synchronized_ports() >> port & 1) != 0) {
      free_copies(state, position.next_numbers(port));
      state.is_acknowledged |= position.next_numbers(port) != 0;
    }
    // No later frame shows the receiver that the last ones are missing.
    if (state.copies.tail != nullptr && state.copies.tail->sent_at < request_time &&
        environment_.session.can_send(wire::kGeneve, context_.now)) {
      paths::Retransmission notice;
      notice.set_path(make_numbered_path(port));
      notice.set_stream_id(stream_id_);
      notice.set_end_number(state.next_number);
      notice.set_is_notice(true);
      send_end_message(environment_.transmitter, environment_.session, environment_.address,
                       std::move(notice));
    }
  }
}

RepairSender::Boundary RepairSender::get_boundary(const paths::Retransmission& request) const {
  const PathState& state = get_state(request.path());
  return request.count_seed() == receiver_seed_ && !state.is_acknowledged
             ? state.boundary
             : Boundary{state.first_unrepeated, state.next_number};
}

void RepairSender::answer_synchronization(paths::Retransmission request) {
  const PathState& state = get_state(request.path());
  const Boundary boundary = get_boundary(request);
  const auto limit_distance = [&](uint32_t number) {
    return state.next_number - std::min(state.next_number - number, kMaxBoundaryDistance);
  };
  request.set_first_number(limit_distance(boundary.first_unrepeated));
  request.set_end_number(limit_distance(boundary.first_undelivered));
  send_end_message(environment_.transmitter, environment_.session, environment_.address,
                   std::move(request));
}

std::deque<RepairSender::Repair> RepairSender::list_repairs(paths::Retransmission& request) {
  const std::chrono::duration<double> round_trip =
      environment_.session.get_round_trip().get_latest() - kUnextendedRoundTrip;
  uint32_t unsent_count = std::min(request.further_count(), protocol::kMaxFurtherFrameCount);
  for (; unsent_count > 0 && !request.offsets().empty() &&
         request.offsets_size() < kAnsweredFramesPerSecond * round_trip.count();
       --unsent_count) {
    request.add_offsets(*request.offsets().rbegin() + 1);
  }
  const PathState& state = get_state(request.path());
  uint32_t number = state.get_first_copied();
  // A receiver that asks for number 0 may have lost its position without knowing it.
  const uint32_t first_repairable =
      request.first_number() == 0
          ? get_later_number(number, get_boundary(request).first_undelivered)
          : number;
  request.set_end_number(get_later_number(request.end_number() - unsent_count, first_repairable));
  std::deque<Repair> repairs;
  size_t byte_count = 0;
  const SentPacket* copy = state.copies.head;
  for (const uint32_t offset : request.offsets()) {
    const uint32_t requested_number = request.first_number() + offset;
    for (; copy != nullptr && get_sequence_distance(number, requested_number) > 0; ++number) {
      copy = copy->next;
    }
    if (copy != nullptr && number == requested_number &&
        get_sequence_distance(first_repairable, number) >= 0) {
      const wire::Bytes bytes = copy->get_bytes();
      repairs.push_back({.number = number,
                         .encapsulation = copy->encapsulation->shared_from_this(),
                         .bytes = {bytes.begin(), bytes.end()},
                         .sent_at = copy->sent_at,
                         .outer_size = copy->outer_size});
      if ((byte_count += copy->outer_size) > kMaxAnswerBytes) {
        request.set_end_number(number + 1);
        break;
      }
    }
  }
  return repairs;
}

void RepairSender::on_request(paths::Retransmission request, bool may_lack_unnumbered_frame) {
  if (request.is_unsynchronized()) {
    answer_synchronization(std::move(request));
    return;
  }
  PathState& state = get_state(request.path());
  if (!request.is_further() && request.gap_id() == state.answered_gap_id &&
      context_.now < state.answer_expires_at &&
      (state.is_answer_segmented || request.silent_request_count() == 0) &&
      get_sequence_distance(request.first_number(), state.answered_until) > 0) {
    return;
  }
  const size_t listed_count = request.offsets_size();
  std::deque<Repair> repairs = list_repairs(request);
  if (!request.is_further()) {
    state.answered_gap_id = request.gap_id();
    state.answered_until = request.end_number();
    state.is_answer_segmented = request.silent_request_count() != 0;
    state.answer_expires_at = protocol::kNever;
  }
  // The further frames are consecutive. Those of an outage hide no congestion, and so are free.
  const bool is_outage =
      repairs.size() > listed_count &&
      repairs.back().sent_at - repairs[listed_count].sent_at >= kMinOutageDuration;
  size_t lost_bytes = 0;
  for (size_t index = 0; index < (is_outage ? listed_count : repairs.size()); ++index) {
    lost_bytes += repairs[index].sent_at > state.requested_until ? repairs[index].outer_size : 0;
  }
  if (lost_bytes != 0) {
    state.requested_until = repairs.back().sent_at;
    budget_.on_loss(lost_bytes, state.requested_until, context_.now);
  }
  // A frame without a number may overtake any earlier one of its flow from now on.
  if (budget_.is_stopped(context_.now)) {
    for (PathState& other : states_) {
      free_copies(other, other.next_number);
    }
  }
  answers_.push_back(
      {std::move(request), std::move(repairs), context_.now, may_lack_unnumbered_frame});
}

bool RepairSender::is_repairable(PathId path, const Repair& repair) const {
  const uint32_t vni = repair.encapsulation->source.vni;
  const Network* network = environment_.tables.find_network(vni);
  return network != nullptr && network->has_loss_repair &&
         repair.sent_at > network->loss_repair_ended_at &&
         get_sequence_distance(get_state(path).get_first_copied(), repair.number) >= 0 &&
         repair.sent_at >
             environment_.lanes.get_path(path).get_drained_until(environment_.session) &&
         !context_.sent_packets.is_forgotten(vni, repair.sent_at);
}

void RepairSender::send_packet(PathId path, const PrebuiltHeader& header,
                               const wire::SequenceNumber& sequence, const Repair& repair) {
  HeldFrame* frame = context_.hold_pool.allocate(ValidatedFrame::from_bytes(repair.bytes), nullptr,
                                                 repair.encapsulation->source, context_.now);
  Transmitter& transmitter = environment_.transmitter;
  wire::store_sequence_number(
      transmitter.add_frame(environment_.address, protocol::get_port_index(path), wire::kGeneve,
                            header, ValidatedFrame::from_bytes(frame->get_bytes()),
                            wire::classify_flow(repair.bytes).ecn, /*is_unleased=*/false),
      sequence);
  transmitter.free_after_flush(frame);
  transmitter.flush_if_full();
}

void RepairSender::send_segments(const paths::Retransmission& request, const PrebuiltHeader& header,
                                 const wire::SequenceNumber& sequence, const Repair& repair) {
  std::vector<uint8_t> packet(header.bytes.begin(), header.bytes.begin() + header.size);
  wire::store_sequence_number(packet, sequence);
  packet.insert(packet.end(), repair.bytes.begin(), repair.bytes.end());
  const PathId route = select_answer_path(request, environment_.session);
  paths::RepairSegment segment;
  segment.set_path(request.path());
  segment.set_stream_id(sequence.stream_id);
  segment.set_number(sequence.number);
  segment.set_packet_size(packet.size());
  for (size_t offset = 0; offset < packet.size(); offset += kMaxSegmentSize) {
    segment.set_offset(offset);
    segment.set_data(&packet[offset], std::min(kMaxSegmentSize, packet.size() - offset));
    wire::ControlMessage message = {.type = protocol::kRepairSegment};
    protocol::set_payload(message, segment);
    environment_.transmitter.add_control_message(environment_.address,
                                                 protocol::get_port_index(route),
                                                 protocol::get_format(route), std::move(message));
  }
}

void RepairSender::send_repair(const Answer& answer, const Repair& repair) {
  const paths::Retransmission& request = answer.end;
  PathState& state = get_state(request.path());
  const Encapsulation& encapsulation = *repair.encapsulation;
  const PrebuiltHeader& tagged = encapsulation.tagged[wire::kGeneve];
  const bool has_tags =
      repair.outer_size == wire::kOuterHeaderSize + tagged.size + repair.bytes.size();
  const PrebuiltHeader& header = has_tags ? tagged : encapsulation.untagged[wire::kGeneve];
  wire::SequenceNumber sequence = {stream_id_, repair.number, wire::FrameRole::kRepair};
  if (state.unnumbered_sent_at >= repair.sent_at || answer.may_lack_unnumbered_frame) {
    sequence.role = wire::FrameRole::kOvertakenRepair;
    protocol::advance_time(state.overtaken_until, repair.sent_at);
  }
  // The distance to `next_number` stays meaningful however old `first_unrepeated` is.
  state.first_unrepeated = state.next_number - std::min(state.next_number - state.first_unrepeated,
                                                        state.next_number - repair.number - 1);
  ++context_.counters[kResent];
  budget_.on_repair_sent(repair.outer_size, context_.now);
  if (request.silent_request_count() == 0) {
    send_packet(request.path(), header, sequence, repair);
  } else {
    send_segments(request, header, sequence, repair);
  }
}

std::optional<Time> RepairSender::continue_answer(Answer& answer) {
  const PathId path = answer.end.path();
  protocol::PeerSession& session = environment_.session;
  const bool is_segmented = answer.end.silent_request_count() != 0;
  std::optional<Time> resume_time;
  for (; !answer.repairs.empty(); answer.repairs.pop_front()) {
    const Repair& repair = answer.repairs.front();
    if (!is_repairable(path, repair)) {
      continue;
    }
    // Segments only fill a gap, which the receiver ends when it closes the format.
    if (!is_segmented && !session.can_send(wire::kGeneve, context_.now)) {
      if (context_.now < answer.requested_at + kLeaseTimeout &&
          session.get_target() == wire::kGeneve) {
        session.request_heartbeat(wire::kGeneve, context_.now);
        resume_time = context_.now + protocol::RoundTripEstimator::kMinTimeout;
      }
      break;
    }
    if (context_.now < budget_.get_send_time()) {
      resume_time = std::max(budget_.get_send_time(), context_.now + kPacingInterval);
      break;
    }
    if (context_.is_uplink_stalled) {
      break;
    }
    if (repair.outer_size > protocol::kMinPathMtu) {
      environment_.size_losses.on_repair_sent(repair.bytes, context_.now);
    }
    if (is_segmented && !answer.first_segmented) {
      answer.first_segmented = repair.number;
    }
    send_repair(answer, repair);
  }
  return resume_time;
}

Time RepairSender::send_repairs(const Backlog& backlog) {
  for (uint8_t lane = 0; lane < wire::kLaneCount && budget_.is_stopped(context_.now); ++lane) {
    if (backlog.holds_earlier_frame(lane, context_.now - kMinBacklogAge)) {
      budget_.on_backlog(context_.now);
    }
  }
  for (; !answers_.empty(); answers_.pop_front()) {
    Answer& answer = answers_.front();
    if (const std::optional<Time> resume_time = continue_answer(answer)) {
      return *resume_time;
    }
    if (answer.end.is_further()) {
      continue;
    }
    get_state(answer.end.path()).answer_expires_at =
        context_.now +
        std::min(environment_.session.get_round_trip().get_latest(), kMaxAnswerInterval);
    // A lost segment says nothing about its frame, which the receiver therefore requests again.
    answer.end.set_end_number(answer.first_segmented.value_or(answer.end.end_number()));
    answer.end.set_is_refused(!answer.repairs.empty() || budget_.is_stopped(context_.now));
    send_end_message(environment_.transmitter, environment_.session, environment_.address,
                     std::move(answer.end));
  }
  return protocol::kNever;
}

void RepairSender::send_end_message(Transmitter& transmitter, const protocol::PeerSession& session,
                                    wire::Ipv4Address address, paths::Retransmission end) {
  end.clear_offsets();
  wire::ControlMessage message = {.type = protocol::kRetransmissionEnd};
  protocol::set_payload(message, end);
  const PathId route = select_answer_path(end, session);
  transmitter.add_control_message(address, protocol::get_port_index(route),
                                  protocol::get_format(route), std::move(message));
}

void RepairSender::save(state::RepairSender& saved, HeldFrameCodec& codec) const {
  saved.set_stream_id(stream_id_);
  saved.set_receiver_seed(receiver_seed_);
  const bool saves_copies = context_.sent_packets.get_used_bytes() <= kMaxSavedBytes;
  for (const PathState& state : states_) {
    state::RepairPath& saved_path = *saved.add_paths();
    saved_path.set_next_number(state.next_number);
    saved_path.set_first_unrepeated(state.first_unrepeated);
    saved_path.set_boundary_first_unrepeated(state.boundary.first_unrepeated);
    saved_path.set_boundary_first_undelivered(state.boundary.first_undelivered);
    saved_path.set_is_acknowledged(state.is_acknowledged);
    saved_path.set_unnumbered_sent_at(protocol::write_time(state.unnumbered_sent_at));
    saved_path.set_overtaken_until(protocol::write_time(state.overtaken_until));
    for (const SentPacket* copy = state.copies.head; copy != nullptr && saves_copies;
         copy = copy->next) {
      state::SentFrame& saved_copy = *saved_path.add_frames();
      saved_copy.set_outer_size(copy->outer_size);
      codec.save_frame(copy->get_bytes(), *copy->encapsulation, copy->sent_at,
                       *saved_copy.mutable_frame());
    }
  }
}

void RepairSender::restore(const state::RepairSender& saved, const HeldFrameCodec& codec) {
  protocol::check_state(saved.paths_size() == wire::kLaneCount, "repair sender");
  stream_id_ = saved.stream_id();
  receiver_seed_ = saved.receiver_seed();
  for (uint8_t port = 0; port < wire::kLaneCount; ++port) {
    const state::RepairPath& saved_path = saved.paths(port);
    PathState& state = states_[port];
    state.next_number = saved_path.next_number();
    state.first_unrepeated = saved_path.first_unrepeated();
    state.boundary = {saved_path.boundary_first_unrepeated(),
                      saved_path.boundary_first_undelivered()};
    state.is_acknowledged = saved_path.is_acknowledged();
    state.unnumbered_sent_at = protocol::read_time(saved_path.unnumbered_sent_at());
    state.overtaken_until = protocol::read_time(saved_path.overtaken_until());
    for (const state::SentFrame& saved_copy : saved_path.frames()) {
      const auto [frame, encapsulation] = codec.read_frame(saved_copy.frame());
      protocol::check_state(encapsulation->has_loss_repair, "repair copy");
      add_copy(state, encapsulation, frame, saved_copy.outer_size(),
               protocol::read_time(saved_copy.frame().enqueued_at()));
    }
  }
}

}  // namespace overlay::datapath
