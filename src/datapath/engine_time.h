#pragma once

#include <algorithm>

#include "datapath/engine.h"

namespace overlay::datapath {

/// One reading of the clock, which all parts of an engine share.
struct EngineTime {
  /// Never yields the same time twice, so times also order events.
  void update_time() { now = std::max(clock.now(), now + protocol::Duration(1)); }

  Clock& clock;
  protocol::Time now = protocol::kDistantPast;
};

}  // namespace overlay::datapath
