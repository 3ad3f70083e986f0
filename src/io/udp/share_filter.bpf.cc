// The socket filter that applies io/queue_shares.h to a tunnel port's UDP socket.
#include "io/bpf/admission.h"
#include "wire/headers.h"

using namespace overlay::io;
using namespace overlay::io::bpf;

extern "C" {
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_ARRAY, uint32_t, QueueShares, 1, BPF_F_MMAPABLE>
    share_map;
}

namespace {

constexpr int kAccept = -1;
constexpr int kDrop = 0;
/// Linux's limit for GRO.
constexpr uint32_t kMaxSegmentCount = 64;

/// 0 if the datagram at `offset` of the payload is too short.
[[gnu::always_inline]] inline uint32_t load_vni(const __sk_buff* skb, uint32_t offset) {
  uint32_t word = 0;
  load_bytes(skb, overlay::wire::kUdpHeaderSize + offset + kVniOffset, &word, sizeof(word));
  return __builtin_bswap32(word) >> 8;
}

/// GSO and GRO coalesce the datagrams of one source port, whatever their networks. A run is charged
/// to its first network, but is not dropped at the expense of another until the queue is nearly
/// full.
[[gnu::always_inline]] inline bool has_segment_within_share(const __sk_buff* skb,
                                                            QueueShares& shares,
                                                            uint32_t payload_size) {
  if (skb->gso_size == 0 || get_free_capacity(shares) < shares.capacity >> 4) {
    return false;
  }
  uint32_t offset = skb->gso_size;
#pragma nounroll
  for (uint32_t index = 1; index < kMaxSegmentCount && offset < payload_size; ++index) {
    if (is_within_share(shares, load_vni(skb, offset))) {
      return true;
    }
    offset += skb->gso_size;
  }
  return false;
}

}  // namespace

extern "C" [[gnu::section("socket")]] int overlay_shares(__sk_buff* skb) {
  QueueShares* shares = find_value(share_map, 0);
  if (shares == nullptr) {
    return kAccept;
  }
  const uint32_t payload_size = skb->len - overlay::wire::kUdpHeaderSize;
  const uint32_t segment_size = skb->gso_size;
  const uint32_t segment_count =
      segment_size == 0 ? 1 : (payload_size + segment_size - 1) / segment_size;
  const uint32_t vni = load_vni(skb, 0);
  if (!is_within_share(*shares, vni) && !has_segment_within_share(skb, *shares, payload_size)) {
    count_drop(*shares, vni, segment_count);
    return kDrop;
  }
  charge_packet(*shares, vni, get_datagram_cost(payload_size, segment_count));
  return kAccept;
}
