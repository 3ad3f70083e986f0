// Peer's lanes on which a classifier sends.
#include "datapath/peer.h"
#include "datapath/tables.h"

namespace overlay::datapath {
namespace {

using namespace std::chrono_literals;
using protocol::Duration;
using protocol::LaneSet;
using protocol::Time;

/// Frames without a record are noticed after this long.
constexpr Duration kOffloadPollInterval = 200ms;
/// An idle peer's lanes are revoked, so that it needs no timer.
constexpr Duration kMaxOffloadIdleTime = 1s;

}  // namespace

bool Peer::has_recent_traffic() const {
  return context_.now - session_.get_last_sent() < kMaxOffloadIdleTime;
}

void Peer::update_grants() {
  if (context_.send_offload == nullptr || !has_recent_traffic() || is_delayed(context_.now) ||
      !(session_.is_unleased() || accepts_offload_)) {
    revoke_offloaded_lanes();
    return;
  }
  if (offloaded_lanes_ == nullptr) {
    offloaded_lanes_ = std::make_unique<OffloadedLanes>(*context_.send_offload, address_);
  }
  // A probe for an adoption delays a first frame, but interrupts no stream.
  const bool may_add_lanes = !unleased_barrier_.is_awaiting_probe(context_.now);
  const Time probe_time =
      session_.is_unleased() ? unleased_barrier_.get_probe_time() : protocol::kNever;
  LaneSet closed_lanes = 0;
  for (uint8_t lane = 0; lane < wire::kLaneCount; ++lane) {
    Admission admission = admissions_[lane];
    if (protocol::has_lane(get_offloaded_lanes(), lane) && can_admit_frames(lane)) {
      // One tenant's held frames must not take the lane from the others.
      admission.max_outer_size = get_admitted_size(lane);
    }
    if (admission.max_outer_size == 0) {
      closed_lanes |= 1U << lane;
    } else if (may_add_lanes || protocol::has_lane(get_offloaded_lanes(), lane)) {
      Time expires_at = session_.get_expiry(protocol::get_format(admission.path));
      if (probe_time != protocol::kNever) {
        expires_at = std::min(expires_at, probe_time + protocol::kLeaseDuration);
      }
      offloaded_lanes_->grant_lane(
          lane, {admission.path, admission.max_outer_size, expires_at, session_.is_unleased()},
          context_.now);
    }
  }
  revoke_offloaded_lanes(closed_lanes);
  if (offload_poll_at_ == protocol::kNever) {
    offload_poll_at_ = context_.now + kOffloadPollInterval;
    schedule_.timers.emplace(offload_poll_at_, address_);
  }
}

void Peer::revoke_offloaded_lanes(LaneSet lanes) {
  if ((lanes & get_offloaded_lanes()) != 0) {
    offloaded_lanes_->revoke_lanes(lanes);
    collect_offloaded_frames();
  }
}

void Peer::collect_offloaded_frames() {
  if (offloaded_lanes_ == nullptr) {
    return;
  }
  context_.update_time();
  offloaded_lanes_->collect_frames(context_.now, [&](uint8_t lane, uint32_t frame_count) {
    // Read after the count, so that no frame is younger than its lane's last-sent time.
    context_.update_time();
    track_packet(
        offloaded_lanes_->get_grant(lane).path,
        {.sent_at = context_.now, .frame_count = frame_count, .lane = lane, .is_offloaded = true},
        {});
    on_offloaded_frames(lane, frame_count, context_.now);
  });
}

void Peer::on_offloaded_packet(const OffloadedPacket& packet) {
  if (offloaded_lanes_ == nullptr || !offloaded_lanes_->add_packet(packet)) {
    return;
  }
  context_.now = std::max(context_.now, packet.sent_at);
  const Time sent_at =
      std::max(packet.sent_at, offloaded_lanes_->get_collected_until() + Duration(1));
  SentPacket record = {.sent_at = sent_at,
                       .frame_count = packet.segment_count,
                       .lane = packet.lane,
                       .is_offloaded = true};
  ValidatedFrame frame = {};
  // The frame's VM may have been removed since.
  const Vm* source =
      packet.bytes.size() >=
              std::clamp<size_t>(packet.frame_size, wire::kEthernetHeaderSize, kRecordedHeadersSize)
          ? tables_.find_vm({packet.vni, wire::load_mac(&packet.bytes[6])})
          : nullptr;
  if (source != nullptr && source->encapsulation != nullptr) {
    record.encapsulation = source->encapsulation.get();
    record.frame_size = packet.frame_size;
    record.outer_size = packet.outer_size;
    frame = ValidatedFrame::from_bytes(packet.bytes);
  }
  track_packet(offloaded_lanes_->get_grant(packet.lane).path, record, frame);
  on_offloaded_frames(packet.lane, packet.segment_count, sent_at);
}

void Peer::on_offloaded_frames(uint8_t lane, uint32_t frame_count, Time sent_at) {
  const wire::Format format = protocol::get_format(offloaded_lanes_->get_grant(lane).path);
  lanes_.on_sent(lane, sent_at);
  on_format_sent(format, sent_at);
  if (context_.now >= renewal_times_[format] && !session_.is_unleased()) {
    session_.on_lease_used(format, context_.now);
    schedule_now();
  }
  if (frame_count < heartbeat_countdown_) {
    heartbeat_countdown_ -= frame_count;
  } else {
    frame_rate_.add_frames(frame_count - std::exchange(heartbeat_countdown_, 0),
                           context_.sum_format_counters(kSentVxlan), context_.now);
    on_heartbeat_due(format);
  }
}

}  // namespace overlay::datapath
