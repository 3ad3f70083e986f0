#include "controller/rollout/peer_sampler.h"

#include <algorithm>
#include <bit>

namespace overlay::controller {
namespace {

constexpr size_t kWordSize = 64;

uint64_t get_mask(size_t index) { return uint64_t{1} << (index % kWordSize); }

/// The index in `word` of the set bit that has `rank` set bits below it.
size_t select_bit(uint64_t word, size_t rank) {
  for (; rank > 0; --rank) {
    word &= word - 1;
  }
  return std::countr_zero(word);
}

}  // namespace

PeerSampler::PeerSampler(const inventory::Inventory& inventory,
                         const std::function<bool(uint32_t)>& is_eligible)
    : inventory_(inventory), eligible_hosts_(inventory.get_hosts().size() / kWordSize + 1) {
  for (const auto& [name, entry] : inventory.get_hosts()) {
    addresses_.push_back(entry.host.address());
  }
  std::ranges::sort(addresses_);
  for (size_t index = 0; index < addresses_.size(); ++index) {
    indexes_[addresses_[index]] = index;
    eligible_hosts_[index / kWordSize] |= is_eligible(addresses_[index]) ? get_mask(index) : 0;
  }
}

void PeerSampler::add_members(const inventory::NetworkEntry& network, Bitmap& bitmap) const {
  for (const auto& [address, port_count] : network.port_counts) {
    const size_t index = indexes_.at(address);
    bitmap[index / kWordSize] |= get_mask(index);
  }
}

PeerSampler::Bitmap PeerSampler::find_peers(const inventory::HostEntry& host) {
  Bitmap peers(eligible_hosts_.size());
  for (const uint32_t vni : host.vnis) {
    const inventory::NetworkEntry& network = *inventory_.find_network(vni);
    if (network.port_counts.size() <= peers.size()) {
      add_members(network, peers);
      continue;
    }
    const auto [entry, is_new] = members_.try_emplace(vni, peers.size());
    if (is_new) {
      add_members(network, entry->second);
    }
    std::ranges::transform(peers, entry->second, peers.begin(), std::bit_or());
  }
  const size_t own_index = indexes_.at(host.host.address());
  peers[own_index / kWordSize] &= ~get_mask(own_index);
  return peers;
}

PeerSampler::Sample PeerSampler::sample_peers(const inventory::HostEntry& host, size_t max_count) {
  Sample sample;
  Bitmap peers = find_peers(host);
  // The number of eligible peers before each word.
  std::vector<size_t> ranks = {0};
  for (size_t word = 0; word < peers.size(); ++word) {
    sample.peer_count += std::popcount(peers[word]);
    peers[word] &= eligible_hosts_[word];
    ranks.push_back(ranks.back() + std::popcount(peers[word]));
  }
  const size_t eligible_count = ranks.back();
  const size_t own_index = indexes_.at(host.host.address());
  const size_t first_rank = ranks[own_index / kWordSize] +
                            std::popcount(peers[own_index / kWordSize] & (get_mask(own_index) - 1));
  const size_t count = max_count == 0 ? eligible_count : std::min(max_count, eligible_count);
  for (size_t index = 0; index < count; ++index) {
    const size_t rank = (first_rank + index * eligible_count / count) % eligible_count;
    const size_t word = std::ranges::upper_bound(ranks, rank) - ranks.begin() - 1;
    sample.addresses.push_back(
        addresses_[word * kWordSize + select_bit(peers[word], rank - ranks[word])]);
  }
  return sample;
}

}  // namespace overlay::controller
