#include "adopt/host_view.h"

#include <algorithm>
#include <unordered_map>

#include "adopt/refusal_error.h"
#include "bridge/port_identity.h"
#include "common/address.h"
#include "common/toml_reader.h"
#include "inventory/inventory.h"
#include "schema/rule.h"

namespace overlay::adopt {

std::set<uint32_t> HostView::list_peers() const {
  std::set<uint32_t> peers;
  for (const auto& [vni, network] : networks_by_vni) {
    if (!network.local_vms.empty()) {
      for (const auto& [mac, remote_address] : network.remote_address_by_mac) {
        peers.insert(remote_address);
      }
    }
  }
  return peers;
}

const NetworkView& HostView::get_network(uint32_t vni) const {
  static const NetworkView kEmptyNetwork;
  const auto network = networks_by_vni.find(vni);
  return network == networks_by_vni.end() ? kEmptyNetwork : network->second;
}

std::map<int, uint64_t> NetworkView::identify_ports(const VxlanNetwork& network,
                                                    bool needs_strong_evidence) const {
  bridge::InterfaceByMac interfaces;
  for (const LocalVm& vm : local_vms) {
    if (vm.is_adopted) {
      interfaces[vm.mac] = vm.interface;
    }
  }
  return bridge::identify_ports(bridge::collect_evidence(network.guest_ports, network.fdb_entries),
                                interfaces, needs_strong_evidence);
}

const Link& get_address_holder(std::span<const Link> links, uint32_t address) {
  const Link* holder = bridge::find_address_holder(links, address);
  if (holder == nullptr) {
    throw RefusalError("no device of this machine has the host's address " +
                       common::format_ipv4(address));
  }
  return *holder;
}

HostView build_host_view(const schema::InventorySpec& inventory, const std::string& host_name) {
  HostView view;
  std::unordered_map<std::string, uint32_t> address_by_host;
  for (const schema::Host& host : inventory.hosts()) {
    if (!host.unmanaged()) {
      view.managed_addresses.insert(host.address());
    }
    if (host.reports_ports()) {
      view.reporting_addresses.insert(host.address());
    }
    address_by_host[host.name()] = host.address();
    view.fleet_addresses.insert(host.address());
    view.vxlan_port = std::max<uint16_t>(view.vxlan_port, host.vxlan_port());
  }
  if (!address_by_host.contains(host_name)) {
    throw common::InputError("the inventory has no host '" + host_name + "'");
  }
  view.address = address_by_host[host_name];
  view.is_managed = view.managed_addresses.contains(view.address);

  std::unordered_map<std::string, NetworkView*> network_by_name;
  for (const schema::Network& network : inventory.networks()) {
    network_by_name[network.name()] = &view.networks_by_vni[network.vni()];
    view.networks_by_vni[network.vni()].has_tag_rules =
        schema::has_denials(network) && !network.audit();
  }
  for (const schema::VmSpec& spec : inventory.vms()) {
    NetworkView& network = *network_by_name.at(spec.network());
    const schema::Vm& vm = spec.vm();
    network.listed_macs.insert(vm.mac());
    network.listed_macs.insert(vm.extra_macs().begin(), vm.extra_macs().end());
    // Only a controller's inventory has the addresses.
    const uint32_t address =
        vm.host_address() != 0 ? vm.host_address() : address_by_host.at(spec.host());
    for (const uint32_t location : {address, address_by_host.at(spec.host())}) {
      for (const uint64_t mac : vm.extra_macs()) {
        network.hosts_by_further_mac[mac].insert(location);
      }
      if (inventory::get_port_type(vm, location) == schema::PORT_TYPE_ADOPTED) {
        network.bridged_hosts.insert(location);
      }
      if (vm.is_gateway()) {
        network.gateway_hosts.insert(location);
      }
    }
    if (const auto locations = inventory::get_locations(vm);
        locations.size() > 1 && std::ranges::count(locations, view.address) != 0) {
      view.moving_vms.push_back(vm.name());
    }
    if (address != view.address) {
      network.remote_address_by_mac[vm.mac()] = address;
      if (vm.next_host_address() == view.address) {
        network.arriving_macs.insert(vm.mac());
      } else if (vm.next_host_address() != 0) {
        network.next_address_by_mac[vm.mac()] = vm.next_host_address();
      }
      if (vm.previous_host_address() == view.address) {
        network.departed_macs.insert(vm.mac());
      }
      if (view.managed_addresses.contains(address) && view.reporting_addresses.contains(address) &&
          vm.port_state() == schema::PORT_STATE_RUNNING && vm.next_host_address() == 0) {
        network.running_macs.insert(vm.mac());
      }
      if (vm.awaited_revision() != 0) {
        network.awaiting_macs.insert(vm.mac());
      }
      continue;
    }
    network.local_vms.push_back({vm.name(),
                                 vm.mac(),
                                 inventory::get_port_type(vm, address) == schema::PORT_TYPE_ADOPTED,
                                 inventory::get_interface(vm, address),
                                 {vm.extra_macs().begin(), vm.extra_macs().end()},
                                 vm.is_gateway(),
                                 vm.port_state() == schema::PORT_STATE_ABSENT});
    if (vm.next_host_address() != 0) {
      network.departing_macs.insert(vm.mac());
      network.remote_address_by_mac[vm.mac()] = vm.next_host_address();
    }
  }
  return view;
}

HostView build_host_view(const schema::TableUpdate& tables, const std::string& host_name) {
  schema::InventorySpec spec;
  *spec.mutable_hosts() = tables.hosts();
  std::unordered_map<uint32_t, std::string> name_by_address;
  for (const schema::Host& host : tables.hosts()) {
    name_by_address[host.address()] = host.name();
  }
  for (const schema::Network& network : tables.networks()) {
    (*spec.add_networks() = network).set_name(std::to_string(network.vni()));
  }
  for (const schema::Vm& vm : tables.vms()) {
    schema::VmSpec& entry = *spec.add_vms();
    *entry.mutable_vm() = vm;
    entry.set_network(std::to_string(vm.vni()));
    entry.set_host(name_by_address.at(inventory::get_final_location(vm)));
  }
  HostView view = build_host_view(spec, host_name);
  view.has_only_peers = true;
  for (auto& [vni, network] : view.networks_by_vni) {
    network.has_all_vms = !network.listed_macs.empty();
  }
  return view;
}

}  // namespace overlay::adopt
