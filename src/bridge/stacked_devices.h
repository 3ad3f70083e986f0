// The devices above a port of a bridge, such as the VLAN device of a trunk's subport. No I/O.
#pragma once

#include <span>

#include "bridge/netlink.h"

namespace overlay::bridge {

/// True if `link` can take frames from the device Link::parent_ifindex before its bridge does.
bool is_stacked_device(const Link& link);

/// Names those above the ports of `bridge`. The classifier of the port drops their frames.
std::vector<std::string> list_stacked_port_problems(const Link& bridge,
                                                    std::span<const Link> links);

}  // namespace overlay::bridge
