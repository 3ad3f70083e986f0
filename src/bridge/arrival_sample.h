#pragma once

#include <chrono>
#include <vector>

#include "bridge/arrival.h"

namespace overlay::bridge {

/// Returns the distinct VXLAN arrivals that the firewall and IPsec pass within `duration`, for any
/// address of the host. Throws std::runtime_error.
///
/// No packet is queued on a socket. A VXLAN device delivers a packet that has such a clone through
/// another queue than the others, which reorders the guests' flows.
std::vector<Arrival> sample_arrivals(std::chrono::milliseconds duration);

}  // namespace overlay::bridge
