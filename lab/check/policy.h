// Which frames a VM may receive, from the inventory alone.
#pragma once

#include "lab/check/evidence.h"

namespace overlay::check {

/// Both are true while a change of tags or of the host's build is under way.
struct Verdicts {
  bool may_allow = false;
  bool may_deny = false;
};

/// Judges a frame of `channel` that the hosts handle during `interval`, by network, source address
/// and tag rules.
Verdicts get_verdicts(const Run& run, const Channel& channel, uint32_t receiver,
                      const Interval& interval);

}  // namespace overlay::check
