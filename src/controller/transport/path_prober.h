// Has hosts probe their peers, at a pace that does not disturb the underlay, and repeats the probes
// whose result could be an effect of load.
#pragma once

#include "controller/command_broker.h"

namespace overlay::controller {

/// The addresses that each host probes, by host name.
using ProbePlan = std::map<std::string, std::vector<uint32_t>>;

struct ProbeOptions {
  /// Lanes to probe for each pair, at first and when a probe is repeated. 0: all.
  uint32_t lane_count = 0;
  uint32_t repeated_lane_count = 0;
  /// Once this many results are suspect they are repeated, and if one remains so the rest of the
  /// plan is skipped.
  size_t max_suspect_count = std::numeric_limits<size_t>::max();
  std::function<bool(const std::string& host_name, const schema::ProbeSummary&)> is_suspect;
  /// Called once for each probed pair.
  std::function<void(const std::string& host_name, const schema::ProbeSummary&)> on_result;
  std::function<bool()> is_cancelled;
};

/// An answer proves that a path works, but silence proves nothing on a loaded host. So a suspect
/// result takes the best of several probes, until a whole round of them has improved no result.
/// Returns the errors of the hosts that could not probe, by name.
std::map<std::string, std::string> probe_paths(CommandBroker& broker, ProbePlan plan,
                                               const ProbeOptions& options);

}  // namespace overlay::controller
