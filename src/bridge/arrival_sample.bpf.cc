// The filter of a raw socket, which records the arriving VXLAN packets and accepts none.
#include "bridge/arrival.h"
#include "bridge/bpf_support.h"
#include "bridge/uplink_verdict.h"

using namespace overlay::bridge;
using namespace overlay::bridge::bpf;
using namespace overlay::wire;

extern "C" {
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_LRU_HASH, Arrival, uint32_t, kMaxArrivalCount, 0>
    sample_map;
/// VXLAN's UDP port.
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_ARRAY, uint32_t, uint32_t, 1, 0> port_map;
}

extern "C" [[gnu::section("socket")]] int overlay_sample(__sk_buff* skb) {
  alignas(8) uint8_t ip[kIpv4HeaderSize];
  alignas(8) uint8_t tunnel[kTunnelHeaderSize];
  const uint32_t* port = find_value(port_map, 0);
  if (port == nullptr || load_bytes(skb, 0, ip, sizeof ip) != 0 ||
      load_bytes(skb, (ip[0] & 0x0f) * 4, tunnel, sizeof tunnel) != 0 ||
      !is_vxlan_packet(tunnel, *port)) {
    return 0;
  }
  const Arrival arrival = {.source = load_big_endian<Ipv4Address>(ip + 12),
                           .destination = load_big_endian<Ipv4Address>(ip + 16),
                           .vni = load_big_endian<uint32_t>(tunnel + 12) >> 8};
  if (find_value(sample_map, arrival) == nullptr) {
    insert_value(sample_map, arrival, 0);
  }
  return 0;
}
