#pragma once

#include "bridge/steering.h"

namespace overlay::bridge {

/// Loads lane_packets.bpf.cc. It continues the counters of the one on the device `ifindex`.
common::FileDescriptor load_lane_program(const Steering& steering, int ifindex);

}  // namespace overlay::bridge
