#include "protocol/transport/lane_table.h"

#include <absl/container/inlined_vector.h>

#include "common/prefetch.h"
#include "wire/flow_hash.h"

namespace overlay::protocol {
namespace {

using namespace std::chrono_literals;
using wire::kLaneCount;

/// A frame is refused only on a measurement this recent, or newer than the frame. At half this age
/// it is refreshed.
constexpr Duration kMaxRefusalAge = 1s;
/// How long the other paths are assumed to stay too small, and how often one that a lane has left
/// for its size is measured again.
constexpr Duration kNarrowPathAge = 4s;
/// Losses that no outage explains put at most this many paths in quarantine, so that steady loss
/// leaves enough of them for the lanes.
constexpr int kMaxQuarantinedPathCount = 4;

constexpr Duration kSparePathTestInterval = 4s;

/// Asking other paths for one byte more than the lane's MTU settles the frames of all sizes.
uint16_t get_scan_size(const PathMtu& lane_mtu, uint16_t frame_size) {
  return lane_mtu.is_confirmed() ? lane_mtu.get_limit() + 1 : frame_size;
}

}  // namespace

LaneTable::LaneTable(LaneRecord& record, wire::Ipv4Address peer)
    : record_(record), peer_(peer), earlier_mapping_(peer) {
  for (size_t lane = 0; lane < kLaneCount; ++lane) {
    lanes_[lane].join_path(make_path_id(wire::kOldFormat, lane));
  }
}

bool LaneTable::can_send(size_t lane, const PeerSession& session, Time now) const {
  return earlier_mapping_.is_settled() && is_recorded_ &&
         !has_path(paused_paths_, lanes_[lane].get_path()) && lanes_[lane].is_open() &&
         session.can_send(get_format(lanes_[lane].get_path()), now) &&
         !get_lane_path(lane).is_blocked();
}

bool LaneTable::is_drained(const Lane& lane, const PeerSession& session) const {
  return lane.is_covered(kNever, paths_[lane.get_path()].get_drained_until(session)) ||
         !is_enabled(lane.has_sent() ? Safeguard::kDrain : Safeguard::kRestartDrain);
}

bool LaneTable::is_lane_flushed(size_t lane, const PeerSession& session, Time time) {
  load_record();
  return earlier_mapping_.is_settled() &&
         lanes_[lane].is_covered(time, get_lane_path(lane).get_drained_until(session));
}

bool LaneTable::is_flushed(wire::FormatSet formats, const PeerSession& session, Time time) {
  if (formats == 0) {
    return true;
  }
  load_record();
  bool is_flushed = earlier_mapping_.is_settled();
  for (size_t lane = 0; lane < kLaneCount; ++lane) {
    is_flushed &= !wire::has_format(formats, get_format(lanes_[lane].get_path())) ||
                  is_lane_flushed(lane, session, time);
  }
  return is_flushed;
}

bool LaneTable::has_suspect_path() const { return paths_.select_paths(&Path::is_suspect) != 0; }

PathSet LaneTable::get_quarantined_paths(Time now) const {
  return paths_.select_paths([&](const Path& path) { return path.is_quarantined(now); });
}

bool LaneTable::has_alternative(PathId path, const PeerSession& session, Time now) const {
  const PathSet unavailable_paths = paths_.select_paths([&](const Path& other) {
    return other.is_quarantined(now) || other.is_fence_requested() ||
           other.get_health() >= Path::Health::kDead;
  });
  return (get_allowed_paths(get_port_index(path), session.get_target()) & ~unavailable_paths &
          ~to_path_set(path)) != 0;
}

bool LaneTable::should_repeat(PathId id, const MissingFrame& frame, const PeerSession& session,
                              Time now) const {
  const Path& path = paths_[id];
  if (path.is_quarantined(now) || path.get_last_sent() + kSilenceDuration <= now) {
    return true;
  }
  const bool is_outage =
      frame.sent_at <= std::max({paused_at_, session.get_resumed_at(), path.get_failed_at()});
  // Without another path, every frame waits for the end of a quarantine. Only an outage's frames
  // are worth that.
  return is_outage || (!frame.is_repeat && has_alternative(id, session, now) &&
                       std::popcount(get_quarantined_paths(now)) < kMaxQuarantinedPathCount);
}

void LaneTable::start_quarantine(PathId path) {
  edit_path(path).set_quarantine_end(paths_[path].get_last_sent() + kSilenceDuration);
  write_record();
}

bool LaneTable::has_reduced_mtu(PathId path, Time now) const {
  const PathMtu& mtu = paths_[path].get_mtu();
  bool has_reduced_mtu = false;
  if (mtu.is_measured() && now - mtu.get_measured_at() < 2 * kNarrowPathAge) {
    visit_paths(get_format_paths(get_format(path)), [&](PathId other) {
      const PathMtu& other_mtu = paths_[other].get_mtu();
      has_reduced_mtu |= other_mtu.get_limit() > mtu.get_limit() &&
                         other_mtu.get_passed_at() >= mtu.get_lowered_at();
    });
  }
  return has_reduced_mtu;
}

LaneTable::Fit LaneTable::check_size(size_t index, size_t outer_size, Time enqueued_at,
                                     const PeerSession& session, uint16_t link_mtu, Time now) {
  Lane& lane = lanes_[index];
  PathMtu& mtu = edit_path(lane.get_path()).get_mtu();
  lane.set_awaited_size(0);
  if (outer_size <= mtu.get_trusted_limit()) {
    return Fit::kFits;
  }
  if (outer_size <= mtu.get_limit()) {
    mtu.start_check();
    lane.set_awaited_size(outer_size);
    return Fit::kUnknown;
  }
  const Duration age = now - mtu.get_measured_at();
  if (!mtu.is_confirmed() || age > kMaxRefusalAge / 2) {
    mtu.start_check();
  }
  // An MTU cannot rise above the link's, so that result stays valid while it is refreshed.
  const Duration refresh_time =
      mtu.get_limit() == link_mtu ? 2 * session.get_round_trip().get_latest() : Duration{};
  const bool is_too_big = mtu.is_confirmed() && (age <= kMaxRefusalAge + refresh_time ||
                                                 mtu.get_measured_at() >= enqueued_at);
  const bool has_alternative = (is_too_big || mtu.is_searching()) && outer_size <= link_mtu &&
                               find_higher_mtu_path(index, outer_size, session, now);
  if (is_too_big && !has_alternative) {
    return Fit::kTooBig;
  }
  lane.set_awaited_size(outer_size);
  return Fit::kUnknown;
}

PathSet LaneTable::get_allowed_paths(size_t lane, wire::Format format) const {
  const wire::DscpClasses& classes = record_.get_dscp_classes();
  return PathSet{classes.get_range(lane).get_mask() | classes.get_range(0).get_mask()}
         << make_path_id(format, 0);
}

bool LaneTable::find_higher_mtu_path(size_t index, uint16_t size, const PeerSession& session,
                                     Time now) {
  Lane& lane = lanes_[index];
  const PathMtu& own_mtu = paths_[lane.get_path()].get_mtu();
  // What lowered this path's MTU, or stopped any path, may have done the same to the others.
  const Time since = std::max({own_mtu.get_lowered_at(), failed_at_, now - kMaxRefusalAge});
  PathSet unknown_paths = 0;
  bool is_any_answering = false;
  uint16_t widest_limit = 0;
  visit_paths(get_allowed_paths(index, get_format(lane.get_path())), [&](PathId id) {
    const Path& path = paths_[id];
    if (id != lane.get_path() && !path.is_quarantined(now) &&
        !path.get_mtu().has_rejected(size, now - kNarrowPathAge)) {
      unknown_paths |= to_path_set(id);
      is_any_answering |= path.get_health() < Path::Health::kDead;
      if (path.is_healthy() && path.get_mtu().get_passed_at() >= since &&
          is_validated(index, id, session)) {
        widest_limit = std::max(widest_limit, path.get_mtu().get_limit());
      }
    }
  });
  if (widest_limit >= size) {
    lane.require_size(widest_limit, since);
    has_found_path_ = true;
    return true;
  }
  const uint16_t scan_size = get_scan_size(own_mtu, size);
  visit_paths(unknown_paths, [&](PathId id) { edit_path(id).get_mtu().start_scan(scan_size); });
  return is_any_answering;
}

void LaneTable::add_scan_demands(const Lane& lane, Time now, PathDemands& demands) const {
  const uint16_t size = lane.get_awaited_size();
  const uint16_t scan_size = get_scan_size(paths_[lane.get_path()].get_mtu(), size);
  visit_paths(get_format_paths(get_format(lane.get_path())) & paths_.get_used_paths(),
              [&](PathId id) {
                const PathMtu& mtu = paths_[id].get_mtu();
                if (!mtu.needs_round()) {
                  return;
                }
                PathDemand& demand = demands[id];
                if (paths_[id].get_health() >= Path::Health::kDead) {
                  // No frame waits for it, but it may work again and carry the next one.
                  demand.needs_measurement = true;
                } else if (size != 0 && !mtu.has_rejected(size, now - kNarrowPathAge)) {
                  demand.needs_measurement = demand.is_urgent = true;
                  demand.hints.is_scan = std::ranges::none_of(lanes_, [&](const Lane& other) {
                    return other.get_path() == id && other.get_awaited_size() != 0;
                  });
                  demand.hints.frame_size =
                      std::max(demand.hints.frame_size, size > mtu.get_limit() ? size : scan_size);
                }
              });
}

PathId LaneTable::find_spare_path(wire::Format format) const {
  const size_t last_port = record_.get_dscp_classes().get_range(0).count - 1;
  size_t port = last_port;
  while (port != 0 && paths_[make_path_id(format, port)].get_health() >= Path::Health::kDead) {
    --port;
  }
  return make_path_id(format, port != 0 ? port : last_port);
}

PathId LaneTable::get_preferred_path(size_t lane, const PeerSession& session) const {
  const wire::Format format = session.get_target();
  // Toward an unmanaged peer, the hash is the only defence against a dead path.
  if (spread_ == Spread::kAllPorts || session.is_unleased() || session.may_be_unmanaged()) {
    return make_path_id(format, lane);
  }
  if (spread_ == Spread::kWithSparePort) {
    const PathId path = make_path_id(format, lane);
    return path == find_spare_path(format) ? make_path_id(format, 0) : path;
  }
  // The formats get different ports, so that a dead port costs only one of them.
  return make_path_id(format, record_.get_dscp_classes().get_range(lane).select_index(
                                  (wire::mix_bits(peer_) >> 32) + format));
}

PathId LaneTable::select_path(size_t index, const PeerSession& session, Time now) const {
  const Lane& lane = lanes_[index];
  const PathId current = lane.get_path();
  const wire::Format format = session.get_target();
  if (session.is_unleased()) {
    // Nothing can be learned about its paths, and nothing drains them.
    return make_path_id(format, get_port_index(current));
  }
  const auto is_usable = [&](PathId path) {
    // While frames still arrive, lost markers are no reason to leave.
    return (paths_[path].is_healthy() && !paths_[path].is_quarantined(now)) ||
           (path == current && !paths_[path].is_blocked() && !is_drained(lane, session) &&
            lane.get_awaited_size() == 0);
  };
  const auto has_answered = [&](PathId path) {
    return path == current || is_validated(index, path, session);
  };
  const auto is_working = [&](PathId path) { return is_usable(path) && has_answered(path); };
  const auto is_wide = [&](PathId path) {
    return is_working(path) && lane.is_wide_enough(paths_[path].get_mtu());
  };
  const auto is_slow = [&](PathId path) {
    return paths_[path].get_health() == Path::Health::kSlow && !paths_[path].is_quarantined(now) &&
           has_answered(path);
  };
  const PathId home = get_preferred_path(index, session);
  if (is_wide(home)) {
    return home;
  }
  // Each lane tries the ports in another order, so that lanes spread over those that work.
  const size_t first_port = get_port_index(home);
  absl::InlinedVector<PathId, 1 + kLaneCount> candidates = {get_format(current) == format ? current
                                                                                          : home};
  const wire::DscpClasses& classes = record_.get_dscp_classes();
  // The ports of the lane's DSCP class come first, and those of the default class after them.
  for (const PathSet ports :
       {PathSet{classes.get_range(index).get_mask()},
        PathSet{classes.get_range(0).get_mask() & ~classes.get_range(index).get_mask()}}) {
    for (size_t step = 0; step < kLaneCount; ++step) {
      const size_t port = (first_port + step * (2 * first_port + 1)) % kLaneCount;
      if (has_path(ports, port)) {
        candidates.push_back(make_path_id(format, port));
      }
    }
  }
  if (spread_ == Spread::kWithSparePort) {
    // The spare path is the last choice, even of the lanes that are on it.
    std::stable_partition(candidates.begin(), candidates.end(),
                          [spare = find_spare_path(format)](PathId path) { return path != spare; });
  }
  const auto find_path = [&](const auto&... predicates) {
    auto best = candidates.end();
    ((best = best == candidates.end() ? std::ranges::find_if(candidates, predicates) : best), ...);
    return best == candidates.end() ? candidates.front() : *best;
  };
  return find_path(is_wide, is_working, is_slow, is_usable);
}

bool LaneTable::is_validated(size_t lane, PathId next, const PeerSession& session) const {
  // What stopped the lane's path, or the one that it prefers, may have stopped the next one too.
  const Path& path = get_lane_path(lane).is_healthy() && next != lanes_[lane].get_path()
                         ? paths_[get_preferred_path(lane, session)]
                         : get_lane_path(lane);
  return path.is_healthy() || session.is_unleased() ||
         paths_[next].get_marked_until() >= path.get_failed_at();
}

bool LaneTable::needs_vetting(size_t lane, PathId next, const PeerSession& session, Time now) {
  // No reply vets a path in quarantine, so each one would cause another marker.
  const Path& path = edit_path(next);
  return !path.is_healthy() || (!path.is_quarantined(now) && !is_validated(lane, next, session));
}

bool LaneTable::needs_probe(const Lane& lane, PathId next, Time now) const {
  const PathMtu& mtu = paths_[next].get_mtu();
  return mtu.get_limit() < paths_[lane.get_path()].get_mtu().get_limit() &&
         (!mtu.is_measured() || now - mtu.get_measured_at() >= kLeaseDuration);
}

void LaneTable::advance_lane(size_t index, const PeerSession& session, const LaneDemand& demand,
                             Time now, Changes& changes) {
  Lane& lane = lanes_[index];
  if (!has_lane(demand.holding_lanes, index)) {
    lane.set_awaited_size(0);
  }
  const PathId current = lane.get_path();
  lane.on_mtu_lowered(std::max(paths_[current].get_mtu().get_lowered_at(), failed_at_));
  const Path& path = paths_[current];
  const PathId preferred = select_path(index, session, now);
  // A port that is not known to carry the waiting frame would add a drain and another measurement.
  const bool must_finish_measurement =
      lane.get_awaited_size() > paths_[preferred].get_mtu().get_limit() &&
      get_format(preferred) == get_format(current) && path.is_healthy() && !path.is_blocked();
  const PathId next = next_paths_[index] = must_finish_measurement ? current : preferred;
  if (next == current) {
    lane.cancel_switch();
    return;
  }
  const bool can_stay = lane.is_active(now) && session.can_send(get_format(current), now) &&
                        !path.is_blocked() && lane.get_awaited_size() == 0;
  // A lane that can stay does so until it will not have to wait on the next path.
  const bool is_next_ready =
      session.can_send(get_format(next), now) &&
      (session.is_unleased() || lane.get_phase() == Lane::Phase::kHolding ||
       (now - paths_[next].get_marked_until() < kLeaseDuration && !needs_probe(lane, next, now) &&
        paths_[next].is_healthy() && !paths_[next].is_blocked()));
  const bool is_next_vetted = is_validated(index, next, session);
  if (can_stay && !(is_next_ready && is_next_vetted)) {
    lane.cancel_switch();
  } else if (is_drained(lane, session) && is_next_vetted &&
             has_lane(demand.offloaded_lanes, index)) {
    changes.revocable_lanes |= 1U << index;
  } else if (is_drained(lane, session) && is_next_vetted) {
    (get_format(next) != get_format(current) ? changes.format_change_count
                                             : changes.port_change_count) += lane.is_active(now);
    lane.join_path(next);
    is_recorded_ = false;
  } else if (!can_stay) {
    lane.start_leaving();
  } else if (lane.advance_switch(path, demand.may_hold, now)) {
    marking_lanes_ |= 1U << index;
  }
}

LaneTable::Changes LaneTable::select_paths(const PeerSession& session, const LaneDemand& demand,
                                           Time now) {
  load_record();
  collect_send_times();
  if (was_spread_ && now - record_.get_start_time() < kLeaseDuration) {
    spread_ = std::max(spread_, Spread::kWithSparePort);
  }
  const bool may_pause = demand.may_pause && is_enabled(Safeguard::kLanePause);
  if (!may_pause || session.is_unleased() ||
      !session.get_monitor(session.get_target()).needs_reply()) {
    paused_paths_ = 0;
  } else if (session.is_silent(demand.is_host_silent ? kFullWindowTimeout : kPathTimeout, now)) {
    paused_paths_ = kAllPaths;
  } else if (!session.is_peer_overloaded() && session.is_silent(kFullWindowTimeout, now) &&
             session.get_round_trip().get_latest() < kFullWindowTimeout) {
    // A distant pair's window is nearly full without an outage, so each lost reply would pause it.
    paused_paths_ |= demand.full_window_paths;
  }
  paused_at_ = is_paused() ? now : paused_at_;
  Changes changes;
  visit_paths(paths_.get_used_paths(), [&](PathId path) {
    changes.has_path_failed |= edit_path(path).update_health(session, now);
    edit_path(path).set_repeatable(!has_path(demand.unrepeatable_paths, path), demand.may_hold,
                                   now);
    edit_path(path).set_pausing(may_pause);
  });
  failed_at_ = changes.has_path_failed ? now : failed_at_;
  if (session.is_unleased() && !earlier_mapping_.is_settled()) {
    // This worker will not hear of a fence, so no other may request one for it.
    earlier_mapping_.mark_settled();
    record_.put_unleased_mapping(peer_);
    inherit_unleased_paths();
  }
  marking_lanes_ = 0;
  has_found_path_ = false;
  for (size_t index = 0; index < kLaneCount; ++index) {
    advance_lane(index, session, demand, now, changes);
    const Lane& lane = lanes_[index];
    if (lane.get_phase() != Lane::Phase::kLeaving || demand.may_repair) {
      changes.used_formats |= wire::to_set(get_format(lane.get_path()));
    }
    const Path& path = get_lane_path(index);
    // The frames may only be late, and their successors must not be lost for that.
    const bool is_switching = lane.get_phase() == Lane::Phase::kHolding ||
                              (path.is_suspect() && !path.is_healthy() && path.may_be_slow(now));
    changes.switching_lanes |= is_switching ? 1U << index : 0;
  }
  if (!is_recorded_ && earlier_mapping_.is_settled()) {
    write_record();
  }
  return changes;
}

void LaneTable::prefetch_paths() const {
  visit_paths(paths_.get_used_paths(),
              [&](PathId path) { common::prefetch_object(&paths_[path]); });
}

void LaneTable::collect_send_times() {
  for (const Lane& lane : lanes_) {
    if (lane.has_used_path()) {
      edit_path(lane.get_path()).on_sent(lane.get_last_sent(), lane.has_sent());
    }
  }
}

void LaneTable::add_lane_demands(size_t index, const LaneDemand& demand, const PeerSession& session,
                                 Time now, PathDemands& demands) {
  const Lane& lane = lanes_[index];
  const Path& path = paths_[lane.get_path()];
  const bool has_held_frames = has_lane(demand.holding_lanes, index);
  const bool is_leaving = lane.get_phase() == Lane::Phase::kLeaving;
  PathDemand& current = demands[lane.get_path()];
  current.is_switching |= has_lane(marking_lanes_, index);
  current.needs_drain |= is_leaving && has_held_frames;
  current.needs_drain |= wire::has_format(demand.flushed_formats, get_format(lane.get_path())) &&
                         !lane.is_covered(demand.flush_time, path.get_drained_until(session));
  current.is_holding |= lane.get_phase() == Lane::Phase::kHolding;
  if (!has_held_frames && !lane.is_active(now)) {
    return;
  }
  current.is_urgent |= has_held_frames && !(is_leaving && path.is_fence_requested());
  if (session.is_unleased()) {
    return;
  }
  current.needs_measurement |= !is_leaving;
  current.hints.frame_size = std::max(current.hints.frame_size, lane.get_awaited_size());
  if (!is_leaving) {
    add_scan_demands(lane, now, demands);
  }

  const PathId next_id = next_paths_[index];
  Path& next = edit_path(next_id);
  demands[next_id].needs_answer |= (next.is_fenced() && !next.is_quarantined(now)) ||
                                   needs_vetting(index, next_id, session, now);
  demands[next_id].is_urgent |= has_held_frames;
  if (has_held_frames && has_lane(demand.large_frame_lanes, index) &&
      demands[next_id].needs_answer && !next.get_mtu().is_measured()) {
    // The probes go with the marker, which saves the frame a round trip.
    next.get_mtu().start_check();
  }
  if (next_id != lane.get_path() && is_validated(index, next_id, session) &&
      !next.is_quarantined(now) &&
      ((next.is_healthy() && session.get_round_trip().is_prompt(next.get_round_trip())) ||
       path.get_health() == Path::Health::kDead)) {
    current.has_replacement = true;
  } else if (!path.is_healthy() || !is_validated(index, next_id, session) ||
             next.is_quarantined(now)) {
    schedule_path_probes(index, session, now, demands);
  }
  if (next_id != lane.get_path() && (is_leaving || session.can_send(get_format(next_id), now))) {
    if (needs_probe(lane, next_id, now)) {
      next.get_mtu().start_check();
    } else if (!is_leaving) {
      demands[next_id].needs_answer |= now - next.get_marked_until() >= kLeaseDuration;
    }
    demands[next_id].needs_measurement = true;
  }

  // The lane returns to its own port once that works again.
  const PathId home_id = get_preferred_path(index, session);
  Path& home = edit_path(home_id);
  if (home_id != next_id && !home.is_healthy()) {
    demands[home_id].needs_answer = true;
  } else if (home_id != next_id) {
    if (now - home.get_mtu().get_measured_at() >= kNarrowPathAge) {
      home.get_mtu().start_check();
    }
    demands[home_id].needs_measurement = true;
  }
}

void LaneTable::schedule_path_probes(size_t index, const PeerSession& session, Time now,
                                     PathDemands& demands) {
  const Lane& lane = lanes_[index];
  const PathSet paths =
      get_allowed_paths(index, session.get_target()) & ~to_path_set(lane.get_path());
  const bool has_own_path_answered = paths_[lane.get_path()].get_health() == Path::Health::kSlow;
  const bool needs_all_ports =
      has_own_path_answered || (paths & paths_.select_paths(std::not_fn(&Path::is_healthy))) != 0;
  const PathId answered_path = make_path_id(
      session.get_target(), session.get_monitor(session.get_target()).get_answered_port());
  visit_paths(needs_all_ports ? paths : paths & to_path_set(answered_path), [&](PathId id) {
    demands[id].needs_answer |= needs_vetting(index, id, session, now);
  });
}

void LaneTable::add_search_hints(PathDemands& demands, Time now) const {
  // Paths usually share a few MTUs. A search that nothing waits for therefore runs alone, and the
  // next one tries its result first.
  bool is_search_running = false;
  Time sibling_measured_at = now - kNarrowPathAge;
  uint16_t sibling_mtu = 0;
  visit_paths(paths_.get_used_paths(), [&](PathId id) {
    const Path& path = paths_[id];
    const PathMtu& mtu = path.get_mtu();
    is_search_running |= mtu.is_searching() && path.is_round_in_flight() && path.is_healthy();
    if (mtu.is_confirmed() && mtu.has_reduced_mtu() &&
        mtu.get_measured_at() > sibling_measured_at) {
      sibling_measured_at = mtu.get_measured_at();
      sibling_mtu = mtu.get_limit();
    }
  });
  const bool has_hint = sibling_mtu != 0;
  for (size_t path = 0; path < kPathCount; ++path) {
    PathDemand& demand = demands[path];
    demand.hints.sibling_mtu = sibling_mtu;
    demand.hints.allows_estimate = !demand.is_urgent;
    if (demand.needs_measurement && !demand.is_urgent && !has_hint &&
        paths_[path].get_mtu().is_searching() && !paths_[path].is_round_in_flight()) {
      demand.needs_measurement = !std::exchange(is_search_running, true);
    }
  }
}

Time LaneTable::send_requests(const LaneDemand& demand, bool is_active,
                              const PathEnvironment& environment) {
  PeerSession& session = environment.session;
  const Time now = environment.now;
  collect_send_times();
  PathDemands demands = {};
  Time deadline = kNever;
  for (size_t index = 0; index < kLaneCount; ++index) {
    add_lane_demands(index, demand, session, now, demands);
    deadline = std::min(deadline, lanes_[index].get_deadline(now));
  }
  if (demand.holding_lanes != 0 || demand.flushed_formats != 0) {
    deadline = std::min(deadline, earlier_mapping_.send_requests(record_, environment));
    visit_paths(paths_.get_used_paths(), [&](PathId path) {
      const Time end = paths_[path].get_quarantine_end();
      deadline = end > now ? std::min(deadline, end) : deadline;
    });
  }
  visit_paths(demand.unconfirmed_paths, [&](PathId path) {
    demands[path].needs_measurement = true;
    demands[path].hints.is_scan = false;
    demands[path].is_urgent |= paths_[path].get_health() != Path::Health::kDead;
    // Until a dead path is proven empty, a frame without a receipt may still be delivered.
    demands[path].needs_drain |= !paths_[path].is_healthy() && !paths_[path].is_drained(session);
  });
  if (spread_ == Spread::kWithSparePort && demand.holding_lanes == 0 && !has_suspect_path() &&
      session.can_send(session.get_target(), now)) {
    // No frame would reveal that the spare path has died. During a fault, the lanes test it.
    const PathId spare = find_spare_path(session.get_target());
    const Path& path = edit_path(spare);
    demands[spare].needs_answer |= is_active && !path.is_quarantined(now) &&
                                   now - path.get_marked_until() >= kSparePathTestInterval;
  }
  visit_paths(demand.probed_paths, [&](PathId path) { demands[path].needs_measurement = true; });
  if (paths_.select_paths([](const Path& path) { return path.get_mtu().needs_round(); }) != 0) {
    add_search_hints(demands, now);
  }
  for (size_t path = 0; path < kPathCount; ++path) {
    if (has_path(paths_.get_used_paths(), path) || demands[path].needs_drain) {
      demands[path].is_moving = demand.is_moving;
      demands[path].has_alternative =
          paths_[path].is_healthy() || has_alternative(path, session, now);
      deadline = std::min(deadline, edit_path(path).send_markers(demands[path], environment));
    }
  }
  return is_active ? std::min(deadline, send_fence_request(demands, environment)) : deadline;
}

Time LaneTable::send_fence_request(const PathDemands& demands, const PathEnvironment& environment) {
  PeerSession& session = environment.session;
  const Time now = environment.now;
  Time deadline = kNever;
  PathSet paths = 0;
  bool has_new_path = false;
  visit_paths(paths_.get_used_paths(), [&](PathId path) {
    const Time fence_time = paths_[path].get_fence_time(demands[path], session);
    if (now >= fence_time || paths_[path].is_fence_requested()) {
      paths |= to_path_set(path);
      has_new_path |= now >= fence_time || !has_path(fence_paths_, path);
    } else {
      deadline = std::min(deadline, fence_time);
    }
  });
  fence_paths_ = paths;
  if (paths == 0) {
    return deadline;
  }
  if (has_new_path) {
    visit_paths(paths, [&](PathId path) { edit_path(path).on_fence_requested(now); });
    fence_requested_at_ = now;
    fence_timer_ = {};
  }
  if (now >= fence_timer_.get_due_time(session, now)) {
    wire::ControlMessage request = fence_timer_.make_request(kPathFenceRequest, session, now);
    fence_cookie_ = has_new_path ? request.cookie : fence_cookie_;
    request.cookie = fence_cookie_;
    // The receiver requires a cookie from after the path's last marker. That marker's own reply has
    // the time of its arrival, and any marker that follows this request arrives later still.
    ++request.cookie.time_ns;
    request.nonce = to_nonce(fence_requested_at_);
    paths::FenceRequest payload;
    payload.set_paths(paths);
    payload.set_reported_paths(paths_.select_paths(&Path::is_fence_reported));
    payload.set_lossy_paths(paths_.select_paths(&Path::has_lost_frames));
    payload.set_expired_paths(paths & paths_.select_paths([&](const Path& path) {
      return path.get_last_sent() + kSilenceDuration <= now;
    }));
    set_payload(request, payload);
    if (environment.budget.try_retry(now)) {
      environment.sink.send_request(request);
    }
  }
  return std::min(deadline, fence_timer_.get_due_time(session, now));
}

void LaneTable::apply_fenced_paths(PathSet paths, const wire::ControlMessage& reply,
                                   const PeerSession& session, Time now) {
  visit_paths(paths, [&](PathId path) {
    if (!earlier_mapping_.is_settled()) {
      // This may be another fence than the known one, so a marker in flight may have preceded it.
      edit_path(path).on_fence_granted(get_request_time(reply), now);
    } else {
      edit_path(path).on_fence_reported(reply, session, now);
    }
  });
}

paths::SenderMapping LaneTable::on_lease_request_sent(Time now) {
  visit_paths(paths_.get_used_paths(),
              [&](PathId path) { edit_path(path).on_lease_request_sent(); });
  return earlier_mapping_.describe_mapping(record_, now);
}

void LaneTable::on_lease_reply(const wire::ControlMessage& reply, const paths::Status& status,
                               const PeerSession& session, Time now) {
  load_record();
  collect_send_times();
  const Time request_time = get_request_time(reply);
  apply_fenced_paths(status.fenced_paths(), reply, session, now);
  if (request_time < session.get_newest_lease_reply()) {
    return;
  }
  paused_paths_ = 0;
  if (!earlier_mapping_.is_settled()) {
    earlier_mapping_.on_lease_reply(status, session);
    inherit_unleased_paths();
  }
  visit_paths(paths_.get_used_paths(), [&](PathId path) {
    if (path < status.idle_ms_size() && !status.is_overloaded()) {
      edit_path(path).on_idle_report(std::chrono::milliseconds(status.idle_ms(path)), request_time,
                                     session, now);
    }
  });
}

void LaneTable::on_path_fence_reply(const wire::ControlMessage& reply, const paths::Status& status,
                                    const PeerSession& session, Time now,
                                    const FenceHandler& on_fence) {
  const Time request_time = get_request_time(reply);
  for (const paths::LastFrame& frame : status.last_frames()) {
    if (frame.path() >= kPathCount) {
      continue;
    }
    Path& path = edit_path(frame.path());
    const Time drained_until = path.get_drained_until(session);
    if (path.is_fence_requested() && request_time >= path.get_last_sent()) {
      path.on_fence_granted(request_time, now);
      on_fence(frame, drained_until);
    }
  }
  if (request_time == fence_requested_at_) {
    // A request without a cookie of the peer's present process is replaced at once.
    if (fence_cookie_.incarnation == session.get_first_cookie().first.incarnation) {
      visit_paths(fence_paths_ & ~status.fenced_paths(),
                  [&](PathId path) { edit_path(path).on_fence_refused(now); });
    }
    fence_paths_ &= status.fenced_paths();
  }
}

void LaneTable::on_mapping_fence_reply(const wire::ControlMessage& reply,
                                       const paths::Status& status, const PeerSession& session,
                                       Time now) {
  apply_fenced_paths(status.fenced_paths(), reply, session, now);
  earlier_mapping_.on_fence_reply(status);
}

}  // namespace overlay::protocol
