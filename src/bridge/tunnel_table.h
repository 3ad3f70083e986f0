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

class TunnelTable {
 public:
  /// Makes system calls only for what has changed. Throws std::runtime_error.
  void update_table(Steering& steering, std::span<const VxlanNetwork> networks);

 private:
  std::optional<HashMap<uint32_t, TunnelFeatures>> map_;
  std::map<uint32_t, TunnelFeatures> written_features_;
};

}  // namespace overlay::bridge
