// Peer's diagnostics.
#include "datapath/peer.h"

namespace overlay::datapath {
namespace {

using protocol::Path;
using protocol::PathId;
using std::chrono::duration_cast;

/// Longer than any retransmission timeout.
constexpr protocol::Duration kUnreachableDelay = std::chrono::seconds(1);

}  // namespace

bool Peer::has_recent_frames() const {
  return context_.now - std::max(session_.get_last_sent(), last_held_at_) <
         protocol::kLeaseDuration;
}

void Peer::add_bad_paths(schema::PeerReport& report) const {
  // The paths of an unreachable format are reported as one, and a path is tested only while it is
  // the first choice of a lane with traffic.
  const wire::Format format = session_.get_target();
  protocol::PathSet home_paths = 0;
  for (uint8_t lane = 0; lane < wire::kLaneCount && !session_.is_unreachable(format); ++lane) {
    if (lanes_.get_lane(lane).is_active(context_.now)) {
      home_paths |= protocol::to_path_set(lanes_.get_home_path(lane, session_));
    }
  }
  protocol::visit_paths(home_paths, [&](PathId id) {
    const Path& path = lanes_.get_path(id);
    if (path.get_health() < Path::Health::kDead && !lanes_.is_narrow(id, context_.now)) {
      return;
    }
    schema::BadPath& bad_path = *report.add_bad_paths();
    bad_path.set_source_port(wire::kFirstLanePort +
                             context_.config.worker_index * wire::kLaneCount +
                             protocol::get_port_index(id));
    bad_path.set_format(format);
    if (path.get_health() < Path::Health::kDead) {
      bad_path.set_cause(schema::BadPath::CAUSE_NARROW);
      bad_path.set_path_mtu(path.get_mtu().get_limit());
    } else if (path.get_health() == Path::Health::kSlow) {
      bad_path.set_cause(schema::BadPath::CAUSE_SLOW);
    }
  });
}

schema::PeerReport Peer::summarize() const {
  const protocol::Time now = context_.now;
  schema::PeerReport report;
  report.set_address(address_);
  report.set_is_fallback(session_.is_fallback());
  for (uint8_t lane = 0; lane < wire::kLaneCount; ++lane) {
    const protocol::Lane& state = lanes_.get_lane(lane);
    if (!state.is_active(now)) {
      continue;
    }
    report.set_active_formats(report.active_formats() |
                              wire::to_set(protocol::get_format(state.get_path())));
    const bool is_measured =
        session_.is_stock() || lanes_.get_lane_path(lane).get_mtu().is_measured();
    if (is_measured &&
        (report.min_path_mtu() == 0 || get_size_limit(lane) < report.min_path_mtu())) {
      report.set_min_path_mtu(get_size_limit(lane));
    }
  }
  const wire::Format target = session_.get_target();
  if (now - last_held_at_ < protocol::kLeaseDuration && !session_.can_send(target, now) &&
      session_.get_monitor(target).get_unanswered_since() < now - kUnreachableDelay) {
    report.set_is_unreachable(true);
    for (wire::Format format : wire::kFormats) {
      const bool answers =
          now - session_.get_monitor(format).get_answered_until() < kUnreachableDelay;
      report.set_answering_formats(report.answering_formats() |
                                   (answers ? wire::to_set(format) : 0));
    }
  } else {
    add_bad_paths(report);
  }
  return report;
}

schema::PeerReport Peer::describe() const {
  schema::PeerReport report = summarize();
  report.set_round_trip_us(
      duration_cast<std::chrono::microseconds>(session_.get_round_trip().get_smoothed()).count());
  report.set_build_formats(session_.is_stock() ? wire::to_set(wire::kOldFormat)
                                               : session_.get_peer_build_formats());
  protocol::PathSet current_paths = 0;
  for (uint8_t lane = 0; lane < wire::kLaneCount; ++lane) {
    current_paths |= protocol::to_path_set(lanes_.get_lane(lane).get_path());
  }
  for (wire::Format format : wire::kFormats) {
    schema::LeaseReport& lease = *report.add_leases();
    lease.set_format(format);
    lease.set_is_unreachable(session_.is_unreachable(format));
    const protocol::Time expiry = std::clamp(session_.get_expiry(format), context_.now,
                                             context_.now + protocol::kLeaseDuration);
    lease.set_remaining_ms(duration_cast<std::chrono::milliseconds>(expiry - context_.now).count());

    protocol::visit_paths(protocol::get_format_paths(format), [&](PathId id) {
      const Path& path = lanes_.get_path(id);
      const protocol::PathMtu& mtu = path.get_mtu();
      schema::PathReport& entry = *report.add_paths();
      entry.set_lane(protocol::get_port_index(id));
      entry.set_format(format);
      entry.set_is_current(protocol::has_path(current_paths, id));
      if (session_.is_stock()) {
        entry.set_path_mtu(format == wire::kOldFormat ? stock_mtu_ : 0);
      } else if (mtu.is_measured() && path.get_health() != Path::Health::kDead &&
                 (!mtu.needs_round() || mtu.get_measured_at() >= probe_started_at_)) {
        entry.set_path_mtu(mtu.get_limit());
      }
    });
  }
  return report;
}

}  // namespace overlay::datapath
