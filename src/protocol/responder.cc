#include "protocol/responder.h"

#include <algorithm>

namespace overlay::protocol {
namespace {

using wire::ControlMessage;
using wire::Format;
using wire::kFormats;

Duration get_close_delay() {
  return is_enabled(Safeguard::kCloseDelay) ? kFormatCloseDelay : Duration{};
}

}  // namespace

void InboundPeer::save(state::Peer& saved) const {
  saved.set_has_vxlan_exception(has_vxlan_exception);
  for (const InboundLanes& lanes : workers) {
    state::Inbound& inbound = *saved.add_inbound();
    inbound.set_fenced_formats(lanes.fenced_formats);
    lanes.receipts.save(inbound);
    for (Format format : kFormats) {
      inbound.add_last_heard(write_time(lanes.last_heard[format]));
      inbound.add_fenced_until(write_time(lanes.fenced_until[format]));
    }
  }
}

void InboundPeer::restore(const state::Peer& saved) {
  has_vxlan_exception = saved.has_vxlan_exception();
  workers.clear();
  for (const state::Inbound& inbound : saved.inbound()) {
    check_state(workers.size() < wire::kMaxWorkerCount &&
                    inbound.last_heard_size() == wire::kFormatCount &&
                    inbound.fenced_until_size() == wire::kFormatCount,
                "inbound record");
    InboundLanes& lanes = workers.emplace_back();
    lanes.fenced_formats = inbound.fenced_formats();
    has_fenced |= lanes.fenced_formats != 0;
    lanes.receipts.restore(inbound);
    std::ranges::transform(inbound.last_heard(), lanes.last_heard.begin(), read_time);
    std::ranges::transform(inbound.fenced_until(), lanes.fenced_until.begin(), read_time);
  }
}

Responder::Responder(wire::FormatSet build_formats, uint64_t incarnation, Time now)
    : open_formats_(build_formats),
      offered_formats_(build_formats),
      build_formats_(build_formats),
      incarnation_(incarnation),
      started_at_(now) {
  last_granted_.fill(now);
}

bool Responder::set_assignment(const schema::Assignment& assignment) {
  const wire::FormatSet previous_formats = offered_formats_;
  const wire::FormatSet accepted = kStageInfo[assignment.stage()].accepted_formats & build_formats_;
  offered_formats_ = accepted != 0 ? accepted : build_formats_;
  open_formats_ |= offered_formats_;
  allows_exception_ = assignment.stage() == schema::STAGE_CONTRACTED && !assignment.finalized() &&
                      wire::has_format(build_formats_, wire::kVxlan);
  return offered_formats_ != previous_formats;
}

wire::FormatSet Responder::get_open_formats() const {
  return open_formats_ | (allows_exception_ || is_exception_open_ ? wire::to_set(wire::kVxlan) : 0);
}

Time Responder::get_close_time() const {
  Time close_time =
      is_exception_open_ && !allows_exception_ ? last_exception_ + get_close_delay() : kNever;
  for (Format format : kFormats) {
    if (wire::has_format(open_formats_ & ~offered_formats_, format)) {
      close_time = std::min(close_time, last_granted_[format] + get_close_delay());
    }
  }
  return close_time;
}

void Responder::close_formats(Time time) {
  if (!allows_exception_ && time >= last_exception_ + get_close_delay()) {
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
  peer.get_worker(request.worker, now).last_heard[via] = now;
}

bool Responder::is_exception_offered(const ControlMessage& request) const {
  return allows_exception_ && request.offered_formats == wire::to_set(wire::kVxlan);
}

bool Responder::is_fresh(const wire::Cookie& cookie, Time now, Time earliest) const {
  const Time issued_at{Duration(cookie.time_ns)};
  return cookie.incarnation == incarnation_ && issued_at <= now &&
         issued_at >= std::max(earliest, now - kFormatCloseDelay);
}

ControlMessage Responder::make_reply(InboundPeer& peer, const ControlMessage& request,
                                     Time now) const {
  ControlMessage reply = request;
  reply.type = static_cast<wire::MessageType>(static_cast<uint8_t>(request.type) + 1);
  reply.payload.clear();
  reply.is_granted = request.type == wire::MessageType::kMarker;
  reply.build_formats = build_formats_;
  reply.offered_formats =
      offered_formats_ | (is_exception_offered(request) ? wire::to_set(wire::kVxlan) : 0);
  reply.open_formats = 0;
  for (Format format : kFormats) {
    reply.open_formats |= accepts(peer, format) ? wire::to_set(format) : 0;
  }
  reply.max_tag_count = wire::kMaxTagCount;
  reply.cookie = {.incarnation = incarnation_, .time_ns = write_time(now)};
  ReceiptLog& receipts = peer.get_worker(request.worker, now).receipts;
  reply.lane_digests = receipts.get_digests();
  if (request.type == wire::MessageType::kReceiptRequest) {
    receipts.fill_reply(reply);
    reply.uptime_ns = (now - started_at_).count();
  }
  receipts.expire(now);
  return reply;
}

ControlMessage Responder::answer_lease(InboundPeer& peer, const ControlMessage& request,
                                       Time arrived_at, Time now) {
  const Format format = request.format;
  InboundLanes& lanes = peer.get_worker(request.worker, now);
  if (wire::has_format(lanes.fenced_formats, format) && arrived_at >= lanes.fenced_until[format]) {
    lanes.fenced_formats &= ~wire::to_set(format);
  }
  bool is_granted = false;
  if (wire::has_format(lanes.fenced_formats, format)) {
    // Stragglers may still arrive, and new frames could not be told from them.
  } else if (wire::has_format(offered_formats_, format)) {
    is_granted = true;
    last_granted_[format] = now;
  } else if (format == wire::kVxlan && is_exception_offered(request) &&
             is_fresh(request.cookie, now)) {
    is_granted = is_exception_open_ = peer.has_vxlan_exception = true;
    last_exception_ = now;
  }
  ControlMessage reply = make_reply(peer, request, now);
  reply.is_granted = is_granted;
  return reply;
}

ControlMessage Responder::answer_fence(InboundPeer& peer, const ControlMessage& request,
                                       Time now) const {
  InboundLanes& lanes = peer.get_worker(request.worker, now);
  ControlMessage reply = make_reply(peer, request, now);
  // Any request heard in the format since the cookie was issued shows that it still works, or that
  // this message is older than a lease.
  reply.is_granted = is_fresh(request.cookie, now, lanes.last_heard[request.format]);
  if (reply.is_granted && !wire::has_format(lanes.fenced_formats, request.format)) {
    lanes.fenced_formats |= wire::to_set(request.format);
    peer.has_fenced = true;
    lanes.fenced_until[request.format] = now + kFenceDuration;
  }
  return reply;
}

void Responder::save(state::Responder& saved) const {
  saved.set_open_formats(open_formats_);
  for (Time time : last_granted_) {
    saved.add_last_granted(write_time(time));
  }
  saved.set_last_exception(write_time(last_exception_));
  saved.set_is_exception_open(is_exception_open_);
}

void Responder::restore(const state::Responder& saved, uint64_t incarnation) {
  check_state(saved.last_granted_size() == wire::kFormatCount, "grant count");
  incarnation_ = incarnation;
  open_formats_ = (saved.open_formats() & build_formats_) | offered_formats_;
  std::ranges::transform(saved.last_granted(), last_granted_.begin(), read_time);
  last_exception_ = read_time(saved.last_exception());
  is_exception_open_ = saved.is_exception_open();
}

}  // namespace overlay::protocol
