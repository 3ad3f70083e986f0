#include "datapath/neighbors/neighbor_table.h"

#include <absl/container/flat_hash_set.h>
#include <arpa/inet.h>

#include "schema/tables.pb.h"

namespace overlay::datapath {
namespace {

/// For one generation: an IPv4 address and three IPv6 addresses for each VM, and a gateway's.
constexpr size_t kEntriesPerVm = 4;
constexpr size_t kSpareEntryCount = 256;

std::optional<wire::NeighborAddress> parse_address(const std::string& text) {
  wire::NeighborAddress bytes;
  if (::inet_pton(AF_INET, text.c_str(), bytes.data()) == 1) {
    return wire::make_neighbor_address(wire::Bytes(bytes).first(4));
  }
  return ::inet_pton(AF_INET6, text.c_str(), bytes.data()) == 1 ? std::optional(bytes)
                                                                : std::nullopt;
}

}  // namespace

void NeighborTable::follow_update(const schema::TableUpdate& update) {
  for (const uint32_t vni : update.removed_networks()) {
    const std::lock_guard lock(mutex_);
    networks_.erase(vni);
  }
  if (!update.is_snapshot()) {
    return;
  }
  absl::flat_hash_set<uint32_t> vnis;
  for (const schema::Network& network : update.networks()) {
    vnis.insert(network.vni());
  }
  for (const schema::Vm& vm : update.vms()) {
    if (const std::optional<wire::NeighborAddress> address = parse_address(vm.ip())) {
      const std::lock_guard lock(mutex_);
      networks_[vm.vni()].older_owners.try_emplace(*address, Owner{.vm = vm.mac()});
    }
  }
  const std::lock_guard lock(mutex_);
  absl::erase_if(networks_, [&](const auto& entry) { return !vnis.contains(entry.first); });
}

NeighborTable::Owner* NeighborTable::promote_entry(Network& network,
                                                   const wire::NeighborAddress& address) {
  if (auto older = network.older_owners.extract(address)) {
    network.recent_owners.insert(std::move(older));
  }
  const auto entry = network.recent_owners.find(address);
  return entry != network.recent_owners.end() ? &entry->second : nullptr;
}

bool NeighborTable::set_owner(uint32_t vni, const wire::NeighborAddress& address, Owner owner,
                              size_t vm_count) {
  const std::lock_guard lock(mutex_);
  Network& network = networks_[vni];
  if (Owner* entry = promote_entry(network, address)) {
    return std::exchange(*entry, owner) != owner;
  }
  if (network.recent_owners.size() >= kEntriesPerVm * vm_count + kSpareEntryCount) {
    network.older_owners = std::exchange(network.recent_owners, {});
  }
  network.recent_owners.emplace(address, owner);
  return true;
}

NeighborTable::Owner NeighborTable::find_owner(uint32_t vni, const wire::NeighborAddress& address) {
  const std::lock_guard lock(mutex_);
  const auto network = networks_.find(vni);
  const Owner* owner =
      network != networks_.end() ? promote_entry(network->second, address) : nullptr;
  return owner != nullptr ? *owner : Owner();
}

bool NeighborTable::add_request(const Request& request, protocol::Time deadline) {
  const std::lock_guard lock(mutex_);
  const auto [entry, is_new] = deadlines_.try_emplace(request, deadline);
  if (!is_new) {
    deadlines_.erase(entry);
  }
  return is_new;
}

void NeighborTable::complete_request(const Request& request) {
  const std::lock_guard lock(mutex_);
  deadlines_.erase(request);
}

bool NeighborTable::expire_request(const Request& request, protocol::Time deadline) {
  const std::lock_guard lock(mutex_);
  const auto entry = deadlines_.find(request);
  if (entry == deadlines_.end() || entry->second != deadline) {
    return false;
  }
  deadlines_.erase(entry);
  return true;
}

}  // namespace overlay::datapath
