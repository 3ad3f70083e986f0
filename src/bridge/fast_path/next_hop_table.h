// Writes each peer's next hops into the classifier's maps: those that overlayd's own packets take.
// Every function throws std::runtime_error.
#pragma once

#include <map>

#include "bridge/bpf_map.h"
#include "bridge/fast_path/path_selection.h"
#include "bridge/fast_path/routes.h"
#include "bridge/fast_path/transmit_queues.h"
#include "wire/dscp_classes.h"

namespace overlay::bridge {

class NextHopTable {
 public:
  struct Host {
    TunnelEndpoint endpoint;
    /// The lane ports that overlayd uses, from wire::kFirstLanePort.
    uint32_t lane_port_count;
    const wire::DscpClasses& dscp_classes;
    /// False leaves all packets to overlayd.
    bool is_enabled;
    const HostFilters& filters;
    TransmitQueues& queues;
    std::span<const Link> links;
    std::span<const Link> uplinks;
  };

  /// It continues with the entries that an earlier process has left in the maps of `program`.
  NextHopTable(int program, Routes& routes);

  /// `peers` is sorted.
  void set_peers(std::span<const wire::Ipv4Address> peers);
  /// After a change of the routes.
  void invalidate_peers(Routes::Prefix prefix);
  /// Invalidates the next `count` peers in turn, for the changes that Linux does not announce.
  void invalidate_next_peers(size_t count);
  /// After a change of the filters, which needs no route to be read again.
  void invalidate_obstacles() { needs_obstacles_ = true; }
  /// Rewrites the entries of the new and the invalidated peers. It reads routes only for a few
  /// milliseconds, and the remaining peers keep theirs until a further call.
  void update_entries(const Host& host);
  bool has_unread_routes() const { return !invalid_peers_.empty(); }

  /// Why the classifier leaves some or all packets for each of these peers to overlayd.
  const std::map<wire::Ipv4Address, std::string>& get_obstacles() const { return obstacles_; }
  /// The lowest MTU of each peer's routes for VXLAN, if one has an MTU of its own.
  const std::map<wire::Ipv4Address, uint32_t>& get_route_mtus() const { return route_mtus_; }
  /// The peers whose packets the IP stack would discard on one of the uplinks.
  const std::set<wire::Ipv4Address>& get_refused_sources() const { return refused_sources_; }
  /// The marks of classifier/mark_blocks.h, for any peer.
  std::set<io::MarkTest> list_restricted_marks() const;

 private:
  /// What the routes say, whatever the filters do.
  struct PeerRoutes {
    PortNextHops table{};
    /// Why `table` lacks a next hop.
    std::string obstacle;
    /// The marks with which the route ends, or leads into a tunnel.
    std::set<io::MarkTest> restricted_marks;
  };

  PeerRoutes read_routes(const Host& host, wire::Ipv4Address peer);
  /// Returns the value for PortNextHops::hop_numbers.
  uint8_t add_hop(const Host& host, const io::UdpFlow& flow, uint8_t traffic_class,
                  PeerRoutes& routes);
  /// Writes those next hops of `routes` that the classifier may use.
  void publish_routes(const Host& host, wire::Ipv4Address peer, const PeerRoutes& routes);
  void update_marks(const Host& host, wire::Ipv4Address peer, const PeerRoutes& routes);
  void write_entries(wire::Ipv4Address peer, const PortNextHops& table);

  Routes& routes_;
  HashMap<wire::Ipv4Address, NextHop> next_hops_;
  HashMap<wire::Ipv4Address, PortNextHops> port_hops_;
  std::map<wire::Ipv4Address, PeerRoutes> peers_;
  std::set<wire::Ipv4Address> invalid_peers_;
  wire::Ipv4Address last_polled_peer_ = 0;
  /// The reading continues behind it, so that a peer whose route keeps changing delays no other.
  wire::Ipv4Address last_read_peer_ = 0;
  bool needs_obstacles_ = true;
  uint8_t host_dscp_ = 0;
  std::map<wire::Ipv4Address, std::string> obstacles_;
  std::map<wire::Ipv4Address, uint32_t> route_mtus_;
  std::set<wire::Ipv4Address> refused_sources_;
  std::map<wire::Ipv4Address, std::set<io::MarkTest>> restricted_marks_;
};

}  // namespace overlay::bridge
