// Writes each peer's next hops into the classifier's maps: those that overlayd's own packets take.
// Every function throws std::runtime_error.
#pragma once

#include <map>

#include "bridge/bpf_map.h"
#include "bridge/fast_path/path_selection.h"
#include "bridge/fast_path/routes.h"
#include "bridge/fast_path/transmit_queues.h"

namespace overlay::bridge {

class NextHopTable {
 public:
  struct Host {
    TunnelEndpoint endpoint;
    /// The lane ports that overlayd uses, from wire::kFirstLanePort.
    uint32_t lane_port_count;
    const HostFilters& filters;
    TransmitQueues& queues;
    std::span<const Link> links;
  };

  /// It continues with the entries that an earlier process has left in the maps of `program`.
  NextHopTable(int program, Routes& routes);

  /// `peers` is sorted.
  void set_peers(std::span<const wire::Ipv4Address> peers);
  void invalidate_peers(Routes::Prefix prefix);
  /// Invalidates the next `count` peers in turn, for the changes that Linux does not announce.
  void invalidate_next_peers(size_t count);
  /// Rewrites the entries of the new and the invalidated peers.
  void update_entries(const Host& host);

  size_t get_peer_count() const { return peers_.size(); }
  /// Why the classifier leaves some or all packets for each of these peers to overlayd.
  const std::map<wire::Ipv4Address, std::string>& get_obstacles() const { return obstacles_; }

 private:
  PortNextHops find_hops(const Host& host, wire::Ipv4Address peer);
  /// Returns the value for PortNextHops::hop_numbers.
  uint8_t add_hop(const Host& host, const io::UdpFlow& flow, PortNextHops& table,
                  std::map<uint32_t, bool>& is_usable_by_ifindex);
  void write_entries(wire::Ipv4Address peer, const PortNextHops& table);

  Routes& routes_;
  HashMap<wire::Ipv4Address, NextHop> next_hops_;
  HashMap<wire::Ipv4Address, PortNextHops> port_hops_;
  std::set<wire::Ipv4Address> peers_;
  std::set<wire::Ipv4Address> invalid_peers_;
  wire::Ipv4Address last_polled_peer_ = 0;
  std::map<wire::Ipv4Address, std::string> obstacles_;
};

}  // namespace overlay::bridge
