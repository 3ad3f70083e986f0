// Sends a guest's frame to another host without overlayd, or punts it to the guest's relay.
// datapath/adopted/transmit_admission.h describes how the two keep their order.
#pragma once

#include "bridge/classifier/owner_change.h"
#include "bridge/fast_path/eligibility.h"
#include "bridge/fast_path/transmit_encapsulation.h"

namespace overlay::bridge::bpf {

extern "C" {
[[gnu::section(
    ".maps")]] Map<BPF_MAP_TYPE_ARRAY, uint32_t, datapath::TransmitTables, 1, BPF_F_MMAPABLE>
    transmit_map;
}

struct RouteWait {
  const datapath::TransmitRoute* route;
  uint64_t deadline_ns;
};

/// A callback of bpf_loop(), which a result of 1 ends.
extern "C" {
static long poll_route(uint32_t /*iteration*/, RouteWait* wait) {
  return !datapath::is_blocked(datapath::load_shared(wait->route->state)) ||
                 get_time_ns() >= wait->deadline_ns
             ? 1
             : 0;
}
}

}  // namespace overlay::bridge::bpf

#pragma clang attribute push([[gnu::always_inline]], apply_to = function)
namespace overlay::bridge::bpf {

/// True if the frames of a port with `mode` are sent from its ingress. An owner change counts and
/// holds frames at the VXLAN device.
inline bool is_bypassing(FastPathMode mode) {
  return mode == kBypassPath && find_owner_hold_device() == 0;
}

/// Slows the guest to well below the worker's rate, so that the relay runs empty without a loss.
inline void wait_for_route(const datapath::TransmitRoute& route, uint32_t segment_count,
                           uint64_t now_ns) {
  constexpr uint64_t kPacketWaitNs = 30'000;
  constexpr uint64_t kSegmentWaitNs = 6'000;
  constexpr uint32_t kMaxSegmentCount = 64;
  constexpr uint32_t kMaxIterationCount = 1 << 16;
  RouteWait wait = {
      &route,
      now_ns + kPacketWaitNs +
          kSegmentWaitNs * (segment_count < kMaxSegmentCount ? segment_count : kMaxSegmentCount)};
  call_helper<BPF_FUNC_loop>(kMaxIterationCount, &poll_route, &wait, uint64_t{0});
}

/// For a frame from the primary address of a guest of `vni` that runs here. Returns kContinue,
/// with the frame unchanged, if overlayd has to send it.
inline int transmit_frame(__sk_buff* skb, uint32_t vni, MacAddress guest_mac,
                          FastPathCounter counter) {
  using namespace datapath;
  TransmitTables* tables = find_value(transmit_map, 0);
  InnerFrame frame;
  if (tables == nullptr || skb->vlan_present != 0 || !parse_inner_frame(skb, 0, frame) ||
      frame.source != guest_mac) {
    return kContinue;
  }
  const RouteKey key = make_route_key(vni, frame.source, frame.destination);
  TransmitRoute* route = find_route(get_bucket(*tables, key), key);
  if (route == nullptr || !can_encapsulate(skb, frame)) {
    return kContinue;
  }
  int64_t now_ns = get_time_ns();
  if (const uint64_t state = load_shared(route->state);
      is_blocked(state) && now_ns < load_shared(get_source(*tables, state).wait_until_ns)) {
    wait_for_route(*route, frame.segment_count, now_ns);
    now_ns = get_time_ns();
  }
  LaneChoice choice;
  const PacketSummary summary = {frame.flow_hash, static_cast<uint8_t>(frame.traffic_class >> 2),
                                 frame.max_segment_size};
  if (!select_lane(*tables, *route, key, summary, now_ns, choice)) {
    return kContinue;
  }
  const LaneTerms terms = choice.get_terms();
  const uint16_t source_port = choice.source->first_source_port + terms.port_index;
  const uint16_t destination_port = tables->settings.udp_ports[terms.format];
  const NextHop* hop = find_next_hop(choice.peer, source_port, destination_port);
  if (hop == nullptr || choice.outer_size > hop->mtu) {
    return kContinue;
  }
  if (is_blocked(choice.route_state)) {
    return admit_follower(*choice.source, frame.segment_count, frame.protocol == kProtocolTcp,
                          now_ns)
               ? kContinue
               : kDrop;
  }
  const uint64_t byte_count = skb->len + uint64_t{frame.segment_count - 1} * frame.header_size;
  if (!is_within_limit(*choice.source, byte_count, now_ns)) {
    __sync_fetch_and_add(&choice.source->limit_drop_totals,
                         make_totals(frame.segment_count, byte_count));
    return kDrop;
  }
  OuterHeaders headers;
  copy_tunnel_header(choice, headers);
  if (!admit_packet(choice, frame.segment_count)) {
    return kContinue;
  }
  count_packet(*route, choice, frame.segment_count, byte_count, now_ns);
  count_kernel_frames(counter, frame.segment_count);
  if (!terms.is_unleased) {
    record_packet(skb, tables->ring, choice, frame, vni, source_port, now_ns);
  }
  if (!encapsulate_packet(skb, tables->settings, choice, frame, source_port, destination_port,
                          headers)) {
    return kDrop;
  }
  skb->tc_index = 0;
  return redirect_to_next_hop(skb, *hop);
}

/// Gives a unicast frame to overlayd, and blocks its route until overlayd has sent it. A relay has
/// no qdisc, so the clone is in its queue when the helper returns.
inline int punt_frame(__sk_buff* skb, State& state, uint32_t vni, const Addresses& addresses,
                      uint32_t relay_ifindex) {
  datapath::TransmitTables* tables = find_value(transmit_map, 0);
  if (tables == nullptr || relay_ifindex == 0) {
    return count_drop(state, kNoPort);
  }
  const auto key = datapath::make_route_key(vni, addresses.source, addresses.destination);
  datapath::RouteBucket& bucket = get_bucket(*tables, key);
  begin_punt(bucket, key);
  send_clone(skb, relay_ifindex);
  finish_punt(bucket);
  return kDrop;
}

}  // namespace overlay::bridge::bpf
#pragma clang attribute pop
