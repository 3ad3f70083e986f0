// The first step of the receive path, at an uplink's ingress. It admits a packet only if overlayd
// would do nothing but apply the rules and deliver it to one guest. It punts all others. The rules
// are applied to the decapsulated frame, so that denied packets do not occupy overlayd.
//
// An admitted packet goes on through the IP stack to its network's VXLAN device, which handles
// checksums, fragments, ECN, aggregates and GRO. Only a packet that needs none of that is
// decapsulated here.
#pragma once

#include "bridge/fast_path/receive_delivery.h"
#include "bridge/fast_path/receive_punt.h"
#include "bridge/fast_path/receive_receipts.h"
#include "wire/inner_frame.h"

#pragma clang attribute push([[gnu::always_inline]], apply_to = function)
namespace overlay::bridge::bpf {

/// The results of admit_packet() that are no tc action.
inline constexpr int kPunt = -2;
/// The rules need more stack than its call leaves.
inline constexpr int kNeedsVerdict = -3;

/// True if the packet has no option, or exactly that of the inventory's tags. The rules then see
/// the same tags in both cases. Sets `option_sum` to its sum_words().
inline bool check_option(const __sk_buff* skb, const TunnelPacket& packet,
                         const datapath::ReceiveSource& source, uint64_t& option_sum) {
  option_sum = 0;
  uint64_t size = packet.get_option_size();
  if (size == 0) {
    return true;
  }
  if (size != source.option_size) {
    return false;
  }
  uint64_t option[datapath::kMaxOptionSize / 8] = {};
  --size;
  asm volatile("" : "+r"(size));
  load_bytes(skb, packet.udp_offset + kTunnelHeaderSize, option, size % sizeof option + 1);
  uint64_t difference = 0;
#pragma unroll
  for (size_t index = 0; index < datapath::kMaxOptionSize / 8; ++index) {
    difference |= option[index] ^ source.option[index];
    option_sum += (option[index] & 0xffffffff) + (option[index] >> 32);
  }
  return difference == 0;
}

/// False if overlayd would drop or count the packet for its ECN fields, or find the inner one
/// elsewhere than Linux does.
inline bool has_ordinary_ecn(uint8_t outer_ecn, const InnerFrame& frame, bool is_parsed) {
  if (!is_parsed) {
    return outer_ecn == kNotEct || outer_ecn == kEct0;
  }
  return outer_ecn == kNotEct || !is_unused_ecn(outer_ecn, frame.traffic_class & kEcnMask);
}

/// Checks what depends on no table.
inline bool is_ordinary_packet(const __sk_buff* skb, const TunnelPacket& packet,
                               const InnerFrame& frame, bool is_parsed) {
  const uint32_t frame_offset = packet.get_frame_offset();
  const uint32_t end_offset = kEthernetHeaderSize + packet.get_ip_size();
  if (!packet.has_plain_header() || end_offset < frame_offset + kEthernetHeaderSize ||
      frame.max_segment_size > kMaxFrameSize ||
      !has_ordinary_ecn(packet.get_ecn(), frame, is_parsed)) {
    return false;
  }
  if (packet.is_fragment()) {
    return !packet.is_geneve &&
           packet.get_udp_size() <= kTunnelHeaderSize + static_cast<uint32_t>(kMaxFrameSize);
  }
  return end_offset == skb->len && packet.udp_offset + packet.get_udp_size() == end_offset &&
         !(packet.is_geneve && packet.has_ip_options()) &&
         (skb->gso_size == 0 || is_merged_inside_tunnel(skb, frame_offset));
}

inline bool is_neighbor_answer(const __sk_buff* skb, const TunnelPacket& packet,
                               const InnerFrame& frame, bool is_parsed) {
  constexpr uint8_t kAdvertisement = 136;
  uint8_t type = 0;
  if (is_parsed && frame.protocol == kProtocolIcmpv6) {
    load_bytes(skb, packet.get_frame_offset() + frame.header_size, &type, sizeof type);
  }
  return frame.ether_type == kEtherTypeArp || type == kAdvertisement;
}

/// Also creates the path's PathDeliveries.
inline bool is_path_open(datapath::ReceiveTables& tables, datapath::ReceivePeer& peer,
                         const Admission& admission, uint64_t now_ns) {
  const ReceivePath path = admission.path;
  if (!admission.is_leased) {
    constexpr uint64_t kTimeResolutionNs = 1'000'000;
    if (load_once(peer.kernel_packet_time_ns) + kTimeResolutionNs < now_ns) {
      peer.kernel_packet_time_ns = now_ns;
    }
    return path.get_format() == kVxlan && load_once(peer.accepts_kernel_ports) != 0;
  }
  if (!path.is_in(peer.granted_paths)) {
    return false;
  }
  if (!path.is_in(peer.recorded_paths)) {
    const datapath::DeliveryKey key = {peer.address, path.get_worker(), path.get_id()};
    call_helper<BPF_FUNC_map_update_elem>(&delivery_map, &key, &tables.no_deliveries,
                                          uint64_t{BPF_NOEXIST});
    if (find_value(delivery_map, key) == nullptr) {
      return false;
    }
    __sync_fetch_and_or(&get_element(peer.recorded_paths, path.get_worker()), 1U << path.get_id());
  }
  return true;
}

/// Call before record_last_packet(), for a packet that goes to the VXLAN device.
inline void copy_settled_deliveries(datapath::ReceiveTables& tables, const TunnelPacket& packet,
                                    const datapath::PathDeliveries& deliveries, uint64_t now_ns) {
  using datapath::SettledDeliveries;
  const auto path = ReceivePath::from_port(packet.get_source_port(), packet.is_geneve);
  const datapath::DeliveryKey key = {
      packet.get_source(), path.get_worker(),
      static_cast<uint16_t>(path.get_id() | datapath::kSettledPathFlag)};
  void* entry = find_value(delivery_map, key);
  if (entry == nullptr) {
    call_helper<BPF_FUNC_map_update_elem>(&delivery_map, &key, &tables.no_deliveries,
                                          uint64_t{BPF_NOEXIST});
    if (entry = find_value(delivery_map, key); entry == nullptr) {
      return;
    }
  }
  auto& settled = *static_cast<volatile SettledDeliveries*>(entry);
  const uint32_t frame_count = load_once(deliveries.frame_count);
  const uint32_t uncounted_count = deliveries.first_version - frame_count;
  const auto now_us = static_cast<uint32_t>(now_ns / 1000);
  if (static_cast<int32_t>(uncounted_count - settled.dropped_count) > 0 &&
      now_us - settled.copied_at_us < 2 * SettledDeliveries::kLifetimeUs) {
    return;
  }
  const uint32_t version = settled.second_version + 1;
  settled.second_version = version;
  settled.last_frame_size = deliveries.last_frame_size;
  settled.last_time_ns = deliveries.last_time_ns;
  const auto* words = reinterpret_cast<const uint64_t*>(&deliveries.last_headers);
#pragma unroll
  for (size_t index = 0; index < sizeof deliveries.last_headers / 8; ++index) {
    reinterpret_cast<volatile uint64_t*>(&settled.last_headers)[index] = words[index];
  }
  settled.last_segment_count = deliveries.last_segment_count;
  settled.frame_count = frame_count;
  settled.dropped_count = uncounted_count;
  settled.copied_at_us = now_us;
  settled.first_version = version;
}

inline void record_last_packet(const __sk_buff* skb, const TunnelPacket& packet,
                               const InnerFrame& frame, bool is_parsed, uint64_t now_ns,
                               datapath::PathDeliveries* deliveries) {
  __sync_fetch_and_add(&deliveries->second_version, frame.segment_count);
  constexpr uint64_t kMaxSize = sizeof deliveries->last_headers;
  // Only its payload names the last datagram of an aggregate, so that follows the shared headers.
  const uint32_t skipped_size =
      is_parsed && frame.protocol == kProtocolUdp ? (frame.segment_count - 1) * skb->gso_size : 0;
  const uint32_t frame_size = skb->len - packet.get_frame_offset() - skipped_size;
  uint64_t last_index = (frame_size < kMaxSize ? frame_size : kMaxSize) - 1;
  asm volatile("" : "+r"(last_index));
  load_bytes(skb, packet.get_frame_offset() + skipped_size, deliveries->last_headers.data(),
             last_index % kMaxSize + 1);
  if (skipped_size != 0) {
    last_index = frame.header_size - 1;
    asm volatile("" : "+r"(last_index));
    load_bytes(skb, packet.get_frame_offset(), deliveries->last_headers.data(),
               last_index % kMaxSize + 1);
  }
  deliveries->last_frame_size = frame_size;
  deliveries->last_segment_count = frame.segment_count;
  deliveries->last_time_ns = now_ns;
  deliveries->has_later_punt = 0;
  __sync_fetch_and_add(&deliveries->first_version, frame.segment_count);
}

/// Returns the slot of the port's guest if the fast path may deliver to it, or else 0.
inline uint32_t find_open_slot(datapath::ReceivePort& port, const datapath::EndpointKey& key) {
  const uint32_t* entry = find_value(address_map, {key.mac, key.vni, 0});
  const uint32_t slot_index = entry != nullptr ? *entry & kSlotMask : 0;
  Slot* slot = find_value(slot_map, slot_index);
  if (slot == nullptr || slot->mac != key.mac || slot->location != kLocal ||
      slot->tunnel_ifindex == 0 || read_port_mode(slot_index) == kSlowPath ||
      load_once(port.mac) != key.mac || load_once(port.vni) != key.vni) {
    return 0;
  }
  if (load_once(port.slot) != slot_index) {
    port.slot = slot_index;
  }
  return slot_index;
}

/// True if neither the IP stack nor the VXLAN device would do anything for the parsed `frame`, and
/// they have none of its group that it could overtake.
inline bool may_skip_stack(__sk_buff* skb, const TunnelPacket& packet, const InnerFrame& frame,
                           const datapath::FlowGroup& group, uint64_t now_ns) {
  constexpr uint32_t kPacketForHost = 0;
  // Larger TCP segments gain more from GRO.
  constexpr uint32_t kMaxTcpFrameSize = 512;
  const uint8_t ecn = packet.get_ecn();
  if (skb->gso_size != 0 || skb->pkt_type != kPacketForHost || skb->vlan_present != 0 ||
      packet.is_fragment() || packet.has_ip_options() || !packet.has_valid_ip_checksum() ||
      (ecn != kNotEct && ecn != (frame.traffic_class & kEcnMask)) ||
      load_once(reinterpret_cast<const uint64_t&>(group.admitted_counts)) != 0 ||
      now_ns < load_once(group.stack_until_ns)) {
    return false;
  }
  if (frame.protocol == kProtocolTcp) {
    if (frame.max_segment_size > kMaxTcpFrameSize) {
      return false;
    }
    uint8_t flags = 0;
    load_bytes(skb, packet.get_frame_offset() + frame.header_size + kTcpFlagsOffset, &flags, 1);
    if ((flags & kTcpSynFlag) != 0) {
      return false;
    }
  }
  // The query fails unless the device has verified the checksum.
  return !packet.has_checksum() ||
         call_helper<BPF_FUNC_csum_level>(skb, uint64_t{BPF_CSUM_LEVEL_QUERY}) >= 0;
}

/// For a packet that is no run of datagrams. Returns kPunt, after counting the packet, or what the
/// classifier must return.
inline int admit_packet(__sk_buff* skb, State& state, TunnelPacket& packet) {
  datapath::ReceiveTables* tables = find_value(receive_map, 0);
  if (tables == nullptr) {
    return kPunt;
  }
  InnerFrame frame;
  const bool is_parsed = parse_received_frame(skb, packet.get_frame_offset(), frame);
  const datapath::EndpointKey destination_key = {frame.destination, packet.get_vni()};
  const datapath::ReceiveDestination* destination = find_value(local_vm_map, destination_key);
  if (destination == nullptr) {
    return kPunt;
  }
  const datapath::EndpointKey source_key = {frame.source, destination_key.vni};
  const datapath::ReceiveSource* source = find_value(source_map, source_key);
  const uint16_t source_port = packet.get_source_port();
  const Admission admission = {.port_index = destination->port_index % datapath::kReceivePortCount,
                               .peer_index = source != nullptr ? source->peer_index : 0U,
                               .path = ReceivePath::from_port(source_port, packet.is_geneve),
                               .period = load_once(tables->period),
                               .is_leased = is_lane_port(source_port)};
  datapath::ReceivePort& port = get_element(tables->ports, admission.port_index);
  datapath::ReceivePeer& peer = get_element(tables->peers, admission.peer_index);
  datapath::FlowGroup& group = get_element(port.groups, datapath::select_flow_group(frame.source));
  const ReceiveMode mode = get_receive_mode(packet.is_geneve);
  const uint64_t now_ns = get_time_ns();
  uint64_t option_sum = 0;
  const bool has_rules = destination->has_rules != 0;
  const bool is_admissible =
      source != nullptr && destination->is_open != 0 && mode != kReceiveSlow &&
      state.owner == kOwnerDaemon && now_ns < load_once(tables->expiry_ns) &&
      source->host == packet.get_source() && load_once(peer.address) == packet.get_source() &&
      source->network_id == destination->network_id &&
      (!has_rules || overlay_find_rules(destination_key.vni) != 0) &&
      check_option(skb, packet, *source, option_sum) &&
      load_once(source->key.mac) == source_key.mac &&
      load_once(source->key.vni) == source_key.vni &&
      load_once(destination->key.mac) == destination_key.mac &&
      load_once(destination->key.vni) == destination_key.vni &&
      is_ordinary_packet(skb, packet, frame, is_parsed) &&
      (now_ns >= load_once(port.neighbor_punt_end_ns) ||
       !is_neighbor_answer(skb, packet, frame, is_parsed)) &&
      is_path_open(*tables, peer, admission, now_ns);
  const uint32_t slot_index = is_admissible ? find_open_slot(port, destination_key) : 0;
  if (slot_index != 0 && has_outstanding_punts(group) &&
      overlay_has_socket(skb, state.host_address,
                         packet.is_geneve ? kGeneveUdpPort : state.receive_port) == 0) {
    group.punted_counts = {};
  }
  if (slot_index == 0 || has_outstanding_punts(group)) {
    if (slot_index != 0 &&
        load_once(group.overload) >= (frame.protocol == kProtocolTcp ? datapath::Overload::kTcp
                                                                     : datapath::Overload::kAll)) {
      count_for_port(port, datapath::kKernelOverloadDrops, frame.segment_count);
      return kDrop;
    }
    count_punt(group, admission.period, frame.segment_count);
    mark_punt(skb, *tables, packet, admission.period, /*is_follower=*/slot_index != 0);
    return kPunt;
  }
  datapath::PathDeliveries* deliveries =
      find_deliveries(packet.get_source(), source_port, packet.is_geneve);
  const int64_t decapsulation_flags = mode == kReceiveDirect && is_parsed &&
                                              may_skip_stack(skb, packet, frame, group, now_ns) &&
                                              get_port_mode(slot_index) == kBypassPath
                                          ? select_decapsulation_flags(skb)
                                          : -1;
  const bool is_direct = decapsulation_flags >= 0;
  if (deliveries != nullptr) {
    if (!is_direct) {
      copy_settled_deliveries(*tables, packet, *deliveries, now_ns);
    }
    record_last_packet(skb, packet, frame, is_parsed, now_ns, deliveries);
    record_receipt(skb, packet, load_once(deliveries->second_version), now_ns);
  }
  if (is_direct) {
    if (!decapsulate_packet(skb, packet, frame, decapsulation_flags)) {
      return kDrop;
    }
    const DirectDelivery delivery = {admission, slot_index, packet.get_vni()};
    if (!has_rules) {
      return deliver_directly(skb, *tables, delivery, /*is_allowed=*/true, deliveries);
    }
    if (DirectDelivery* pending = find_value(direct_map, 0)) {
      *pending = delivery;
    }
    return kNeedsVerdict;
  }
  if (packet.is_geneve && !convert_to_vxlan(skb, packet, option_sum, state.vxlan_port)) {
    return kDrop;
  }
  unshare_packet(skb);
  note_traffic(*tables);
  __sync_fetch_and_add(&get_element(group.admitted_counts, admission.period), frame.segment_count);
  admission.write_to(skb);
  return kContinue;
}

}  // namespace overlay::bridge::bpf
#pragma clang attribute pop

extern "C" [[gnu::noinline]] int overlay_admit_packet(__sk_buff* skb,
                                                      overlay::bridge::bpf::TunnelHeaders* packet) {
  using namespace overlay::bridge::bpf;
  State* state = find_value(state_map, 0);
  return state != nullptr && packet != nullptr
             ? admit_packet(skb, *state, *static_cast<TunnelPacket*>(packet))
             : kPunt;
}
