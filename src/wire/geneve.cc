// Geneve, RFC 8926 section 3: version and option length (1), flags (1), protocol (2), VNI (3),
// reserved (1), then options. An option is class (2), type (1), data length (1) and data. Both
// lengths count 4-byte words.
#include <algorithm>

#include "wire/format.h"
#include "wire/headers.h"
#include "wire/sequence_number.h"

namespace overlay::wire {
namespace {

constexpr size_t kBaseHeaderSize = 8;
constexpr size_t kOptionHeaderSize = 4;
constexpr size_t kWordSize = 4;
constexpr uint8_t kControlFlag = 0x80;
constexpr uint8_t kCriticalTypeFlag = 0x80;
constexpr uint16_t kTransparentEthernetBridging = 0x6558;
/// The class is experimental, and the type is not critical.
constexpr uint32_t kTagOptionId = kOptionClass << 8 | 0x01;

/// `option_id` is a class and a type.
bool is_sequence_option(uint32_t option_id) {
  const auto role = static_cast<FrameRole>(option_id);
  return option_id >> 8 == kOptionClass &&
         (role == FrameRole::kOriginal || role == FrameRole::kRepair ||
          role == FrameRole::kOvertakenRepair);
}

size_t encode_header(uint32_t vni, std::span<const uint32_t> tags, uint8_t* output) {
  const size_t tag_count = std::min(tags.size(), kMaxTagCount);
  const size_t option_word_count = tag_count == 0 ? 0 : 1 + tag_count;
  output[0] = option_word_count;
  // Control messages have no O bit: it lets an endpoint prioritize them, and a marker must not
  // overtake.
  output[1] = 0;
  store_big_endian<uint16_t>(output + 2, kTransparentEthernetBridging);
  store_big_endian<uint32_t>(output + 4, vni << 8);
  if (tag_count != 0) {
    uint8_t* option = output + kBaseHeaderSize;
    store_big_endian<uint32_t>(option, kTagOptionId << 8 | tag_count);
    for (size_t index = 0; index < tag_count; ++index) {
      store_big_endian<uint32_t>(option + kOptionHeaderSize + index * kWordSize, tags[index]);
    }
  }
  return kBaseHeaderSize + option_word_count * kWordSize;
}

/// The size of `options` is a multiple of kWordSize. An unknown critical option is refused whether
/// or not the sender set the C flag.
DecodeResult decode_options(Bytes options, TunnelHeader& header) {
  bool has_tag_option = false;
  while (!options.empty()) {
    const auto option_header = load_big_endian<uint32_t>(options.data());
    const size_t word_count = option_header & 0x1F;
    const size_t option_size = kOptionHeaderSize + word_count * kWordSize;
    if (option_size > options.size()) {
      return DecodeResult::kMalformed;
    }
    if (option_header >> 8 == kTagOptionId) {
      if (has_tag_option) {
        return DecodeResult::kMalformed;
      }
      if (word_count > kMaxTagCount) {
        return DecodeResult::kUnsupportedOption;
      }
      has_tag_option = true;
      header.tags = options.subspan(kOptionHeaderSize, word_count * kWordSize);
    } else if (is_sequence_option(option_header >> 8) && option_size == kSequenceOptionSize) {
      header.sequence_option = options.data();
    } else if ((option_header >> 8 & kCriticalTypeFlag) != 0) {
      return DecodeResult::kUnsupportedOption;
    }
    options = options.subspan(option_size);
  }
  return DecodeResult::kOk;
}

DecodeResult decode_header(Bytes udp_payload, TunnelHeader& header) {
  if (udp_payload.size() < kBaseHeaderSize) {
    return DecodeResult::kMalformed;
  }
  const auto first_word = load_big_endian<uint32_t>(udp_payload.data());
  const uint32_t version = first_word >> 30;
  const size_t options_size = (first_word >> 24 & 0x3F) * kWordSize;
  if (version != 0 || (first_word & 0xFFFF) != kTransparentEthernetBridging ||
      udp_payload.size() < kBaseHeaderSize + options_size + kEthernetHeaderSize) {
    return DecodeResult::kMalformed;
  }
  header.vni = load_big_endian<uint32_t>(udp_payload.data() + 4) >> 8;
  header.is_control = (first_word >> 16 & kControlFlag) != 0 || header.vni == kManagementVni;
  header.tags = {};
  header.sequence_option = nullptr;
  header.frame = udp_payload.subspan(kBaseHeaderSize + options_size);
  return decode_options(udp_payload.subspan(kBaseHeaderSize, options_size), header);
}

}  // namespace

const Codec kGeneveCodec = {encode_header, decode_header};

template <>
const Codec& get_codec<1>() {
  return kGeneveCodec;
}

}  // namespace overlay::wire
