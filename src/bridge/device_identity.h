// Ties the TAP devices that overlayd opens to a network and a MAC address, so that a reused
// interface name cannot give one VM's frames to another.
#pragma once

#include <string>

#include "bridge/netlink.h"

namespace overlay::bridge {

/// Returns the name of the relay: the TAP device that overlayd opens for an adopted VM.
std::string get_relay_name(uint32_t vni, uint64_t mac);

/// Deletes `link` if it is a relay that no process has open.
void remove_if_closed_relay(Netlink& netlink, const Link& link);

}  // namespace overlay::bridge
