#include "bridge/destinations.h"

#include <fmt/format.h>

#include <atomic>

namespace overlay::bridge {

Destinations::Destinations(const Steering& steering, const PeersByNetwork& networks)
    : map_(steering.get_egress_program(), "destination_map"),
      entries_(std::static_pointer_cast<Destination>(map_array(
          steering.get_egress_program(), "gate_map", kDestinationCount * sizeof(Destination)))) {
  std::fill_n(entries_.get(), kDestinationCount, Destination{});
  set_networks(networks);
}

Destinations::~Destinations() { remove_entries_except({}); }

void Destinations::remove_entries_except(const std::map<AddressKey, uint32_t>& kept_entries) {
  for (const auto& [key, index] : map_.list_entries()) {
    if (!kept_entries.contains(key)) {
      map_.remove_entry(key);
    }
  }
}

uint32_t Destinations::assign_index(const AddressKey& key) {
  const uint32_t index = indexes_.try_emplace(key, indexes_.size() + 1).first->second;
  if (index >= kDestinationCount) {
    throw std::runtime_error(
        fmt::format("an owner change supports {} peers and networks", kDestinationCount - 2));
  }
  return index;
}

void Destinations::set_networks(const PeersByNetwork& networks) {
  assign_index(make_peer_key(kAllPeers));
  std::map<AddressKey, uint32_t> entries;
  for (const auto& [vni, network] : networks) {
    const uint32_t network_index = assign_index(make_network_key(vni));
    const auto select_index = [&](const PeerSet& hosts) {
      for (const wire::Ipv4Address host : hosts) {
        indexes_by_peer_[host].insert(
            {kUnknownDestination, network_index, assign_index(make_peer_key(host))});
      }
      return hosts.size() == 1 ? get_index(*hosts.begin()) : network_index;
    };
    for (const auto& [mac, hosts] : network.hosts_by_mac) {
      entries[{mac, vni, 0}] = select_index(hosts);
    }
    entries[make_unlisted_address_key(vni)] = select_index(network.gateway_hosts);
  }
  entries.insert(indexes_.begin(), indexes_.end());
  remove_entries_except(entries);
  for (const auto& [key, index] : entries) {
    map_.set_entry(key, index);
  }
}

PeerSet Destinations::list_peers() const {
  PeerSet peers;
  for (const auto& [peer, indexes] : indexes_by_peer_) {
    peers.insert(peer);
  }
  return peers;
}

bool Destinations::has_unicast_traffic(wire::Ipv4Address peer) const {
  return std::atomic_ref(entries_.get()[get_index(peer)].frame_count).load() != 0;
}

Destinations::Traffic Destinations::get_traffic(wire::Ipv4Address peer) const {
  Traffic traffic;
  for (const uint32_t index : indexes_by_peer_.at(peer)) {
    Destination& entry = entries_.get()[index];
    if (const uint64_t frame_count = std::atomic_ref(entry.frame_count).load()) {
      traffic.frame_count += frame_count;
      traffic.byte_count += std::atomic_ref(entry.byte_count).load();
      protocol::advance_time(
          traffic.last_frame_time,
          protocol::Time(protocol::Duration(std::atomic_ref(entry.last_frame_ns).load())));
    }
  }
  return traffic;
}

}  // namespace overlay::bridge
