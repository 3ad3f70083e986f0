// Measures the paths to the peers that an owner change must drain, on a thread of its own.
#pragma once

#include <functional>
#include <memory>
#include <thread>

#include "bridge/destinations.h"
#include "io/probe/spread_meter.h"

namespace overlay::bridge {

/// Only a peer that gets frames is probed. The others need no drain once they have got none for a
/// packet's lifetime. A host with few peers probes all, which takes less time.
class PathSurvey {
 public:
  /// `destinations` has counted every frame from `observed_since` on, and must not change until
  /// `on_finished` is called on the survey's thread, with a warning if a peer has no spread.
  PathSurvey(const Destinations& destinations, protocol::Time observed_since,
             std::shared_ptr<io::SpreadMeter> meter,
             std::function<void(const std::string& warning)> on_finished);

 private:
  std::jthread thread_;
};

}  // namespace overlay::bridge
