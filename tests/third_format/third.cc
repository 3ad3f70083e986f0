// A format for tests only: magic (2), tag count (1), reserved (1), VNI (3), reserved (1), tags.
#include "wire/format.h"
#include "wire/headers.h"

namespace overlay::wire {
namespace {

constexpr size_t kFixedSize = 8;
constexpr uint32_t kMagic = 0x3F3F;

size_t encode_header(uint32_t vni, std::span<const uint32_t> tags, uint8_t* output) {
  store_big_endian<uint32_t>(output, kMagic << 16 | tags.size() << 8);
  store_big_endian<uint32_t>(output + 4, vni << 8);
  size_t size = kFixedSize;
  for (const uint32_t tag : tags) {
    store_big_endian<uint32_t>(output + size, tag);
    size += sizeof(tag);
  }
  return size;
}

DecodeResult decode_header(Bytes udp_payload, TunnelHeader& header) {
  if (udp_payload.size() < kFixedSize || load_big_endian<uint16_t>(udp_payload.data()) != kMagic) {
    return DecodeResult::kMalformed;
  }
  const size_t tags_size = udp_payload[2] * sizeof(uint32_t);
  if (udp_payload[2] > kMaxTagCount ||
      udp_payload.size() < kFixedSize + tags_size + kEthernetHeaderSize) {
    return DecodeResult::kMalformed;
  }
  header.vni = load_big_endian<uint32_t>(udp_payload.data() + 4) >> 8;
  header.is_control = header.vni == kManagementVni;
  header.tags = udp_payload.subspan(kFixedSize, tags_size);
  header.sequence_option = nullptr;
  header.frame = udp_payload.subspan(kFixedSize + tags_size);
  return DecodeResult::kOk;
}

constexpr Codec kCodec = {encode_header, decode_header};

}  // namespace

template <>
const Codec& get_codec<2>() {
  return kCodec;
}

}  // namespace overlay::wire
