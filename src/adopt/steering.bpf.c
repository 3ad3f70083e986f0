// The tc ingress classifier of an adopted host. One program serves every device, by its role:
//
//   guest TAP   owner kernel: on to the bridge         owner daemon: out of the relay, to overlayd
//   uplink      owner kernel: on to the VXLAN device   owner daemon: UDP port rewritten to
//   overlayd's relay       out of the guest TAP hold queue  back to the ingress of the device that
//   the packet was held on
//
// While the gate is closed, guest devices and uplinks divert tenant traffic to the hold queue.

// clang-format off
#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/in.h>
#include <linux/ip.h>
#include <linux/pkt_cls.h>
#include <linux/udp.h>
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>
// clang-format on

#include "adopt/steering_maps.h"

enum {
  kManagementVni = 0xffffff,
  kFragmentOffsetMask = 0x1fff,
  // skb->mark of a packet that comes back from the hold queue.
  kReleasedMark = 0x4f564c59,
};

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(map_flags, BPF_F_MMAPABLE);
  __uint(max_entries, 1);
  __type(key, __u32);
  __type(value, struct SteeringState);
} state_map SEC(".maps");

struct {
  __uint(type, BPF_MAP_TYPE_HASH);
  __uint(max_entries, 2 * kSteeringTagCount);
  __type(key, __u32);
  __type(value, struct SteeringDevice);
} device_map SEC(".maps");

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(max_entries, kSteeringTagCount);
  __type(key, __u32);
  __type(value, __u32);
} ifindex_by_tag SEC(".maps");

static __always_inline int claim_hold(struct __sk_buff* skb, volatile struct SteeringState* state) {
  if (skb->mark == kReleasedMark) {
    skb->mark = 0;
    return 0;
  }
  return (state->gate & kGateClosed) && bpf_ktime_get_ns() < state->gate_deadline_ns &&
         (__sync_fetch_and_add(&state->gate, kGateIncrement) & kGateClosed);
}

static __always_inline int hold_packet(struct __sk_buff* skb, volatile struct SteeringState* state,
                                       const struct SteeringDevice* device) {
  if (bpf_skb_vlan_push(skb, bpf_htons(ETH_P_8021Q), device->tag) != 0) {
    return TC_ACT_SHOT;
  }
  return bpf_redirect(state->hold_queue_ifindex, 0);
}

static __always_inline int release_packet(struct __sk_buff* skb) {
  const __u32 tag = skb->vlan_tci;
  const __u32* ifindex = bpf_map_lookup_elem(&ifindex_by_tag, &tag);
  if (!skb->vlan_present || !ifindex || bpf_skb_vlan_pop(skb) != 0) {
    return TC_ACT_SHOT;
  }
  skb->mark = kReleasedMark;
  return bpf_redirect(*ifindex, BPF_F_INGRESS);
}

static __always_inline int steer_uplink_packet(struct __sk_buff* skb,
                                               volatile struct SteeringState* state,
                                               const struct SteeringDevice* device) {
  struct iphdr ip;
  if (skb->protocol != bpf_htons(ETH_P_IP) ||
      bpf_skb_load_bytes(skb, ETH_HLEN, &ip, sizeof ip) != 0 || ip.protocol != IPPROTO_UDP ||
      ip.daddr != state->host_address || (ip.frag_off & bpf_htons(kFragmentOffsetMask))) {
    return TC_ACT_UNSPEC;
  }
  struct {
    struct udphdr udp;
    __be32 flags;
    __be32 vni;
  } tunnel;
  const __u32 udp_offset = ETH_HLEN + ip.ihl * 4;
  if (bpf_skb_load_bytes(skb, udp_offset, &tunnel, sizeof tunnel) != 0 ||
      tunnel.udp.dest != bpf_htons(kVxlanUdpPort)) {
    return TC_ACT_UNSPEC;
  }
  // Control messages always reach overlayd: it may need a lease in order to flush its frames.
  if (bpf_ntohl(tunnel.vni) >> 8 != kManagementVni) {
    if (claim_hold(skb, state)) {
      return hold_packet(skb, state, device);
    }
    if (state->owner == kOwnerKernel) {
      return TC_ACT_UNSPEC;
    }
  }
  const __be16 port = state->receive_port;
  bpf_l4_csum_replace(skb, udp_offset + offsetof(struct udphdr, check), tunnel.udp.dest, port,
                      BPF_F_MARK_MANGLED_0 | sizeof port);
  bpf_skb_store_bytes(skb, udp_offset + offsetof(struct udphdr, dest), &port, sizeof port, 0);
  return TC_ACT_UNSPEC;
}

SEC("tc")
int overlay_steer(struct __sk_buff* skb) {
  const __u32 zero = 0;
  const __u32 ifindex = skb->ifindex;
  volatile struct SteeringState* state = bpf_map_lookup_elem(&state_map, &zero);
  const struct SteeringDevice* device = bpf_map_lookup_elem(&device_map, &ifindex);
  if (!state || !device) {
    return TC_ACT_UNSPEC;
  }
  switch (device->role) {
    case kRoleUplink:
      return steer_uplink_packet(skb, state, device);
    case kRoleGuest:
      if (claim_hold(skb, state)) {
        return hold_packet(skb, state, device);
      }
      return state->owner == kOwnerKernel ? TC_ACT_UNSPEC : bpf_redirect(device->peer_ifindex, 0);
    case kRoleRelay:
      return bpf_redirect(device->peer_ifindex, 0);
    default:
      return release_packet(skb);
  }
}
