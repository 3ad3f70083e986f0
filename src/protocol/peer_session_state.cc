// PeerSession's part of a handover.
#include <algorithm>

#include "protocol/peer_session.h"

namespace overlay::protocol {

using wire::Format;
using wire::kFormats;

void PeerSession::save(state::Session& saved) const {
  for (const Lease& lease : leases_) {
    state::Lease& saved_lease = *saved.add_leases();
    // configure() renews a lease that never expires.
    saved_lease.set_expires_at(
        write_time(lease.expires_at == kNever ? kDistantPast : lease.expires_at));
    saved_lease.set_revoked_at(write_time(lease.revoked_at));
    saved_lease.set_last_sent(write_time(lease.last_sent));
    saved_lease.set_drained_until(write_time(lease.drained_until));
    saved_lease.set_is_unreachable(lease.is_unreachable);
    saved_lease.set_has_sent(lease.has_sent);
  }
  saved.set_target(target_);
  saved.set_offered_formats(offered_formats_);
  saved.set_build_formats(peer_build_formats_);
  saved.set_max_tag_count(max_tag_count_);
  saved.set_is_stock(is_stock_);
  saved.set_has_agent(has_agent_);
  if (fence_ || std::ranges::any_of(leases_, &Lease::is_needed)) {
    save_detection(saved);
  }
}

void PeerSession::save_detection(state::Session& saved) const {
  state::Detection& detection = *saved.mutable_detection();
  for (Format format : kFormats) {
    const Lease& lease = leases_[format];
    detection.add_answered_until(write_time(lease.answered_until));
    detection.add_replied_until(write_time(lease.replied_until));
    if (lease.is_needed) {
      state::PendingRequest& request = *saved.mutable_leases(format)->mutable_request();
      request.set_requested_at(write_time(lease.requested_at));
      request.set_unanswered_since(
          write_time(lease.unanswered_since == kNever ? kDistantPast : lease.unanswered_since));
      request.set_retry_at(write_time(lease.retry_at));
      request.set_miss_count(lease.miss_count);
      request.set_witness_lanes(lease.witness_lanes);
      request.set_refusal_count(lease.refusal_count);
      request.set_is_outstanding(lease.is_outstanding);
      request.set_is_sweeping(lease.is_sweeping);
    }
  }
  detection.set_cookie_incarnation(cookie_.incarnation);
  detection.set_cookie_time_ns(cookie_.time_ns);
  detection.set_sweep_cookie_incarnation(sweep_cookie_.incarnation);
  detection.set_sweep_cookie_time_ns(sweep_cookie_.time_ns);
  detection.set_newest_reply(write_time(newest_reply_));
  detection.set_newest_lease_reply(write_time(newest_lease_reply_));
  if (fence_) {
    detection.set_fence_format(fence_->format);
  }
  if (reply_format_) {
    detection.set_reply_format(*reply_format_);
  }
}

void PeerSession::restore_detection(const state::Session& saved) {
  const state::Detection& detection = saved.detection();
  check_state(detection.answered_until_size() == wire::kFormatCount &&
                  detection.replied_until_size() == wire::kFormatCount,
              "detection");
  for (Format format : kFormats) {
    Lease& lease = leases_[format];
    lease.answered_until = read_time(detection.answered_until(format));
    lease.replied_until = read_time(detection.replied_until(format));
    if (saved.leases(format).has_request() && wire::has_format(policy_.build_formats, format)) {
      const state::PendingRequest& request = saved.leases(format).request();
      const Time unanswered_since = read_time(request.unanswered_since());
      lease.is_needed = true;
      lease.requested_at = read_time(request.requested_at());
      lease.unanswered_since = unanswered_since == kDistantPast ? kNever : unanswered_since;
      lease.retry_at = read_time(request.retry_at());
      lease.miss_count = request.miss_count();
      lease.witness_lanes = request.witness_lanes();
      lease.refusal_count = std::min(request.refusal_count(), 2U);
      lease.is_outstanding = request.is_outstanding();
      lease.is_sweeping = request.is_sweeping();
      lease.swept_since = lease.is_sweeping ? lease.requested_at : kNever;
      lease.cross_checked_at = unanswered_since;
    }
  }
  cookie_ = {detection.cookie_incarnation(), detection.cookie_time_ns()};
  sweep_cookie_ = {detection.sweep_cookie_incarnation(), detection.sweep_cookie_time_ns()};
  newest_reply_ = read_time(detection.newest_reply());
  newest_lease_reply_ = read_time(detection.newest_lease_reply());
  if (detection.has_fence_format()) {
    fence_ = Fence{.format = read_format(detection.fence_format())};
  }
  if (detection.has_reply_format()) {
    reply_format_ = read_format(detection.reply_format());
  }
}

void PeerSession::restore(const state::Session& saved) {
  check_state(saved.leases_size() == wire::kFormatCount, "lease count");
  for (Format format : kFormats) {
    const state::Lease& saved_lease = saved.leases(format);
    const bool is_linked = wire::has_format(policy_.build_formats, format);
    leases_[format] = {.expires_at = is_linked ? read_time(saved_lease.expires_at()) : kDistantPast,
                       .revoked_at = read_time(saved_lease.revoked_at()),
                       .last_sent = read_time(saved_lease.last_sent()),
                       .has_sent = saved_lease.has_sent(),
                       .drained_until = read_time(saved_lease.drained_until()),
                       .is_unreachable = saved_lease.is_unreachable()};
  }
  target_ = read_format(saved.target());
  offered_formats_ = saved.offered_formats();
  peer_build_formats_ = saved.build_formats();
  max_tag_count_ = saved.max_tag_count();
  is_stock_ = saved.is_stock();
  has_agent_ = saved.has_agent();
  if (saved.has_detection()) {
    restore_detection(saved);
  }
}

}  // namespace overlay::protocol
