// The keys that recent revisions wrote or removed. With the current inventory, they give the delta
// from any of those revisions, so nothing has to be kept for a host that lags or is disconnected.
#pragma once

#include <span>

#include "inventory/inventory.h"

namespace overlay::inventory {

class ChangeJournal {
 public:
  /// The journal holds between one and two times this many network changes. That is 8 to 16 minutes
  /// at 200 changes a second.
  static constexpr size_t kDefaultCapacity = 100'000;
  /// In place of a MAC address, which has 48 bits: the network's own record has changed.
  static constexpr uint64_t kNetworkRecord = ~uint64_t{0};

  struct NetworkChange {
    uint64_t revision;
    uint64_t mac;
  };

  ChangeJournal(const Inventory& inventory, size_t capacity);

  /// Call after each Inventory::apply_change(), with the keys of that change.
  void record_change(const Inventory& inventory, const DirtyKeys& dirty_keys);

  /// Whether the journal has every later change to the tables of the host at `address`.
  bool covers_revision(uint32_t address, uint64_t revision) const;
  // Each returns the changes after `revision`.
  std::span<const NetworkChange> get_network_changes(uint32_t vni, uint64_t revision) const;
  std::vector<uint32_t> list_changed_hosts(uint64_t revision) const;

 private:
  struct Base {
    explicit Base(const Inventory& inventory);

    uint64_t revision;
    /// By host address. A host's tables were the same from that revision to `revision`.
    absl::flat_hash_map<uint32_t, uint64_t> required_revisions;
  };

  void drop_old_changes(const Inventory& inventory);

  size_t capacity_;
  /// The changes after this one are complete.
  Base base_;
  Base next_base_;
  size_t count_since_next_base_ = 0;
  absl::flat_hash_map<uint32_t, std::vector<NetworkChange>> network_changes_;
  /// (revision, address) of each host's last change. They are never dropped, because a host's
  /// required revision does not follow the peers that no longer share a network with it.
  std::set<std::pair<uint64_t, uint32_t>> host_changes_;
  absl::flat_hash_map<uint32_t, uint64_t> host_revisions_;
};

}  // namespace overlay::inventory
