// The tc filter for an uplink's egress. overlayd's sockets and the classifier give their packets
// different hashes, priorities and IP identifications. Behind this filter, none of those depends
// on the sender.
#include <linux/pkt_cls.h>
#include <linux/pkt_sched.h>

#include "bridge/fast_path/eligibility_maps.h"
#include "bridge/fast_path/frame_classes.h"
#include "bridge/fast_path/inner_frame.h"
#include "bridge/fast_path/lane_hash.h"
#include "bridge/steering_maps.h"

using namespace overlay::bridge;
using namespace overlay::bridge::bpf;
using namespace overlay::wire;

namespace {

constexpr uint32_t kCounterCount = 8192;
/// skb->tc_index of a packet that has passed this filter. An uplink can lie below another.
constexpr uint32_t kFilteredIndex = 0x0800;

/// What the first fragment of a packet has got.
struct FragmentFields {
  uint32_t hash;
  uint32_t identification;
  FrameClass frame_class;
};

}  // namespace

extern "C" {
/// The classifier's.
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_ARRAY, uint32_t, SteeringState, 1, BPF_F_MMAPABLE>
    state_map;
/// The count of packets without DF, by a hash of the peer and by the size class.
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_ARRAY, uint32_t, uint64_t, kCounterCount, 0> lane_id_map;
/// By the destination and the original identification, from the first fragment to the last.
[[gnu::section(".maps")]] Map<BPF_MAP_TYPE_LRU_HASH, uint64_t, FragmentFields, 4096, 0>
    lane_part_map;
}

#pragma clang attribute push([[gnu::always_inline]], apply_to = function)
namespace {

/// The packets have no UDP checksum, so only the identification keeps a receiver from joining the
/// fragments of two tenants. All lanes to a peer therefore share a counter. Packets over 1,500
/// bytes have their own, in the upper half: behind a link with that MTU only fragmented packets
/// advance it, and Linux discards an incomplete packet after 64 other fragments.
uint16_t reserve_identifications(Ipv4Address peer, uint32_t ip_size, uint32_t segment_count) {
  constexpr uint32_t kEthernetMtu = 1500;
  constexpr uint32_t kClassSize = 0x8000;
  // Segmentation counts up from the result, into the rest of the class.
  constexpr uint32_t kFirstSegmentRange = kClassSize - 1024;
  const uint32_t size_class = ip_size > kEthernetMtu ? 1 : 0;
  uint64_t* counter =
      find_value(lane_id_map, ((mix_bits(peer) >> 32) * 2 + size_class) % kCounterCount);
  if (counter == nullptr) {
    return 0;
  }
  // The peer may still have fragments from before an earlier hand-back.
  if (*counter == 0) {
    __sync_val_compare_and_swap(counter, 0, call_helper<BPF_FUNC_get_prandom_u32, uint32_t>());
  }
  return size_class * kClassSize +
         __sync_fetch_and_add(counter, segment_count) % kFirstSegmentRange;
}

uint16_t select_identification(const __sk_buff* skb, const uint8_t* ip) {
  constexpr uint32_t kVxlanOverhead = kOuterHeaderSize + 8;
  const uint8_t* udp = ip + kIpv4HeaderSize;
  if ((load_big_endian<uint16_t>(ip + 6) & kDontFragment) != 0 ||
      load_big_endian<uint16_t>(udp + 6) != 0) {
    return load_big_endian<uint16_t>(ip + 4);
  }
  uint32_t ip_size = kIpv4HeaderSize + load_big_endian<uint16_t>(udp + 4);
  uint32_t segment_count = 1;
  // Only VXLAN is sent without DF.
  if (InnerFrame frame = {};
      skb->gso_size != 0 && parse_inner_frame(skb, kEthernetHeaderSize + kVxlanOverhead, frame)) {
    ip_size = kVxlanOverhead + frame.max_segment_size;
    segment_count = frame.segment_count;
  }
  return reserve_identifications(load_big_endian<Ipv4Address>(ip + 16), ip_size, segment_count);
}

/// Returns the skb->priority that Linux gives a socket's packet for the option IP_TOS.
uint32_t get_socket_priority(uint8_t traffic_class) {
  constexpr uint32_t kPriorities = TC_PRIO_BESTEFFORT | TC_PRIO_BULK << 8 |
                                   TC_PRIO_INTERACTIVE << 16 | TC_PRIO_INTERACTIVE_BULK << 24;
  return kPriorities >> (traffic_class & 0x18) & 0xff;
}

/// What the host's rules have set on the outer packet outranks the frame's class.
FrameClass select_class(const __sk_buff* skb, const uint8_t* ip) {
  FrameClass current = {skb->priority, skb->mark};
  if (skb->tc_index == kOwnClassIndex) {
    return current;
  }
  current.priority = current.priority != get_socket_priority(ip[1]) ? current.priority : 0;
  alignas(8) uint8_t header[8];
  load_bytes(skb, kEthernetHeaderSize + kOuterHeaderSize, header, sizeof header);
  const bool is_geneve = load_big_endian<uint16_t>(ip + kIpv4HeaderSize + 2) == kGeneveUdpPort;
  const uint32_t header_size = sizeof header + (is_geneve ? (header[0] & 0x3f) * 4 : 0);
  const FrameClass* recorded = find_value(
      class_map, hash_frame_flow(skb, kEthernetHeaderSize + kOuterHeaderSize + header_size,
                                 load_big_endian<uint32_t>(header + 4) >> 8, /*tag_count=*/0));
  return recorded == nullptr
             ? current
             : FrameClass{current.priority != 0 ? current.priority : recorded->priority,
                          current.mark != 0 ? current.mark : recorded->mark};
}

/// Returns false unless the packet is from a lane's port.
bool select_fields(const __sk_buff* skb, const uint8_t* ip, FragmentFields& fields) {
  const auto destination = load_big_endian<Ipv4Address>(ip + 16);
  const auto fragment_field = load_big_endian<uint16_t>(ip + 6);
  const bool has_more_fragments = (fragment_field & kMoreFragments) != 0;
  const uint64_t key = uint64_t{destination} << 16 | load_big_endian<uint16_t>(ip + 4);
  if ((fragment_field & kFragmentOffsetMask) != 0) {
    const FragmentFields* first = find_value(lane_part_map, key);
    if (first == nullptr) {
      return false;
    }
    fields = *first;
    if (!has_more_fragments) {
      call_helper<BPF_FUNC_map_delete_elem>(&lane_part_map, &key);
    }
    return true;
  }
  const auto source_port = load_big_endian<uint16_t>(ip + kIpv4HeaderSize);
  if (!is_lane_port(source_port)) {
    if (has_more_fragments) {
      call_helper<BPF_FUNC_map_delete_elem>(&lane_part_map, &key);
    }
    return false;
  }
  fields = {hash_lane(destination, source_port), select_identification(skb, ip),
            select_class(skb, ip)};
  if (has_more_fragments) {
    set_value(lane_part_map, key, fields);
  }
  return true;
}

}  // namespace
#pragma clang attribute pop

extern "C" [[gnu::section("tc")]] int overlay_lane(__sk_buff* skb) {
  alignas(8) uint8_t ip[kOuterHeaderSize];
  const volatile SteeringState* state = find_value(state_map, 0);
  // A last fragment can be shorter than a UDP header.
  if (state == nullptr || skb->tc_index == kFilteredIndex ||
      skb->protocol != swap_big_endian(kEtherTypeIpv4) ||
      (load_bytes(skb, kEthernetHeaderSize, ip, sizeof ip) != 0 &&
       load_bytes(skb, kEthernetHeaderSize, ip, kIpv4HeaderSize) != 0) ||
      ip[0] != 0x45 || ip[9] != kProtocolUdp ||
      load_big_endian<Ipv4Address>(ip + 12) != state->host_address) {
    return TC_ACT_UNSPEC;
  }
  FragmentFields fields = {};
  if (!select_fields(skb, ip, fields)) {
    return TC_ACT_UNSPEC;
  }
  skb->tc_index = kFilteredIndex;
  call_helper<BPF_FUNC_set_hash>(skb, fields.hash);
  skb->priority = fields.frame_class.priority;
  skb->mark = fields.frame_class.mark;
  const uint16_t old_word = swap_big_endian(load_big_endian<uint16_t>(ip + 4));
  if (const auto word = swap_big_endian<uint16_t>(fields.identification); word != old_word) {
    store_bytes(skb, kEthernetHeaderSize + 4, &word, sizeof word, 0);
    call_helper<BPF_FUNC_l3_csum_replace>(skb, kEthernetHeaderSize + 10, uint64_t{old_word},
                                          uint64_t{word}, sizeof word);
  }
  return TC_ACT_UNSPEC;
}
