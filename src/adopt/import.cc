#include "adopt/import.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "adopt/host_view.h"
#include "bridge/port_identity.h"
#include "common/address.h"
#include "common/toml_reader.h"
#include "inventory/validation.h"
#include "wire/udp_port.h"

namespace overlay::adopt {
namespace {

using common::InputError;

/// Returns the entry that satisfies `predicate`, or a new one without a name.
template <typename Entries, typename Predicate>
auto& find_or_add_entry(Entries& entries, Predicate predicate) {
  const auto found = std::find_if(entries.begin(), entries.end(), predicate);
  return found != entries.end() ? *found : *entries.Add();
}

uint32_t select_address(const ImportOptions& options, std::span<const VxlanNetwork> networks) {
  if (options.address) {
    return *options.address;
  }
  if (networks.empty()) {
    throw InputError(
        fmt::format("no bridge has a VXLAN device on UDP port {}; pass --address to import the "
                    "host without VMs",
                    wire::get_vxlan_port()));
  }
  std::set<uint32_t> addresses;
  for (const VxlanNetwork& network : networks) {
    addresses.insert(network.local_address);
  }
  if (addresses.size() != 1 || addresses.contains(0)) {
    throw InputError("the VXLAN devices do not name one common local address; pass --address");
  }
  return *addresses.begin();
}

uint64_t select_mac(const ImportOptions& options, const VxlanNetwork& network, const Link& port,
                    uint64_t inventory_mac) {
  if (const auto given = options.mac_by_interface.find(port.name);
      given != options.mac_by_interface.end()) {
    return given->second;
  }
  std::vector<uint64_t> macs;
  for (const FdbEntry& entry : network.fdb_entries) {
    if (entry.ifindex == port.ifindex) {
      macs.push_back(entry.mac);
    }
  }
  if (inventory_mac != 0 && (macs.empty() || std::ranges::count(macs, inventory_mac) != 0)) {
    return inventory_mac;
  }
  for (const uint64_t mac : macs) {
    if (bridge::get_port_address(mac) == port.mac) {
      return mac;
    }
  }
  if (macs.size() == 1 && bridge::has_derived_address(port)) {
    throw InputError(fmt::format(
        "bridge {0} has only the MAC address {1} on port {2}, whose own address {3} belongs to "
        "another; pass --mac {2}=MAC",
        network.bridge.name, common::format_mac(macs.front()), port.name,
        common::format_mac(port.mac)));
  }
  if (macs.size() != 1) {
    throw InputError(
        fmt::format("bridge {0} has {1} MAC addresses on port {2}, expected 1; pass --mac {2}=MAC",
                    network.bridge.name, macs.size(), port.name));
  }
  return macs.front();
}

std::string select_vm_name(const schema::InventorySpec& inventory, const std::string& prefix) {
  std::string name = prefix;
  const auto has_name = [&](const schema::VmSpec& spec) { return spec.vm().name() == name; };
  for (int suffix = 2; std::any_of(inventory.vms().begin(), inventory.vms().end(), has_name);
       ++suffix) {
    name = fmt::format("{}-{}", prefix, suffix);
  }
  return name;
}

/// An entry is the same VM if it has the same network and MAC address, whatever its interface.
void import_network(const ImportOptions& options, const VxlanNetwork& vxlan_network,
                    const NetworkView& known_vms, schema::InventorySpec& inventory) {
  schema::Network& network = find_or_add_entry(
      *inventory.mutable_networks(), [&](auto& entry) { return entry.vni() == vxlan_network.vni; });
  if (network.name().empty()) {
    network.set_name(fmt::format("vni-{}", vxlan_network.vni));
    network.set_vni(vxlan_network.vni);
  }
  std::map<int, uint64_t> known_macs =
      known_vms.identify_ports(vxlan_network, /*needs_strong_evidence=*/false);
  for (const Link& port : vxlan_network.guest_ports) {
    const uint64_t mac = select_mac(options, vxlan_network, port, known_macs[port.ifindex]);
    for (schema::VmSpec& other : *inventory.mutable_vms()) {
      if (other.host() == options.host_name && other.vm().interface() == port.name) {
        other.mutable_vm()->clear_interface();
      }
    }
    schema::VmSpec& spec = find_or_add_entry(*inventory.mutable_vms(), [&](auto& entry) {
      return entry.host() == options.host_name && entry.network() == network.name() &&
             entry.vm().mac() == mac;
    });
    schema::Vm& vm = *spec.mutable_vm();
    if (vm.name().empty()) {
      vm.set_name(select_vm_name(inventory, options.host_name + "-" + port.name));
      vm.set_guest_mtu(
          std::min({port.mtu, vxlan_network.bridge.mtu, vxlan_network.vxlan_device.mtu}));
    }
    spec.set_host(options.host_name);
    spec.set_network(network.name());
    vm.set_port_type(schema::PORT_TYPE_ADOPTED);
    vm.set_interface(port.name);
    vm.set_mac(mac);
    for (const FdbEntry& entry : vxlan_network.fdb_entries) {
      if (entry.ifindex == port.ifindex && entry.mac != mac && !vm.is_gateway() &&
          std::count(vm.extra_macs().begin(), vm.extra_macs().end(), entry.mac) == 0) {
        vm.add_extra_macs(entry.mac);
      }
    }
  }
}

void import_vxlan_port(const schema::InventorySpec& inventory, schema::Host& host) {
  const uint16_t port = wire::get_vxlan_port();
  for (const schema::Host& other : inventory.hosts()) {
    const auto is_adopted_there = [&](const schema::VmSpec& spec) {
      return spec.host() == other.name() && spec.vm().port_type() == schema::PORT_TYPE_ADOPTED;
    };
    const uint16_t other_port = wire::resolve_vxlan_port(other.vxlan_port());
    if (other_port != port &&
        (other.vxlan_port() != 0 ||
         (&other != &host && std::ranges::any_of(inventory.vms(), is_adopted_there)))) {
      throw InputError(
          fmt::format("a fleet has one vxlan_port, but the inventory has {} for host {}, and the "
                      "VXLAN devices of "
                      "host {} have {}",
                      other_port, other.name(), host.name(), port));
    }
  }
  if (port != wire::kKernelFormatInfo.udp_port) {
    host.set_vxlan_port(port);
  }
}

}  // namespace

void import_host(const ImportOptions& options, std::span<const Link> links,
                 std::span<const VxlanNetwork> networks, schema::InventorySpec& inventory) {
  for (const auto& given : options.mac_by_interface) {
    if (std::ranges::count(links, given.first, &Link::name) == 0) {
      throw InputError(fmt::format("--mac {}: no such device", given.first));
    }
  }
  const uint32_t address = select_address(options, networks);
  const uint32_t mtu = get_address_holder(links, address).mtu;
  schema::Host& host = find_or_add_entry(
      *inventory.mutable_hosts(), [&](auto& entry) { return entry.name() == options.host_name; });
  if (host.name().empty()) {
    host.set_name(options.host_name);
    host.set_address(address);
    host.set_unmanaged(true);
    host.set_underlay_mtu(mtu <= inventory::kMaxMtu ? mtu : 0);
  } else if (host.address() != address) {
    throw InputError(fmt::format("host {} has the address {} in the inventory, but this is {}",
                                 host.name(), common::format_ipv4(host.address()),
                                 common::format_ipv4(address)));
  }
  if (!networks.empty()) {
    import_vxlan_port(inventory, host);
  }
  const HostView view = build_host_view(inventory, options.host_name);
  for (const VxlanNetwork& network : networks) {
    import_network(options, network, view.get_network(network.vni), inventory);
  }
}

}  // namespace overlay::adopt
