// Stand-ins for the codecs that a build lacks. They carry control messages and nothing else, which
// is enough to drain a format.
#pragma once

#include <utility>

#include "wire/format.h"
#include "wire/headers.h"
#include "wire/sequence_number.h"

namespace overlay::wire {

template <size_t kFormat>
inline constexpr Codec kControlCodec = {
    .encode_header = [](uint32_t, std::span<const uint32_t>, uint8_t* output) -> size_t {
      store_big_endian(output, kFormatInfo[kFormat].control_header);
      return sizeof(uint64_t);
    },
    .decode_header =
        [](Bytes udp_payload, TunnelHeader& header) {
          // Every format has the VNI in the second word. The flags differ between releases.
          if (udp_payload.size() < sizeof(uint64_t) + kEthernetHeaderSize ||
              load_big_endian<uint32_t>(&udp_payload[4]) >> 8 != kManagementVni) {
            return DecodeResult::kMalformed;
          }
          const size_t header_size =
              sizeof(uint64_t) +
              (has_sequence_option(kFormats[kFormat]) ? 4 * (udp_payload[0] & 0x3FU) : 0);
          if (udp_payload.size() < header_size + kEthernetHeaderSize) {
            return DecodeResult::kMalformed;
          }
          header = {kManagementVni, true, {}, udp_payload.subspan(header_size)};
          return DecodeResult::kOk;
        }};

inline constexpr CodecTable kControlCodecs =
    []<size_t... kIndexes>(std::index_sequence<kIndexes...>) {
  return CodecTable{&kControlCodec<kIndexes>...};
}
(std::make_index_sequence<kFormatCount>());

}  // namespace overlay::wire
