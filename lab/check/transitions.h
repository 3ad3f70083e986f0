// When lanes changed format, and how long the operator's commands took.
#pragma once

#include "lab/check/evidence.h"

namespace overlay::check {

using HostPair = std::pair<uint32_t, uint32_t>;

/// A lane changed format between two frames.
struct Transition {
  HostPair hosts;
  uint16_t source_port;
  Format new_format;
  /// From the last frame in the old format to the first in the new one.
  Interval interval;
};

/// Returns the format changes of all lanes, except those around a fault of their pair.
std::vector<Transition> find_transitions(const Run& run);

/// Adds stage_changes and rollback_ms to `report`.
void add_stage_changes(const Run& run, const std::vector<Transition>& transitions, Json& report);

}  // namespace overlay::check
