#include "inventory/change_journal.h"

#include <algorithm>

namespace overlay::inventory {

ChangeJournal::Base::Base(const Inventory& inventory) : revision(inventory.get_revision()) {
  for (const auto& [name, entry] : inventory.get_hosts()) {
    // 1 is also the value of a host that was added to an empty inventory, at any revision.
    if (entry.required_revision > 1) {
      required_revisions[entry.host.address()] = entry.required_revision;
    }
  }
}

ChangeJournal::ChangeJournal(const Inventory& inventory, size_t capacity)
    : capacity_(capacity), base_(inventory), next_base_(base_) {}

void ChangeJournal::record_change(const Inventory& inventory, const DirtyKeys& dirty_keys) {
  // The first change is a checkpoint, or fills an inventory of which no host has tables.
  if (base_.revision == 0) {
    base_ = next_base_ = Base(inventory);
    return;
  }
  const uint64_t revision = inventory.get_revision();
  for (const uint32_t address : dirty_keys.hosts) {
    host_changes_.erase({std::exchange(host_revisions_[address], revision), address});
    host_changes_.emplace(revision, address);
  }
  for (const auto& [vni, dirty] : dirty_keys.networks) {
    std::vector<NetworkChange>& changes = network_changes_[vni];
    if (dirty.is_record_dirty) {
      changes.push_back({revision, kNetworkRecord});
    }
    for (const uint64_t mac : dirty.macs) {
      changes.push_back({revision, mac});
    }
    count_since_next_base_ += dirty.macs.size() + (dirty.is_record_dirty ? 1 : 0);
  }
  if (count_since_next_base_ >= capacity_) {
    drop_old_changes(inventory);
  }
}

void ChangeJournal::drop_old_changes(const Inventory& inventory) {
  base_ = std::exchange(next_base_, Base(inventory));
  count_since_next_base_ = 0;
  for (auto& [vni, changes] : network_changes_) {
    changes.erase(changes.begin(),
                  std::ranges::upper_bound(changes, base_.revision, {}, &NetworkChange::revision));
  }
  absl::erase_if(network_changes_, [](const auto& entry) { return entry.second.empty(); });
}

bool ChangeJournal::covers_revision(uint32_t address, uint64_t revision) const {
  const auto entry = base_.required_revisions.find(address);
  return revision >= (entry != base_.required_revisions.end() ? entry->second : base_.revision);
}

std::span<const ChangeJournal::NetworkChange> ChangeJournal::get_network_changes(
    uint32_t vni, uint64_t revision) const {
  const auto entry = network_changes_.find(vni);
  if (entry == network_changes_.end()) {
    return {};
  }
  return {std::ranges::upper_bound(entry->second, revision, {}, &NetworkChange::revision),
          entry->second.end()};
}

std::vector<uint32_t> ChangeJournal::list_changed_hosts(uint64_t revision) const {
  std::vector<uint32_t> addresses;
  for (auto entry = host_changes_.lower_bound({revision + 1, 0}); entry != host_changes_.end();
       ++entry) {
    addresses.push_back(entry->second);
  }
  return addresses;
}

}  // namespace overlay::inventory
