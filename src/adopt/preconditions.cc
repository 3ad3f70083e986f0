#include "adopt/preconditions.h"

#include <fmt/format.h>

#include <algorithm>

#include "adopt/fdb_sync.h"
#include "common/address.h"

namespace overlay::adopt {
namespace {

void check_guest_port(const HostView& view, const StockNetwork& network, const Link& port,
                      std::vector<std::string>& problems) {
  const LocalVm* vm = view.find_adopted_vm(network.vni, port.name);
  if (vm == nullptr) {
    problems.push_back(
        fmt::format("port {} of bridge {} is not an adopted VM of VNI {} in the inventory",
                    port.name, network.bridge.name, network.vni));
    return;
  }
  for (const FdbEntry& entry : network.fdb_entries) {
    if (entry.ifindex == port.ifindex && entry.mac != vm->mac) {
      problems.push_back(fmt::format("port {} uses MAC address {}, but VM {} has {}", port.name,
                                     common::format_mac(entry.mac), vm->name,
                                     common::format_mac(vm->mac)));
    }
  }
}

}  // namespace

std::vector<std::string> list_take_over_problems(const HostView& view,
                                                 std::span<const StockNetwork> networks) {
  std::vector<std::string> problems;
  for (const StockNetwork& network : networks) {
    if (!network.bridge.addresses.empty()) {
      problems.push_back(fmt::format("bridge {} has the address {}, which no VM could reach",
                                     network.bridge.name,
                                     common::format_ipv4(network.bridge.addresses.front())));
    }
    for (const Link& port : network.guest_ports) {
      check_guest_port(view, network, port, problems);
    }
  }
  for (const FdbChange& removal : plan_fdb_changes(view, networks).foreign_removals) {
    problems.push_back(fmt::format("{} forwards {} to {}, which is not a host in the inventory",
                                   removal.device_name, common::format_mac(removal.entry.mac),
                                   common::format_ipv4(removal.entry.remote_address.value_or(0))));
  }
  return problems;
}

std::vector<std::string> list_hand_back_problems(const HostView& view,
                                                 std::span<const StockNetwork> networks) {
  std::vector<std::string> problems;
  for (const auto& [vni, network_view] : view.networks_by_vni) {
    const auto network = std::ranges::find(networks, vni, &StockNetwork::vni);
    for (const LocalVm& vm : network_view.local_vms) {
      if (vm.interface.empty()) {
        problems.push_back(fmt::format("the port type of VM {} is not adopted", vm.name));
      } else if (network == networks.end()) {
        problems.push_back(fmt::format("no VXLAN device has VNI {} of VM {}", vni, vm.name));
      }
    }
  }
  return problems;
}

}  // namespace overlay::adopt
