// Keeps a punt outstanding on its way from the relay to the VXLAN device. It crosses a CPU's
// backlog there, which can outlast overlayd's write: with receive packet steering, and before
// Linux 6.5 whenever ksoftirqd is runnable.
#pragma once

#include "bridge/fast_path/receive_punt.h"

namespace overlay::bridge::bpf {

/// The upper half of such a frame's skb->hash. The lower one has its port's index and its period.
inline constexpr uint32_t kRelayedHashPrefix = 0x4f59;
static_assert(datapath::kReceivePortCount * datapath::kPeriodModulus == 1 << 16);

/// skb->mark of any frame on that way, with the index into SteeringState::backlog_counts.
inline constexpr uint32_t kBacklogMark = 0x4f5a0000;

[[gnu::always_inline]] inline void enter_backlog(__sk_buff* skb, State& state) {
  const uint32_t index = call_helper<BPF_FUNC_get_smp_processor_id, uint32_t>() % kBacklogCountSize;
  skb->mark = kBacklogMark | index;
  __sync_fetch_and_add(&state.backlog_counts[index], 1);
}

[[gnu::always_inline]] inline void leave_backlog(__sk_buff* skb, State& state) {
  if (const uint32_t mark = skb->mark;
      mark / kBacklogCountSize == kBacklogMark / kBacklogCountSize) {
    skb->mark = 0;
    uint64_t index = mark;
    // The verifier must see the mask on the register that becomes the offset.
    asm volatile("" : "+r"(index));
    __sync_fetch_and_add(&state.backlog_counts[index % kBacklogCountSize], -1);
  }
}

}  // namespace overlay::bridge::bpf

/// For a frame that the ingress of a relay passes on.
extern "C" [[gnu::noinline]] int overlay_count_relayed(__sk_buff* skb, uint32_t vni) {
  using namespace overlay;
  using namespace overlay::bridge::bpf;
  const Addresses addresses = load_addresses(skb);
  datapath::ReceiveTables* tables = find_value(receive_map, 0);
  const auto* destination = find_value(local_vm_map, {addresses.destination, vni});
  if (tables == nullptr || destination == nullptr) {
    return 0;
  }
  const uint32_t port_index = destination->port_index % datapath::kReceivePortCount;
  const uint32_t period = load_once(tables->period);
  count_punt(get_element(get_element(tables->ports, port_index).groups,
                         datapath::select_flow_group(addresses.source)),
             period, 1);
  note_traffic(*tables);
  call_helper<BPF_FUNC_set_hash>(skb, kRelayedHashPrefix << 16 |
                                          port_index * datapath::kPeriodModulus |
                                          period % datapath::kPeriodModulus);
  return 0;
}

/// For a frame from a relay at the ingress of a VXLAN device.
extern "C" [[gnu::noinline]] int overlay_subtract_relayed(__sk_buff* skb) {
  using namespace overlay;
  using namespace overlay::bridge::bpf;
  const uint32_t hash = skb->hash;
  datapath::ReceiveTables* tables = find_value(receive_map, 0);
  if (tables == nullptr || hash >> 16 != kRelayedHashPrefix) {
    return 0;
  }
  call_helper<BPF_FUNC_set_hash_invalid>(skb);
  datapath::FlowGroup& group =
      get_element(get_element(tables->ports, hash / datapath::kPeriodModulus).groups,
                  datapath::select_flow_group(load_addresses(skb).source));
  uint32_t& count = get_element(group.punted_counts, hash);
  if (datapath::is_live_period(hash, load_once(tables->oldest_period)) && load_once(count) != 0) {
    __sync_fetch_and_add(&count, -1);
  }
  return 0;
}
