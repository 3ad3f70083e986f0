#include "protocol/leases/responder.h"

#include <algorithm>

#include "protocol/leases/request_sink.h"

namespace overlay::protocol {
namespace {

using wire::ControlMessage;
using wire::Format;
using wire::kFormats;

/// Outlasts the detection of a dead path.
constexpr Duration kOverloadDuration = std::chrono::milliseconds(200);

Duration get_close_delay() {
  return is_enabled(Safeguard::kCloseDelay) ? kFormatCloseDelay : Duration{};
}

}  // namespace

Responder::Responder(wire::FormatSet build_formats, uint64_t incarnation, Time now)
    : open_formats_(build_formats),
      offered_formats_(build_formats),
      build_formats_(build_formats),
      incarnation_(incarnation),
      first_started_at_(now) {
  last_granted_.fill(now);
}

bool Responder::set_assignment(const schema::Assignment& assignment) {
  const wire::FormatSet previous_formats = offered_formats_;
  const wire::FormatSet accepted = kStageInfo[assignment.stage()].accepted_formats & build_formats_;
  offered_formats_ = accepted != 0 ? accepted : build_formats_;
  open_formats_ |= offered_formats_;
  exception_formats_ = get_fallback_formats(assignment) & build_formats_ & ~offered_formats_;
  return offered_formats_ != previous_formats;
}

wire::FormatSet Responder::get_open_formats() const {
  return open_formats_ | (exception_formats_ & wire::to_set(wire::kOldFormat)) |
         (is_exception_open_ ? build_formats_ : 0);
}

Time Responder::get_close_time() const {
  Time close_time =
      is_exception_open_ && exception_formats_ == 0 ? last_exception_ + get_close_delay() : kNever;
  for (Format format : kFormats) {
    if (wire::has_format(open_formats_ & ~offered_formats_, format)) {
      close_time = std::min(close_time, last_granted_[format] + get_close_delay());
    }
  }
  return close_time;
}

void Responder::close_formats(Time time) {
  if (exception_formats_ == 0 && time >= last_exception_ + get_close_delay()) {
    is_exception_open_ = false;
  }
  for (Format format : kFormats) {
    if (!wire::has_format(offered_formats_, format) &&
        time >= last_granted_[format] + get_close_delay()) {
      open_formats_ &= ~wire::to_set(format);
    }
  }
}

void Responder::on_request(InboundPeer& peer, const ControlMessage& request, Format via, Time now) {
  InboundWorker& worker = peer.get_worker(request.worker, now);
  worker.last_request_time[via] = now;
  worker.reply_path = make_path_id(request.reply_format, request.reply_lane);
  const bool needed_hashes = worker.paths.needs_hashes();
  worker.paths.on_request(request, now);
  if (needed_hashes != worker.paths.needs_hashes() && worker.paths.get_used_paths() != 0) {
    worker.invalidate_receipts(now);
  }
}

bool Responder::is_exception_offered(const ControlMessage& request) const {
  return exception_formats_ != 0 && request.offered_formats == exception_formats_;
}

Time Responder::get_issue_time(const wire::Cookie& cookie, Time now) const {
  const Time issued_at{Duration(cookie.time_ns)};
  return cookie.incarnation == incarnation_ && issued_at <= now ? issued_at : kDistantPast;
}

bool Responder::is_fresh(const wire::Cookie& cookie, Time now) const {
  return get_issue_time(cookie, now) >= now - kFormatCloseDelay;
}

ControlMessage Responder::make_reply(InboundPeer& peer, const ControlMessage& request, Time now,
                                     paths::Status status) const {
  ControlMessage reply = request;
  reply.type = static_cast<wire::MessageType>(static_cast<uint8_t>(request.type) + 1);
  reply.payload.clear();
  reply.is_granted = request.type == wire::MessageType::kMarker;
  reply.build_formats = build_formats_;
  reply.offered_formats =
      offered_formats_ | (is_exception_offered(request) ? exception_formats_ : 0);
  reply.open_formats = 0;
  for (Format format : kFormats) {
    reply.open_formats |= accepts(peer, format) ? wire::to_set(format) : 0;
  }
  reply.max_tag_count = wire::kMaxTagCount;
  reply.cookie = make_cookie(now);
  InboundWorker& worker = peer.get_worker(request.worker, now);
  reply.lane_digests = worker.large_frame_hashes.get_digests();
  reply.uptime_ns = (now - first_started_at_).count();
  if (request.type != wire::MessageType::kReceiptRequest) {
    status.set_fenced_paths(worker.paths.get_fenced_paths());
    status.set_is_overloaded(now - overloaded_at_ < kOverloadDuration);
    set_payload(reply, status);
  } else if (worker.paths.needs_hashes()) {
    reply.lane = request.payload.empty() ? request.lane : request.payload[0] % wire::kLaneCount;
    worker.large_frame_hashes.fill_reply(reply);
  } else {
    set_payload(reply, worker.receipts.read_page(parse_payload<paths::ReceiptQuery>(request), now));
  }
  worker.receipts.expire_receipts(now);
  worker.large_frame_hashes.expire(now);
  return reply;
}

ControlMessage Responder::answer_marker(InboundPeer& peer, const ControlMessage& request,
                                        Time now) const {
  InboundPaths& inbound = peer.get_worker(request.worker, now).paths;
  inbound.on_marker(request, get_issue_time(request.cookie, now), now);
  paths::Status status;
  const PathId path = make_path_id(request.format, request.lane);
  const auto idle_time =
      std::chrono::duration_cast<std::chrono::microseconds>(inbound.get_idle_time(path, now));
  inbound.add_last_frame(path, status).set_idle_us(idle_time.count());
  return make_reply(peer, request, now, std::move(status));
}

ControlMessage Responder::answer_lease(InboundPeer& peer, const ControlMessage& request, Time now,
                                       uint64_t revision, bool is_unmanaged) {
  const Format format = request.format;
  InboundPaths& inbound = peer.get_worker(request.worker, now).paths;
  bool is_granted = false;
  if (wire::has_format(offered_formats_, format)) {
    is_granted = true;
    last_granted_[format] = now;
  } else if (wire::has_format(exception_formats_, format) && is_exception_offered(request) &&
             is_fresh(request.cookie, now)) {
    is_granted = is_exception_open_ = true;
    peer.grant_exception();
    last_exception_ = now;
  }
  const auto mapping = parse_payload<paths::SenderMapping>(request);
  inbound.on_lease_request(mapping, now);
  paths::Status status;
  inbound.add_last_deliveries(status, now);
  status.set_has_earlier_mapping(mapping.is_unsettled() && peer.has_earlier_mapping(mapping, now));
  status.set_managed_revision(mapping.is_receiver_unmanaged() && !is_unmanaged ? revision : 0);
  status.set_unmanaged_revision(is_unmanaged ? revision : 0);
  ControlMessage reply = make_reply(peer, request, now, std::move(status));
  reply.is_granted = is_granted;
  return reply;
}

ControlMessage Responder::answer_path_fence(InboundPeer& peer, const ControlMessage& request,
                                            Time now) const {
  paths::Status status;
  peer.edit_fences(request.worker, now)
      .fence_silent_paths(parse_payload<paths::FenceRequest>(request), get_request_time(request),
                          get_issue_time(request.cookie, now), now, status);
  return make_reply(peer, request, now, std::move(status));
}

void Responder::save(state::Responder& saved) const {
  saved.set_open_formats(open_formats_);
  for (Time time : last_granted_) {
    saved.add_last_granted(write_time(time));
  }
  saved.set_last_exception(write_time(last_exception_));
  saved.set_is_exception_open(is_exception_open_);
  saved.set_first_started_at(write_time(first_started_at_));
}

void Responder::restore(const state::Responder& saved, uint64_t incarnation) {
  incarnation_ = incarnation;
  open_formats_ = (saved.open_formats() & build_formats_) | offered_formats_;
  read_format_times(saved.last_granted(), last_granted_);
  last_exception_ = read_time(saved.last_exception());
  is_exception_open_ = saved.is_exception_open();
  first_started_at_ = read_time(saved.first_started_at());
}

}  // namespace overlay::protocol
