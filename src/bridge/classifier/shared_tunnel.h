// An `external` VXLAN device, which carries all VLANs of its bridge. Between the two, a frame has
// its VNI as tunnel metadata and no VLAN tag.
#pragma once

#include "bridge/classifier/tunnel_features.h"

/// Returns 0 for a frame without metadata.
extern "C" [[gnu::noinline]] uint32_t overlay_read_tunnel_vni(__sk_buff* skb) {
  bpf_tunnel_key key;
  // Every supported kernel takes this size.
  overlay::bridge::bpf::call_helper<BPF_FUNC_skb_get_tunnel_key>(
      skb, &key, uint64_t{__builtin_offsetof(bpf_tunnel_key, tunnel_label)}, uint64_t{0});
  return key.tunnel_id;
}

#pragma clang attribute push([[gnu::always_inline]], apply_to = function)
namespace overlay::bridge::bpf {

inline uint32_t get_frame_vni(__sk_buff* skb, const SteeringDevice& device) {
  return device.vni == kAnyVni ? overlay_read_tunnel_vni(skb) : device.vni;
}

/// A program cannot attach the metadata of a received packet, but the bridge takes a tag instead.
inline int redirect_to_tunnel_ingress(__sk_buff* skb, const SteeringDevice& relay) {
  const TunnelFeatures* features = find_value(feature_map, relay.vni);
  return features == nullptr || features->vlan == 0 ||
                 push_vlan(skb, swap_big_endian(kEtherTypeVlan), features->vlan) == 0
             ? redirect_packet(relay.tunnel_ifindex, BPF_F_INGRESS)
             : kDrop;
}

}  // namespace overlay::bridge::bpf
#pragma clang attribute pop
