// VXLAN, RFC 7348 section 5: flags (1), reserved (3), VNI (3), reserved (1).
#include "wire/format.h"
#include "wire/headers.h"

namespace overlay::wire {
namespace {

constexpr size_t kHeaderSize = 8;
constexpr uint32_t kValidVniFlag = 0x08000000;

size_t encode_header(uint32_t vni, std::span<const uint32_t> /*tags*/, uint8_t* output) {
  store_big_endian<uint32_t>(output, kValidVniFlag);
  store_big_endian<uint32_t>(output + 4, vni << 8);
  return kHeaderSize;
}

DecodeResult decode_header(Bytes udp_payload, TunnelHeader& header) {
  if (udp_payload.size() < kHeaderSize + kEthernetHeaderSize) {
    return DecodeResult::kMalformed;
  }
  // Reserved bits are ignored on receipt.
  if ((load_big_endian<uint32_t>(udp_payload.data()) & kValidVniFlag) == 0) {
    return DecodeResult::kMalformed;
  }
  header.vni = load_big_endian<uint32_t>(udp_payload.data() + 4) >> 8;
  header.is_control = header.vni == kManagementVni;
  header.tags = {};
  header.sequence_option = nullptr;
  header.frame = udp_payload.subspan(kHeaderSize);
  return DecodeResult::kOk;
}

}  // namespace

const Codec kVxlanCodec = {encode_header, decode_header};

template <>
const Codec& get_codec<0>() {
  return kVxlanCodec;
}

}  // namespace overlay::wire
