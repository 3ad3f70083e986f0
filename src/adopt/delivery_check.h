// Checks, while the kernel still has the traffic, that overlayd could exchange frames with the
// peers.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "adopt/daemon_client.h"
#include "adopt/host_view.h"

namespace overlay::adopt {

/// Returns the addresses of the managed hosts that a controller hears from and that answer echoes.
using ListEchoHosts = std::function<std::set<uint32_t>()>;

/// The classifier must be on the uplinks. Returns one sentence for each problem.
std::vector<std::string> list_delivery_problems(const HostView& view, LiveDaemon& daemon,
                                                const ListEchoHosts& list_echo_hosts);

}  // namespace overlay::adopt
