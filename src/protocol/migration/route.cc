#include "protocol/migration/route.h"

#include "protocol/safeguard.h"

namespace overlay::protocol {

using wire::kAllLanes;

void Route::continue_source_wait(const Route& earlier) {
  earlier_source_wait_ = earlier.earlier_source_wait_ + earlier.timer_.get_waited();
  source_reported_after_ = earlier.source_reported_after_;
}

std::optional<wire::LaneSet> Route::poll_request(const Drains& drains, Time now, size_t vm_count) {
  const bool is_due = timer_.poll(now, vm_count);
  const Duration waited = timer_.get_waited();
  if (drains.source_lanes || !is_enabled(Safeguard::kSourceDrain)) {
    const Duration source_wait = earlier_source_wait_ + waited;
    source_reported_after_ = source_reported_after_.value_or(source_wait);
    // A previous host that was silent for most of the timeout still gets the time for one drain.
    const bool is_given_up =
        source_wait >= std::max(kMoveTimeout, *source_reported_after_ + kMoveTimeout / 4) ||
        !is_enabled(Safeguard::kSourceDrain);
    source_lanes_ |= is_given_up ? kAllLanes : drains.source_lanes.value_or(0);
  }
  wire::LaneSet lanes = source_lanes_ & drains.target_lanes;
  if (waited < kMoveTimeout && is_enabled(Safeguard::kRouteDrain)) {
    lanes &= drains.previous_lanes;
  } else if (lanes != kAllLanes) {
    // The receiver cannot tell the lane of a late IP fragment, so all lanes give up together.
    lanes = 0;
  }
  lanes = drained_lanes_ |= lanes;
  if (std::exchange(requested_lanes_, lanes) != lanes) {
    timer_.reset_backoff(now);
    return lanes;
  }
  // A request without lanes only shows whether the receiver is silent, or has granted them before.
  return is_due && timer_.get_attempt() > (lanes == 0 ? 1 : 0) ? std::optional(lanes)
                                                               : std::nullopt;
}

void Route::on_grant(wire::LaneSet lanes, bool is_previous_informed) {
  if (is_previous_informed && !std::exchange(is_previous_informed_, true)) {
    requested_lanes_ = 0;
  }
  answered_after_ = timer_.get_waited();
  granted_lanes_ |= lanes;
}

wire::LaneSet get_owned_lanes(const wire::Grant& grant, wire::Ipv4Address host) {
  wire::LaneSet lanes = 0;
  for (int lane = 0; lane < int{wire::kLaneCount}; ++lane) {
    lanes |= (lane < grant.owners_size() ? grant.owners(lane) : 0) == host ? 1U << lane : 0;
  }
  return lanes;
}

void assign_lanes(wire::Grant& grant, wire::LaneSet lanes, wire::Ipv4Address host) {
  grant.mutable_owners()->Resize(wire::kLaneCount, 0);
  for (int lane = 0; lane < int{wire::kLaneCount}; ++lane) {
    grant.set_owners(lane, (lanes >> lane & 1) != 0 ? host : grant.owners(lane));
  }
}

}  // namespace overlay::protocol
