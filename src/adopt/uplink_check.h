// Checks that the classifier would be on the devices on which VXLAN arrives.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "adopt/host_view.h"

namespace overlay::adopt {

/// Returns one sentence for each device of `uplinks` that cannot receive VXLAN in Ethernet frames,
/// and for each other device on which a peer's ICMP echo arrives.
std::vector<std::string> list_uplink_problems(const HostView& view, std::span<const Link> links,
                                              std::span<const int> uplinks);

}  // namespace overlay::adopt
