#pragma once

#include "protocol/transport/lane_table.h"

namespace overlay::protocol {

/// Preflight's measurement of the paths to one peer.
class PathSurvey {
 public:
  /// The paths that are still being measured.
  PathSet get_paths() const { return paths_; }
  Time get_start_time() const { return started_at_; }

  /// Measures the first `port_count` ports, or all for 0, in each of `formats`.
  void start_survey(wire::FormatSet formats, uint32_t port_count, LaneTable& lanes, Time now);
  /// Removes the paths that are measured, or that cannot be.
  void update_paths(const LaneTable& lanes, const PeerSession& session, Time now);

 private:
  Time started_at_ = kDistantPast;
  PathSet paths_ = 0;
};

}  // namespace overlay::protocol
