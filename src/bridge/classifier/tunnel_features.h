// Keeps the effect of a VXLAN device's `group`, `proxy` and `neigh_suppress` while overlayd
// replaces the device.
#pragma once

#include "bridge/classifier/owner_change.h"
#include "bridge/tunnel_features.h"
#include "bridge/uplink_verdict.h"

namespace overlay::bridge::bpf {

/// A guest's last ARP request that has gone to a VXLAN device.
struct ProxyRequest {
  uint64_t time_ns;
  uint64_t slot;
};

extern "C" {
[[gnu::section(
    ".maps")]] Map<BPF_MAP_TYPE_HASH, uint32_t, TunnelFeatures, 2 * kSlotCount, BPF_F_NO_PREALLOC>
    feature_map;
/// The keys have slot 0.
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_LRU_HASH, AddressKey, ProxyRequest, 8192, 0> request_map;
/// The group of each fragmented packet that has been readdressed, by its source and identification.
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_LRU_HASH, uint64_t, Ipv4Address, 4096, 0> group_map;
}

}  // namespace overlay::bridge::bpf

#pragma clang attribute push([[gnu::always_inline]], apply_to = function)
namespace overlay::bridge::bpf {

inline uint64_t make_datagram_key(const uint8_t* ip) {
  return uint64_t{load_big_endian<Ipv4Address>(ip + 12)} << 16 | load_big_endian<uint16_t>(ip + 4);
}

inline uint16_t fold_checksum(uint64_t sum) {
  sum = (sum & 0xffff) + (sum >> 16 & 0xffff) + (sum >> 32);
  sum = (sum & 0xffff) + (sum >> 16);
  return sum + (sum >> 16);
}

/// Updates the UDP checksum at `offset` for the new destination `address`. A packet from a virtual
/// device can have one unfinished checksum. Linux takes that for the outer one, but it is often the
/// inner one, and the outer one is then final.
inline void replace_checksum_destination(__sk_buff* skb, uint32_t offset, const uint8_t* ip,
                                         const uint8_t* udp, Ipv4Address address) {
  const auto old_address = load_big_endian<Ipv4Address>(ip + 16);
  const auto checksum = load_big_endian<uint16_t>(udp + 6);
  const uint16_t pseudo_header_sum =
      fold_checksum(uint64_t{load_big_endian<Ipv4Address>(ip + 12)} + old_address + kProtocolUdp +
                    load_big_endian<uint16_t>(udp + 4));
  if (checksum == pseudo_header_sum) {
    replace_l4_checksum(skb, offset, swap_big_endian(old_address), swap_big_endian(address),
                        BPF_F_PSEUDO_HDR | BPF_F_MARK_MANGLED_0 | sizeof address);
  } else if (checksum != 0) {
    const uint16_t sum = fold_checksum(uint64_t{checksum} + old_address + ~address);
    const uint16_t field = swap_big_endian(sum);
    store_bytes(skb, offset, &field, sizeof field, BPF_F_RECOMPUTE_CSUM);
  }
}

/// For the ingress of an uplink. Gives the host's address to a VXLAN packet for the multicast group
/// of a local network. It then takes the way of any other packet, to the kernel or to overlayd, so
/// a peer that floods to the group needs no change when the owner does.
inline void readdress_group_packet(__sk_buff* skb, State& state) {
  constexpr uint32_t kPacketHost = 0, kPacketMulticast = 2;
  alignas(8) uint8_t ip[kIpv4HeaderSize];
  if (skb->pkt_type != kPacketMulticast || skb->protocol != swap_big_endian(kEtherTypeIpv4) ||
      has_vlan_id(skb) || load_bytes(skb, kEthernetHeaderSize, ip, sizeof ip) != 0 ||
      ip[9] != kProtocolUdp || ip[16] >> 4 != 0xe) {
    return;
  }
  const auto group = load_big_endian<Ipv4Address>(ip + 16);
  const auto fragment_field = load_big_endian<uint16_t>(ip + 6);
  const uint32_t old_word = swap_big_endian(group);
  const auto new_word = swap_big_endian<uint32_t>(state.host_address);
  if ((fragment_field & kFragmentOffsetMask) != 0) {
    if (const Ipv4Address* first = find_value(group_map, make_datagram_key(ip));
        first == nullptr || *first != group) {
      return;
    }
  } else {
    const uint32_t udp_offset = kEthernetHeaderSize + (ip[0] & 0x0f) * 4;
    alignas(8) uint8_t tunnel[kTunnelHeaderSize];
    const TunnelFeatures* features =
        load_bytes(skb, udp_offset, tunnel, sizeof tunnel) == 0 &&
                is_vxlan_packet(tunnel, state.vxlan_port)
            ? find_value(feature_map, load_big_endian<uint32_t>(tunnel + 12) >> 8)
            : nullptr;
    const bool is_joined = features != nullptr && features->group_address == group;
    if ((fragment_field & kMoreFragments) != 0) {
      set_value(group_map, make_datagram_key(ip), is_joined ? group : 0);
    }
    if (!is_joined) {
      return;
    }
    replace_checksum_destination(skb, udp_offset + 6, ip, tunnel, state.host_address);
  }
  call_helper<BPF_FUNC_l3_csum_replace>(skb, kEthernetHeaderSize + 10, uint64_t{old_word},
                                        uint64_t{new_word}, uint64_t{sizeof new_word});
  store_bytes(skb, kEthernetHeaderSize + 16, &new_word, sizeof new_word, 0);
  call_helper<BPF_FUNC_skb_change_type>(skb, kPacketHost);
}

inline bool is_arp_frame(const __sk_buff* skb, uint8_t operation) {
  alignas(8) uint8_t header[10];
  return skb->protocol == swap_big_endian(kEtherTypeArp) &&
         load_bytes(skb, kEthernetHeaderSize - 2, header, sizeof header) == 0 &&
         load_big_endian<uint16_t>(header) == kEtherTypeArp && header[9] == operation;
}

/// For the ingress of a bridge. With `neigh_suppress`, all hosts answer from the neighbor entries
/// that a routing daemon takes from this bridge. True for a local guest's ARP frame or unsolicited
/// neighbor advertisement. The host forwards neither, and the bridge's egress discards any reply.
inline bool updates_neighbor_table(const __sk_buff* skb, const SteeringDevice& bridge) {
  constexpr uint8_t kNeighborAdvertisement = 136;
  constexpr uint64_t kLinkLocalMulticastPrefix = uint64_t{0xff02} << 48;
  if (bridge.slot != kLearnsNeighbors || (skb->tc_index & ~kSlotMask) != kGuestFlag) {
    return false;
  }
  if (skb->protocol == swap_big_endian(kEtherTypeArp)) {
    return true;
  }
  alignas(8) uint8_t ip[kIpv6HeaderSize + 1];
  return skb->protocol == swap_big_endian(kEtherTypeIpv6) &&
         load_bytes(skb, kEthernetHeaderSize, ip, sizeof ip) == 0 && ip[6] == kProtocolIcmpv6 &&
         ip[kIpv6HeaderSize] == kNeighborAdvertisement &&
         load_big_endian<uint64_t>(ip + 24) == kLinkLocalMulticastPrefix;
}

/// For the egress of a VXLAN device. One with `proxy` answers ARP requests from its neighbor table
/// and sends no ARP frame, so a guest on an unmanaged host cannot reply. This device therefore gets
/// a copy of each request. IPv6 needs none, because such a device does send advertisements.
inline void copy_request_to_proxy(__sk_buff* skb, const SteeringDevice& origin) {
  constexpr uint8_t kArpRequest = 1;
  if (!is_arp_frame(skb, kArpRequest)) {
    return;
  }
  if (const TunnelFeatures* features = find_value(feature_map, origin.vni);
      features == nullptr || features->has_proxy == 0) {
    return;
  }
  set_value(request_map, {load_addresses(skb).source, origin.vni, 0}, {get_time_ns(), origin.slot});
  const uint32_t mark = skb->mark;
  skb->mark = kReleasedMark;
  send_clone(skb, skb->ifindex);
  skb->mark = mark;
}

/// For the ingress of a VXLAN device. Makes the reply to such a copy a frame for the guest that has
/// asked. It has no padding, so a decapsulated frame can take no payload past the rules this way.
inline void accept_proxy_reply(__sk_buff* skb, State& state, const SteeringDevice& tunnel) {
  constexpr uint8_t kArpReply = 2;
  constexpr uint32_t kReplySize = kEthernetHeaderSize + 28;
  constexpr uint64_t kMaxDelayNs = 1'000'000'000;
  if (skb->len != kReplySize || skb->tc_index != 0 || state.owner != kOwnerDaemon ||
      !is_arp_frame(skb, kArpReply)) {
    return;
  }
  if (const ProxyRequest* request =
          find_value(request_map, {load_addresses(skb).destination, tunnel.vni, 0});
      request != nullptr && get_time_ns() < request->time_ns + kMaxDelayNs) {
    skb->tc_index = kDeliveryFlag | (request->slot & kSlotMask);
  }
}

}  // namespace overlay::bridge::bpf
#pragma clang attribute pop
