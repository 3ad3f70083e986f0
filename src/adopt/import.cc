#include "adopt/import.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "adopt/host_view.h"
#include "adopt/incus_instances.h"
#include "adopt/port_discovery.h"
#include "adopt/proxmox_guests.h"
#include "adopt/ruleset_reader_check.h"
#include "adopt/underlay_check.h"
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

uint32_t select_address(const ImportOptions& options, std::span<const Link> links,
                        std::span<const VxlanNetwork> networks) {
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
    addresses.insert(find_source_address(network, links));
  }
  addresses.erase(0);
  if (addresses.size() != 1) {
    throw InputError("the VXLAN devices do not send from one common IPv4 address; pass --address");
  }
  return *addresses.begin();
}

/// Returns 0 for an idle guest.
uint64_t select_mac(const ImportOptions& options, const DiscoveredPort& port) {
  const std::string& name = port.link->name;
  if (const auto given = options.mac_by_interface.find(name);
      given != options.mac_by_interface.end()) {
    return given->second;
  }
  if (!port.problem.empty()) {
    throw InputError(fmt::format("{}; pass --mac {}=MAC", port.problem, name));
  }
  if (port.mac == 0) {
    spdlog::warn("not imported: the guest of port {0} has not sent a frame; pass --mac {0}=MAC",
                 name);
  }
  return port.mac;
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
                    const NetworkView& view, const HostEvidence& evidence,
                    schema::InventorySpec& inventory) {
  schema::Network& network = find_or_add_entry(
      *inventory.mutable_networks(), [&](auto& entry) { return entry.vni() == vxlan_network.vni; });
  if (network.name().empty()) {
    network.set_name(fmt::format("vni-{}", vxlan_network.vni));
    network.set_vni(vxlan_network.vni);
  }
  bridge::InterfaceByMac known_vms;
  for (const LocalVm& vm : view.local_vms) {
    if (vm.is_adopted) {
      known_vms[vm.mac] = vm.interface;
    }
  }
  for (const DiscoveredPort& found : discover_ports(vxlan_network, known_vms, evidence)) {
    const Link& port = *found.link;
    const uint64_t mac = select_mac(options, found);
    if (mac == 0) {
      continue;
    }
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
      vm.set_guest_mtu(found.guest_mtu);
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

schema::Host describe_host(const ImportOptions& options, std::span<const Link> links,
                           std::span<const VxlanNetwork> networks) {
  const uint32_t address = select_address(options, links, networks);
  const uint32_t mtu = get_address_holder(links, address).mtu;
  schema::Host host;
  host.set_name(options.host_name);
  host.set_address(address);
  host.set_unmanaged(true);
  host.set_underlay_mtu(mtu <= inventory::kMaxMtu ? mtu : 0);
  return host;
}

void import_host(const ImportOptions& options, std::span<const Link> links,
                 std::span<const VxlanNetwork> networks, schema::InventorySpec& inventory) {
  for (const auto& given : options.mac_by_interface) {
    if (std::ranges::count(links, given.first, &Link::name) == 0) {
      throw InputError(fmt::format("--mac {}: no such device", given.first));
    }
  }
  check_ruleset_readers();
  const schema::Host machine = describe_host(options, links, networks);
  schema::Host& host = find_or_add_entry(
      *inventory.mutable_hosts(), [&](auto& entry) { return entry.name() == options.host_name; });
  if (host.name().empty()) {
    host = machine;
  } else if (host.address() != machine.address()) {
    throw InputError(fmt::format("host {} has the address {} in the inventory, but this is {}",
                                 host.name(), common::format_ipv4(host.address()),
                                 common::format_ipv4(machine.address())));
  }
  if (!networks.empty()) {
    import_vxlan_port(inventory, host);
  }
  const HostView view = build_host_view(inventory, options.host_name);
  HostEvidence evidence = {links, read_domain_interfaces(options.hypervisors.libvirt)};
  ProxmoxGuests(options.hypervisors.proxmox).add_interfaces(links, evidence.domains);
  IncusInstances(options.hypervisors.incus).add_interfaces(evidence.domains);
  for (const VxlanNetwork& network : networks) {
    import_network(options, network, view.get_network(network.vni), evidence, inventory);
  }
}

}  // namespace overlay::adopt
