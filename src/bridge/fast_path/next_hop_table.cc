#include "bridge/fast_path/next_hop_table.h"

#include <fmt/format.h>

#include <algorithm>

#include "bridge/vxlan_network.h"
#include "wire/outer_settings.h"

namespace overlay::bridge {
namespace {

constexpr const char* kNoRouteReason = "it has no plain unicast route";
const Link kNoDevice;
/// Port updates and rule changes wait on the same thread.
constexpr auto kMaxReadDuration = std::chrono::milliseconds(10);

}  // namespace

NextHopTable::NextHopTable(int program, Routes& routes)
    : routes_(routes), next_hops_(program, "next_hop_map"), port_hops_(program, "port_hop_map") {
  for (const auto& [peer, hop] : next_hops_.list_entries()) {
    PortNextHops& table = peers_[peer].table;
    if (hop.ifindex != 0) {
      table.hops[0] = hop;
      std::ranges::fill(table.hop_numbers, 1);
    } else {
      table = port_hops_.find_entry(peer).value_or(PortNextHops());
    }
    invalid_peers_.insert(peer);
  }
}

void NextHopTable::set_peers(std::span<const wire::Ipv4Address> peers) {
  std::erase_if(peers_, [&](const auto& entry) {
    const wire::Ipv4Address peer = entry.first;
    if (std::ranges::binary_search(peers, peer)) {
      return false;
    }
    write_entries(peer, {});
    invalid_peers_.erase(peer);
    obstacles_.erase(peer);
    route_mtus_.erase(peer);
    restricted_marks_.erase(peer);
    refused_sources_.erase(peer);
    return true;
  });
  for (const wire::Ipv4Address peer : peers) {
    if (peers_.try_emplace(peer).second) {
      invalid_peers_.insert(peer);
    }
  }
}

void NextHopTable::invalidate_peers(Routes::Prefix prefix) {
  for (auto peer = peers_.lower_bound(prefix.address);
       peer != peers_.end() && prefix.contains(peer->first); ++peer) {
    invalid_peers_.insert(peer->first);
  }
}

void NextHopTable::invalidate_next_peers(size_t count) {
  for (size_t index = 0; index < std::min(count, peers_.size()); ++index) {
    const auto peer = peers_.upper_bound(last_polled_peer_);
    last_polled_peer_ = (peer != peers_.end() ? peer : peers_.begin())->first;
    invalid_peers_.insert(last_polled_peer_);
  }
}

void NextHopTable::update_entries(const Host& host) {
  if (const uint8_t dscp = wire::get_outer_settings().dscp;
      std::exchange(host_dscp_, dscp) != dscp) {
    invalidate_peers({});
  }
  const auto deadline = std::chrono::steady_clock::now() + kMaxReadDuration;
  while (!invalid_peers_.empty() && std::chrono::steady_clock::now() < deadline) {
    const auto next = invalid_peers_.upper_bound(last_read_peer_);
    const wire::Ipv4Address peer = last_read_peer_ =
        next != invalid_peers_.end() ? *next : *invalid_peers_.begin();
    peers_[peer] = read_routes(host, peer);
    publish_routes(host, peer, peers_[peer]);
    invalid_peers_.erase(peer);
  }
  if (needs_obstacles_) {
    for (const auto& [peer, routes] : peers_) {
      publish_routes(host, peer, routes);
    }
    needs_obstacles_ = false;
  }
}

NextHopTable::PeerRoutes NextHopTable::read_routes(const Host& host, wire::Ipv4Address peer) {
  route_mtus_.erase(peer);
  refused_sources_.erase(peer);
  for (const Link& uplink : host.uplinks) {
    if (uplink.has_carrier &&
        !routes_.accepts_input(
            {peer, host.endpoint.address, wire::kFirstLanePort, host.endpoint.vxlan_port},
            uplink.ifindex)) {
      refused_sources_.insert(peer);
    }
  }
  PeerRoutes routes;
  uint8_t* numbers = routes.table.hop_numbers;
  for (const uint16_t port : {host.endpoint.vxlan_port, kGeneveUdpPort}) {
    // Absent if each source port needs its own query.
    std::map<uint8_t, std::optional<uint8_t>> numbers_by_class;
    for (uint32_t index = 0; index < kLanePortCount; ++index) {
      const io::UdpFlow flow = {host.endpoint.address, peer,
                                static_cast<uint16_t>(wire::kFirstLanePort + index), port};
      const uint8_t traffic_class = wire::get_outer_settings().apply_dscp(
          host.dscp_classes.get_port_dscp(index % wire::kLaneCount) << 2);
      const auto [number, is_new] = numbers_by_class.try_emplace(traffic_class);
      if (is_new && !routes_.is_hashed_by_ports(flow, traffic_class)) {
        number->second = add_hop(host, flow, traffic_class, routes);
      }
      if (const std::optional<uint8_t> common_number = number->second) {
        numbers[index] = *common_number;
      } else if (index < host.lane_port_count) {
        numbers[index] = add_hop(host, flow, traffic_class, routes);
      }
    }
    numbers += kLanePortCount;
  }
  const io::UdpFlow flow = {host.endpoint.address, peer, wire::kFirstLanePort,
                            host.endpoint.vxlan_port};
  const uint8_t traffic_class = wire::get_outer_settings().apply_dscp(0);
  for (const io::MarkTest& test : routes_.get_mark_tests()) {
    const std::optional<NextHop> hop =
        routes_.find_next_hop(flow, traffic_class, test.get_example());
    const Link* device = hop ? find_link(host.links, static_cast<int>(hop->ifindex)) : nullptr;
    if (device != nullptr && device->mac != 0) {
      continue;
    }
    if (const std::optional<NextHop> unmarked = routes_.find_next_hop(flow, traffic_class);
        unmarked && unmarked != hop) {
      routes.restricted_marks.insert(test);
    }
  }
  return routes;
}

uint8_t NextHopTable::add_hop(const Host& host, const io::UdpFlow& flow, uint8_t traffic_class,
                              PeerRoutes& routes) {
  std::optional<NextHop> hop = routes_.find_next_hop(flow, traffic_class);
  if (hop && hop->mtu != 0 && flow.destination_port == host.endpoint.vxlan_port) {
    uint32_t& mtu = route_mtus_.try_emplace(flow.destination, hop->mtu).first->second;
    mtu = std::min(mtu, hop->mtu);
  }
  const Link* device = hop ? find_link(host.links, static_cast<int>(hop->ifindex)) : nullptr;
  if (device == nullptr) {
    routes.obstacle = kNoRouteReason;
    return 0;
  }
  // The workers apply the route's MTU to an unmanaged peer, and measure the path to a managed one.
  hop->mtu = device->mtu;
  NextHop* entry = std::ranges::find_if(
      routes.table.hops, [&](const NextHop& other) { return other == *hop || other.ifindex == 0; });
  if (entry == std::end(routes.table.hops)) {
    routes.obstacle = fmt::format("its route has over {} next hops", kMaxPeerHopCount);
    return 0;
  }
  *entry = *hop;
  return entry - routes.table.hops + 1;
}

void NextHopTable::publish_routes(const Host& host, wire::Ipv4Address peer,
                                  const PeerRoutes& routes) {
  update_marks(host, peer, routes);
  obstacles_.erase(peer);
  if (!host.is_enabled) {
    return write_entries(peer, {});
  }
  if (!routes.obstacle.empty()) {
    obstacles_[peer] = routes.obstacle;
  }
  const auto is_usable = [&](uint16_t port, uint32_t ifindex) {
    const Link* device = find_link(host.links, static_cast<int>(ifindex));
    std::optional<std::string> obstacle = kNoRouteReason;
    if (device != nullptr) {
      obstacle = find_transmit_obstacle(
          host.filters, {host.endpoint.address, peer, wire::kFirstLanePort, port}, *device);
      obstacle = obstacle ? obstacle : host.queues.prepare_device(host.links, *device);
    }
    if (obstacle) {
      obstacles_.try_emplace(peer, *obstacle);
    }
    return !obstacle;
  };
  PortNextHops table = routes.table;
  uint8_t* numbers = table.hop_numbers;
  for (const uint16_t port : {host.endpoint.vxlan_port, kGeneveUdpPort}) {
    std::array<std::optional<bool>, kMaxPeerHopCount + 1> is_usable_by_number = {false};
    for (uint8_t& number : std::span(numbers, kLanePortCount)) {
      std::optional<bool>& result = is_usable_by_number.at(number);
      if (!result) {
        result = is_usable(port, table.hops[number - 1].ifindex);
      }
      number = *result ? number : 0;
    }
    numbers += kLanePortCount;
  }
  write_entries(peer, table);
}

void NextHopTable::update_marks(const Host& host, wire::Ipv4Address peer,
                                const PeerRoutes& routes) {
  std::set<io::MarkTest> tests = routes.restricted_marks;
  const Link* device = find_link(host.links, static_cast<int>(routes.table.hops[0].ifindex));
  tests.merge(bridge::list_restricted_marks(
      host.filters, {host.endpoint.address, peer, wire::kFirstLanePort, host.endpoint.vxlan_port},
      device != nullptr ? *device : kNoDevice));
  if (tests.empty()) {
    restricted_marks_.erase(peer);
  } else {
    restricted_marks_[peer] = std::move(tests);
  }
}

std::set<io::MarkTest> NextHopTable::list_restricted_marks() const {
  std::set<io::MarkTest> all_tests;
  for (const auto& [peer, tests] : restricted_marks_) {
    all_tests.insert(tests.begin(), tests.end());
  }
  return all_tests;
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
