// The longest time for which a delivered frame was held without a fault.
#pragma once

#include "lab/check/evidence.h"

namespace overlay::check {

/// Adds `fault_free_delay_ms` and `fault_free_delay_details` to `report`.
void add_max_delay(const Run& run, Json& report);

}  // namespace overlay::check
