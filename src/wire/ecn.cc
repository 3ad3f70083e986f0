#include "wire/inner_frame.h"

namespace overlay::wire {

bool apply_outer_ecn(uint8_t outer_ecn, MutableBytes frame) {
  if (outer_ecn != kCongestionExperienced && outer_ecn != kEct1) {
    return true;
  }
  const uint8_t inner_ecn = classify_flow(frame).ecn;
  if (inner_ecn == kNotEct) {
    return outer_ecn != kCongestionExperienced;
  }
  if (inner_ecn == kCongestionExperienced || inner_ecn == outer_ecn) {
    return true;
  }
  const LinkHeader link = parse_link_header(frame);
  const MutableBytes packet = frame.subspan(link.size);
  if (packet.size() < kIpv4HeaderSize) {
    return false;
  }
  if (link.ether_type == kEtherTypeIpv6) {
    packet[1] = (packet[1] & ~(kEcnMask << 4)) | outer_ecn << 4;
    return true;
  }
  const auto old_word = load_big_endian<uint16_t>(packet.data());
  const uint16_t new_word = (old_word & ~kEcnMask) | outer_ecn;
  store_big_endian(packet.data(), new_word);
  store_big_endian(&packet[10],
                   update_checksum(load_big_endian<uint16_t>(&packet[10]), old_word, new_word));
  return true;
}

}  // namespace overlay::wire
