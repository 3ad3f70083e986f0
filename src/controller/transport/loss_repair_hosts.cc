#include "controller/transport/loss_repair_hosts.h"

#include <fmt/format.h>

#include "inventory/edit.h"
#include "wire/capability.h"

namespace overlay::controller {
namespace {

constexpr size_t kMaxWarningCount = 20;

/// Empty if `host` numbers its frames and requests the missing ones of its peers.
std::string_view find_obstacle(const FleetState& state, const schema::Host& host) {
  if (host.unmanaged()) {
    return "kernel VXLAN cannot repair losses";
  }
  // A host that has not joined yet starts at the fleet's stage.
  const auto process = state.processes.find(host.name());
  const auto rollout_host = state.rollout.hosts.find(host.name());
  if (process == state.processes.end() || rollout_host == state.rollout.hosts.end()) {
    return state.rollout.fleet_target < schema::STAGE_SWITCHED ? "repairs begin at stage switched"
                                                               : "";
  }
  if (!wire::has_capability(process->second.capabilities(), wire::Capability::kLossRepair)) {
    return "it needs overlayd 0.5.0 or later";
  }
  if (!wire::has_format(rollout_host->second.build_formats, wire::kGeneve)) {
    return "it needs a build with Geneve";
  }
  return rollout_host->second.target < schema::STAGE_SWITCHED ? "repairs begin at stage switched"
                                                              : "";
}

}  // namespace

std::vector<std::string> list_loss_repair_warnings(const FleetState& state,
                                                   const schema::InventoryChange& change) {
  std::map<uint32_t, const schema::Network*> networks;
  std::map<uint32_t, inventory::AddressSet> members_by_vni;
  for (const schema::Network& network : change.networks()) {
    networks[network.vni()] = &network;
    const inventory::NetworkEntry* entry = state.inventory.find_network(network.vni());
    if (entry != nullptr && network.loss_repair()) {
      for (const auto& [address, port_count] : entry->port_counts) {
        members_by_vni[network.vni()].insert(address);
      }
    }
  }
  for (const schema::Vm& vm : change.vms()) {
    const schema::Network*& network = networks[vm.vni()];
    network = network != nullptr ? network : &state.inventory.find_network(vm.vni())->network;
    if (network->loss_repair()) {
      members_by_vni[vm.vni()].insert(inventory::get_final_location(vm));
    }
  }
  absl::flat_hash_map<uint32_t, const schema::Host*> changed_hosts;
  for (const schema::Host& host : change.hosts()) {
    changed_hosts[host.address()] = &host;
  }

  std::vector<std::string> warnings;
  for (const auto& [vni, members] : members_by_vni) {
    std::map<std::string_view, std::vector<std::string>> names_by_obstacle;
    for (const uint32_t address : members) {
      const auto changed = changed_hosts.find(address);
      const inventory::HostEntry* entry = state.inventory.find_host(address);
      const schema::Host* host = changed != changed_hosts.end() ? changed->second
                                 : entry != nullptr             ? &entry->host
                                                                : nullptr;
      if (host != nullptr && !find_obstacle(state, *host).empty()) {
        names_by_obstacle[find_obstacle(state, *host)].push_back(host->name());
      }
    }
    for (auto& [obstacle, names] : names_by_obstacle) {
      std::ranges::sort(names);
      warnings.push_back(fmt::format("network '{}': loss_repair has no effect on {}: {}",
                                     networks.at(vni)->name(),
                                     inventory::describe_names("host", names), obstacle));
    }
  }
  if (const size_t count = warnings.size(); count > kMaxWarningCount) {
    warnings.resize(kMaxWarningCount);
    warnings.push_back(
        fmt::format("{} further warnings about loss_repair are omitted", count - kMaxWarningCount));
  }
  return warnings;
}

}  // namespace overlay::controller
