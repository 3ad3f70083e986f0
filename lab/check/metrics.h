#pragma once

#include "lab/check/evidence.h"

namespace overlay::check {

/// The report's timing figures: switch_extra_delay_us, upgrade_gap_us, rollback_ms and others.
Json measure_timing(const Run& run);

}  // namespace overlay::check
