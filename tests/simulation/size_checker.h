// P5: a too-big signal is true.
#pragma once

#include "tests/simulation/frame_record.h"
#include "tests/simulation/test_frame.h"

namespace overlay::simulation {

struct World;

/// Fails unless the frame exceeded the MTU of a path that it could have taken, and the signal's MTU
/// passed on that path. A frame may be refused only if no other source port carries it.
void check_too_big_signal(World& world, const FrameRecord& frame, TooBigSignal signal);

}  // namespace overlay::simulation
