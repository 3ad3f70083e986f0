#pragma once

#include "controller/replica.h"

namespace overlay::controller {

/// Prometheus text format. Every replica reports the whole fleet.
std::string format_metrics(const Replica& replica);

}  // namespace overlay::controller
