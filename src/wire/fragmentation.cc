// IPv4 fragmentation, RFC 791 section 3.2.
#include <algorithm>
#include <array>

#include "wire/inner_frame.h"

namespace overlay::wire {
namespace {

struct FragmentableFrame {
  size_t link_header_size;
  Ipv4Header header;
};

std::optional<FragmentableFrame> parse_fragmentable_frame(Bytes frame) {
  const LinkHeader link = parse_link_header(frame);
  if (link.ether_type != kEtherTypeIpv4) {
    return std::nullopt;
  }
  const std::optional<Ipv4Header> header = parse_ipv4_header(frame.subspan(link.size));
  if (!header || (header->fragment_field & kDontFragment) != 0 ||
      link.size + header->total_size > frame.size() ||
      (header->fragment_field & kFragmentOffsetMask) * 8 + header->total_size > 0xFFFF) {
    return std::nullopt;
  }
  return FragmentableFrame{link.size, *header};
}

/// Overwrites with no-operation every option that only the first fragment carries. The header keeps
/// its size.
void erase_uncopied_options(MutableBytes options) {
  constexpr uint8_t kEndOfList = 0;
  constexpr uint8_t kNoOperation = 1;
  constexpr uint8_t kCopiedFlag = 0x80;
  while (options.size() >= 2 && options[0] != kEndOfList) {
    const size_t size =
        options[0] == kNoOperation ? 1 : std::clamp<size_t>(options[1], 2, options.size());
    if ((options[0] & kCopiedFlag) == 0) {
      std::fill_n(options.data(), size, kNoOperation);
    }
    options = options.subspan(size);
  }
}

}  // namespace

bool is_fragmentable(Bytes frame) { return parse_fragmentable_frame(frame).has_value(); }

void fragment_ipv4(Bytes frame, size_t max_frame_size, const std::function<void(Bytes)>& emit) {
  const std::optional<FragmentableFrame> original = parse_fragmentable_frame(frame);
  if (!original) {
    return;
  }
  std::array<uint8_t, kMaxFrameSize> buffer;
  max_frame_size = std::min(max_frame_size, buffer.size());
  const size_t headers_size = original->link_header_size + original->header.header_size;
  if (max_frame_size < headers_size + 8) {
    return;
  }
  std::copy_n(frame.data(), headers_size, buffer.data());
  uint8_t* ip_header = buffer.data() + original->link_header_size;
  const size_t max_payload_size = max_frame_size - headers_size;
  Bytes payload =
      frame.subspan(headers_size, original->header.total_size - original->header.header_size);
  // The original may itself be a fragment: its offset is the base, and the last piece keeps its MF.
  uint16_t fragment_field = original->header.fragment_field;
  do {
    const bool is_last = payload.size() <= max_payload_size;
    const size_t payload_size = is_last ? payload.size() : max_payload_size / 8 * 8;
    Ipv4Header header = original->header;
    header.total_size = header.header_size + payload_size;
    header.fragment_field = is_last ? fragment_field : fragment_field | kMoreFragments;
    std::copy_n(payload.data(), payload_size, write_ipv4_header(ip_header, header));
    emit({buffer.data(), headers_size + payload_size});
    erase_uncopied_options({ip_header + kIpv4HeaderSize, ip_header + header.header_size});
    payload = payload.subspan(payload_size);
    fragment_field += payload_size / 8;
  } while (!payload.empty());
}

}  // namespace overlay::wire
