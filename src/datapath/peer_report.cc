#include "datapath/peer_report.h"

namespace overlay::datapath {
namespace {

using protocol::Path;
using protocol::PathId;
using std::chrono::duration_cast;

/// Longer than any retransmission timeout.
constexpr protocol::Duration kUnreachableDelay = std::chrono::seconds(1);

void add_bad_paths(const Peer& peer, uint32_t worker_index, protocol::Time now,
                   schema::PeerReport& report) {
  const protocol::PeerSession& session = peer.get_session();
  const protocol::LaneTable& lanes = peer.get_lanes();
  // The paths of an unreachable format are reported as one, and a path is tested only while it is
  // the first choice of a lane with traffic.
  const wire::Format format = session.get_target();
  protocol::PathSet home_paths = 0;
  for (uint8_t lane = 0; lane < wire::kLaneCount && !session.is_unreachable(format); ++lane) {
    if (lanes.get_lane(lane).is_active(now)) {
      home_paths |= protocol::to_path_set(lanes.get_preferred_path(lane, session));
    }
  }
  protocol::visit_paths(home_paths, [&](PathId id) {
    const Path& path = lanes.get_path(id);
    if (path.get_health() < Path::Health::kDead && !lanes.has_reduced_mtu(id, now)) {
      return;
    }
    schema::BadPath& bad_path = *report.add_bad_paths();
    bad_path.set_source_port(wire::kFirstLanePort + worker_index * wire::kLaneCount +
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

}  // namespace

schema::PeerReport make_peer_summary(const Peer& peer, uint32_t worker_index, protocol::Time now) {
  const protocol::PeerSession& session = peer.get_session();
  const protocol::LaneTable& lanes = peer.get_lanes();
  schema::PeerReport report;
  report.set_address(peer.get_address());
  report.set_is_fallback(session.is_fallback());
  for (uint8_t lane = 0; lane < wire::kLaneCount; ++lane) {
    const protocol::Lane& state = lanes.get_lane(lane);
    if (!state.is_active(now)) {
      continue;
    }
    report.set_active_formats(report.active_formats() |
                              wire::to_set(protocol::get_format(state.get_path())));
    const bool is_measured =
        session.is_unleased() || lanes.get_lane_path(lane).get_mtu().is_measured();
    if (is_measured &&
        (report.min_path_mtu() == 0 || peer.get_size_limit(lane) < report.min_path_mtu())) {
      report.set_min_path_mtu(peer.get_size_limit(lane));
    }
  }
  const wire::Format target = session.get_target();
  if (now - peer.get_last_held_at() < protocol::kLeaseDuration && !session.can_send(target, now) &&
      session.get_monitor(target).get_unanswered_since() < now - kUnreachableDelay) {
    report.set_is_unreachable(true);
    for (wire::Format format : wire::kFormats) {
      const bool answers =
          now - session.get_monitor(format).get_answered_until() < kUnreachableDelay;
      report.set_answering_formats(report.answering_formats() |
                                   (answers ? wire::to_set(format) : 0));
    }
  } else {
    add_bad_paths(peer, worker_index, now, report);
  }
  return report;
}

schema::PeerReport make_peer_report(const Peer& peer, uint32_t worker_index, protocol::Time now) {
  const protocol::PeerSession& session = peer.get_session();
  const protocol::LaneTable& lanes = peer.get_lanes();
  schema::PeerReport report = make_peer_summary(peer, worker_index, now);
  report.set_round_trip_us(
      duration_cast<std::chrono::microseconds>(session.get_round_trip().get_smoothed()).count());
  report.set_build_formats(session.is_unleased() ? wire::to_set(wire::kOldFormat)
                                                 : session.get_peer_build_formats());
  protocol::PathSet current_paths = 0;
  for (uint8_t lane = 0; lane < wire::kLaneCount; ++lane) {
    current_paths |= protocol::to_path_set(lanes.get_lane(lane).get_path());
  }
  for (wire::Format format : wire::kFormats) {
    schema::LeaseReport& lease = *report.add_leases();
    lease.set_format(format);
    lease.set_is_unreachable(session.is_unreachable(format));
    const protocol::Time expiry =
        std::clamp(session.get_expiry(format), now, now + protocol::kLeaseDuration);
    lease.set_remaining_ms(duration_cast<std::chrono::milliseconds>(expiry - now).count());

    protocol::visit_paths(protocol::get_format_paths(format), [&](PathId id) {
      const Path& path = lanes.get_path(id);
      const protocol::PathMtu& mtu = path.get_mtu();
      schema::PathReport& entry = *report.add_paths();
      entry.set_lane(protocol::get_port_index(id));
      entry.set_format(format);
      entry.set_is_current(protocol::has_path(current_paths, id));
      if (session.is_unleased()) {
        entry.set_path_mtu(
            format == wire::kOldFormat ? peer.get_size_limit(protocol::get_port_index(id)) : 0);
      } else if (mtu.is_measured() && path.get_health() != Path::Health::kDead &&
                 (!mtu.needs_round() || mtu.get_measured_at() >= peer.get_probe_started_at())) {
        entry.set_path_mtu(mtu.get_limit());
      }
    });
  }
  return report;
}

}  // namespace overlay::datapath
