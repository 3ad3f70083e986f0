#include "bridge/fast_path/connection_owner.h"

#include <algorithm>

#include "bridge/port_marks.h"
#include "bridge/vxlan_network.h"
#include "policy/connection_transfer.h"

namespace overlay::bridge {

void assign_connections(policy::ConnectionTable& table, std::span<const Link> links,
                        const Link& port) {
  // A departed guest's table must last until its new host has fetched it.
  const std::vector<const Link*> taps = list_guest_taps(links, port);
  if (!port.has_carrier || !std::ranges::all_of(taps, &Link::has_carrier)) {
    return;
  }
  const policy::ConnectionTable::Port previous = table.port;
  // Only a TAP device's carrier counts, because a container can change that of its veth device.
  const policy::ConnectionTable::Port current = {
      static_cast<uint32_t>(port.ifindex),
      taps.empty() ? previous.carrier_id : get_carrier_id(links, port)};
  if ((previous.ifindex != 0 && previous.ifindex != current.ifindex) ||
      (previous.carrier_id != 0 && previous.carrier_id != current.carrier_id)) {
    policy::clear_connections(table);
  }
  table.port = current;
}

}  // namespace overlay::bridge
