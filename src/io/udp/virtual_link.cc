#include "io/udp/virtual_link.h"

#include <linux/ethtool.h>
#include <linux/sockios.h>

#include <system_error>
#include <vector>

#include "io/interface_request.h"
#include "io/link_table.h"
#include "io/sending_interfaces.h"

namespace overlay::io::udp {
namespace {

/// Returns `command` unchanged if the device is gone or does not support it.
template <typename Command>
Command run_ethtool_command(const std::string& interface, Command command) {
  ifreq request = make_interface_request(interface);
  request.ifr_data = reinterpret_cast<char*>(&command);
  try {
    run_interface_request(SIOCETHTOOL, request);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::operation_not_supported &&
        error.code() != std::errc::no_such_device) {
      throw;
    }
  }
  return command;
}

/// True for a device that only passes on what the devices below it receive.
bool is_upper_device(const LinkTable::Link& link) {
  return link.kind == "bond" || link.kind == "team" || link.kind == "bridge" ||
         link.kind == "dummy" || (link.kind == "vlan" && link.lower_ifindex != 0);
}

/// A program writes a TAP device's packets one by one.
bool is_wire(const LinkTable::Link& link) {
  return link.kind == "tun" ||
         (link.kind.empty() &&
          std::string_view(
              run_ethtool_command(link.name, ethtool_drvinfo{.cmd = ETHTOOL_GDRVINFO}).driver) !=
              "virtio_net");
}

bool may_merge_packets(const LinkTable::Link& link) {
  if (link.kind == "veth") {
    return run_ethtool_command(link.name, ethtool_value{.cmd = ETHTOOL_GGRO}).data != 0;
  }
  return link.kind != "netkit";
}

}  // namespace

LinkType find_link_type(wire::Ipv4Address address) {
  const std::set<std::string> names = find_sending_interfaces(address).names;
  if (names.empty()) {
    return LinkType::kPhysical;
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
  bool has_gro = false;
  for (std::set<int> visited_ifindexes; !pending_ifindexes.empty();) {
    const int ifindex = pending_ifindexes.back();
    pending_ifindexes.pop_back();
    const LinkTable::Link* link = table.find_link(ifindex);
    if (link == nullptr || !visited_ifindexes.insert(ifindex).second) {
      continue;
    }
    if (!is_upper_device(*link)) {
      has_virtual_device |= !is_wire(*link);
      has_gro |= may_merge_packets(*link);
    }
    const std::set<int> ports = table.get_ports(ifindex);
    pending_ifindexes.insert(pending_ifindexes.end(), ports.begin(), ports.end());
    pending_ifindexes.push_back(link->lower_ifindex);
  }
  if (!has_virtual_device) {
    return LinkType::kPhysical;
  }
  return has_gro ? LinkType::kVirtualWithGro : LinkType::kVirtual;
}

}  // namespace overlay::io::udp
