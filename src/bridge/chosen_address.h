// The address that a port's guest has chosen, as a mark of the port. It outlasts the bridge's
// forwarding entry and the agent, and says that the port's other address mark is no hypervisor's.
#pragma once

#include <algorithm>

#include "bridge/port_marks.h"
#include "bridge/vxlan_network.h"

namespace overlay::bridge {

struct ChosenAddress {
  /// 0 if the port has no such mark.
  uint64_t mac = 0;
  /// get_guest_stamp() of the guest that has sent from `mac`, or 0 if no guest has.
  uint16_t guest_stamp = 0;
};

/// Changes when a persistent TAP device gets its next guest. It is never 0. A veth pair has one
/// guest, which can change the carrier itself.
inline uint16_t get_guest_stamp(std::span<const Link> links, const Link& port) {
  return list_guest_taps(links, port).empty() ? 1
                                              : std::max<uint16_t>(get_carrier_id(links, port), 1);
}

inline ChosenAddress read_chosen_address(const Link& port) {
  const uint64_t value = read_port_mark(port, PortMark::kChosenAddress);
  return {value << 16 >> 16, static_cast<uint16_t>(value >> 48)};
}

inline void write_chosen_address(Netlink& netlink, const Link& port, ChosenAddress address) {
  write_port_mark(netlink, port, PortMark::kChosenAddress,
                  uint64_t{address.guest_stamp} << 48 | address.mac);
}

}  // namespace overlay::bridge
