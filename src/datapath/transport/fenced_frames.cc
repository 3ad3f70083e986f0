#include "datapath/transport/fenced_frames.h"

#include "wire/frame_digest.h"

namespace overlay::datapath {
namespace {

using namespace std::chrono_literals;
using protocol::Time;

/// Beyond this, a sender's frames are discarded, and it repeats them.
constexpr size_t kMaxHeldBytes = 1 << 20;
constexpr protocol::Duration kNoticeInterval = 40ms;

uint8_t get_worker_index(uint16_t source_port) {
  return (source_port - wire::kFirstLanePort) / wire::kLaneCount;
}

}  // namespace

FencedFrames::FencedFrames(Context& context, Uplink& uplink, Tables& tables,
                           protocol::Responder& responder,
                           std::function<void(const InboundPacket&)> receive_packet)
    : context_(context),
      uplink_(uplink),
      tables_(tables),
      responder_(responder),
      receive_packet_(std::move(receive_packet)) {
  schedule_recorded_expiries();
}

void FencedFrames::schedule_expiry(Time expiry) {
  // The rounding bounds the size of the set.
  expiries_.insert(std::chrono::ceil<std::chrono::milliseconds>(expiry));
}

void FencedFrames::schedule_recorded_expiries() {
  for (const Time expiry : protocol::InboundPaths::list_expiries(*context_.config.runtime_record)) {
    schedule_expiry(expiry);
  }
}

bool FencedFrames::do_fences_expire(const Peer& peer) const {
  return context_.is_unmanaged || peer.is_unmanaged();
}

bool FencedFrames::admit_frame(Peer& peer, const InboundPacket& packet,
                               const wire::TunnelHeader& header) {
  const uint8_t worker = get_worker_index(packet.source_port);
  protocol::InboundPaths& paths = peer.get_inbound().get_worker(worker, context_.now).paths;
  const bool is_expired = paths.has_expired_fences(context_.uplink_read_until);
  if (is_expired && do_fences_expire(peer) && !held_packets_.contains({packet.source, worker})) {
    paths.expire_fences(context_.uplink_read_until);
    return true;
  }
  paths.on_fenced_frame(
      protocol::make_path_id(packet.format, packet.source_port % wire::kLaneCount),
      wire::get_fingerprint(header.frame));
  if (!is_expired || packet.format != wire::kOldFormat ||
      held_bytes_ + packet.payload.size() > kMaxHeldBytes) {
    discard_held_frames(peer, worker);
    discard_frame(peer, packet.source_port);
    return false;
  }
  if (!held_packets_.contains({packet.source, worker})) {
    send_notices(peer, worker, packet.source_port % wire::kLaneCount);
  }
  state::FencedPacket held;
  held.set_payload(packet.payload.data(), packet.payload.size());
  held.set_source(packet.source);
  held.set_source_port(packet.source_port);
  held.set_ecn(packet.ecn);
  held.set_vni(header.vni);
  held.set_held_at(protocol::write_time(context_.now));
  hold_packet(std::move(held));
  return false;
}

void FencedFrames::hold_packet(state::FencedPacket packet) {
  held_bytes_ += packet.payload().size();
  const Sender sender = {packet.source(), get_worker_index(packet.source_port())};
  held_packets_[sender].push_back(std::move(packet));
  poll_at_ = std::min(poll_at_, context_.now + kNoticeInterval);
}

std::vector<state::FencedPacket> FencedFrames::take_packets(Sender sender) {
  auto node = held_packets_.extract(sender);
  if (node.empty()) {
    return {};
  }
  for (const state::FencedPacket& packet : node.mapped()) {
    held_bytes_ -= packet.payload().size();
  }
  return std::move(node.mapped());
}

void FencedFrames::release_frames(Peer& peer, uint8_t worker) {
  peer.get_inbound().expire_fences(worker, context_.uplink_read_until);
  for (const state::FencedPacket& packet : take_packets({peer.get_address(), worker})) {
    receive_packet_({.payload = {reinterpret_cast<const uint8_t*>(packet.payload().data()),
                                 packet.payload().size()},
                     .source = packet.source(),
                     .source_port = static_cast<uint16_t>(packet.source_port()),
                     .format = wire::kOldFormat,
                     .ecn = static_cast<uint8_t>(packet.ecn())});
  }
}

void FencedFrames::discard_held_frames(Peer& peer, uint8_t worker) {
  for (const state::FencedPacket& packet : take_packets({peer.get_address(), worker})) {
    discard_frame(peer, packet.source_port());
  }
}

void FencedFrames::discard_frame(Peer& peer, uint16_t source_port) {
  const Time now = context_.now;
  ++context_.counters[kDropFenced];
  protocol::InboundWorker& worker =
      peer.get_inbound().get_worker(get_worker_index(source_port), now);
  // The frame may then have no lease, and its sender needs the fence in order to repeat it.
  const bool is_past_expiry = now >= worker.paths.get_expiry();
  if (!do_fences_expire(peer) || is_past_expiry) {
    worker.paths.extend_fences(now);
  }
  worker.paths.on_discard(now);
  schedule_expiry(worker.paths.get_expiry_after_restart());
  // A sender without a lease asks for no report, and so does not know of the fence.
  if (is_past_expiry ||
      now - std::max(std::ranges::max(worker.last_request_time), worker.notified_at) >=
          kNoticeInterval) {
    worker.notified_at = now;
    send_notices(peer, get_worker_index(source_port), source_port % wire::kLaneCount);
  }
}

void FencedFrames::send_notices(Peer& peer, uint8_t worker, uint8_t port_index) {
  for (const wire::Format format : wire::kFormats) {
    peer.send_stage_notice(worker, protocol::make_path_id(format, port_index),
                           responder_.make_cookie(context_.now));
  }
}

void FencedFrames::on_marker(Peer& peer, const wire::ControlMessage& marker) {
  if (protocol::has_path(
          peer.get_inbound().get_worker(marker.worker, context_.now).paths.get_fenced_paths(),
          protocol::make_path_id(marker.format, marker.lane))) {
    discard_held_frames(peer, marker.worker);
  }
}

void FencedFrames::on_fence_request(Peer& peer, const wire::ControlMessage& request) {
  const Time now = context_.now;
  for (uint8_t worker = 0; worker < wire::kMaxWorkerCount; ++worker) {
    if (worker == request.worker || request.type == protocol::kMappingFenceRequest) {
      discard_held_frames(peer, worker);
    }
  }
  // These are the two terms of InboundPaths::get_expiry().
  schedule_expiry(now + protocol::kFenceDuration);
  schedule_expiry(std::clamp(Time(protocol::Duration(request.cookie.time_ns)),
                             now - protocol::kLeaseDuration, now) +
                  protocol::add_drift_margin(protocol::kLeaseDuration));
}

bool FencedFrames::admit_lease_request(Peer& peer, const wire::ControlMessage& request) {
  if (!peer.get_inbound()
           .get_worker(request.worker, context_.now)
           .paths.has_expired_fences(context_.uplink_read_until)) {
    return true;
  }
  if (!do_fences_expire(peer)) {
    if (!protocol::parse_payload<paths::SenderMapping>(request).is_receiver_unmanaged()) {
      discard_held_frames(peer, request.worker);
      return true;
    }
    if (!responder_.is_fresh(request.cookie, context_.now)) {
      send_notices(peer, request.worker, request.reply_lane);
      return false;
    }
  }
  release_frames(peer, request.worker);
  return true;
}

void FencedFrames::follow_tables() {
  for (auto entry = held_packets_.begin(); entry != held_packets_.end();) {
    const Sender sender = entry++->first;
    Peer* peer = tables_.find_peer(sender.first);
    for (state::FencedPacket& packet : take_packets(sender)) {
      if (peer == nullptr ||
          context_.sent_packets.is_forgotten(packet.vni(), protocol::read_time(packet.held_at()))) {
        ++context_.counters[kDropUnknownSource];
      } else {
        hold_packet(std::move(packet));
      }
    }
    if (peer != nullptr && do_fences_expire(*peer)) {
      release_frames(*peer, sender.second);
    }
  }
}

void FencedFrames::poll_senders() {
  follow_tables();
  ++poll_count_;
  for (auto entry = held_packets_.begin(); entry != held_packets_.end();) {
    const auto [address, worker] = entry->first;
    const Time held_at = protocol::read_time(entry++->second.front().held_at());
    Peer& peer = *tables_.find_peer(address);
    if (context_.now - held_at >= kMaxHoldTime) {
      discard_held_frames(peer, worker);
    } else {
      send_notices(peer, worker, poll_count_ % wire::kLaneCount);
    }
  }
  poll_at_ = held_packets_.empty() ? protocol::kNever : context_.now + kNoticeInterval;
}

void FencedFrames::run_timers() {
  const Time now = context_.now;
  if (!backlog_mark_ && !expiries_.empty() && *expiries_.begin() <= now) {
    expiries_.erase(expiries_.begin(), expiries_.upper_bound(now));
    backlog_mark_ = {.time = now, .backlog_token = uplink_.mark_backlog()};
  }
  if (backlog_mark_ && uplink_.is_backlog_read(backlog_mark_->backlog_token)) {
    context_.uplink_read_until = backlog_mark_->time;
    backlog_mark_.reset();
  }
  if (now >= poll_at_) {
    poll_senders();
  }
}

Time FencedFrames::get_deadline() const {
  if (backlog_mark_) {
    return uplink_.is_waiting_for_workers(backlog_mark_->backlog_token) ? poll_at_ : context_.now;
  }
  return expiries_.empty() ? poll_at_ : std::min(poll_at_, *expiries_.begin());
}

void FencedFrames::save(state::Engine& saved) const {
  state::FencedFrames& saved_frames = *saved.mutable_fenced_frames();
  saved_frames.set_uplink_read_until(protocol::write_time(context_.uplink_read_until));
  for (const Time expiry : expiries_) {
    saved_frames.add_expiries(protocol::write_time(expiry));
  }
  if (backlog_mark_) {
    saved_frames.add_expiries(protocol::write_time(backlog_mark_->time));
  }
  for (const auto& [sender, packets] : held_packets_) {
    saved_frames.mutable_packets()->Add(packets.begin(), packets.end());
  }
}

void FencedFrames::restore(const state::Engine& saved) {
  schedule_recorded_expiries();
  if (!saved.has_fenced_frames()) {
    return;
  }
  context_.uplink_read_until = protocol::read_time(saved.fenced_frames().uplink_read_until());
  for (const int64_t expiry : saved.fenced_frames().expiries()) {
    schedule_expiry(std::min(protocol::read_time(expiry), context_.now + kMaxHoldTime));
  }
  for (const state::FencedPacket& packet : saved.fenced_frames().packets()) {
    protocol::check_state(wire::is_lane_port(packet.source_port()), "fenced packet");
    hold_packet(packet);
  }
}

}  // namespace overlay::datapath
