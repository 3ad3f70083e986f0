// Input: a 16-bit size limit, a flags byte and a frame.
#include <algorithm>
#include <vector>

#include "tests/fuzz/check.h"
#include "wire/directed_copy.h"
#include "wire/inner_frame.h"
#include "wire/tcp_mss.h"

namespace overlay::wire {
namespace {

/// Mutation alone rarely produces a correct checksum.
void repair_ipv4_checksum(MutableBytes packet) {
  const size_t header_size = packet.empty() ? 0 : (packet[0] & 0x0F) * 4;
  if (header_size >= kIpv4HeaderSize && header_size <= packet.size()) {
    store_big_endian<uint16_t>(&packet[10], 0);
    store_big_endian(&packet[10], compute_checksum(packet.first(header_size)));
  }
}

void check_too_big_reply(Bytes frame, uint32_t ip_mtu) {
  std::vector<uint8_t> reply(kMaxTooBigReplySize);
  const size_t reply_size = build_too_big_reply(frame, ip_mtu, reply);
  FUZZ_CHECK(reply_size <= reply.size());
  if (reply_size != 0) {
    std::vector<uint8_t> second_reply(kMaxTooBigReplySize);
    FUZZ_CHECK(build_too_big_reply(Bytes(reply).first(reply_size), ip_mtu, second_reply) == 0);
  }
}

void check_fragments(Bytes frame, size_t max_frame_size) {
  const size_t link_header_size = get_link_header_size(frame);
  size_t payload_size = 0;
  std::optional<uint64_t> datagram_key;
  fragment_ipv4(frame, max_frame_size, [&](Bytes fragment) {
    FUZZ_CHECK(fragment.size() <= max_frame_size && is_fragmentable(fragment));
    const FlowInfo flow = classify_flow(fragment);
    FUZZ_CHECK(flow.part == FlowInfo::Part::kLaterFragment
                   ? flow.datagram_key == datagram_key.value_or(flow.datagram_key)
                   : flow.hash == classify_flow(frame).hash);
    datagram_key = flow.datagram_key;
    payload_size += fragment.size() - link_header_size - (fragment[link_header_size] & 0x0F) * 4;
  });
  const std::optional<Ipv4Header> header = parse_ipv4_header(frame.subspan(link_header_size));
  if (is_fragmentable(frame) && max_frame_size >= link_header_size + kMaxIpv4HeaderSize + 8) {
    FUZZ_CHECK(header && payload_size + header->header_size == header->total_size);
  }
}

void check_mss_clamp(Bytes frame, size_t max_frame_size) {
  std::vector<uint8_t> copy(frame.begin(), frame.end());
  if (clamp_tcp_mss(copy, max_frame_size)) {
    const size_t offset = find_tcp_syn(frame);
    FUZZ_CHECK(compute_checksum(Bytes(copy).subspan(offset)) % 0xFFFF ==
               compute_checksum(frame.subspan(offset)) % 0xFFFF);
    FUZZ_CHECK(!clamp_tcp_mss(copy, max_frame_size));
  } else {
    FUZZ_CHECK(std::ranges::equal(copy, frame));
  }
}

void check_directed_copy(Bytes frame) {
  constexpr MacAddress kVmMac = 0x020000000009;
  std::vector<uint8_t> buffer(frame.begin(), frame.end());
  if (is_directed_copy(frame)) {
    FUZZ_CHECK(restore_directed_copy(buffer).frame.size() >= kEthernetHeaderSize);
  } else if (is_multicast(load_mac(frame.data()))) {
    buffer.resize(frame.size() + kDirectedTrailerSize);
    buffer.resize(make_directed_copy(buffer, frame.size(), kVmMac).size());
    const RestoredCopy copy = restore_directed_copy(buffer);
    FUZZ_CHECK(copy.vm == kVmMac && std::ranges::equal(copy.frame, frame));
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size < 3 + kEthernetHeaderSize) {
    return 0;
  }
  const auto size_limit = load_big_endian<uint16_t>(data);
  const uint8_t flags = data[2];
  std::vector<uint8_t> frame(data + 3, data + size);
  const MutableBytes packet = MutableBytes(frame).subspan(get_link_header_size(frame));
  if ((flags & 0x80) != 0) {
    repair_ipv4_checksum(packet);
  }
  if (const std::optional<UdpDatagram> datagram = parse_ipv4_udp(packet)) {
    FUZZ_CHECK(datagram->payload.data() + datagram->payload.size() <= frame.data() + frame.size());
  }
  check_too_big_reply(frame, size_limit);
  check_fragments(frame, size_limit);
  check_mss_clamp(frame, size_limit);
  check_directed_copy(frame);

  const uint32_t hash = classify_flow(frame).hash;
  const bool was_fragmentable = is_fragmentable(frame);
  apply_outer_ecn(flags & kEcnMask, frame);
  FUZZ_CHECK(classify_flow(frame).hash == hash && is_fragmentable(frame) == was_fragmentable);
  return 0;
}

}  // namespace overlay::wire
