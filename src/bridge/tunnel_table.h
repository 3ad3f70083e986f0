// Gives overlayd and the classifier those settings of the VXLAN devices that they preserve.
#pragma once

#include <span>

#include "bridge/steering.h"
#include "bridge/tunnel_features.h"
#include "bridge/vxlan_network.h"
#include "wire/outer_settings.h"

namespace overlay::bridge {

/// Returns the fixed DSCP of the VXLAN device `tunnel`, which is 0 with `tos inherit`.
uint8_t get_tunnel_dscp(const Link& tunnel);

/// Returns the multicast group that the VXLAN device `tunnel` has joined, or 0.
wire::Ipv4Address get_tunnel_group(const Link& tunnel);

/// Returns the largest TTL of the devices, and their DSCP if all have the same.
wire::OuterSettings select_outer_settings(std::span<const VxlanNetwork> networks);

/// Returns the VxlanNetwork::vlan that TunnelTable has written for `vni`.
uint16_t find_network_vlan(const Steering& steering, uint32_t vni);

/// Its functions throw std::runtime_error.
class TunnelTable {
 public:
  /// Returns the VNIs that have an entry in the classifier's map.
  std::set<uint32_t> load_table(Steering& steering);
  /// `networks` has all bridges of `vnis`.
  void update_networks(const std::set<uint32_t>& vnis, std::span<const VxlanNetwork> networks);
  /// Gives the workers select_outer_settings() of all networks.
  void publish_outer_settings() const;

 private:
  std::optional<HashMap<uint32_t, TunnelFeatures>> map_;
  std::map<uint32_t, TunnelFeatures> written_features_;
  std::multimap<uint32_t, wire::OuterSettings> outer_settings_;
};

}  // namespace overlay::bridge
