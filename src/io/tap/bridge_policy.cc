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
  std::vector<MarkedInput> lan_ports;
  for (const int port_ifindex : ports) {
    const LinkTable::Link& port = *links.find_link(port_ifindex);
    if (port.alias == kLanPortAlias ||
        (port.kind != "veth" && port.kind != "tun" && port.kind != "dummy")) {
      lan_ports.push_back({port_ifindex, port.name, MarkedInput::Kind::kLanPort});
    }
  }
  if (lan_ports.empty() || addressing == LinkTable::Addressing::kNone) {
    policy.marked_inputs = std::move(lan_ports);
    policy.marked_inputs.push_back({ifindex, bridge->name});
    policy.marked_inputs.push_back({0, "", MarkedInput::Kind::kLinkLocalIp});
    policy.marked_inputs.push_back({0, "", MarkedInput::Kind::kLinkLocalArp});
    policy.untracked_ports = ports;
  }
  return policy;
}

}  // namespace overlay::io::tap
