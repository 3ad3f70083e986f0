// PeerSession's part of a handover.
#include "protocol/leases/peer_session.h"

namespace overlay::protocol {

using wire::Format;
using wire::kFormats;

void PeerSession::save(state::Session& saved) const {
  for (Format format : kFormats) {
    const Lease& lease = leases_[format];
    state::Lease& saved_lease = *saved.add_leases();
    // configure() renews a lease that never expires.
    saved_lease.set_expires_at(
        write_time(lease.expires_at == kNever ? kDistantPast : lease.expires_at));
    saved_lease.set_revoked_at(write_time(lease.revoked_at));
    saved_lease.set_last_sent(write_time(lease.last_sent));
    saved_lease.set_has_sent(true);
    saved_lease.set_drained_until(write_time(lease.drained_until));
    saved_lease.set_is_unreachable(is_unreachable(format));
    if (monitors_[format].needs_reply()) {
      monitors_[format].save(*saved_lease.mutable_request());
    }
  }
  saved.set_target(target_);
  saved.set_offered_formats(offered_formats_);
  saved.set_build_formats(peer_build_formats_);
  saved.set_max_tag_count(max_tag_count_);
  saved.set_is_unleased(is_unleased_);
  saved.set_has_agent(has_agent_);
  saved.set_newest_lease_reply(write_time(newest_lease_reply_));
}

void PeerSession::restore(const state::Session& saved) {
  for (Format format :
       std::span(kFormats).first(std::min<size_t>(saved.leases_size(), wire::kFormatCount))) {
    const state::Lease& saved_lease = saved.leases(format);
    const bool is_linked = wire::has_format(policy_.build_formats, format);
    leases_[format] = {
        .expires_at = is_linked ? read_time(saved_lease.expires_at()) : kDistantPast,
        .revoked_at = read_time(saved_lease.revoked_at()),
        .last_sent = saved_lease.has_sent() ? read_time(saved_lease.last_sent()) : kDistantPast,
        .drained_until = read_time(saved_lease.drained_until())};
    monitors_[format] = {};
    if (saved_lease.has_request() && is_linked) {
      monitors_[format].restore(saved_lease.request());
    }
    if (saved_lease.is_unreachable()) {
      monitors_[format].mark_unreachable();
    }
  }
  target_ = read_format(saved.target());
  offered_formats_ = saved.offered_formats();
  peer_build_formats_ = saved.build_formats();
  max_tag_count_ = saved.max_tag_count();
  is_unleased_ = saved.is_unleased();
  has_agent_ = saved.has_agent();
  newest_lease_reply_ = read_time(saved.newest_lease_reply());
}

}  // namespace overlay::protocol
