#include "wire/tcp_mss.h"

namespace overlay::wire {
namespace {

constexpr size_t kFixedHeaderSize = 20;
constexpr size_t kDataOffsetOffset = 12;
constexpr size_t kChecksumOffset = 16;

/// The offset of the MSS option's value in `header`, or 0 if there is none that may be changed.
size_t find_mss_value(Bytes header) {
  enum : uint8_t { kEndOfList = 0, kNoOperation = 1, kMss = 2, kAuthentication = 29 };
  size_t value_offset = 0;
  for (size_t offset = kFixedHeaderSize; offset + 2 <= header.size();) {
    const uint8_t kind = header[offset];
    const size_t size = kind == kNoOperation ? 1 : header[offset + 1];
    if (kind == kAuthentication) {
      return 0;
    }
    if (kind == kEndOfList || size == 0 || offset + size > header.size()) {
      break;
    }
    value_offset = kind == kMss && size == 4 ? offset + 2 : value_offset;
    offset += size;
  }
  return value_offset;
}

}  // namespace

bool clamp_tcp_mss(MutableBytes frame, size_t max_frame_size) {
  const size_t tcp_offset = find_tcp_syn(frame);
  if (tcp_offset == 0) {
    return false;
  }
  const MutableBytes tcp = frame.subspan(tcp_offset);
  const size_t header_size = (tcp[kDataOffsetOffset] >> 4) * 4;
  const size_t value_offset = find_mss_value(tcp.first(std::min(header_size, tcp.size())));
  // The MSS leaves out IP and TCP options: a sender subtracts its own (RFC 6691).
  const LinkHeader link = parse_link_header(frame);
  const size_t overhead = link.size + kFixedHeaderSize +
                          (link.ether_type == kEtherTypeIpv4 ? kIpv4HeaderSize : kIpv6HeaderSize);
  const auto old_mss = load_big_endian<uint16_t>(&tcp[value_offset]);
  if (value_offset == 0 || max_frame_size <= overhead || old_mss <= max_frame_size - overhead) {
    return false;
  }
  const auto new_mss = static_cast<uint16_t>(max_frame_size - overhead);
  store_big_endian(&tcp[value_offset], new_mss);
  // A value at an odd offset enters the checksum with its bytes swapped.
  const int rotation = value_offset % 2 == 0 ? 0 : 8;
  store_big_endian(&tcp[kChecksumOffset],
                   update_checksum(load_big_endian<uint16_t>(&tcp[kChecksumOffset]),
                                   std::rotl(old_mss, rotation), std::rotl(new_mss, rotation)));
  return true;
}

}  // namespace overlay::wire
