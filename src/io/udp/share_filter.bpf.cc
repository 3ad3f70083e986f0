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

constexpr int64_t kAccept = UINT32_MAX;
constexpr int64_t kDrop = 0;
/// Linux's limit for GRO.
constexpr uint64_t kMaxSegmentCount = 64;

/// The VNI's bytes in the datagram at `offset` of the payload, or 0 if that is too short. `word` is
/// a buffer, which newer verifiers require to be initialized.
[[gnu::always_inline]] inline uint64_t load_raw_vni(const __sk_buff* skb, uint64_t offset,
                                                    uint32_t& word) {
  load_bytes(skb, overlay::wire::kUdpHeaderSize + kVniOffset + offset, &word, sizeof(word));
  return word & __builtin_bswap32(0xFFFFFF00);
}

[[gnu::always_inline]] inline uint64_t decode_vni(uint64_t raw_vni) {
  return __builtin_bswap32(raw_vni) >> 8;
}

/// GSO and GRO coalesce the datagrams of one source port, whatever their networks. A run is charged
/// to its first network, but is not dropped at the second's expense until the queue is nearly full.
[[gnu::always_inline]] inline bool is_second_network_within_share(const __sk_buff* skb,
                                                                  QueueShares& shares,
                                                                  uint64_t first_raw_vni) {
  const uint64_t segment_size = skb->gso_size;
  if (segment_size == 0 || get_free_capacity(shares) < shares.capacity >> 4) {
    return false;
  }
  uint64_t raw_vni = first_raw_vni;
  uint32_t word = 0;
  // Without CAP_PERFMON, the verifier follows a loop past its end.
#pragma unroll
  for (uint64_t index = 1; index < kMaxSegmentCount; ++index) {
    raw_vni = load_raw_vni(skb, index * segment_size, word);
    if (raw_vni != first_raw_vni) {
      break;
    }
  }
  return raw_vni != first_raw_vni && raw_vni != 0 && is_within_share(shares, decode_vni(raw_vni));
}

}  // namespace

extern "C" [[gnu::section("socket")]] int64_t overlay_shares(__sk_buff* skb) {
  QueueShares* shares = find_value(share_map, 0);
  if (shares == nullptr) {
    return kAccept;
  }
  uint32_t word = 0;
  const uint64_t raw_vni = load_raw_vni(skb, 0, word);
  const bool is_admitted = is_within_share(*shares, decode_vni(raw_vni)) ||
                           is_second_network_within_share(skb, *shares, raw_vni);
  const uint64_t payload_size = skb->len - overlay::wire::kUdpHeaderSize;
  const uint64_t segment_size = skb->gso_size;
  const uint64_t segment_count =
      segment_size == 0 ? 1 : (payload_size + segment_size - 1) / segment_size;
  if (!is_admitted) {
    count_drop(*shares, decode_vni(raw_vni), segment_count);
    return kDrop;
  }
  if (shares->has_napi_packets == 0 && skb->napi_id != 0) {
    shares->has_napi_packets = 1;
  }
  charge_packet(*shares, decode_vni(raw_vni),
                get_datagram_cost(payload_size, segment_count, shares->has_napi_packets != 0));
  return kAccept;
}
