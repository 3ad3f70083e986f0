// The BPF programs' side of io/queue_shares.h.
#pragma once

#include "io/bpf/helpers.h"
#include "io/queue_shares.h"

namespace overlay::io::bpf {

[[gnu::always_inline]] inline int32_t& get_cost(QueueShares& shares, uint32_t vni) {
  uint64_t index = QueueShares::get_share_index(vni);
  asm volatile("" : "+r"(index));  // The verifier needs the mask below.
  return shares.costs[index & (QueueShares::kShareCount - 1)];
}

[[gnu::always_inline]] inline int64_t get_free_capacity(const QueueShares& shares) {
  return int64_t{shares.capacity} - shares.total_cost;
}

[[gnu::always_inline]] inline bool is_within_share(QueueShares& shares, uint32_t vni) {
  return shares.capacity == 0 || get_cost(shares, vni) < shares.weight * get_free_capacity(shares);
}

[[gnu::always_inline]] inline void charge_packet(QueueShares& shares, uint32_t vni, int32_t cost) {
  __sync_fetch_and_add(&get_cost(shares, vni), cost);
  __sync_fetch_and_add(&shares.total_cost, cost);
}

[[gnu::always_inline]] inline void count_drop(QueueShares& shares, uint32_t vni,
                                              uint64_t frame_count) {
  shares.last_dropped_vni = vni;
  __sync_fetch_and_add(&shares.dropped_frame_count, frame_count);
}

}  // namespace overlay::io::bpf
