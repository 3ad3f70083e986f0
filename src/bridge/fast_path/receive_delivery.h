// The last step of the receive path. No queue lies between it and the guest's port.
#pragma once

#include "bridge/classifier/frames.h"
#include "bridge/fast_path/eligibility.h"
#include "bridge/fast_path/policy_verdict.h"
#include "bridge/fast_path/receive_maps.h"
#include "bridge/fast_path/receive_mss.h"

namespace overlay::bridge::bpf {

struct DirectDelivery {
  Admission admission;
  uint32_t slot_index;
  uint32_t vni;
};

extern "C" {
/// That of the frame for which admit_packet() has returned kNeedsVerdict on this CPU.
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, DirectDelivery, 1, 0> direct_map;
}

}  // namespace overlay::bridge::bpf

#pragma clang attribute push([[gnu::always_inline]], apply_to = function)
namespace overlay::bridge::bpf {

/// Returns false if the path has lost its grant since the packet was admitted. `deliveries` is null
/// unless the caller has already looked it up.
inline bool count_delivery(datapath::ReceivePeer& peer, ReceivePath path, uint32_t segment_count,
                           datapath::PathDeliveries* deliveries) {
  if (deliveries == nullptr) {
    deliveries = find_value(delivery_map, {peer.address, path.get_worker(), path.get_id()});
  }
  if (deliveries == nullptr) {
    return false;
  }
  // The engine revokes the grant and then reads this count, so one of the two sees the other. Only
  // an operation whose result is used is a barrier.
  uint32_t started_count = __sync_fetch_and_add(&deliveries->started_count, 1);
  asm volatile("" : "+r"(started_count));
  if (!path.is_in(peer.granted_paths)) {
    __sync_fetch_and_add(&deliveries->started_count, -1);
    return false;
  }
  __sync_fetch_and_add(&deliveries->frame_count, segment_count);
  __sync_fetch_and_add(&deliveries->packet_count, 1);
  return true;
}

/// Counts the decapsulated `frame`, and addresses it to the guest of `slot_index`. Returns false if
/// it must be dropped. A frame that the rules deny counts for its path too, since it has arrived.
inline bool finish_delivery(__sk_buff* skb, datapath::ReceiveTables& tables,
                            datapath::ReceivePort& port, const Admission& admission,
                            const InnerFrame& frame, uint32_t slot_index, bool is_allowed,
                            datapath::PathDeliveries* deliveries = nullptr) {
  if (admission.is_leased && !count_delivery(get_element(tables.peers, admission.peer_index),
                                             admission.path, frame.segment_count, deliveries)) {
    count_for_port(port, datapath::kKernelFencedDrops, frame.segment_count);
    return false;
  }
  note_traffic(tables);
  if (!is_allowed) {
    count_for_port(port, datapath::kKernelDeniedVxlan + admission.path.get_format(),
                   frame.segment_count);
    return false;
  }
  count_for_port(port, datapath::kKernelReceivedVxlan + admission.path.get_format(),
                 frame.segment_count);
  count_for_port(port, datapath::kKernelReceivedBytes,
                 skb->len + (frame.segment_count - 1) * frame.header_size);
  skb->tc_index = kDeliveryFlag | slot_index;
  return true;
}

/// Gives a frame that an uplink's hook has decapsulated to its guest's port.
inline int deliver_directly(__sk_buff* skb, datapath::ReceiveTables& tables,
                            const DirectDelivery& delivery, bool is_allowed,
                            datapath::PathDeliveries* deliveries = nullptr) {
  Slot* slot = find_value(slot_map, delivery.slot_index);
  if (slot == nullptr ||
      !finish_delivery(skb, tables, get_element(tables.ports, delivery.admission.port_index),
                       delivery.admission, InnerFrame{.segment_count = 1}, delivery.slot_index,
                       is_allowed, deliveries)) {
    return kDrop;
  }
  count_kernel_frames(kReceivedByBypass, 1);
  skb->priority = kBypassPriority | delivery.vni;
  return redirect_packet(slot->ifindex, 0);
}

/// GRO can append segments of the next period to a packet. They are what `period` lacks.
inline void subtract_admitted(datapath::FlowGroup& group, uint32_t period, int32_t segment_count) {
  int32_t& count = get_element(group.admitted_counts, period);
  const int32_t old_count = __sync_fetch_and_add(&count, -segment_count);
  if (old_count < segment_count) {
    const int32_t excess = old_count > 0 ? segment_count - old_count : segment_count;
    __sync_fetch_and_add(&count, excess);
    __sync_fetch_and_add(&get_element(group.admitted_counts, period + 1), -excess);
  }
}

/// For the egress of `port`. Returns true if an uplink's hook has sent the frame to it.
inline bool consume_bypass_priority(__sk_buff* skb, const SteeringDevice& port) {
  if (skb->priority != (kBypassPriority | port.vni) ||
      skb->tc_index != (kDeliveryFlag | port.slot)) {
    return false;
  }
  skb->priority = 0;
  return true;
}

/// For the ingress of a VXLAN device, if get_admitted_verdict() is not 0.
inline int deliver_admitted_frame(__sk_buff* skb, State& state, uint32_t vni, bool is_allowed) {
  datapath::ReceiveTables* tables = find_value(receive_map, 0);
  if (tables == nullptr) {
    return kDrop;
  }
  const Admission admission = Admission::take_from(skb);
  datapath::ReceivePort& port = get_element(tables->ports, admission.port_index);
  InnerFrame frame;
  parse_received_frame(skb, 0, frame);
  const uint32_t slot_index = load_once(port.slot) & kSlotMask;
  Slot* slot = find_value(slot_map, slot_index);
  if (port.mac != frame.destination || port.vni != vni || slot == nullptr ||
      slot->mac != frame.destination || slot->tunnel_ifindex != skb->ifindex) {
    return count_drop(state, kNoPort);
  }
  datapath::FlowGroup& group = get_element(port.groups, datapath::select_flow_group(frame.source));
  if (const uint32_t oldest_period = load_once(tables->oldest_period);
      datapath::is_live_period(admission.period, oldest_period)) {
    subtract_admitted(group, admission.period, frame.segment_count);
  } else if (const uint32_t age = (oldest_period - admission.period) % datapath::kPeriodModulus;
             static_cast<int32_t>(load_once(group.last_punt_period) + age - oldest_period) >= 0) {
    // overlayd has stopped waiting for this frame, and may have delivered a later one.
    count_for_port(port, datapath::kKernelOverloadDrops, frame.segment_count);
    return kDrop;
  }
  if (!finish_delivery(skb, *tables, port, admission, frame, slot_index, is_allowed)) {
    return kDrop;
  }
  if (const uint32_t max_frame_size = load_once(port.max_frame_size);
      max_frame_size != 0 && skb->gso_size == 0 && frame.protocol != kProtocolUdp &&
      overlay_clamp_mss(skb, max_frame_size) != 0) {
    count_for_port(port, datapath::kKernelClampedCount, 1);
  }
  if (get_port_mode(slot_index) == kBypassPath) {
    count_kernel_frames(kReceivedByBypass, frame.segment_count);
    return redirect_packet(slot->ifindex, 0);
  }
  count_kernel_frames(kReceivedByBridge, frame.segment_count);
  save_tc_index(skb);
  return kContinue;
}

}  // namespace overlay::bridge::bpf
#pragma clang attribute pop

/// Follows the result kNeedsVerdict.
extern "C" [[gnu::noinline]] int overlay_deliver_if_allowed(__sk_buff* skb) {
  using namespace overlay::bridge::bpf;
  overlay::datapath::ReceiveTables* tables = find_value(receive_map, 0);
  const DirectDelivery* delivery = find_value(direct_map, 0);
  return tables != nullptr && delivery != nullptr
             ? deliver_directly(skb, *tables, *delivery,
                                overlay_judge_admitted(skb, delivery->vni) != 0)
             : kDrop;
}
