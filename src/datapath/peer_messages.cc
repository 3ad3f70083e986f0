// Peer's requests, and the replies and errors that answer them.
#include "datapath/peer.h"

namespace overlay::datapath {

using namespace std::chrono_literals;
using protocol::kNever;
using protocol::PathId;
using protocol::Time;
using wire::MessageType;

void Peer::on_agent_message(const wire::ControlMessage& message) {
  if (message.is_unmanaged) {
    return;
  }
  const bool was_unleased = session_.is_unleased();
  session_.on_agent_message();
  may_be_unmanaged_ = false;
  const bool has_returned = !wire::is_reply(message.type) && session_.on_peer_request();
  if (was_unleased != session_.is_unleased() || has_returned) {
    schedule_now();
  }
}

void Peer::send_request(const wire::ControlMessage& request) {
  wire::ControlMessage message = request;
  message.incarnation = context_.config.incarnation;
  message.worker = context_.config.worker_index;
  message.offered_formats = session_.get_usable_formats();
  if (message.type == MessageType::kLeaseRequest) {
    paths::SenderMapping mapping = lanes_.on_lease_request_sent(context_.now);
    if (may_have_unleased_frames()) {
      mapping.set_is_receiver_unmanaged(true);
      message.cookie = notice_cookie_.value_or(message.cookie);
    }
    // Without a lease, the next frame follows a reply, which sets `accepts_aliases_`.
    mapping.set_uses_aliases(!is_unmanaged_ && !session_.is_unleased() &&
                             (accepts_aliases_ || !session_.has_any_lease(context_.now)));
    mapping.set_count_seed(tracker_.get_count_seed());
    mapping.set_stream_id(repair_sender_ != nullptr ? repair_sender_->get_stream_id()
                                                    : wire::kNoStreamId);
    mapping.set_round_trip_ms(session_.get_round_trip().get_latest() / 1ms);
    mapping.set_is_unanswered(session_.is_silent(protocol::kShortSilence, context_.now));
    protocol::set_payload(message, mapping);
    // A request in another format says nothing about the port that the frames take.
    if (session_.get_last_sent(message.format) == session_.get_last_sent()) {
      reset_heartbeat_countdown();
    }
  }
  if (message.type == MessageType::kMarker && repair_sender_ != nullptr &&
      wire::has_sequence_option(message.format)) {
    auto marker = protocol::parse_payload<paths::Marker>(message);
    marker.set_stream_id(repair_sender_->get_stream_id());
    marker.set_next_number(
        repair_sender_->get_next_number(protocol::make_path_id(message.format, message.lane)));
    protocol::set_payload(message, marker);
  }
  if (message.type == protocol::kPathFenceRequest && repair_sender_ != nullptr) {
    auto fence = protocol::parse_payload<paths::FenceRequest>(message);
    fence.set_stream_id(repair_sender_->get_stream_id());
    protocol::set_payload(message, fence);
  }
  if (message.type == protocol::kPathFenceRequest ||
      message.type == protocol::kMappingFenceRequest) {
    // Each request postpones the barrier's timeout, so those to a crashed peer would never end.
    if (is_unmanaged_ &&
        session_.get_answered_until() < unleased_barrier_.find_last_fence_request()) {
      return;
    }
    unleased_barrier_.on_fence_request(context_.now);
  }
  // A silent peer must not use up the checks of the others.
  if (message.type != MessageType::kMarker && !session_.is_retrying()) {
    context_.budget.on_request_sent(context_.now);
  }
  if (message.type == MessageType::kLeaseRequest || message.type == MessageType::kMarker) {
    transmitter_.add_path_test(address_, message.lane, message.format, message);
  } else {
    transmitter_.add_control_message(address_, message.lane, message.format, message);
  }
}

void Peer::send_message(MessageType type, std::vector<uint8_t> payload, Time request_time,
                        unsigned attempt, std::optional<uint8_t> worker) {
  wire::ControlMessage message = session_.make_routed_request(type, request_time, attempt);
  message.incarnation = context_.config.incarnation;
  message.worker = worker.value_or(context_.config.worker_index);
  message.payload = std::move(payload);
  transmitter_.add_control_message(address_, message.lane, message.format, message);
}

void Peer::send_reply(const wire::ControlMessage& request, std::vector<uint8_t> payload) {
  wire::ControlMessage reply = request;
  reply.type = static_cast<MessageType>(static_cast<uint8_t>(request.type) + 1);
  reply.payload = std::move(payload);
  transmitter_.add_reply(address_, reply);
}

void Peer::send_stage_notices() {
  for (const auto& [worker, reply_path] : inbound_.list_recent_workers(context_.now)) {
    send_stage_notice(worker, reply_path);
  }
}

void Peer::send_stage_notice(uint8_t worker_index, PathId path, wire::Cookie cookie) {
  const wire::Format format = protocol::get_format(path);
  const bool is_linked = wire::has_format(context_.policy.build_formats, format);
  transmitter_.add_control_message(
      address_, protocol::get_port_index(path), is_linked ? format : session_.get_target(),
      {.type = MessageType::kStageNotice, .worker = worker_index, .cookie = cookie});
}

void Peer::on_stage_notice(const wire::ControlMessage& notice) {
  session_.on_stage_notice(context_.now);
  accepts_aliases_ &= !notice.is_unmanaged;
  const bool is_about_fence = notice.cookie.incarnation != 0;
  if (is_about_fence) {
    notice_cookie_ = notice.cookie;
    answer_requested_at_ = context_.now;
  }
  if (session_.is_unleased() || (is_about_fence && may_have_unleased_frames())) {
    // The session asks an unmanaged host nothing. A reply that lists a fence closes
    // `unleased_barrier_`.
    send_request(
        session_.make_routed_request(MessageType::kLeaseRequest, context_.now, notice_count_++));
  }
}

void Peer::on_reply(const wire::ControlMessage& reply) {
  prefetch_protocol_state();
  collect_offloaded_frames();
  lanes_.collect_send_times();
  const Time now = context_.now;
  session_.get_round_trip().detect_local_pause(timer_deadline_, now);
  context_.budget.on_reply(now);
  const auto status = protocol::parse_payload<paths::Status>(reply);
  if (reply.type == MessageType::kLeaseReply) {
    on_lease_reply(reply, status);
  } else if (reply.type == MessageType::kMarkerReply) {
    on_marker_reply(reply, status);
  } else if (reply.type == MessageType::kReceiptReply) {
    size_losses_.on_receipt_reply(reply, now);
  } else if (reply.type == protocol::kPathFenceReply) {
    on_path_fence_reply(reply, status);
  } else if (reply.type == protocol::kMappingFenceReply) {
    // Only the worker that answers this one's other requests sends its cookie and build.
    if (reply.is_granted) {
      session_.on_reply(reply, status.is_overloaded(), context_.now);
    }
    lanes_.on_mapping_fence_reply(reply, status, session_, now);
  } else if (reply.type == MessageType::kStageNotice) {
    on_stage_notice(reply);
  }
  // A probe's reply only adds to its round.
  if (reply.probe_size == 0) {
    schedule_now();
  }
}

void Peer::on_lease_reply(wire::ControlMessage reply, const paths::Status& status) {
  const Time request_time = protocol::get_request_time(reply);
  notice_cookie_.reset();
  notice_count_ = 0;
  session_.on_owner_report(reply.is_unmanaged);
  supports_loss_repair_ = wire::has_capability(reply.capabilities, wire::Capability::kLossRepair);
  accepts_offload_ = wire::has_capability(reply.capabilities, wire::Capability::kOffloadedPackets);
  if (!supports_loss_repair_) {
    repair_sender_.reset();
  }
  accepts_aliases_ = !reply.is_unmanaged;
  // The session takes this field as permission to send without a lease.
  reply.is_unmanaged =
      reply.is_unmanaged && unleased_barrier_.proves_no_fence(status, request_time);
  if (!reply.is_unmanaged) {
    on_agent_message(reply);
  }
  unleased_barrier_.on_lease_reply(status, request_time, context_.now);
  session_.on_reply(reply, status.is_overloaded(), context_.now);
  session_.on_lease_reply(reply, context_.now);
  lanes_.on_lease_reply(reply, status, session_, context_.now);
  bool is_conclusive = !status.is_overloaded();
  if (request_time >= session_.get_newest_lease_reply()) {
    if (repair_sender_ != nullptr) {
      repair_sender_->on_lease_reply(status, request_time);
    }
    const DeliveryTracker::LeaseVerdict verdict =
        tracker_.on_lease_reply(status, reply.cookie, request_time, context_.now);
    is_conclusive &= verdict.undecided_paths == 0;
    // Numbered frames can wait behind a gap while later ones are counted.
    protocol::visit_paths(repair_sender_ == nullptr ? verdict.drained_paths : 0, [&](PathId path) {
      lanes_.edit_path(path).on_frames_acknowledged(session_);
    });
    protocol::visit_paths(status.is_overloaded() ? 0 : verdict.incomplete_paths, [&](PathId path) {
      lanes_.edit_path(path).on_last_frame_mismatch(request_time, session_, context_.now);
    });
  }
  large_frames_.on_lease_reply(request_time, context_.now);
  // A reply also ends the retransmissions that were to check later frames.
  protocol::advance_time(checked_until_, is_conclusive ? request_time : protocol::kDistantPast);
  if (path_check_at_ == kNever && checked_until_ < session_.get_last_sent()) {
    schedule_path_check();
  }
}

void Peer::on_marker_reply(const wire::ControlMessage& reply, const paths::Status& status) {
  session_.on_reply(reply, status.is_overloaded(), context_.now);
  const PathId path = protocol::make_path_id(reply.format, reply.lane);
  const bool is_fenced = protocol::has_path(status.fenced_paths(), path);
  protocol::MarkerVerdict verdict;
  // The kernel of an unmanaged host delivers frames that its overlayd does not see.
  if (status.last_frames_size() == 1 && status.last_frames(0).path() == path &&
      !reply.is_unmanaged && !is_fenced) {
    verdict = tracker_.on_marker_report(status.last_frames(0), reply.cookie,
                                        protocol::get_request_time(reply), context_.now);
  }
  lanes_.edit_path(path).on_marker_reply(reply, is_fenced, session_, context_.get_link_mtu(),
                                         context_.now, verdict);
}

void Peer::on_uplink_error(const UplinkError& error,
                           const std::optional<wire::ControlMessage>& request,
                           wire::Bytes quoted_frame) {
  if (error.kind == UplinkError::Kind::kPortUnreachable) {
    session_.on_port_closed(error.format);
    // The peer is restarting. A frame that reached its next process would make this loss final.
    const std::optional<Time> sent_at =
        tracker_.find_send_time(protocol::make_path_id(error.format, error.lane), quoted_frame);
    if (sent_at && session_.revoke_grants(error.format, *sent_at)) {
      session_.request_lease(error.format);
      schedule_now();
    }
  }
  if (error.kind == UplinkError::Kind::kTooBig) {
    if (large_frames_.on_too_big_hint(protocol::make_path_id(error.format, error.lane),
                                      context_.now)) {
      schedule_now();
    }
  } else if (request && (request->type == MessageType::kLeaseRequest || session_.is_unleased())) {
    session_.on_port_unreachable(*request, context_.now);
    unleased_barrier_.on_probe_reply(protocol::get_request_time(*request), context_.now);
    schedule_now();
  } else if (session_.request_heartbeat(error.format, context_.now)) {
    schedule_now();
  }
}

}  // namespace overlay::datapath
