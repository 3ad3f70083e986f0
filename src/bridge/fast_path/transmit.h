// Sends a guest's frame to another host without overlayd, or punts it to the guest's relay.
// datapath/adopted/transmit_admission.h describes how the two keep their order.
#pragma once

#include "bridge/classifier/owner_change.h"
#include "bridge/fast_path/checksums.h"
#include "bridge/fast_path/eligibility.h"
#include "bridge/fast_path/frame_classes.h"
#include "bridge/fast_path/transmit_encapsulation.h"

namespace overlay::bridge::bpf {

extern "C" {
[[gnu::section(
    ".maps")]] Map<BPF_MAP_TYPE_ARRAY, uint32_t, datapath::TransmitTables, 1, BPF_F_MMAPABLE>
    transmit_map;
}

}  // namespace overlay::bridge::bpf

#pragma clang attribute push([[gnu::always_inline]], apply_to = function)
namespace overlay::bridge::bpf {

/// True if the frames of a port with `mode` are sent from its ingress. An owner change counts and
/// holds frames at the VXLAN device.
inline bool is_bypassing(FastPathMode mode) {
  return mode == kBypassPath && find_owner_hold_device() == 0;
}

/// Follows a punt. If the worker asks for it, this slows the guest to well below the worker's rate,
/// so that the relay runs empty without a loss.
inline void wait_for_route(datapath::TransmitTables& tables, const datapath::TransmitRoute& route,
                           uint32_t segment_count) {
  constexpr int64_t kWaitNs = 30'000;
  int64_t now_ns = get_time_ns();
  if (now_ns >= datapath::load_shared(get_source(tables, route.state).wait_until_ns)) {
    return;
  }
  // The verifier follows each iteration, and bpf_loop() needs type information that Linux 6.1
  // rejects for C++. So an iteration reads the clock several times, and all take about 100 us.
  constexpr int kIterationCount = 256;
  constexpr int kClockReadCount = 16;
  const int64_t deadline_ns = now_ns + kWaitNs * segment_count;
#pragma nounroll
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
#pragma unroll
    for (int count = 0; count < kClockReadCount; ++count) {
      now_ns = get_time_ns();
    }
    if (now_ns >= deadline_ns || !datapath::is_blocked(datapath::load_shared(route.state))) {
      break;
    }
  }
}

/// Returns kContinue, with the frame unchanged, if overlayd has to send it.
inline int send_on_route(__sk_buff* skb, datapath::TransmitTables& tables,
                         datapath::TransmitRoute& route, const datapath::RouteKey& key,
                         const InnerFrame& frame, uint32_t vni, FastPathCounter counter,
                         bool is_returned = false) {
  using namespace datapath;
  const int64_t now_ns = get_time_ns();
  LaneChoice choice = {};
  const PacketSummary summary = {frame.flow_hash, static_cast<uint8_t>(frame.traffic_class >> 2),
                                 frame.max_segment_size};
  if (!can_encapsulate(skb) || !select_lane(tables, route, key, summary, now_ns, choice)) {
    return kContinue;
  }
  const LaneTerms terms = choice.get_terms();
  const uint16_t source_port = choice.source->first_source_port + terms.port_index;
  const uint16_t destination_port = tables.settings.udp_ports[terms.format];
  const NextHop* hop = find_next_hop(choice.peer, source_port, destination_port);
  if (hop == nullptr || choice.outer_size > hop->mtu) {
    return kContinue;
  }
  if (!is_returned && is_blocked(choice.route_state)) {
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
  OuterHeaders* headers = find_value(header_map, 0);
  if (headers == nullptr) {
    return kContinue;
  }
  copy_tunnel_header(choice, *headers);
  if (!admit_packet(choice, frame.segment_count)) {
    return kContinue;
  }
  count_packet(route, choice, frame.segment_count, byte_count, now_ns);
  count_kernel_frames(counter, frame.segment_count);
  if (!terms.is_unleased) {
    record_packet(skb, tables.ring, choice, frame, vni, source_port, now_ns);
  }
  if (!encapsulate_packet(skb, tables.settings, choice, frame, source_port, destination_port,
                          *headers)) {
    return kDrop;
  }
  skb->tc_index = is_returned ? 0 : kOwnClassIndex;
  return redirect_to_next_hop(skb, *hop);
}

/// For the ingress of the relay of `slot_index`. Returns kContinue unless the packet is one that
/// the worker has returned. If this does not send it, the worker does.
inline int send_returned_packet(__sk_buff* skb, State& state, uint32_t slot_index, uint32_t vni) {
  using namespace datapath;
  TransmitTables* tables = find_value(transmit_map, 0);
  Slot* slot = find_value(slot_map, slot_index);
  InnerFrame frame = {};
  const bool is_supported = parse_inner_frame(skb, 0, frame);
  if (tables == nullptr || slot == nullptr || frame.source != slot->mac) {
    return kContinue;
  }
  const auto key = make_route_key(vni, frame.source, frame.destination);
  TransmitRoute* route = find_route(get_bucket(*tables, key), key);
  if (route == nullptr) {
    return kContinue;
  }
  if (!is_supported) {
    return kDrop;
  }
  // Segmentation would leave the relay's socket on the last segment only, and GRO behind a veth
  // pair would let that overtake the others. A clone has no socket.
  if (skb->sk != nullptr) {
    call_helper<BPF_FUNC_clone_redirect>(skb, skb->ifindex, uint64_t{BPF_F_INGRESS});
    return kDrop;
  }
  uint64_t& returned_packet = get_source(*tables, load_shared(route->state)).returned_packet;
  uint64_t identifier = 0;
  load_bytes(skb,
             kEthernetHeaderSize +
                 (frame.ether_type == kEtherTypeIpv4 ? kIpv4HeaderSize : kIpv6HeaderSize),
             &identifier, sizeof identifier);
  const FastPathMode mode = get_port_mode(slot_index);
  if (identifier <= kReturnSent || mode == kSlowPath || slot->location != kLocal ||
      state.owner != kOwnerDaemon || find_owner_hold_device() != 0 ||
      __sync_val_compare_and_swap(&returned_packet, identifier, kReturnClaimed) != identifier) {
    return kDrop;
  }
  const int action = send_on_route(skb, *tables, *route, key, frame, vni,
                                   mode == kBypassPath ? kSentByBypass : kSentByBridge,
                                   /*is_returned=*/true);
  order_accesses();
  returned_packet = action == kContinue ? kReturnRefused : kReturnSent;
  return action == kContinue ? kDrop : action;
}

/// Gives a unicast frame to overlayd, and blocks its route until overlayd has sent it. A relay has
/// no qdisc, so the clone is in its queue when the helper returns.
inline int punt_frame(__sk_buff* skb, State& state, uint32_t vni, const Addresses& addresses,
                      uint32_t relay_ifindex) {
  datapath::TransmitTables* tables = find_value(transmit_map, 0);
  if (tables == nullptr || relay_ifindex == 0) {
    return count_drop(state, kNoPort);
  }
  record_class(skb, vni);
  // The classifier sends no frame of such a flow, so none can overtake this one.
  if (skb->vlan_present != 0 || (skb->protocol != swap_big_endian(kEtherTypeIpv4) &&
                                 skb->protocol != swap_big_endian(kEtherTypeIpv6))) {
    return send_clone(skb, relay_ifindex) == 0 ? kDrop : count_drop(state, kNoPort);
  }
  const auto key = datapath::make_route_key(vni, addresses.source, addresses.destination);
  datapath::RouteBucket& bucket = get_bucket(*tables, key);
  // While overlayd is down, the relay drops the frame unless the device keeper has it open. No
  // frame can overtake a dropped one, so the route then stays open.
  const bool is_daemon_down = find_hold_device(kNewPortHoldDevice) == 0;
  if (is_daemon_down && send_clone(skb, relay_ifindex) != 0) {
    return count_drop(state, kNoPort);
  }
  begin_punt(bucket, key);
  if (!is_daemon_down) {
    send_clone(skb, relay_ifindex);
  }
  finish_punt(bucket);
  return kDrop;
}

/// For a frame from the guest of `source`. Sends or punts it if it has a route, which means that it
/// is only for another host. Otherwise returns kContinue.
inline int transmit_frame(__sk_buff* skb, State& state, uint32_t vni, Slot& source,
                          FastPathCounter counter) {
  datapath::TransmitTables* tables = find_value(transmit_map, 0);
  InnerFrame frame = {};
  const bool is_supported = parse_inner_frame(skb, 0, frame);
  if (tables == nullptr || frame.source != source.mac || source.location != kLocal) {
    return kContinue;
  }
  const auto key = datapath::make_route_key(vni, frame.source, frame.destination);
  datapath::TransmitRoute* route = find_route(get_bucket(*tables, key), key);
  if (route == nullptr) {
    return kContinue;
  }
  const int action = is_supported && !has_nested_checksum_offload(skb, frame)
                         ? send_on_route(skb, *tables, *route, key, frame, vni, counter)
                         : kContinue;
  if (action != kContinue) {
    return action;
  }
  punt_frame(skb, state, vni, {frame.destination, frame.source}, source.relay_ifindex);
  wait_for_route(*tables, *route, frame.segment_count + (is_supported ? 0 : 1));
  return kDrop;
}

}  // namespace overlay::bridge::bpf
#pragma clang attribute pop
