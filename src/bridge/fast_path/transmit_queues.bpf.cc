// The tc filters for a NIC's egress. They match the packets from a lane's port, whether overlayd or
// the classifier has sent them. See transmit_queues.h.
#include <linux/pkt_cls.h>

#include "bridge/bpf_support.h"
#include "bridge/fast_path/lane_hash.h"
#include "wire/format.h"
#include "wire/headers.h"

using namespace overlay::io::bpf;
using namespace overlay::wire;

struct FragmentedDatagram {
  /// The destination and the IP identification.
  uint64_t key;
  uint32_t hash;
};

extern "C" {
/// Linux sends the fragments of a datagram in a row, and only the first has the ports.
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, FragmentedDatagram, 1, 0>
    datagram_map;
}

/// Gives the packet one hash for each peer and lane. Returns false unless it is from a lane's port.
[[gnu::always_inline]] inline bool set_lane_hash(__sk_buff* skb) {
  alignas(8) uint8_t ip[kIpv4HeaderSize + sizeof(uint16_t)];
  FragmentedDatagram* datagram = find_value(datagram_map, 0);
  if (datagram == nullptr || skb->protocol != swap_big_endian(kEtherTypeIpv4) ||
      load_bytes(skb, kEthernetHeaderSize, ip, sizeof ip) != 0 || ip[0] != 0x45 ||
      ip[9] != kProtocolUdp) {
    return false;
  }
  const uint64_t destination = load_big_endian<Ipv4Address>(ip + 16);
  const uint64_t key = destination << 16 | load_big_endian<uint16_t>(ip + 4);
  if ((load_big_endian<uint16_t>(ip + 6) & kFragmentOffsetMask) == 0) {
    const auto source_port = load_big_endian<uint16_t>(ip + kIpv4HeaderSize);
    if (!is_lane_port(source_port)) {
      return false;
    }
    *datagram = {key, overlay::bridge::hash_lane(destination, source_port)};
  } else if (datagram->key != key) {
    return false;
  }
  call_helper<BPF_FUNC_set_hash>(skb, datagram->hash);
  return true;
}

extern "C" [[gnu::section("tc")]] int overlay_queue(__sk_buff* skb) {
  constexpr int kMismatch = 0, kMatch = -1;
  return set_lane_hash(skb) ? kMatch : kMismatch;
}

/// The fq qdisc ignores the hash of a packet with a connected socket, such as overlayd's or that of
/// a guest behind a veth pair. This replaces the packet with a clone, which has no socket.
extern "C" [[gnu::section("tc")]] int overlay_orphan(__sk_buff* skb) {
  const bpf_sock* socket = skb->sk;
  if (socket == nullptr || socket->state == BPF_TCP_CLOSE || !set_lane_hash(skb)) {
    return TC_ACT_UNSPEC;
  }
  return call_helper<BPF_FUNC_clone_redirect>(skb, skb->ifindex, uint64_t{0}) == 0 ? TC_ACT_STOLEN
                                                                                   : TC_ACT_SHOT;
}
