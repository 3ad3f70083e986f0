// Counts and samples the hosts that share a network with a host. A set of hosts is a bitmap, so a
// network that spans the fleet costs each of its hosts one word for every 64 peers.
#pragma once

#include <functional>

#include "inventory/inventory.h"

namespace overlay::controller {

/// Valid while the inventory is unchanged.
class PeerSampler {
 public:
  struct Sample {
    /// Of all peers, eligible or not.
    size_t peer_count = 0;
    std::vector<uint32_t> addresses;
  };

  PeerSampler(const inventory::Inventory& inventory,
              const std::function<bool(uint32_t address)>& is_eligible);

  /// Spreads at most `max_count` addresses, or with 0 all, evenly over the eligible peers, from the
  /// first one above the host's own. So in a network that spans the fleet every host is sampled
  /// about equally often.
  Sample sample_peers(const inventory::HostEntry& host, size_t max_count);

 private:
  /// By a host's index in `addresses_`.
  using Bitmap = std::vector<uint64_t>;

  void add_members(const inventory::NetworkEntry& network, Bitmap& bitmap) const;
  Bitmap find_peers(const inventory::HostEntry& host);

  const inventory::Inventory& inventory_;
  /// Ascending.
  std::vector<uint32_t> addresses_;
  absl::flat_hash_map<uint32_t, size_t> indexes_;
  Bitmap eligible_hosts_;
  /// By VNI, for the networks with more hosts than a bitmap has words.
  absl::flat_hash_map<uint32_t, Bitmap> members_;
};

}  // namespace overlay::controller
