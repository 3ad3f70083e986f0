// P5: a too-big signal is true.
#pragma once

#include "tests/simulation/frame_record.h"
#include "tests/simulation/test_frame.h"

namespace overlay::simulation {

struct World;

/// Fails unless the frame exceeded the MTU of a path that it could have taken, and the signal's MTU
/// passed on that path. `lanes` is the bit mask of lanes that the flow has been seen on.
void check_too_big_signal(World& world, const FrameRecord& frame, TooBigSignal signal,
                          uint32_t lanes);

}  // namespace overlay::simulation
