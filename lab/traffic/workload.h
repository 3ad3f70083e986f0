#pragma once

#include "lab/traffic/plan.h"

namespace overlay::traffic {

/// Turns the `streams` and the `background` of `document` into the channels of `plan`, whose fleet
/// is complete. Every process derives the same channels from the same document.
void expand_workload(Plan& plan, const Json& document);

}  // namespace overlay::traffic
