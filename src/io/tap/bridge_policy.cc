#include "io/tap/bridge_policy.h"

namespace overlay::io::tap {

std::optional<BridgePolicy> find_bridge_policy(const LinkTable& links, int ifindex) {
  const LinkTable::Link* bridge = links.find_link(ifindex);
  if (bridge == nullptr || bridge->kind != "bridge") {
    return std::nullopt;
  }
  BridgePolicy policy;
  const LinkTable::Addressing addressing = links.get_addressing(ifindex);
  if (addressing == LinkTable::Addressing::kConfigured) {
    return policy;
  }
  policy.own_mac = bridge->mac;
  const std::set<int> ports = links.get_ports(ifindex);
  bool has_lan_port = false;
  std::vector<MarkedInput> guest_ports;
  for (const int port_ifindex : ports) {
    const LinkTable::Link& port = *links.find_link(port_ifindex);
    if (port.kind != "veth" && port.kind != "tun") {
      has_lan_port |= port.kind != "dummy";
    } else if (!port.is_vm_port) {
      guest_ports.push_back({port_ifindex, port.name, true});
    }
  }
  if (!has_lan_port || addressing == LinkTable::Addressing::kNone) {
    policy.marked_inputs =
        has_lan_port ? guest_ports : std::vector<MarkedInput>{{ifindex, bridge->name}};
    policy.untracked_ports = ports;
  }
  return policy;
}

}  // namespace overlay::io::tap
