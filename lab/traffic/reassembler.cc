#include "lab/traffic/reassembler.h"

#include "lab/traffic/test_header.h"

namespace overlay::traffic {
namespace {

/// Equal for the fragments of one packet.
uint64_t get_fragment_key(wire::Bytes frame) {
  const uint8_t* packet = &frame[wire::kEthernetHeaderSize];
  return mix_bits(mix_bits(wire::load_big_endian<uint64_t>(packet + 12)) ^
                  (wire::load_mac(&frame[6]) << 16 | wire::load_big_endian<uint16_t>(packet + 4)));
}

}  // namespace

wire::Bytes Reassembler::add_fragment(uint32_t vm, wire::Bytes frame) {
  constexpr size_t kPayloadOffset = wire::kEthernetHeaderSize + wire::kIpv4HeaderSize;
  const wire::Bytes packet = frame.subspan(wire::kEthernetHeaderSize);
  std::optional<wire::Ipv4Header> ip = wire::parse_ipv4_header(packet);
  if (!ip || ip->header_size != wire::kIpv4HeaderSize || ip->total_size > packet.size()) {
    return {};
  }
  const uint64_t key = get_fragment_key(frame) + vm;
  const size_t offset = (ip->fragment_field & wire::kFragmentOffsetMask) * 8;
  if (offset == 0) {
    partial_frames_[key].assign(frame.begin(), frame.begin() + kPayloadOffset);
  }
  const auto entry = partial_frames_.find(key);
  if (entry == partial_frames_.end() || entry->second.size() != kPayloadOffset + offset) {
    return {};
  }
  entry->second.insert(entry->second.end(), packet.begin() + ip->header_size,
                       packet.begin() + ip->total_size);
  if ((ip->fragment_field & wire::kMoreFragments) != 0) {
    return {};
  }
  whole_frame_ = std::move(entry->second);
  partial_frames_.erase(entry);
  ip->total_size = whole_frame_.size() - wire::kEthernetHeaderSize;
  ip->fragment_field &= wire::kDontFragment;
  wire::write_ipv4_header(&whole_frame_[wire::kEthernetHeaderSize], *ip);
  return whole_frame_;
}

}  // namespace overlay::traffic
