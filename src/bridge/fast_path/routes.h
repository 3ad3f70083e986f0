// The kernel's routes for tunnel packets. Every function throws std::runtime_error.
#pragma once

#include <optional>
#include <vector>

#include "bridge/fast_path/eligibility_maps.h"
#include "io/ipsec_policies.h"
#include "io/netlink.h"

namespace overlay::bridge {

class Routes {
 public:
  struct Prefix {
    wire::Ipv4Address address = 0;
    uint8_t length = 0;

    bool contains(wire::Ipv4Address other) const {
      return uint64_t{address ^ other} >> (32 - length) == 0;
    }
  };

  Routes();

  /// Returns what a socket's packets would take, or nothing if there is no unicast route. `mtu` is
  /// that of the route, or 0. `ifindex` is 0 if the route does more than name a next hop, as by
  /// adding a header, or if a routing rule is not understood.
  std::optional<NextHop> find_next_hop(const io::UdpFlow& flow, uint8_t traffic_class = 0,
                                       uint32_t mark = 0);
  /// False if the IP stack would not deliver `flow` from the device `ifindex` to this host, as with
  /// `rp_filter`.
  bool accepts_input(const io::UdpFlow& flow, int ifindex);
  /// Those of the routing rules.
  const std::set<io::MarkTest>& get_mark_tests() { return get_rules().mark_tests; }
  /// True if a routing rule tests the source port, or if the route of `flow` has several next hops,
  /// and Linux selects one by the ports.
  bool is_hashed_by_ports(const io::UdpFlow& flow, uint8_t traffic_class = 0);

  /// Readable after a change of a route, a next hop object or a policy rule.
  int get_descriptor() const { return nl_socket_get_fd(monitor_.get()); }
  /// Returns the destinations whose routes may have changed since the last call. Linux does not
  /// announce the routes that it removes with a device's address or link.
  std::vector<Prefix> consume_changes();

 private:
  struct RuleSummary {
    bool tests_source_port = false;
    bool has_unknown_attribute = false;
    std::set<io::MarkTest> mark_tests;
  };

  /// `flags` are RTM_F_* values. Does not call `read_route` if the destination is unreachable.
  void query_route(const io::UdpFlow& flow, uint8_t traffic_class, uint32_t mark, uint32_t flags,
                   std::function<void(nlmsghdr*)> read_route, int input_ifindex = 0);
  const RuleSummary& get_rules();

  /// Absent after a change.
  std::optional<RuleSummary> rules_;
  io::NetlinkSocket socket_ = io::open_netlink_socket(NETLINK_ROUTE);
  io::NetlinkSocket monitor_ = io::open_netlink_socket(NETLINK_ROUTE);
};

}  // namespace overlay::bridge
