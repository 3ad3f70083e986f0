#include "wire/flow_hash.h"

namespace overlay::wire {
namespace {

constexpr uint8_t kHopByHopHeader = 0;
constexpr uint8_t kRoutingHeader = 43;
constexpr uint8_t kFragmentHeader = 44;
constexpr uint8_t kDestinationOptionsHeader = 60;
/// The unit of an extension header's length, and the size of a fragment header.
constexpr size_t kExtensionUnit = 8;
constexpr int kMaxExtensionCount = 8;

bool is_extension(uint8_t next_header) {
  return next_header == kHopByHopHeader || next_header == kRoutingHeader ||
         next_header == kFragmentHeader || next_header == kDestinationOptionsHeader;
}

}  // namespace

FlowInfo classify_ipv6_flow(Bytes packet) {
  uint64_t addresses = 0;
  for (size_t offset = 8; offset < kIpv6HeaderSize; offset += 8) {
    addresses = mix_bits(addresses) ^ load_big_endian<uint64_t>(&packet[offset]);
  }
  const uint8_t traffic_class = load_big_endian<uint16_t>(packet.data()) >> 4;
  FlowInfo flow = {.ecn = static_cast<uint8_t>(traffic_class & kEcnMask),
                   .dscp = static_cast<uint8_t>(traffic_class >> 2)};
  uint8_t protocol = packet[6];
  Bytes rest = packet.subspan(kIpv6HeaderSize);
  for (int count = 0;
       count < kMaxExtensionCount && is_extension(protocol) && rest.size() >= kExtensionUnit;
       ++count) {
    size_t size = (load_big_endian_once<uint8_t>(&rest[1]) + 1U) * kExtensionUnit;
    if (protocol == kFragmentHeader) {
      const bool is_first = load_big_endian<uint16_t>(&rest[2]) >> 3 == 0;
      flow.part = is_first ? FlowInfo::Part::kFirstFragment : FlowInfo::Part::kLaterFragment;
      flow.is_last_fragment = !is_first && (rest[3] & 1) == 0;
      flow.datagram_key = mix_bits(addresses) ^ load_big_endian<uint32_t>(&rest[4]);
      size = is_first ? kExtensionUnit : rest.size();
    }
    protocol = rest[0];
    rest = rest.subspan(std::min(size, rest.size()));
  }
  flow.hash = hash_ip_flow(addresses, protocol, rest);
  return flow;
}

}  // namespace overlay::wire
