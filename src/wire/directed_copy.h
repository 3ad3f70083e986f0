// A directed copy is a broadcast or multicast frame addressed to one VM, so that it can be held and
// routed like unicast while a VM moves. Only overlayd hosts exchange them.
//
// The VM's MAC replaces the destination, and the group bit of the source MAC, which is otherwise
// never set, marks the copy. The original destination is usually implied by the packet, so the copy
// is no larger. Where it is not, it follows the frame and the VM's MAC has the group bit set.
#pragma once

#include "wire/inner_frame.h"

namespace overlay::wire {

inline constexpr MacAddress kGroupBit = MacAddress{1} << 40;
inline constexpr size_t kDirectedTrailerSize = 6;
inline constexpr size_t kMaxDirectedCopySize = kMaxFrameSize + kDirectedTrailerSize;

/// The group address that RFC 1112 or RFC 2464 maps the IP destination to, or else broadcast.
inline MacAddress get_implied_group(Bytes frame) {
  const LinkHeader link = parse_link_header(frame);
  const Bytes packet = frame.subspan(link.size);
  if (link.ether_type == kEtherTypeIpv4 && packet.size() >= kIpv4HeaderSize &&
      packet[16] >> 4 == 0xE) {
    return 0x01005E000000 | (load_big_endian<uint32_t>(&packet[16]) & 0x7FFFFF);
  }
  if (link.ether_type == kEtherTypeIpv6 && packet.size() >= kIpv6HeaderSize && packet[24] == 0xFF) {
    return 0x333300000000 | load_big_endian<uint32_t>(&packet[36]);
  }
  return 0xFFFFFFFFFFFF;
}

inline bool is_directed_copy(Bytes frame) { return is_multicast(load_mac(&frame[6])); }

inline bool has_directed_trailer(Bytes frame) {
  return is_directed_copy(frame) && is_multicast(load_mac(frame.data()));
}

/// The size of `frame` without its trailer, if it has one.
inline size_t get_original_size(Bytes frame) {
  return frame.size() - (has_directed_trailer(frame) ? kDirectedTrailerSize : 0);
}

/// The VM that a unicast frame or a directed copy is for. A group address for any other frame.
inline MacAddress get_addressed_vm(Bytes frame) {
  return load_mac(frame.data()) & ~(is_directed_copy(frame) ? kGroupBit : 0);
}

/// Rewrites the frame in the first `size` bytes of `buffer`, which has room for the trailer.
inline Bytes make_directed_copy(MutableBytes buffer, size_t size, MacAddress vm) {
  const MacAddress group = load_mac(buffer.data());
  if (group != get_implied_group(buffer.first(size))) {
    store_mac(&buffer[size], group);
    size += kDirectedTrailerSize;
    vm |= kGroupBit;
  }
  store_mac(buffer.data(), vm);
  store_mac(&buffer[6], load_mac(&buffer[6]) | kGroupBit);
  return buffer.first(size);
}

struct RestoredCopy {
  MacAddress vm;
  MutableBytes frame;
};

/// Undoes make_directed_copy() in place. If `is_complete` is false, `copy` holds only the first
/// bytes and a trailer is out of reach, so the implied group stands in.
inline RestoredCopy restore_directed_copy(MutableBytes copy, bool is_complete = true) {
  const MacAddress vm = load_mac(copy.data()) & ~kGroupBit;
  MacAddress group = get_implied_group(copy);
  if (is_complete && has_directed_trailer(copy) &&
      copy.size() >= kEthernetHeaderSize + kDirectedTrailerSize) {
    group = load_mac(copy.last(kDirectedTrailerSize).data()) | kGroupBit;
    copy = copy.first(copy.size() - kDirectedTrailerSize);
  }
  store_mac(copy.data(), group);
  store_mac(&copy[6], load_mac(&copy[6]) & ~kGroupBit);
  return {vm, copy};
}

}  // namespace overlay::wire
