// Peer's slow path: the frames that wait.
#include "datapath/peer.h"
#include "datapath/tables.h"
#include "wire/directed_copy.h"

namespace overlay::datapath {
namespace {

using protocol::Time;
using wire::kLaneCount;
using Fit = protocol::LaneTable::Fit;

/// The queues of a backlog take turns, so that a short queue does not wait for a long one.
constexpr int kTurnFrameCount = 16;
/// A too-big reply may have to follow its guest to another host, so it must fit any path itself.
constexpr size_t kMaxQuoteSize = 1000;
/// For a lease, a drain, a search on the lane's path and a scan of the others.
constexpr int kMaxMeasurementRoundCount = 16;

bool has_too_big_reply(wire::Bytes frame, size_t max_frame_size) {
  std::array<uint8_t, wire::kMaxTooBigReplySize> reply;
  return wire::build_too_big_reply(frame, max_frame_size - wire::kEthernetHeaderSize, reply) != 0;
}

/// A time after which no frame that the fenced path has delivered was sent.
Time get_last_delivery(const wire::ControlMessage& reply, const paths::LastFrame& last_frame,
                       const protocol::PeerSession& session, Time now) {
  using namespace std::chrono_literals;
  const protocol::Duration idle_time =
      std::chrono::microseconds(std::min<uint64_t>(last_frame.idle_us(), 24h / 1us));
  const Time last_delivery = protocol::get_latest_time(idle_time, now);
  // Its margin would cost the frames that the first lease has released. Idle times are rounded.
  const auto [cookie, received_at] = session.get_first_cookie();
  const bool was_never_used =
      last_frame.fingerprint() == wire::kNoFrameFingerprint &&
      cookie.incarnation == reply.cookie.incarnation &&
      static_cast<uint64_t>(reply.cookie.time_ns) - static_cast<uint64_t>(cookie.time_ns) <=
          static_cast<uint64_t>((idle_time + 200us).count());
  return was_never_used ? std::min(last_delivery, received_at - 1ns) : last_delivery;
}

}  // namespace

bool Peer::encode_addresses(VmKey source, ValidatedFrame& frame) const {
  const std::optional<ValidatedFrame> encoded =
      accepts_aliases_ && !session_.is_unleased()
          ? encode_sender(tables_, source, frame)
          : remove_destination_alias(tables_, source.vni, frame);
  frame = encoded.value_or(frame);
  return encoded.has_value();
}

size_t Peer::get_wire_size(const HeldFrame& frame) const {
  const bool omits_trailer = wire::has_directed_trailer(frame.get_bytes()) && accepts_aliases_ &&
                             !session_.is_unleased() &&
                             can_omit_trailer(tables_, frame.encapsulation->source,
                                              ValidatedFrame::from_bytes(frame.get_bytes()));
  return frame.size - (omits_trailer ? wire::kDirectedTrailerSize : 0);
}

void Peer::send_on_slow_path(const std::shared_ptr<const Encapsulation>& encapsulation,
                             const ValidatedFrame& frame, uint32_t flow_hash,
                             uint32_t broadcast_id) {
  const uint8_t lane = select_lane(flow_hash);
  const wire::Format format = protocol::get_format(admissions_[lane].path);
  const PrebuiltHeader& header = encapsulation->tagged[format];
  // Order is per flow, so a frame need not wait for the backlog or the MTU search of others. It
  // does wait while they need the lane's path drained.
  if (backlog_.has_frames(lane) && !context_.is_uplink_stalled &&
      !backlog_.may_hold_flow(lane, encapsulation->source, flow_hash) &&
      wire::kOuterHeaderSize + header.size + frame.bytes.size() <= get_admitted_size(lane) &&
      context_.now < renewal_times_[format] && can_admit_frames(lane)) {
    transmit_frame(lane, encapsulation, header, frame, wire::classify_flow(frame.bytes).ecn);
    return;
  }
  hold_frame(context_.hold_pool.allocate(frame, encapsulation, encapsulation->source, context_.now),
             flow_hash, broadcast_id);
}

void Peer::send_to(wire::MacAddress destination,
                   const std::shared_ptr<const Encapsulation>& encapsulation,
                   const ValidatedFrame& frame, uint32_t broadcast_id) {
  // The lane is that of the original, which the flow's other frames take.
  hold_frame(context_.hold_pool.allocate_for(destination, frame, encapsulation, context_.now),
             get_flow_hash(encapsulation->source, wire::classify_flow(frame.bytes)), broadcast_id);
}

void Peer::hold_frame(HeldFrame* frame, uint32_t flow_hash, uint32_t broadcast_id) {
  const uint8_t lane = select_lane(flow_hash);
  frame->broadcast_id = broadcast_id;
  ++context_.counters[kHeld];
  // Behind other held frames, this one changes little that run_protocol() acts on.
  const bool must_resume =
      backlog_.is_nearly_full() &&
      (may_pause_ || lanes_.get_lane(lane).get_phase() == protocol::Lane::Phase::kHolding ||
       lanes_.get_lane_path(lane).is_fence_postponed(context_.now));
  // The classifier keeps the lane: it sends nothing of this VM pair until the frame has left.
  admissions_[lane].max_outer_size = 0;
  if (backlog_.add_frame(lane, frame, flow_hash) || must_resume) {
    schedule_now();
  }
}

bool Peer::lower_unleased_mtu(uint16_t mtu) {
  if (!session_.is_unleased() || !unleased_mtu_.on_reported_mtu(mtu, context_.now)) {
    return false;
  }
  update_admissions();
  return true;
}

uint16_t Peer::get_size_limit(uint8_t lane) const {
  return session_.is_unleased() ? unleased_mtu_.get_limit(context_.now)
                                : lanes_.get_lane_path(lane).get_mtu().get_limit();
}

uint16_t Peer::get_admitted_size(uint8_t lane) const {
  return session_.is_unleased() ? unleased_mtu_.get_limit(context_.now)
                                : lanes_.get_lane_path(lane).get_mtu().get_trusted_limit();
}

protocol::Duration Peer::get_size_timeout() const {
  const protocol::Duration round_trip = session_.get_round_trip().get_latest();
  const bool is_slow = round_trip > kMaxHoldTime / kMaxMeasurementRoundCount &&
                       context_.now - session_.get_answered_until() < kMaxHoldTime;
  return is_slow
             ? kMaxMeasurementRoundCount * std::min(round_trip, 2 * protocol::kMaxPacketLifetime) +
                   kMaxHoldTime
             : kMaxHoldTime - std::chrono::milliseconds(50);
}

void Peer::update_pausing() {
  const Time now = context_.now;
  const bool is_nearly_full = backlog_.is_nearly_full();
  if (may_pause_ && has_held_frames() && (lanes_.is_paused() || lanes_.has_suspect_path())) {
    pause_abandoned_at_ = is_nearly_full ? now : pause_abandoned_at_;
    if (is_nearly_full || !session_.is_silent(kMaxHoldTime, now)) {
      // The paused frames may still be delivered. They leave in windows, and grow between them.
      context_.hold_pool.extend_capacity(now + std::chrono::seconds(1));
    }
  }
  may_pause_ = tracker_.get_count_seed() != 0 && !is_nearly_full &&
               now - pause_abandoned_at_ > protocol::kLeaseDuration;
}

Fit Peer::check_size(uint8_t lane, size_t outer_size, Time enqueued_at) {
  if (session_.is_unleased()) {
    return outer_size <= unleased_mtu_.get_limit(context_.now) ? Fit::kFits : Fit::kTooBig;
  }
  const Fit fit = lanes_.check_size(lane, outer_size, enqueued_at, session_,
                                    context_.get_link_mtu(), context_.now);
  // A frame that would time out during a slow search is fragmented, or reported as suspected.
  const bool is_deadline_reached =
      context_.now - enqueued_at >= get_size_timeout() &&
      lanes_.get_lane_path(lane).get_mtu().has_rejected(outer_size, enqueued_at);
  return fit == Fit::kUnknown && is_deadline_reached ? Fit::kTooBig : fit;
}

void Peer::release_frames() {
  if (tracker_.take_gap_flag()) {
    backlog_.on_frame_lost();
  }
  if ((session_.is_unleased() && unleased_barrier_.is_awaiting_probe(context_.now)) ||
      !backlog_.start_release(session_)) {
    return;
  }
  protocol::LaneSet lanes = backlog_.get_holding_lanes();
  while (const std::optional<Backlog::Turn> turn = backlog_.select_turn(lanes)) {
    const HeldFrame* head = nullptr;
    for (int count = 0;
         count < kTurnFrameCount && (head = backlog_.get_first_frame(*turn)) != nullptr; ++count) {
      if (is_delayed(head->enqueued_at)) {
        // Another network's frame may be older.
        lanes &= ~(is_delayed(backlog_.get_oldest_time(turn->lane)) ? 1U << turn->lane : 0);
        break;
      }
      if (!release_first_frame(*turn, *head)) {
        lanes &= ~(1U << turn->lane);
        break;
      }
    }
  }
  if (backlog_.finish_release()) {
    session_.request_reply();
  }
}

bool Peer::release_first_frame(Backlog::Turn turn, const HeldFrame& head) {
  const uint8_t lane = turn.lane;
  const wire::Format format = protocol::get_format(admissions_[lane].path);
  const Encapsulation& encapsulation = *head.encapsulation;
  if (!lanes_.can_send(lane, session_, context_.now)) {
    // A first measurement shares its round trip with the first lease request.
    if (session_.get_answered_until() == protocol::kDistantPast && !session_.may_be_unmanaged() &&
        wire::kOuterHeaderSize + encapsulation.tagged[format].size + head.size >
            get_size_limit(lane)) {
      lanes_.edit_path(admissions_[lane].path).get_mtu().start_check();
    }
    return false;
  }
  if (!backlog_.admit_frame(head, session_)) {
    return false;
  }
  const auto check_header = [&](const PrebuiltHeader& header) {
    return check_size(lane, wire::kOuterHeaderSize + header.size + get_wire_size(head),
                      head.enqueued_at);
  };
  const bool accepts_tags = encapsulation.tags.size() <= session_.get_max_tag_count();
  const PrebuiltHeader* header =
      &(accepts_tags ? encapsulation.tagged : encapsulation.untagged)[format];
  Fit fit = check_header(*header);
  if (fit == Fit::kTooBig && encapsulation.may_omit_tags) {
    header = &encapsulation.untagged[format];
    fit = check_header(*header);
    context_.counters[kTagsOmitted] += fit == Fit::kFits ? 1 : 0;
  }
  if (fit == Fit::kUnknown) {
    return false;
  }
  // As kernel VXLAN, it fragments the outer packet if no reply can tell the guest the route's MTU.
  if (const size_t overhead = wire::kOuterHeaderSize + header->size;
      fit == Fit::kTooBig && session_.is_unleased() &&
      overhead + get_wire_size(head) <= unleased_mtu_.get_fragmented_limit(context_.now) &&
      !has_too_big_reply(head.get_bytes(), get_size_limit(lane) - overhead)) {
    fit = Fit::kFits;
  }
  session_.on_lease_used(format, context_.now);
  HeldFrame* frame = backlog_.release_frame(turn);
  if (fit == Fit::kFits) {
    transmit_frame(lane, frame->encapsulation, *header,
                   ValidatedFrame::from_bytes(frame->get_bytes()),
                   wire::classify_flow(frame->get_bytes()).ecn);
    if (backlog_.is_lost_frame(lane, *frame)) {
      tracker_.mark_repeat(admissions_[lane].path);
    }
  } else {
    handle_oversize_frame(lane, *frame, *header);
  }
  transmitter_.free_after_flush(frame);
  return true;
}

void Peer::handle_oversize_frame(uint8_t lane, const HeldFrame& frame,
                                 const PrebuiltHeader& header) {
  const wire::Bytes bytes = frame.get_bytes().first(wire::get_original_size(frame.get_bytes()));
  const wire::Bytes trailer = frame.get_bytes().subspan(bytes.size());
  const uint32_t max_frame_size = get_size_limit(lane) - wire::kOuterHeaderSize - header.size -
                                  (get_wire_size(frame) - bytes.size());
  if (wire::is_fragmentable(bytes)) {
    ++context_.counters[kFragmented];
    const uint8_t ecn = wire::classify_flow(bytes).ecn;
    wire::fragment_ipv4(bytes, max_frame_size, [&](wire::Bytes fragment) {
      std::array<uint8_t, wire::kMaxDirectedCopySize> buffer;
      const auto end =
          std::ranges::copy(trailer, std::ranges::copy(fragment, buffer.begin()).out).out;
      HeldFrame* copy = context_.hold_pool.allocate(
          ValidatedFrame::from_bytes({buffer.begin(), end}), nullptr, frame.owner, context_.now);
      transmit_frame(lane, frame.encapsulation, header,
                     ValidatedFrame::from_bytes(copy->get_bytes()), ecn);
      transmitter_.free_after_flush(copy);
    });
    return;
  }
  // The result of an unfinished search may be too low, and the guest would keep it for minutes.
  const bool is_suspected = !session_.is_unleased() &&
                            context_.now - frame.enqueued_at >= get_size_timeout() &&
                            lanes_.get_lane_path(lane).get_mtu().needs_round();
  if (!context_.broadcast_signals.add_signal(frame.broadcast_id, max_frame_size, is_suspected)) {
    return;
  }
  ++context_.counters[is_suspected ? kTooBigSuspected : kTooBig];
  const wire::Bytes quoted = bytes.first(std::min(bytes.size(), kMaxQuoteSize));
  context_.too_big_signals.push_back({.vni = frame.encapsulation->source.vni,
                                      .headers = {quoted.begin(), quoted.end()},
                                      .frame_size = static_cast<uint32_t>(bytes.size()),
                                      .max_frame_size = max_frame_size,
                                      .is_suspected = is_suspected,
                                      .sender = frame.encapsulation->source.mac});
  if (!trailer.empty()) {
    // The signal lacks the trailer, so it gets the original addresses.
    ValidatedFrame{bytes, wire::load_mac(trailer.data()),
                   wire::load_mac(&bytes[6]) & ~wire::kGroupBit}
        .copy_addresses(context_.too_big_signals.back().headers.data());
  }
}

void Peer::on_path_fence_reply(const wire::ControlMessage& reply, const paths::Status& status) {
  session_.on_reply(reply, status.is_overloaded(), context_.now);
  lanes_.on_path_fence_reply(
      reply, status, session_, context_.now,
      [&](const paths::LastFrame& last_frame, Time drained_until) {
        ++context_.counters[kFences];
        resend_frames(last_frame, get_last_delivery(reply, last_frame, session_, context_.now),
                      drained_until);
      });
}

void Peer::resend_frames(const paths::LastFrame& last_frame, Time last_delivery,
                         Time drained_until) {
  const protocol::PathId path = last_frame.path();
  HoldPool& pool = context_.hold_pool;
  std::array<HoldQueue, kLaneCount> lost_frames;
  size_t max_size = 0;
  const auto resend_packet = [&](const SentPacket& copy) {
    const VmKey source = copy.encapsulation->source;
    max_size = std::max<size_t>(max_size, copy.outer_size);
    if ((repair_sender_ != nullptr && !repair_sender_->on_tail_lost(path, copy)) ||
        context_.sent_packets.is_forgotten(source.vni, copy.sent_at)) {
      return false;
    }
    ++context_.counters[kResent];
    std::vector<uint8_t> bytes(copy.get_bytes().begin(), copy.get_bytes().end());
    if (copy.is_offloaded) {
      wire::complete_partial_checksum(bytes);
    }
    const DecodedFrame lost =
        decode_sender(tables_, source.vni, context_.config.address,
                      ValidatedFrame::from_bytes(bytes), accepts_aliases_, /*is_outbound=*/true);
    pool.push(lost_frames[copy.lane],
              lost.receiver != nullptr
                  ? pool.allocate_for(lost.receiver->key.mac, lost.frame,
                                      copy.encapsulation->shared_from_this(), copy.sent_at)
                  : pool.allocate(lost.frame, copy.encapsulation->shared_from_this(), source,
                                  copy.sent_at));
    return true;
  };
  const Time start_time = context_.lane_record.get_start_time();
  const Time resend_start = std::max(drained_until, context_.now - kMaxHoldTime);
  const bool has_uncopied_loss = tracker_.on_fence_report(
      last_frame, last_delivery, resend_start,
      /*may_hold_earlier_frames=*/resend_start < start_time, resend_packet);
  if (max_size != 0 || has_uncopied_loss) {
    lanes_.start_quarantine(path);
  }
  if (max_size > lanes_.get_path(path).get_mtu().get_limit()) {
    // What has lowered this path's MTU may have lowered that of the next one.
    protocol::visit_paths(protocol::get_format_paths(protocol::get_format(path)),
                          [&](protocol::PathId other) {
                            if (lanes_.get_path(other).get_mtu().get_limit() >= max_size) {
                              lanes_.edit_path(other).get_mtu().on_frame_lost();
                            }
                          });
  }
  for (uint8_t lane = 0; lane < kLaneCount; ++lane) {
    if (!lost_frames[lane].empty()) {
      close_lane(lane);
      backlog_.add_lost_frames(lane, lost_frames[lane]);
      schedule_now();
    }
  }
}

void Peer::create_repair_sender() {
  repair_sender_ = std::make_unique<RepairSender>(
      RepairSender::Environment{context_, transmitter_, tables_, session_, lanes_, size_losses_,
                                address_},
      tracker_.get_count_seed());
}

void Peer::number_frame(protocol::PathId path,
                        const std::shared_ptr<const Encapsulation>& encapsulation,
                        wire::MutableBytes header, const ValidatedFrame& frame) {
  if (!supports_loss_repair_ || !wire::has_sequence_option(protocol::get_format(path))) {
    return;
  }
  if (repair_sender_ == nullptr) {
    create_repair_sender();
  }
  repair_sender_->on_frame_sent(path, encapsulation, header, frame);
}

void Peer::on_repair_request(paths::Retransmission request) {
  if (repair_sender_ != nullptr && request.stream_id() == repair_sender_->get_stream_id() &&
      wire::has_sequence_option(protocol::get_format(request.path()))) {
    tracker_.on_repair_request(request.path(), context_.now);
    const bool may_lack_unnumbered_frame = tracker_.has_unnumbered_copy(request.path());
    repair_sender_->on_request(std::move(request), may_lack_unnumbered_frame);
    schedule_now();
  } else {
    request.set_is_refused(true);
    RepairSender::send_end_message(transmitter_, session_, address_, std::move(request));
  }
}

void Peer::take_frames(const HoldPool::Predicate& predicate, HoldQueue& output) {
  HoldPool& pool = context_.hold_pool;
  backlog_.edit_queues([&](HoldQueue& queue) {
    HoldQueue kept;
    while (!queue.empty()) {
      HeldFrame* frame = pool.pop(queue);
      pool.push(predicate(*frame) ? output : kept, frame);
    }
    pool.append_frames(queue, kept);
  });
  schedule_now();
}

void Peer::direct_held_broadcasts(uint32_t vni, std::span<const wire::MacAddress> vms) {
  HoldPool& pool = context_.hold_pool;
  backlog_.edit_queues([&](HoldQueue& queue) {
    HoldQueue output;
    while (!queue.empty()) {
      HeldFrame* frame = pool.pop(queue);
      const ValidatedFrame original = ValidatedFrame::from_bytes(frame->get_bytes());
      if (frame->owner.vni != vni || !wire::is_multicast(original.destination) ||
          wire::is_directed_copy(original.bytes)) {
        pool.push(output, frame);
        continue;
      }
      for (wire::MacAddress vm : vms) {
        if (vm != frame->owner.mac) {
          HeldFrame* copy =
              pool.allocate_for(vm, original, frame->encapsulation, frame->enqueued_at);
          copy->broadcast_id = frame->broadcast_id;
          pool.push(output, copy);
        }
      }
      pool.free(frame);
    }
    pool.append_frames(queue, output);
  });
}

}  // namespace overlay::datapath
