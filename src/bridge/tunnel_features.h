// What the classifier does in place of a VXLAN device's `group`, `proxy` and `external`.
#pragma once

#include <cstdint>

#include "wire/bytes.h"

namespace overlay::bridge {

/// A value of feature_map, whose keys are VNIs. A network with no feature has no entry.
struct TunnelFeatures {
  /// The multicast group whose packets are for this host, or 0.
  wire::Ipv4Address group_address;
  uint32_t has_proxy;
  /// VxlanNetwork::vlan
  uint32_t vlan;

  bool operator==(const TunnelFeatures&) const = default;
};

}  // namespace overlay::bridge
