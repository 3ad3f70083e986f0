#include "protocol/transport/path_survey.h"

namespace overlay::protocol {
namespace {

/// A path whose round has been unanswered for this long is given up.
constexpr Duration kRoundTimeout = std::chrono::seconds(2);

}  // namespace

void PathSurvey::start_survey(wire::FormatSet formats, uint32_t port_count, LaneTable& lanes,
                              Time now) {
  started_at_ = now;
  visit_paths(kAllPaths, [&](PathId path) {
    if (wire::has_format(formats, get_format(path)) &&
        (port_count == 0 || get_port_index(path) < port_count)) {
      lanes.edit_path(path).get_mtu().start_check();
      paths_ |= to_path_set(path);
    }
  });
}

void PathSurvey::update_paths(const LaneTable& lanes, const PeerSession& session, Time now) {
  visit_paths(paths_, [&](PathId id) {
    const Path& path = lanes.get_path(id);
    const bool has_timed_out = path.is_round_in_flight() &&
                               now - std::max(path.get_round_time(), started_at_) >= kRoundTimeout;
    if (has_timed_out || !path.get_mtu().needs_round() || session.is_unleased() ||
        !session.can_mark(get_format(id))) {
      paths_ &= ~to_path_set(id);
    }
  });
}

}  // namespace overlay::protocol
