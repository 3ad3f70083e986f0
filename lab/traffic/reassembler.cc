#include "lab/traffic/reassembler.h"

#include "lab/traffic/test_header.h"

namespace overlay::traffic {
namespace {

/// Equal for the fragments of one packet.
uint64_t get_fragment_key(wire::Bytes link_header, wire::Bytes packet) {
  uint64_t key = mix_bits(wire::load_big_endian<uint64_t>(&packet[12])) ^
                 wire::load_big_endian<uint16_t>(&packet[4]);
  for (const uint8_t byte : link_header) {
    key = mix_bits(key) ^ byte;
  }
  return mix_bits(key);
}

}  // namespace

wire::Bytes Reassembler::add_fragment(uint32_t vm, wire::Bytes frame) {
  const wire::Bytes packet = get_link_payload(frame).packet;
  const size_t link_header_size = frame.size() - packet.size();
  const size_t payload_offset = link_header_size + wire::kIpv4HeaderSize;
  std::optional<wire::Ipv4Header> ip = wire::parse_ipv4_header(packet);
  if (!ip || ip->header_size != wire::kIpv4HeaderSize || ip->total_size > packet.size()) {
    return {};
  }
  const uint64_t key = get_fragment_key(frame.first(link_header_size), packet) + vm;
  const size_t offset = (ip->fragment_field & wire::kFragmentOffsetMask) * 8;
  if (offset == 0) {
    partial_frames_[key].assign(frame.begin(), frame.begin() + payload_offset);
  }
  const auto entry = partial_frames_.find(key);
  if (entry == partial_frames_.end() || entry->second.size() != payload_offset + offset) {
    return {};
  }
  entry->second.insert(entry->second.end(), packet.begin() + ip->header_size,
                       packet.begin() + ip->total_size);
  // The packet keeps a mark on any of its fragments (RFC 3168, section 5.3).
  uint8_t& traffic_class = entry->second[link_header_size + 1];
  traffic_class = (traffic_class & ~wire::kEcnMask) |
                  select_more_severe(get_ecn(entry->second), get_ecn(frame));
  ip->traffic_class = (ip->traffic_class & ~wire::kEcnMask) | traffic_class;
  if ((ip->fragment_field & wire::kMoreFragments) != 0) {
    return {};
  }
  whole_frame_ = std::move(entry->second);
  partial_frames_.erase(entry);
  ip->total_size = whole_frame_.size() - link_header_size;
  ip->fragment_field &= wire::kDontFragment;
  wire::write_ipv4_header(&whole_frame_[link_header_size], *ip);
  return whole_frame_;
}

}  // namespace overlay::traffic
