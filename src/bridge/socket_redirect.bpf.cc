// Gives a VXLAN packet to overlayd's socket instead of the kernel's VXLAN socket. That
// happens at the socket lookup, so IPsec, NAT and the firewall treat the packet as they did before.
//
// A lookup program sees no payload, and it also runs for tunnel GRO, which corrupts a merged packet
// if its two lookups find different sockets. So the decision is made by the filter of a raw socket,
// which Linux runs on the same CPU immediately before the lookup that delivers the packet.
#include "bridge/bpf_support.h"
#include "bridge/fast_path/eligibility_maps.h"
#include "bridge/fast_path/receive_paths.h"
#include "bridge/uplink_verdict.h"

using namespace overlay::bridge;
using namespace overlay::bridge::bpf;
using namespace overlay::wire;

extern "C" {
/// These two are the classifier's.
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_ARRAY, uint32_t, SteeringState, 1, BPF_F_MMAPABLE>
    state_map;
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_LRU_HASH, Ipv4Address, SteeringOwner, 32768, 0> peer_map;

/// The source of the packet that this CPU is delivering if it is for overlayd, or 0.
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, Ipv4Address, 1, 0> pending_map;
/// One socket of overlayd's group. The group's own program selects the worker.
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_SOCKMAP, uint32_t, uint64_t, 1, 0> socket_map;
/// The set of the devices on which a packet has arrived without a verdict.
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_LRU_HASH, uint32_t, uint32_t, 1024, 0> arrival_map;
}

/// The raw socket gets only the first packet of each entry of arrival_map, which wakes overlayd.
extern "C" [[gnu::section("socket")]] int overlay_select(__sk_buff* skb) {
  const volatile SteeringState* state = find_value(state_map, 0);
  Ipv4Address* pending = find_value(pending_map, 0);
  if (state == nullptr || pending == nullptr) {
    return 0;
  }
  *pending = 0;
  alignas(8) uint8_t ip[kIpv4HeaderSize];
  alignas(8) uint8_t tunnel[kTunnelHeaderSize];
  const uint32_t verdict = skb->tc_index;
  if (verdict == kVerdictKernel || get_admitted_verdict(skb) != 0 ||
      load_bytes(skb, 0, ip, sizeof ip) != 0 ||
      load_bytes(skb, (ip[0] & 0x0f) * 4, tunnel, sizeof tunnel) != 0) {
    return 0;
  }
  const bool is_geneve = load_big_endian<uint16_t>(tunnel + 2) == kGeneveUdpPort;
  if (!is_geneve && !is_vxlan_packet(tunnel, state->vxlan_port)) {
    return 0;
  }
  // A frame of classifier/tunnel_detour.h returns to its `external` device.
  constexpr Ipv4Address kLoopbackAddress = 0x7f000001;
  if (load_big_endian<Ipv4Address>(ip + 16) == kLoopbackAddress) {
    return 0;
  }
  const bool is_owner = state->owner == kOwnerDaemon;
  const bool is_control = is_control_message(tunnel);
  if (verdict != kVerdictDaemon && !is_owner && !is_control) {
    return 0;
  }
  const auto source = load_big_endian<Ipv4Address>(ip + 12);
  // Geneve reaches overlayd's socket by its port.
  if (!is_geneve) {
    *pending = source;
    if (!is_control && find_value(peer_map, source) == nullptr) {
      insert_value(peer_map, source, get_sending_owner(tunnel));
    }
  }
  if (verdict == kVerdictDaemon || !is_owner) {
    return 0;
  }
  // The packet has missed the classifier, whose last packet is therefore not the path's.
  if (!is_control) {
    record_punt(source, load_big_endian<uint16_t>(tunnel), is_geneve);
  }
  const uint32_t ifindex = skb->ingress_ifindex;
  return find_value(arrival_map, ifindex) == nullptr && insert_value(arrival_map, ifindex, 0);
}

extern "C" [[gnu::section("sk_lookup")]] int overlay_lookup(bpf_sk_lookup* lookup) {
  const volatile SteeringState* state = find_value(state_map, 0);
  if (state == nullptr || lookup->local_port != state->vxlan_port ||
      lookup->protocol != kProtocolUdp) {
    return SK_PASS;
  }
  Ipv4Address* pending = find_value(pending_map, 0);
  if (pending == nullptr || *pending == 0 || *pending != swap_big_endian(lookup->remote_ip4)) {
    return SK_PASS;
  }
  *pending = 0;
  if (uint64_t* socket = find_value(socket_map, 0)) {
    call_helper<BPF_FUNC_sk_assign>(lookup, socket, uint64_t{0});
    call_helper<BPF_FUNC_sk_release>(socket);
  }
  return SK_PASS;
}
