// Counts the unicast packets that go to overlayd, so that no later one of their flow overtakes
// them. datapath::PuntTracker subtracts them.
#pragma once

#include "bridge/fast_path/receive_packet.h"

#pragma clang attribute push([[gnu::always_inline]], apply_to = function)
namespace overlay::bridge::bpf {

inline bool has_outstanding_punts(const datapath::FlowGroup& group) {
  return load_once(reinterpret_cast<const uint64_t&>(group.punted_counts)) != 0;
}

inline void count_punt(datapath::FlowGroup& group, uint32_t period, uint32_t segment_count) {
  group.last_punt_period = period;
  __sync_fetch_and_add(&get_element(group.punted_counts, period), segment_count);
}

inline void mark_punt(__sk_buff* skb, datapath::ReceiveTables& tables, const TunnelPacket& packet,
                      uint32_t period, bool is_follower) {
  note_traffic(tables);
  set_outer_ttl(skb, packet,
                datapath::kFirstPuntTtl + period % datapath::kPeriodModulus +
                    (is_follower ? datapath::kFollowerTtlOffset : 0));
}

}  // namespace overlay::bridge::bpf
#pragma clang attribute pop

/// Returns 1 unless overlayd's socket for `port` is closed, and so has no punts any more.
extern "C" [[gnu::noinline]] int overlay_has_socket(__sk_buff* skb, uint32_t address,
                                                    uint32_t port) {
  using namespace overlay::bridge::bpf;
  decltype(bpf_sock_tuple::ipv4) tuple = {.daddr = swap_big_endian(address),
                                          .dport = swap_big_endian<uint16_t>(port)};
  void* socket = call_helper<BPF_FUNC_sk_lookup_udp, void*>(
      skb, &tuple, sizeof tuple, int64_t{BPF_F_CURRENT_NETNS}, uint64_t{0});
  if (socket == nullptr) {
    return 0;
  }
  call_helper<BPF_FUNC_sk_release>(socket);
  return 1;
}

/// Counts the datagram whose tunnel header is at `offset`. Returns 1 if it is for a local VM.
extern "C" [[gnu::noinline]] int overlay_count_datagram(__sk_buff* skb, uint32_t offset,
                                                        uint32_t is_geneve, uint32_t period) {
  using namespace overlay;
  using namespace overlay::bridge::bpf;
  alignas(8) uint8_t header[8];
  alignas(8) uint8_t addresses[12];
  load_bytes(skb, offset, header, sizeof header);
  load_bytes(skb, offset + sizeof header + (is_geneve != 0 ? (header[0] & 0x3f) * 4 : 0), addresses,
             sizeof addresses);
  datapath::ReceiveTables* tables = find_value(receive_map, 0);
  const datapath::ReceiveDestination* destination =
      find_value(local_vm_map, {load_mac(addresses), load_big_endian<uint32_t>(header + 4) >> 8});
  if (tables == nullptr || destination == nullptr) {
    return 0;
  }
  count_punt(get_element(get_element(tables->ports, destination->port_index).groups,
                         datapath::select_flow_group(load_mac(addresses + 6))),
             period, 1);
  return 1;
}

#pragma clang attribute push([[gnu::always_inline]], apply_to = function)
namespace overlay::bridge::bpf {

/// For a packet that may_be_datagram_run().
inline void punt_datagram_run(__sk_buff* skb, const TunnelPacket& packet) {
  // UDP_MAX_SEGMENTS of Linux.
  constexpr int kMaxDatagramCount = 128;
  datapath::ReceiveTables* tables = find_value(receive_map, 0);
  if (tables == nullptr) {
    return;
  }
  const uint32_t period = load_once(tables->period);
  uint32_t offset = packet.udp_offset + kUdpHeaderSize;
  int is_counted = 0;
#pragma nounroll
  for (int count = 0; count < kMaxDatagramCount && offset < skb->len; ++count) {
    is_counted |= overlay_count_datagram(skb, offset, packet.is_geneve, period);
    offset += skb->gso_size;
  }
  if (is_counted != 0) {
    mark_punt(skb, *tables, packet, period, /*is_follower=*/false);
  }
}

}  // namespace overlay::bridge::bpf
#pragma clang attribute pop
