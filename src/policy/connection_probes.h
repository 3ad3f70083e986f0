// overlayd's part of unknown_replies.h.
#pragma once

#include <map>
#include <vector>

#include "policy/connection_table.h"

namespace overlay::policy {

/// No VM has it, so a bridge passes a probe whether or not the peer is one of its own guests.
inline constexpr wire::MacAddress kProbeSourceMac = 0x024f564c4450;

using Frames = std::vector<std::vector<uint8_t>>;
/// The headers of denied segments, by their VM's VNI and MAC address.
using SegmentsByVm = std::map<std::pair<uint32_t, wire::MacAddress>, Frames>;

/// Empties `overflow` into `segments`.
void take_overflow_segments(ProbeOverflow& overflow, SegmentsByVm& segments);

/// Empties the table's requests, and adds them to its VM's `segments` from a ProbeOverflow. Returns
/// a frame for the VM for each connection that is still unknown. It has the peer's IP address and
/// port, and neither options nor a payload.
Frames take_connection_probes(ConnectionTable& table, uint64_t now_ns, Frames segments = {});

}  // namespace overlay::policy
