#include "protocol/route.h"

#include "protocol/safeguard.h"

namespace overlay::protocol {

using wire::kAllLanes;

std::optional<wire::OpenRequest> Route::poll_request(const Drains& drains, Time now,
                                                     size_t vm_count) {
  const bool is_due = timer_.poll(now, vm_count);
  drains_.source_lanes |= is_enabled(Safeguard::kSourceDrain) ? drains.source_lanes : kAllLanes;
  drains_.previous_lanes |= drains.previous_lanes;
  drains_.is_target_drained |= drains.is_target_drained;
  const bool is_source_drained = drains_.source_lanes == kAllLanes;
  // Only the receiver's cut makes it safe to give up a drain, and only all lanes together get one.
  if (is_source_drained && (timer_.has_timed_out() || !is_enabled(Safeguard::kRouteDrain))) {
    drains_.previous_lanes = kAllLanes;
  }
  if (is_return_ && !(is_source_drained && drains_.is_target_drained)) {
    return std::nullopt;
  }
  wire::OpenRequest request;
  request.set_lanes(drains_.source_lanes & drains_.previous_lanes);
  request.set_is_source_drained(is_source_drained);
  request.set_is_target_drained(drains_.is_target_drained);
  const std::string encoding = request.SerializeAsString();
  const bool has_changed = std::exchange(last_request_, encoding) != encoding;
  return is_due || has_changed ? std::optional(request) : std::nullopt;
}

void Route::on_reply(const wire::OpenReply& reply) {
  granted_lanes_ |= reply.request().lanes();
  is_granted_ |= reply.request().lanes() == kAllLanes && reply.request().is_target_drained();
  if (reply.is_cut()) {
    drains_.previous_lanes = kAllLanes;
  }
}

void Route::on_prompt() {
  if (std::exchange(is_granted_, false)) {
    timer_ = MoveTimer();
  }
}

void Grant::extend(const Location& source, const wire::OpenRequest& request) {
  is_fenced = request.is_source_drained() || (is_fenced && source_epoch == source.epoch);
  is_cut |= request.lanes() == kAllLanes;
  is_drained |= request.is_source_drained() && request.is_target_drained();
  source_epoch = source.epoch;
  source_host = source.host;
}

// A route's first frame follows its grant, so a missing grant usually means that a reboot has lost
// it. Only after a return can a frame without one be older than delivered ones.
bool admits_sender(const Placement& source, wire::Ipv4Address sender, const Grant* grant) {
  const Location& current = source.get_current();
  if (sender == current.host || sender == current.previous_host) {
    const bool is_fenced = sender == current.previous_host && grant != nullptr &&
                           grant->source_epoch == current.epoch && grant->is_fenced;
    return !is_fenced && (!current.is_return || (grant != nullptr && grant->source_host == sender));
  }
  return sender == source.get_unordered_host() ||
         (sender == source.get_next().host && !source.get_next().is_return);
}

bool admits_to_port(const Placement& destination, wire::Ipv4Address host, bool is_shared,
                    const Grant* grant) {
  const PortRole role = destination.get_role(host);
  if (role == PortRole::kArmed) {
    return !is_shared && !destination.get_next().is_return;
  }
  const bool is_logging =
      role == PortRole::kDeparted && destination.get_current().previous_host == host;
  if (role != PortRole::kCurrent && !is_logging) {
    return false;
  }
  if (!is_shared) {
    return grant != nullptr || !destination.get_current().is_return;
  }
  return (is_logging ? destination.was_settled() : destination.is_settled()) ||
         (grant != nullptr && grant->is_cut && grant->is_drained);
}

}  // namespace overlay::protocol
