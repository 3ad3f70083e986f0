#include "bridge/stacked_devices.h"

#include <fmt/format.h>

#include "bridge/vxlan_network.h"

namespace overlay::bridge {

bool is_stacked_device(const Link& link) {
  // The parent of these is their peer.
  return link.parent_ifindex != 0 && link.parent_ifindex != link.ifindex && link.kind != "veth" &&
         link.kind != "netkit";
}

std::vector<std::string> list_stacked_port_problems(const Link& bridge,
                                                    std::span<const Link> links) {
  std::vector<std::string> problems;
  for (const Link& link : links) {
    const Link* port = is_stacked_device(link) ? find_link(links, link.parent_ifindex) : nullptr;
    if (port != nullptr && port->master_ifindex == bridge.ifindex) {
      problems.push_back(fmt::format(
          "{} device {} above port {} of bridge {} is not supported: it would exchange no frames "
          "with other hosts; give its network a port of its own",
          link.kind, link.name, port->name, bridge.name));
    }
  }
  return problems;
}

}  // namespace overlay::bridge
