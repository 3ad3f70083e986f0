#include "bridge/fast_path/next_hop_table.h"

#include <fmt/format.h>

#include <algorithm>

#include "bridge/vxlan_network.h"

namespace overlay::bridge {

NextHopTable::NextHopTable(int program, Routes& routes)
    : routes_(routes), next_hops_(program, "next_hop_map"), port_hops_(program, "port_hop_map") {
  for (const auto& [peer, hop] : next_hops_.list_entries()) {
    peers_.insert(peer);
  }
  invalid_peers_ = peers_;
}

void NextHopTable::set_peers(std::span<const wire::Ipv4Address> peers) {
  std::erase_if(peers_, [&](wire::Ipv4Address peer) {
    if (std::ranges::binary_search(peers, peer)) {
      return false;
    }
    write_entries(peer, {});
    invalid_peers_.erase(peer);
    obstacles_.erase(peer);
    return true;
  });
  for (const wire::Ipv4Address peer : peers) {
    if (peers_.insert(peer).second) {
      invalid_peers_.insert(peer);
    }
  }
}

void NextHopTable::invalidate_peers(Routes::Prefix prefix) {
  for (auto peer = peers_.lower_bound(prefix.address);
       peer != peers_.end() && prefix.contains(*peer); ++peer) {
    invalid_peers_.insert(*peer);
  }
}

void NextHopTable::invalidate_next_peers(size_t count) {
  for (size_t index = 0; index < std::min(count, peers_.size()); ++index) {
    const auto peer = peers_.upper_bound(last_polled_peer_);
    last_polled_peer_ = peer != peers_.end() ? *peer : *peers_.begin();
    invalid_peers_.insert(last_polled_peer_);
  }
}

void NextHopTable::update_entries(const Host& host) {
  while (!invalid_peers_.empty()) {
    const wire::Ipv4Address peer = *invalid_peers_.begin();
    obstacles_.erase(peer);
    write_entries(peer, find_hops(host, peer));
    invalid_peers_.erase(peer);
  }
}

PortNextHops NextHopTable::find_hops(const Host& host, wire::Ipv4Address peer) {
  PortNextHops table{};
  uint8_t* numbers = table.hop_numbers;
  for (const uint16_t port : {host.endpoint.vxlan_port, kGeneveUdpPort}) {
    io::UdpFlow flow = {host.endpoint.address, peer, wire::kFirstLanePort, port};
    std::map<uint32_t, bool> is_usable_by_ifindex;
    if (routes_.is_hashed_by_ports(flow)) {
      for (uint32_t index = 0; index < host.lane_port_count; ++index, ++flow.source_port) {
        numbers[index] = add_hop(host, flow, table, is_usable_by_ifindex);
      }
    } else {
      std::fill_n(numbers, kLanePortCount, add_hop(host, flow, table, is_usable_by_ifindex));
    }
    numbers += kLanePortCount;
  }
  return table;
}

uint8_t NextHopTable::add_hop(const Host& host, const io::UdpFlow& flow, PortNextHops& table,
                              std::map<uint32_t, bool>& is_usable_by_ifindex) {
  const auto refuse = [&](const std::string& obstacle) {
    obstacles_.try_emplace(flow.destination, obstacle);
    return uint8_t{0};
  };
  std::optional<NextHop> hop = routes_.find_next_hop(flow);
  const Link* device = hop ? find_link(host.links, static_cast<int>(hop->ifindex)) : nullptr;
  if (device == nullptr) {
    return refuse("it has no plain unicast route");
  }
  const auto [is_usable, is_new] = is_usable_by_ifindex.try_emplace(hop->ifindex, true);
  if (is_new) {
    std::optional<std::string> obstacle = find_transmit_obstacle(host.filters, flow, *device);
    obstacle = obstacle ? obstacle : host.queues.prepare_device(host.links, *device);
    if (obstacle) {
      is_usable->second = false;
      refuse(*obstacle);
    }
  }
  if (!is_usable->second) {
    return 0;
  }
  hop->mtu = device->mtu;
  NextHop* entry = std::ranges::find_if(
      table.hops, [&](const NextHop& other) { return other == *hop || other.ifindex == 0; });
  if (entry == std::end(table.hops)) {
    return refuse(fmt::format("its route has over {} next hops", kMaxPeerHopCount));
  }
  *entry = *hop;
  return entry - table.hops + 1;
}

/// The classifier reads `next_hops_` first.
void NextHopTable::write_entries(wire::Ipv4Address peer, const PortNextHops& table) {
  const uint8_t first_number = table.hop_numbers[0];
  if (std::ranges::count(table.hop_numbers, first_number) != std::ssize(table.hop_numbers)) {
    port_hops_.set_entry(peer, table);
    next_hops_.set_entry(peer, {});
    return;
  }
  if (first_number != 0) {
    next_hops_.set_entry(peer, table.hops[first_number - 1]);
  } else {
    next_hops_.remove_entry(peer);
  }
  port_hops_.remove_entry(peer);
}

}  // namespace overlay::bridge
