// Ties the TAP devices that overlayd opens to a network and a MAC address, so that a reused
// interface name cannot give one VM's frames to another.
#pragma once

#include <string>

#include "bridge/netlink.h"
#include "schema/tables.pb.h"

namespace overlay::bridge {

/// Returns the name of the relay: the TAP device that overlayd opens for an adopted VM.
std::string get_relay_name(uint32_t vni, uint64_t mac);

/// Returns the primary name of the relay of `vm`, which may not exist yet. A relay that release
/// 0.2.0 has named after the VM's interface gets get_relay_name() as an alternative name.
std::string resolve_relay_name(const schema::Vm& vm);

/// Deletes `link` if it is a relay that no process has open.
void remove_if_closed_relay(Netlink& netlink, const Link& link);

}  // namespace overlay::bridge
