// Selects the fastest path on which the host's filters still see what they saw with kernel VXLAN.
// No I/O.
#pragma once

#include <map>
#include <set>
#include <span>

#include "bridge/fast_path/eligibility_maps.h"
#include "bridge/netlink.h"
#include "io/firewall/ruleset.h"
#include "io/ipsec_policies.h"

namespace overlay::bridge {

/// The devices with a tc filter or a tcx program other than the classifier.
struct FilteredDevices {
  std::set<int> ingress_ifindexes;
  std::set<int> egress_ifindexes;

  bool operator==(const FilteredDevices&) const = default;
};

struct HostFilters {
  io::firewall::Ruleset firewall;
  /// Those of `firewall`.
  std::set<io::MarkTest> mark_tests;
  io::IpsecPolicies ipsec;
  FilteredDevices devices;
  /// The devices that is_stacked_device(), with the ifindex of the one below each.
  std::map<int, int> lower_by_upper_ifindex;
  /// br_netfilter passes the frames of all bridges to the IP firewall.
  bool has_bridge_netfilter = false;
};

struct TunnelEndpoint {
  wire::Ipv4Address address = 0;
  uint16_t vxlan_port = 0;

  bool operator==(const TunnelEndpoint&) const = default;
};

template <typename Mode>
struct Selection {
  Mode mode = {};
  /// Why no faster mode is used. Empty for the fastest.
  std::string reason;
};

/// Returns why the classifier may not send `flow` from any lane port to `device`, or nothing. Its
/// packets skip the IP stack and the device's nftables chains, but not its tc filters and qdisc.
std::optional<std::string> find_transmit_obstacle(const HostFilters& filters,
                                                  const io::UdpFlow& flow, const Link& device);

/// Returns the marks because of which the firewall or IPsec would not let `flow` leave `device` as
/// it is. See classifier/mark_blocks.h.
std::set<io::MarkTest> list_restricted_marks(const HostFilters& filters, const io::UdpFlow& flow,
                                             const Link& device);

Selection<ReceiveMode> select_receive_mode(const HostFilters& filters, const TunnelEndpoint& host,
                                           bool is_geneve, std::span<const Link> uplinks,
                                           std::span<const wire::Ipv4Address> peers);

/// True if the settings of `bridge` itself make br_netfilter pass its frames to the IP firewall.
bool calls_ip_hooks(const Link& bridge);

/// True if the VXLAN device `tunnel` has a qdisc or an egress filter.
bool needs_detour(const HostFilters& filters, const Link& tunnel);

/// `port` and the VXLAN device `tunnel` are ports of `bridge`.
Selection<FastPathMode> select_port_mode(const HostFilters& filters, const Link& bridge,
                                         const Link& tunnel, const Link& port);

}  // namespace overlay::bridge
