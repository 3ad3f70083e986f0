// P5, P6 and P7: applies the rule for loss and delay to every frame of a finished run.
#pragma once

namespace overlay::simulation {

struct World;

/// Call once nothing is in flight. It reports a loss before any delay.
void check_frame_fates(World& world);

}  // namespace overlay::simulation
