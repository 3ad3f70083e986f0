// Peer's proofs that its earlier frames have arrived, for moves and closing formats.
#include "datapath/peer.h"

namespace overlay::datapath {

using protocol::kNever;
using protocol::Time;
using wire::kLaneCount;

protocol::LaneSet Peer::get_flushed_lanes(Flush& flush) {
  collect_offloaded_frames();
  flush_polled_at_ = context_.now;
  protocol::LaneSet holding_lanes = 0;
  for (uint8_t lane = 0; lane < kLaneCount; ++lane) {
    holding_lanes |= backlog_.holds_earlier_frame(lane, flush.requested_at) ? 1U << lane : 0;
  }
  if (std::exchange(flush.holding_lanes, holding_lanes) != holding_lanes ||
      flush.sent_at == kNever || backlog_.get_resent_at() >= flush.sent_at) {
    transmitter_.flush();
    context_.update_time();
    flush.sent_at = context_.now;
  }
  if (const Time sent_at = std::min(flush.sent_at, session_.get_last_sent());
      flush.needs_probe && session_.is_unleased() &&
      !unleased_barrier_.are_frames_drained(sent_at, context_.now)) {
    context_.update_time();
    if (unleased_barrier_.poll_drain_probe(sent_at, context_.now)) {
      send_unleased_probe();
    }
    return context_.config.dscp_classes.get_covered_buckets(flush.flushed_lanes);
  }
  for (uint8_t lane = 0; lane < kLaneCount; ++lane) {
    if (protocol::has_lane(flush.holding_lanes | flush.flushed_lanes, lane)) {
      continue;
    }
    // An unmanaged host acknowledges nothing.
    if (!session_.is_unleased() && !lanes_.is_lane_flushed(lane, session_, flush.sent_at)) {
      request_flush(wire::kAllFormats, flush.sent_at);
    } else if (session_.is_unleased() || !size_losses_.has_frames(lane, flush.sent_at)) {
      // After a move, a too-big signal could no longer be routed.
      flush.flushed_lanes |= 1U << lane;
    }
  }
  return context_.config.dscp_classes.get_covered_buckets(flush.flushed_lanes);
}

void Peer::request_flush(wire::FormatSet formats, Time time) {
  if (flush_time_ < time || (formats & ~flushed_formats_) != 0) {
    flush_time_ = context_.now;
    flushed_formats_ |= formats;
    schedule_now();
  }
}

bool Peer::release_format(wire::Format format, Time time) {
  flush_polled_at_ = context_.now;
  transmitter_.flush();
  collect_offloaded_frames();
  if (session_.revoke_grants(format, time)) {
    revoke_offloaded_lanes();
    renewal_times_[format] = protocol::kDistantPast;
    schedule_now();
  }
  // The lease may be one that the peer has granted since.
  const Time last_sent =
      std::max(session_.get_last_sent(format), context_.lane_record.get_start_time());
  const bool is_drained = lanes_.is_flushed(wire::to_set(format), session_, last_sent);
  if (!is_drained) {
    request_flush(wire::to_set(format), last_sent);
  }
  return is_drained;
}

}  // namespace overlay::datapath
