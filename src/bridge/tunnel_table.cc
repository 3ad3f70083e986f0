#include "bridge/tunnel_table.h"

#include <linux/if_link.h>
#include <netinet/in.h>

#include <algorithm>

namespace overlay::bridge {

uint8_t get_tunnel_dscp(const Link& tunnel) {
  return tunnel.settings.get_integer(IFLA_VXLAN_TOS) >> 2;
}

wire::Ipv4Address get_tunnel_group(const Link& tunnel) {
  // The attribute also stands for `remote`.
  const wire::Ipv4Address address = ntohl(tunnel.settings.get_integer(IFLA_VXLAN_GROUP));
  return IN_MULTICAST(address) ? address : 0;
}

wire::OuterSettings select_outer_settings(std::span<const VxlanNetwork> networks) {
  wire::OuterSettings result;
  for (const VxlanNetwork& network : networks) {
    const wire::OuterSettings device = {
        static_cast<uint8_t>(network.vxlan_device.settings.get_integer(IFLA_VXLAN_TTL)),
        get_tunnel_dscp(network.vxlan_device)};
    if (&network == networks.data()) {
      result = device;
    }
    if (device.get_time_to_live() > result.get_time_to_live()) {
      result.time_to_live = device.time_to_live;
    }
    // No tenant may get another's class.
    if (device.dscp != result.dscp) {
      result.dscp = 0;
    }
  }
  return result;
}

void TunnelTable::update_table(Steering& steering, std::span<const VxlanNetwork> networks) {
  if (!networks.empty()) {
    wire::set_outer_settings(select_outer_settings(networks));
  }
  if (!map_) {
    // The programs of another release lack the map.
    if (steering.get_receiver_sets() == nullptr) {
      return;
    }
    written_features_ = map_.emplace(steering.get_egress_program(), "feature_map").list_entries();
  }
  std::map<uint32_t, TunnelFeatures> features_by_vni;
  for (const VxlanNetwork& network : networks) {
    const Link& tunnel = network.vxlan_device;
    // The peers send a copy of their own to a host that has no adopted VM in the network.
    const TunnelFeatures features = {
        .group_address = network.guest_ports.empty() ? 0 : get_tunnel_group(tunnel),
        .has_proxy = static_cast<uint32_t>(tunnel.settings.get_integer(IFLA_VXLAN_PROXY))};
    if (features == TunnelFeatures{}) {
      continue;
    }
    features_by_vni[network.vni] = features;
    if (written_features_[network.vni] != features) {
      map_->set_entry(network.vni, features);
    }
  }
  for (const auto& [vni, features] : written_features_) {
    if (!features_by_vni.contains(vni)) {
      map_->remove_entry(vni);
    }
  }
  written_features_ = std::move(features_by_vni);
}

}  // namespace overlay::bridge
