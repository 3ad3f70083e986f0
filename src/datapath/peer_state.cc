// Peer's part of a handover.
#include "datapath/compat/frame_hashes.h"
#include "datapath/held_frame_codec.h"
#include "datapath/peer.h"

namespace overlay::datapath {

bool Peer::has_state() const {
  // Frames under a lease of the previous process arrive without a request, and have receipts too.
  const bool may_have_earlier_lease =
      context_.now - context_.lane_record.get_start_time() < protocol::kFormatCloseDelay;
  return has_held_frames() || (may_have_earlier_lease && inbound_.has_received()) ||
         context_.now - session_.get_last_sent() < protocol::kFormatCloseDelay ||
         inbound_.has_recent_request(context_.now);
}

bool Peer::needs_handover() const {
  // The peer can ask for a frame's receipt for kMaxHoldTime, and takes a missing one for a loss.
  return has_state() || inbound_.has_recent_request(context_.now - kMaxHoldTime) ||
         (unleased_barrier_.is_open() ? protocol::UnleasedBarrier::is_boot_recent(context_.now)
                                      : is_unmanaged_);
}

void Peer::save(state::Peer& saved, HeldFrameCodec& codec) const {
  saved.set_address(address_);
  saved.set_heartbeat_countdown(heartbeat_countdown_);
  saved.set_spread_until(protocol::write_time(frame_rate_.get_exceeded_until()));
  saved.set_probe_answered_at(protocol::write_time(unleased_barrier_.get_answered_at()));
  if (is_unmanaged_ && !unleased_barrier_.is_open()) {
    unleased_barrier_.save(*saved.mutable_closed_gate());
  }
  session_.save(*saved.mutable_session());
  inbound_.save(saved);
  saved.set_accepts_aliases(accepts_aliases_);
  saved.set_supports_loss_repair(supports_loss_repair_);
  saved.set_accepts_offload(accepts_offload_);
  if (repair_sender_ != nullptr) {
    repair_sender_->save(*saved.mutable_repair_sender(), codec);
  }
  inbound_aliases_.save(saved);
  lanes_.save(saved);
  tracker_.save(*saved.mutable_delivery_tracker(), codec);
  for (uint8_t lane = 0; lane < wire::kLaneCount; ++lane) {
    if (backlog_.has_frames(lane)) {
      state::LaneBacklog& saved_backlog = *saved.add_backlogs();
      saved_backlog.set_lane(lane);
      backlog_.visit_queues(lane, [&](const HoldQueue& queue) {
        codec.save(queue, *saved_backlog.mutable_frames());
      });
    }
  }
}

void Peer::restore(const state::Peer& saved, HeldFrameCodec& codec) {
  session_.restore(saved.session());
  if (session_.is_unleased()) {
    unleased_barrier_.forget_fences();
    unleased_barrier_.on_probe_answer(protocol::read_time(saved.probe_answered_at()));
    unleased_barrier_.update_gate(context_.now);
  } else if (is_unmanaged_ && saved.has_closed_gate()) {
    unleased_barrier_.restore(saved.closed_gate(), context_.now);
  }
  inbound_.restore(saved, context_.now);
  accepts_aliases_ = saved.accepts_aliases();
  supports_loss_repair_ = saved.supports_loss_repair();
  accepts_offload_ = saved.accepts_offload();
  if (saved.has_repair_sender()) {
    create_repair_sender();
    repair_sender_->restore(saved.repair_sender(), codec);
  }
  inbound_aliases_.restore(saved, context_.now);
  heartbeat_countdown_ = std::clamp<uint32_t>(saved.heartbeat_countdown(), 1, heartbeat_countdown_);
  frame_rate_.set_exceeded_until(protocol::read_time(saved.spread_until()));
  lanes_.restore(saved, context_.get_link_mtu(), context_.now);
  tracker_.restore(saved.delivery_tracker(), codec, context_.now);
  if (saved.lanes().empty()) {
    // The lanes begin anew, and only a new lease's reply tells them which paths are fenced.
    for (const wire::Format format : wire::kFormats) {
      session_.revoke_grants(format, context_.now);
    }
  }
  for (const state::SizeLoss& loss : compat::list_uncopied_large_frames(saved)) {
    size_losses_.restore(loss);
  }
  for (const state::LaneBacklog& saved_backlog : saved.backlogs()) {
    protocol::check_state(saved_backlog.lane() < wire::kLaneCount, "lane index");
    HoldQueue frames;
    codec.restore(saved_backlog.frames(), frames);
    backlog_.append_frames(saved_backlog.lane(), frames);
  }
  apply_policy();
  if (has_held_frames() || get_lane_demand().unconfirmed_paths != 0) {
    schedule_now();
  }
}

}  // namespace overlay::datapath
