// Whatever a codec accepts lies within the input and survives encoding and decoding again.
#include <algorithm>
#include <vector>

#include "tests/fuzz/check.h"
#include "wire/format.h"
#include "wire/headers.h"

namespace overlay::wire {
namespace {

void check_round_trip(const Codec& codec, Bytes input) {
  TunnelHeader header = {};
  if (codec.decode_header(input, header) != DecodeResult::kOk) {
    return;
  }
  FUZZ_CHECK(header.frame.size() >= kEthernetHeaderSize);
  FUZZ_CHECK(header.frame.end() == input.end());
  FUZZ_CHECK(header.tags.size() % 4 == 0 && header.tags.size() <= 4 * kMaxTagCount);
  FUZZ_CHECK(header.vni != kManagementVni || header.is_control);

  std::vector<uint32_t> tags;
  for (size_t offset = 0; offset < header.tags.size(); offset += 4) {
    tags.push_back(load_big_endian<uint32_t>(&header.tags[offset]));
  }
  std::vector<uint8_t> encoded(kMaxTunnelHeaderSize);
  encoded.resize(codec.encode_header(header.vni, tags, encoded.data()));
  encoded.insert(encoded.end(), header.frame.begin(), header.frame.end());
  TunnelHeader decoded = {};
  FUZZ_CHECK(codec.decode_header(encoded, decoded) == DecodeResult::kOk);
  FUZZ_CHECK(decoded.vni == header.vni);
  FUZZ_CHECK(std::ranges::equal(decoded.tags, header.tags));
  FUZZ_CHECK(std::ranges::equal(decoded.frame, header.frame));
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  check_round_trip(kVxlanCodec, {data, size});
  check_round_trip(kGeneveCodec, {data, size});
  return 0;
}

}  // namespace overlay::wire
