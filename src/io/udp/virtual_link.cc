#include "io/udp/virtual_link.h"

#include <vector>

#include "io/link_table.h"
#include "io/sending_interfaces.h"

namespace overlay::io::udp {

bool is_on_virtual_link(wire::Ipv4Address address) {
  const std::set<std::string> names = find_sending_interfaces(address).names;
  if (names.empty()) {
    return false;
  }
  LinkTable table;
  table.refresh_links();
  std::vector<int> pending_ifindexes;
  for (const auto& [ifindex, link] : table.get_links()) {
    if (names.contains(link.name)) {
      pending_ifindexes.push_back(ifindex);
    }
  }
  bool has_virtual_device = false;
  for (std::set<int> visited_ifindexes; !pending_ifindexes.empty();) {
    const int ifindex = pending_ifindexes.back();
    pending_ifindexes.pop_back();
    const LinkTable::Link* link = table.find_link(ifindex);
    if (link == nullptr || !visited_ifindexes.insert(ifindex).second) {
      continue;
    }
    if (link->kind.empty()) {
      return false;
    }
    has_virtual_device |= link->kind == "veth" || link->kind == "netkit";
    const std::set<int> ports = table.get_ports(ifindex);
    pending_ifindexes.insert(pending_ifindexes.end(), ports.begin(), ports.end());
    pending_ifindexes.push_back(link->lower_ifindex);
  }
  return has_virtual_device;
}

}  // namespace overlay::io::udp
