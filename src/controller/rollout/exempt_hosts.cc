#include "controller/rollout/exempt_hosts.h"

#include <fmt/format.h>

#include "inventory/validation.h"

namespace overlay::controller {
namespace {

std::string describe_conflict(const std::string& name, const std::string& exempt_name) {
  return fmt::format(
      "host '{}' cannot share a network with exempt host '{}', because its build lacks {}; run the "
      "current overlayd on it",
      name, exempt_name, kOldFormatTitle);
}

void check_members(const FleetState& state, const inventory::AddressSet& members,
                   const std::string& exempt_name) {
  for (const uint32_t address : members) {
    const inventory::HostEntry* entry = state.inventory.find_host(address);
    if (entry == nullptr || entry->host.unmanaged()) {
      continue;
    }
    // A host that has never joined is checked when it does.
    const std::string& name = entry->host.name();
    if (state.rollout.hosts.at(name).lacks_format(wire::kOldFormat)) {
      throw inventory::RequestError(inventory::RequestError::kRefused,
                                    describe_conflict(name, exempt_name), "host " + name);
    }
  }
}

}  // namespace

void check_exempt_peers(const FleetState& state, const schema::InventoryChange& change) {
  const inventory::Inventory& inventory = state.inventory;
  std::map<uint32_t, std::string> exempt_names;
  for (const uint32_t address : inventory.get_exempt_addresses()) {
    exempt_names[address] = inventory.find_host(address)->host.name();
  }
  // The networks that gain a member or an exempt host, with the members that they gain.
  absl::flat_hash_map<uint32_t, inventory::AddressSet> members_by_vni;
  for (const schema::Host& host : change.hosts()) {
    exempt_names.erase(host.address());
    if (host.exempt()) {
      exempt_names[host.address()] = host.name();
    }
    if (const inventory::HostEntry* entry = inventory.find_host(host.address())) {
      for (const uint32_t vni : entry->vnis) {
        members_by_vni[vni];
      }
    }
  }
  if (exempt_names.empty()) {
    return;
  }
  for (const schema::Vm& vm : change.vms()) {
    const auto locations = inventory::get_locations(vm);
    members_by_vni[vm.vni()].insert(locations.begin(), locations.end());
  }
  for (auto& [vni, members] : members_by_vni) {
    const inventory::NetworkEntry* network = inventory.find_network(vni);
    for (const auto& [exempt_address, exempt_name] : exempt_names) {
      const bool was_member = network != nullptr && network->port_counts.contains(exempt_address);
      if (!was_member && !members.contains(exempt_address)) {
        continue;
      }
      if (network != nullptr) {
        for (const auto& [address, port_count] : network->port_counts) {
          members.insert(address);
        }
      }
      check_members(state, members, exempt_name);
      break;
    }
  }
}

grpc::Status check_exempt_peers(const FleetState& state, const schema::Hello& hello) {
  const inventory::HostEntry& host = *state.inventory.find_host(hello.host_name());
  for (const uint32_t address : state.inventory.get_exempt_addresses()) {
    const inventory::HostEntry& exempt = *state.inventory.find_host(address);
    if (!wire::has_format(hello.build_formats(), wire::kOldFormat) && &exempt != &host &&
        std::ranges::any_of(host.vnis, [&](uint32_t vni) { return exempt.vnis.contains(vni); })) {
      return {grpc::FAILED_PRECONDITION, describe_conflict(hello.host_name(), exempt.host.name())};
    }
  }
  return grpc::Status::OK;
}

}  // namespace overlay::controller
