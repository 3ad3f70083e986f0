// overlayd's part of unknown_replies.h.
#pragma once

#include <vector>

#include "policy/connection_table.h"

namespace overlay::policy {

/// No VM has it, so a bridge passes a probe whether or not the peer is one of its own guests.
inline constexpr wire::MacAddress kProbeSourceMac = 0x024f564c4450;

/// Empties the table's requests. Returns a frame for the VM for each connection that is still
/// unknown. It has the peer's IP address and port, and neither options nor a payload.
std::vector<std::vector<uint8_t>> take_connection_probes(ConnectionTable& table, uint64_t now_ns);

}  // namespace overlay::policy
