#include "datapath/transport/fence_handler.h"

namespace overlay::datapath {
namespace {

/// Requests beyond this are ignored, and their senders repeat them.
constexpr size_t kMaxRequestCount = 8192;
constexpr protocol::Duration kRevocationCheckInterval = std::chrono::milliseconds(1);

}  // namespace

FenceHandler::FenceHandler(Context& context, Transmitter& transmitter, Uplink& uplink,
                           Tables& tables, protocol::Responder& responder,
                           FencedFrames& fenced_frames, RepairReceiver& repair_receiver,
                           EngineObserver& observer)
    : context_(context),
      transmitter_(transmitter),
      uplink_(uplink),
      tables_(tables),
      responder_(responder),
      fenced_frames_(fenced_frames),
      repair_receiver_(repair_receiver),
      observer_(observer) {}

bool FenceHandler::is_receiver_of(wire::Ipv4Address source, uint32_t worker) const {
  return context_.config.worker_index ==
         wire::select_receive_worker(source, wire::kFirstLanePort + worker * wire::kLaneCount,
                                     context_.config.worker_count);
}

void FenceHandler::on_message(Peer& peer, const InboundPacket& packet,
                              const wire::ControlMessage& message) {
  if (wire::is_reply(message.type)) {
    if (wire::is_known_format(message.format)) {
      peer.on_reply(message);
    }
    return;
  }
  // The source port selects the worker that checks the cookie.
  if (packet.source_port !=
      wire::kFirstLanePort + message.worker * wire::kLaneCount + message.lane) {
    ++context_.counters[kDropControlInvalid];
    return;
  }
  if (is_receiver_of(packet.source, message.worker)) {
    protocol::Responder::on_request(peer.get_inbound(), message, packet.format, context_.now);
    if (message.type == protocol::kMappingFenceRequest) {
      if (!responder_.is_fresh(message.cookie, context_.now)) {
        return;
      }
      for (uint32_t worker = 0; worker < context_.config.worker_count; ++worker) {
        if (worker != context_.config.worker_index) {
          observer_.on_redirect(worker, packet);
        }
      }
    }
  }
  if (requests_.size() + revoking_requests_.size() < kMaxRequestCount) {
    requests_.push_back({packet.source, message, uplink_.mark_backlog()});
  }
}

protocol::Time FenceHandler::get_deadline() const {
  return !requests_.empty() && !uplink_.is_waiting_for_workers(requests_.front().backlog_token)
             ? context_.now
             : revocation_check_at_;
}

void FenceHandler::visit_offloaded_paths(Peer& peer, const wire::ControlMessage& request,
                                         const std::function<void(OffloadedPaths&)>& visit) {
  for (uint8_t worker = 0; worker < wire::kMaxWorkerCount && context_.receive_offload != nullptr;
       ++worker) {
    if (request.type == protocol::kMappingFenceRequest ? is_receiver_of(peer.get_address(), worker)
                                                       : worker == request.worker) {
      OffloadedPaths paths(context_.receive_offload, peer.get_inbound(), worker, context_.now);
      visit(paths);
    }
  }
}

bool FenceHandler::withhold_paths(Peer& peer, const wire::ControlMessage& request) {
  bool is_complete = true;
  visit_offloaded_paths(peer, request, [&](OffloadedPaths& paths) {
    is_complete &=
        paths.withhold_paths(request.type == protocol::kMappingFenceRequest
                                 ? protocol::kAllPaths
                                 : protocol::parse_payload<paths::FenceRequest>(request).paths());
  });
  return is_complete;
}

void FenceHandler::answer_requests() {
  if (requests_.empty() && context_.now < revocation_check_at_) {
    return;
  }
  for (; !requests_.empty() && uplink_.is_backlog_read(requests_.front().backlog_token);
       requests_.pop_front()) {
    revoking_requests_.push_back(std::move(requests_.front()));
  }
  std::deque<Request> answered_requests;
  for (Request& request : std::exchange(revoking_requests_, {})) {
    Peer* peer = tables_.find_peer(request.source);
    if (peer != nullptr && withhold_paths(*peer, request.message)) {
      answer_request(*peer, request.message);
      answered_requests.push_back(std::move(request));
    } else if (peer != nullptr) {
      revoking_requests_.push_back(std::move(request));
    }
  }
  for (const Request& request : answered_requests) {
    // A new grant would begin the wait of another request again.
    if (std::ranges::none_of(revoking_requests_, [&](const Request& other) {
          return other.source == request.source && other.message.worker == request.message.worker;
        })) {
      visit_offloaded_paths(*tables_.find_peer(request.source), request.message,
                            [&](OffloadedPaths& paths) { paths.release_paths(responder_); });
    }
  }
  revocation_check_at_ =
      revoking_requests_.empty() ? protocol::kNever : context_.now + kRevocationCheckInterval;
}

void FenceHandler::answer_request(Peer& peer, const wire::ControlMessage& request) {
  visit_offloaded_paths(peer, request, &OffloadedPaths::collect_deliveries);
  // The sender may lack copies of frames that have already arrived.
  if (request.type == protocol::kMappingFenceRequest) {
    repair_receiver_.abandon_gaps(peer.get_address());
    fenced_frames_.on_fence_request(peer, request);
    fence_earlier_mappings(peer, request);
  } else {
    const protocol::PathSet holding_paths = repair_receiver_.abandon_orphaned_gaps(
        peer.get_address(), request.worker, protocol::parse_payload<paths::FenceRequest>(request));
    fenced_frames_.on_fence_request(peer, request);
    fence_paths(peer, request, holding_paths);
  }
}

void FenceHandler::fence_paths(Peer& peer, wire::ControlMessage request,
                               protocol::PathSet refused_paths) {
  const protocol::Time now = context_.now;
  auto payload = protocol::parse_payload<paths::FenceRequest>(request);
  if (!context_.is_unmanaged && payload.reported_paths() != 0) {
    // The sender will repeat frames that may still be in flight.
    peer.get_inbound().get_worker(request.worker, now).paths.extend_fences(now);
  }
  const bool may_kernel_receive =
      context_.config.shares_kernel_port && now >= context_.kernel_may_receive_at;
  if (may_kernel_receive || now < context_.kernel_received_until + protocol::kFenceDuration) {
    // If the kernel may have delivered a path's last frame, the sender cannot tell which frames to
    // repeat. The fence is refused until it can no longer discard any of those.
    protocol::PathSet kernel_paths = protocol::get_format_paths(wire::kOldFormat);
    if (!may_kernel_receive) {
      kernel_paths &=
          ~peer.get_inbound().get_worker(request.worker, now).paths.get_identified_paths();
    }
    refused_paths |= kernel_paths & ~payload.expired_paths();
  }
  payload.set_reported_paths(payload.reported_paths() | refused_paths);
  protocol::set_payload(request, payload);
  wire::ControlMessage reply = responder_.answer_path_fence(peer.get_inbound(), request, now);
  if (may_kernel_receive) {
    // The kernel delivers frames that overlayd never sees, and the sender must not repeat those.
    auto status = protocol::parse_payload<paths::Status>(reply);
    peer.get_inbound()
        .get_worker(request.worker, now)
        .paths.hide_last_frames(payload, responder_.get_issue_time(request.cookie, now), status);
    protocol::set_payload(reply, status);
  }
  transmitter_.add_reply(peer.get_address(), reply);
}

void FenceHandler::fence_earlier_mappings(Peer& peer, const wire::ControlMessage& request) {
  const auto mapping = protocol::parse_payload<paths::SenderMapping>(request);
  // The worker that issued the cookie has validated it, and all workers share one clock.
  const protocol::Time issued_at{protocol::Duration(request.cookie.time_ns)};
  protocol::InboundPeer& inbound = peer.get_inbound();
  paths::Status status;
  for (uint8_t worker = 0; worker < wire::kMaxWorkerCount; ++worker) {
    if (!is_receiver_of(peer.get_address(), worker)) {
      continue;
    }
    if (inbound.fence_earlier_mappings(worker, mapping, issued_at, context_.now)) {
      status.set_settled_workers(status.settled_workers() | 1U << worker);
    } else {
      status.set_is_mapping_fence_refused(true);
    }
  }
  wire::ControlMessage reply = request;
  reply.type = protocol::kMappingFenceReply;
  reply.is_granted = false;
  if (is_receiver_of(peer.get_address(), request.worker)) {
    reply = responder_.make_reply(inbound, request, context_.now, status);
    reply.is_granted = true;
  } else {
    protocol::set_payload(reply, status);
  }
  transmitter_.add_reply(peer.get_address(), reply);
}

}  // namespace overlay::datapath
