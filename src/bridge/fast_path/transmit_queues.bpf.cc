// A tc filter for a NIC's egress. It matches the packets from a lane's port, whether overlayd or
// the classifier has sent them, and gives them one hash for each peer and lane. See
// transmit_queues.h.
#include "bridge/bpf_support.h"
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

extern "C" [[gnu::section("tc")]] int overlay_queue(__sk_buff* skb) {
  constexpr int kMismatch = 0, kMatch = -1;
  alignas(8) uint8_t ip[kIpv4HeaderSize + sizeof(uint16_t)];
  FragmentedDatagram* datagram = find_value(datagram_map, 0);
  if (datagram == nullptr || skb->protocol != swap_big_endian(kEtherTypeIpv4) ||
      load_bytes(skb, kEthernetHeaderSize, ip, sizeof ip) != 0 || ip[0] != 0x45 ||
      ip[9] != kProtocolUdp) {
    return kMismatch;
  }
  const uint64_t destination = load_big_endian<Ipv4Address>(ip + 16);
  const uint64_t key = destination << 16 | load_big_endian<uint16_t>(ip + 4);
  if ((load_big_endian<uint16_t>(ip + 6) & kFragmentOffsetMask) == 0) {
    const auto source_port = load_big_endian<uint16_t>(ip + kIpv4HeaderSize);
    if (!is_lane_port(source_port)) {
      return kMismatch;
    }
    // Linux takes a hash of 0 for none.
    *datagram = {
        key, static_cast<uint32_t>((destination << 16 | source_port) * 0x9e3779b97f4a7c15 >> 32) |
                 1U << 16};
  } else if (datagram->key != key) {
    return kMismatch;
  }
  call_helper<BPF_FUNC_set_hash>(skb, datagram->hash);
  return kMatch;
}
