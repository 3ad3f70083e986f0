#include "controller/transport/mtu_check.h"

#include "controller/adoption/wave_adoption.h"
#include "controller/rollout/waves.h"
#include "inventory/validation.h"

namespace overlay::controller {
namespace {

/// overlayd's default, assumed for a host that has never joined.
constexpr uint32_t kNominalUnderlayMtu = 1600;

wire::Format get_target_format(const FleetState& state, const schema::Vm& vm) {
  const inventory::HostEntry* entry = state.inventory.find_host(inventory::get_final_location(vm));
  schema::Stage target = entry != nullptr ? state.rollout.hosts.at(entry->host.name()).target
                                          : state.rollout.fleet_target;
  // The waves were checked only when the rollout started.
  if (is_active(state.plan)) {
    target = std::max(target, state.plan.options().target());
  }
  return target >= schema::STAGE_SWITCHED ? wire::kNewFormat : wire::kOldFormat;
}

/// What a change does to the VMs that a network keeps.
struct NetworkChange {
  /// Null if the network's own entry stays.
  const schema::Network* network = nullptr;
  /// By the name before the change. Null for a VM that leaves the network.
  std::map<std::string_view, const schema::Vm*> vms;
  /// A VM changes its host, or a host its MTU.
  bool has_path_change = false;
};

std::map<uint32_t, NetworkChange> group_by_network(const inventory::Inventory& inventory,
                                                   const schema::InventoryChange& change,
                                                   const UnderlayMtus& listed_mtus) {
  std::map<uint32_t, NetworkChange> networks;
  if (!listed_mtus.empty()) {
    for (const auto& [vni, entry] : inventory.get_networks()) {
      if (std::ranges::any_of(entry.port_counts, [&](const auto& port_count) {
            return listed_mtus.contains(port_count.first);
          })) {
        networks[vni].has_path_change = true;
      }
    }
  }
  for (const schema::Network& network : change.networks()) {
    if (inventory.find_network(network.vni()) != nullptr) {
      networks[network.vni()].network = &network;
    }
  }
  const auto add_successor = [&](const schema::Vm* old_vm, const schema::Vm& vm) {
    if (old_vm == nullptr) {
      return;
    }
    NetworkChange& network = networks[old_vm->vni()];
    if (network.vms.try_emplace(old_vm->name(), old_vm->vni() == vm.vni() ? &vm : nullptr).second) {
      network.has_path_change |=
          inventory::get_final_location(*old_vm) != inventory::get_final_location(vm);
    }
  };
  // A renamed VM keeps its guest, so the address takes precedence over the name.
  for (const schema::Vm& vm : change.vms()) {
    add_successor(inventory.find_vm(vm.vni(), vm.mac()), vm);
  }
  for (const schema::Vm& vm : change.vms()) {
    if (inventory.find_vm(vm.vni(), vm.mac()) == nullptr) {
      add_successor(inventory.find_vm(vm.name()), vm);
    }
  }
  for (const std::string& name : change.removed_vms()) {
    if (const auto network = networks.find(inventory.find_vm(name)->vni());
        network != networks.end()) {
      network->second.vms.try_emplace(name, nullptr);
    }
  }
  return networks;
}

/// The smallest underlay MTU of `addresses`. Empty if a single host needs no tunnel.
std::optional<uint32_t> find_tunnel_mtu(const inventory::AddressSet& addresses,
                                        const auto& get_host_mtu) {
  uint32_t mtu = inventory::kMaxMtu;
  for (const uint32_t address : addresses) {
    mtu = std::min(mtu, get_host_mtu(address));
  }
  return addresses.size() > 1 ? std::optional(mtu) : std::nullopt;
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

UnderlayMtus collect_underlay_mtus(const FleetState& state) {
  UnderlayMtus mtus;
  for (const auto& [name, entry] : state.inventory.get_hosts()) {
    // A host sends the new format only once it is adopted, and then has the MTU of its overlayd.
    const auto process = state.processes.find(name);
    mtus[entry.host.address()] = is_adoptable(entry.host) && process != state.processes.end() &&
                                         process->second.underlay_mtu() != 0
                                     ? process->second.underlay_mtu()
                                     : get_underlay_mtu(state, entry.host.address());
  }
  return mtus;
}

uint32_t get_underlay_mtu(const UnderlayMtus& mtus, const inventory::NetworkEntry& network) {
  uint32_t mtu = inventory::kMaxMtu;
  for (const auto& [address, port_count] : network.port_counts) {
    const auto entry = mtus.find(address);
    mtu = std::min(mtu, entry != mtus.end() ? entry->second : kNominalUnderlayMtu);
  }
  return mtu;
}

void check_network_mtu(const inventory::NetworkEntry& network, const UnderlayMtus& mtus,
                       absl::FunctionRef<bool(uint32_t address)> is_selected,
                       inventory::MtuReductions& reductions) {
  if (network.port_counts.size() < 2) {
    return;
  }
  const uint32_t mtu = get_underlay_mtu(mtus, network);
  for (const auto& [mac, vm] : network.vms_by_mac) {
    if (is_selected(inventory::get_final_location(*vm))) {
      reductions.check_vm(*vm, network.network,
                          inventory::get_usable_mtu(*vm, network.network, wire::kOldFormat, mtu),
                          mtu);
    }
  }
}

inventory::MtuReductions check_switch_mtu(const FleetState& state,
                                          const inventory::AddressSet& host_addresses) {
  const UnderlayMtus mtus = collect_underlay_mtus(state);
  inventory::MtuReductions reductions;
  for (const auto& [vni, entry] : state.inventory.get_networks()) {
    check_network_mtu(
        entry, mtus, [&](uint32_t address) { return host_addresses.contains(address); },
        reductions);
  }
  return reductions;
}

inventory::MtuReductions check_change_mtu(const FleetState& state,
                                          const schema::InventoryChange& change) {
  UnderlayMtus listed_mtus;
  for (const schema::Host& host : change.hosts()) {
    const inventory::HostEntry* entry = state.inventory.find_host(host.address());
    if (host.underlay_mtu() != 0 &&
        (entry == nullptr ||
         (host.unmanaged() && host.underlay_mtu() != entry->host.underlay_mtu()))) {
      listed_mtus[host.address()] = host.underlay_mtu();
    }
  }
  const auto get_old_mtu = [&](uint32_t address) { return get_underlay_mtu(state, address); };
  const auto get_new_mtu = [&](uint32_t address) {
    return listed_mtus.contains(address) ? listed_mtus[address] : get_old_mtu(address);
  };

  inventory::MtuReductions reductions;
  for (auto& [vni, edited] : group_by_network(state.inventory, change, listed_mtus)) {
    const inventory::NetworkEntry& entry = *state.inventory.find_network(vni);
    inventory::AddressSet old_hosts;
    inventory::AddressSet new_hosts;
    if (edited.network != nullptr || edited.has_path_change) {
      for (const auto& [mac, old_vm] : entry.vms_by_mac) {
        old_hosts.insert(inventory::get_final_location(*old_vm));
        if (const schema::Vm* vm = edited.vms.try_emplace(old_vm->name(), old_vm).first->second) {
          new_hosts.insert(inventory::get_final_location(*vm));
        }
      }
    } else if (entry.vms_by_mac.size() > 1) {
      for (const auto& [address, port_count] : entry.port_counts) {
        old_hosts.insert(address);
      }
      new_hosts = old_hosts;
    }
    const std::optional<uint32_t> old_mtu = find_tunnel_mtu(old_hosts, get_old_mtu);
    const std::optional<uint32_t> new_mtu = find_tunnel_mtu(new_hosts, get_new_mtu);
    for (const auto& [name, vm] : edited.vms) {
      if (vm == nullptr || !new_mtu) {
        continue;
      }
      const schema::Vm& old_vm = *state.inventory.find_vm(std::string(name));
      const uint32_t current_mtu =
          old_mtu ? inventory::get_usable_mtu(old_vm, entry.network,
                                              get_target_format(state, old_vm), *old_mtu)
                  : old_vm.guest_mtu();
      reductions.check_vm(*vm, edited.network != nullptr ? *edited.network : entry.network,
                          std::min(current_mtu, vm->guest_mtu()), *new_mtu,
                          get_target_format(state, *vm));
    }
  }
  return reductions;
}

}  // namespace overlay::controller
