#include "controller/discovery/former_members.h"

#include "inventory/edit.h"

namespace overlay::controller {
namespace {

constexpr auto kPassInterval = std::chrono::milliseconds(500);

bool has_saved_tables(const inventory::Inventory& inventory, const Presence& presence,
                      uint32_t address) {
  const inventory::HostEntry* host = inventory.find_host(address);
  if (host == nullptr || host->host.unmanaged()) {
    return true;
  }
  const auto progress = presence.find(host->host.name());
  return progress && progress->second.saved_revision >= host->required_revision;
}

}  // namespace

void FormerMemberDriver::decide(Decision& decision, const Presence& presence,
                                Clock::time_point now) {
  if (now < next_pass_time_) {
    return;
  }
  next_pass_time_ = now + kPassInterval;
  const inventory::Inventory& inventory = decision.state.inventory;
  const auto previous_times = std::exchange(save_times_, {});
  std::vector<std::string> released_names;
  std::vector<std::string> removed_names;
  for (const uint32_t vni : inventory.get_vnis_with_former_members()) {
    const inventory::NetworkEntry& network = *inventory.find_network(vni);
    schema::VniHistory released;
    released.set_vni(vni);
    for (const uint32_t address : network.all_time_members) {
      if (network.port_counts.contains(address)) {
        continue;
      }
      const bool has_saved = has_saved_tables(inventory, presence, address);
      const auto previous = previous_times.find({vni, address});
      if (previous == previous_times.end() && !has_saved) {
        continue;
      }
      const Clock::time_point save_time = save_times_[{vni, address}] =
          previous != previous_times.end() ? previous->second : now;
      // The host's last packets may still be on their way.
      if (has_saved &&
          now - save_time >= protocol::add_drift_margin(protocol::kMaxPacketLifetime)) {
        released.add_host_addresses(address);
      }
    }
    if (released.host_addresses().empty()) {
      continue;
    }
    schema::InventoryChange& change = *decision.change.mutable_inventory();
    if (network.network.is_reported() &&
        std::cmp_equal(released.host_addresses_size(), network.all_time_members.size())) {
      change.set_revision(decision.get_next_revision());
      change.add_removed_networks(vni);
      removed_names.push_back(network.network.name());
    }
    released_names.push_back(network.network.name());
    *change.add_released_members() = std::move(released);
  }
  if (!released_names.empty()) {
    decision.record_event("release-former-members",
                          "of " + inventory::describe_names("network", released_names));
  }
  if (!removed_names.empty()) {
    decision.record_event("remove-empty-network",
                          inventory::describe_names("network", removed_names));
  }
}

}  // namespace overlay::controller
