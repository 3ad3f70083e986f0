#include "bridge/tunnel_table.h"

#include <linux/if_link.h>
#include <netinet/in.h>

#include <algorithm>

namespace overlay::bridge {
namespace {

wire::OuterSettings get_outer_settings(const Link& tunnel) {
  return {static_cast<uint8_t>(tunnel.settings.get_integer(IFLA_VXLAN_TTL)),
          get_tunnel_dscp(tunnel)};
}

wire::OuterSettings merge_outer_settings(std::optional<wire::OuterSettings> previous,
                                         wire::OuterSettings device) {
  wire::OuterSettings result = previous.value_or(device);
  if (device.get_time_to_live() > result.get_time_to_live()) {
    result.time_to_live = device.time_to_live;
  }
  // No tenant may get another's class.
  if (device.dscp != result.dscp) {
    result.dscp = 0;
  }
  return result;
}

}  // namespace

uint8_t get_tunnel_dscp(const Link& tunnel) {
  return tunnel.settings.get_integer(IFLA_VXLAN_TOS) >> 2;
}

wire::Ipv4Address get_tunnel_group(const Link& tunnel) {
  // The attribute also stands for `remote`.
  const wire::Ipv4Address address = ntohl(tunnel.settings.get_integer(IFLA_VXLAN_GROUP));
  return IN_MULTICAST(address) ? address : 0;
}

wire::OuterSettings select_outer_settings(std::span<const VxlanNetwork> networks) {
  std::optional<wire::OuterSettings> result;
  for (const VxlanNetwork& network : networks) {
    result = merge_outer_settings(result, get_outer_settings(network.vxlan_device));
  }
  return result.value_or(wire::OuterSettings());
}

uint16_t find_network_vlan(const Steering& steering, uint32_t vni) {
  return steering.get_receiver_sets() == nullptr
             ? 0
             : HashMap<uint32_t, TunnelFeatures>(steering.get_egress_program(), "feature_map")
                   .find_entry(vni)
                   .value_or(TunnelFeatures())
                   .vlan;
}

std::set<uint32_t> TunnelTable::load_table(Steering& steering) {
  // The programs of another release lack the map.
  if (!map_ && steering.get_receiver_sets() != nullptr) {
    written_features_ = map_.emplace(steering.get_egress_program(), "feature_map").list_entries();
  }
  std::set<uint32_t> vnis;
  for (const auto& [vni, features] : written_features_) {
    vnis.insert(vni);
  }
  return vnis;
}

void TunnelTable::update_networks(const std::set<uint32_t>& vnis,
                                  std::span<const VxlanNetwork> networks) {
  std::map<uint32_t, TunnelFeatures> features_by_vni;
  for (const uint32_t vni : vnis) {
    outer_settings_.erase(vni);
    features_by_vni[vni] = {};
  }
  for (const VxlanNetwork& network : networks) {
    const Link& tunnel = network.vxlan_device;
    if (tunnel.ifindex == 0 || !vnis.contains(network.vni)) {
      continue;
    }
    outer_settings_.emplace(network.vni, get_outer_settings(tunnel));
    // The peers send a copy of their own to a host that has no adopted VM in the network.
    const TunnelFeatures features = {
        .group_address = network.guest_ports.empty() ? 0 : get_tunnel_group(tunnel),
        .has_proxy = static_cast<uint32_t>(tunnel.settings.get_integer(IFLA_VXLAN_PROXY)),
        .vlan = network.vlan};
    if (features != TunnelFeatures{}) {
      features_by_vni[network.vni] = features;
    }
  }
  if (!map_) {
    return;
  }
  for (const auto& [vni, features] : features_by_vni) {
    if (features != TunnelFeatures{}) {
      map_->set_entry(vni, features);
      written_features_[vni] = features;
    } else if (written_features_.erase(vni) != 0) {
      map_->remove_entry(vni);
    }
  }
}

void TunnelTable::publish_outer_settings() const {
  std::optional<wire::OuterSettings> result;
  for (const auto& [vni, settings] : outer_settings_) {
    result = merge_outer_settings(result, settings);
  }
  if (result) {
    wire::set_outer_settings(*result);
  }
}

}  // namespace overlay::bridge
