#include "controller/mtu_check.h"

#include "inventory/validation.h"

namespace overlay::controller {
namespace {

/// overlayd's default, assumed for a host that has never joined.
constexpr uint32_t kNominalUnderlayMtu = 1600;

wire::Format get_target_format(const FleetState& state, const schema::Vm& vm) {
  const inventory::HostEntry* entry = state.inventory.find_host(inventory::get_final_location(vm));
  const schema::Stage target = entry != nullptr ? state.rollout.hosts.at(entry->host.name()).target
                                                : state.rollout.fleet_target;
  return target >= schema::STAGE_SWITCHED ? wire::kNewFormat : wire::kOldFormat;
}

}  // namespace

uint32_t get_underlay_mtu(const FleetState& state, uint32_t host_address) {
  const inventory::HostEntry* entry = state.inventory.find_host(host_address);
  if (entry == nullptr) {
    return kNominalUnderlayMtu;
  }
  const auto process = state.processes.find(entry->host.name());
  const uint32_t mtu = entry->host.unmanaged() || process == state.processes.end()
                           ? entry->host.underlay_mtu()
                           : process->second.underlay_mtu();
  return mtu != 0 ? mtu : kNominalUnderlayMtu;
}

uint32_t get_underlay_mtu(const FleetState& state, const inventory::NetworkEntry& network) {
  uint32_t mtu = inventory::kMaxMtu;
  for (const auto& [address, port_count] : network.port_counts) {
    mtu = std::min(mtu, get_underlay_mtu(state, address));
  }
  return mtu;
}

inventory::MtuReductions check_switch_mtu(const FleetState& state,
                                          const inventory::AddressSet& host_addresses) {
  inventory::MtuReductions reductions;
  for (const auto& [vni, entry] : state.inventory.get_networks()) {
    if (entry.port_counts.size() < 2) {
      continue;
    }
    const uint32_t mtu = get_underlay_mtu(state, entry);
    for (const auto& [mac, vm] : entry.vms_by_mac) {
      if (host_addresses.contains(inventory::get_final_location(*vm))) {
        reductions.check_vm(*vm, entry.network,
                            inventory::get_usable_mtu(*vm, entry.network, wire::kOldFormat, mtu),
                            mtu);
      }
    }
  }
  return reductions;
}

inventory::MtuReductions check_change_mtu(const FleetState& state,
                                          const schema::InventoryChange& change) {
  absl::flat_hash_map<uint32_t, const schema::Network*> new_networks;
  std::map<std::string_view, const schema::Vm*> new_vms;
  for (const schema::Network& network : change.networks()) {
    new_networks[network.vni()] = &network;
    if (const inventory::NetworkEntry* entry = state.inventory.find_network(network.vni())) {
      for (const auto& [mac, vm] : entry->vms_by_mac) {
        new_vms[vm->name()] = vm;
      }
    }
  }
  for (const schema::Vm& vm : change.vms()) {
    new_vms[vm.name()] = &vm;
  }
  for (const std::string& name : change.removed_vms()) {
    new_vms.erase(name);
  }

  inventory::MtuReductions reductions;
  absl::flat_hash_map<uint32_t, uint32_t> network_mtus;
  for (const auto& [name, vm] : new_vms) {
    const schema::Vm* old_vm = state.inventory.find_vm(vm->name());
    if (old_vm == nullptr || old_vm->vni() != vm->vni() ||
        get_target_format(state, *vm) != wire::kNewFormat) {
      continue;
    }
    const inventory::NetworkEntry& entry = *state.inventory.find_network(vm->vni());
    const uint32_t address = inventory::get_final_location(*vm);
    const bool stays_on_one_host =
        entry.vms_by_mac.size() == 1 ||
        (entry.port_counts.size() == 1 && entry.port_counts.contains(address));
    if (stays_on_one_host) {
      continue;
    }
    uint32_t& old_mtu = network_mtus[vm->vni()];
    old_mtu = old_mtu != 0 ? old_mtu : get_underlay_mtu(state, entry);
    const uint32_t current_mtu = inventory::get_usable_mtu(
        *old_vm, entry.network, get_target_format(state, *old_vm), old_mtu);
    const auto new_network = new_networks.find(vm->vni());
    reductions.check_vm(*vm,
                        new_network != new_networks.end() ? *new_network->second : entry.network,
                        std::min(current_mtu, vm->guest_mtu()),
                        std::min(old_mtu, get_underlay_mtu(state, address)));
  }
  return reductions;
}

}  // namespace overlay::controller
