// Arbitrary offload headers and frames, and the round trip of coalescing and segmentation.
#include <fuzzer/FuzzedDataProvider.h>

#include "tests/fuzz/check.h"
#include "tests/io/tcp_packet.h"

using namespace overlay;
using namespace overlay::testing;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  const bool is_ipv4 = input.ConsumeBool();
  const auto payload_size = input.ConsumeIntegralInRange<size_t>(0, 3000);
  TcpPacket packet(is_ipv4, payload_size, input.ConsumeIntegralInRange<uint16_t>(20, 1500));
  const auto change_bytes = [&](uint8_t* bytes, size_t byte_count) {
    while (input.ConsumeBool()) {
      const auto offset = input.ConsumeIntegralInRange<size_t>(0, byte_count - 1);
      bytes[offset] = input.ConsumeIntegral<uint8_t>();
    }
  };
  change_bytes(reinterpret_cast<uint8_t*>(&packet.header), sizeof(packet.header));
  change_bytes(packet.frame.data(), packet.frame.size());
  Buffer frame = to_buffer(wire::Bytes(packet.frame)
                               .first(packet.frame.size() - input.ConsumeIntegralInRange<size_t>(
                                                                0, packet.frame.size() - 14)));

  std::vector<Buffer> frames = segment_packet(packet.header, frame);
  offload::complete_checksum(packet.header, frame);
  frames.push_back(frame);
  Buffer& changed = frames[input.ConsumeIntegralInRange<size_t>(0, frames.size() - 1)];
  change_bytes(changed.data(), changed.size());

  const std::vector<Buffer> restored = coalesce_and_segment(frames);
  for (size_t index = 0; index < restored.size(); ++index) {
    // A checksum of zero has two encodings.
    const auto normalize_checksum = [](Buffer segment) {
      uint8_t* field = &segment[(segment[12] == 0x08 ? 34 : 54) + offload::kTcpChecksumOffset];
      wire::store_big_endian<uint16_t>(field, wire::load_big_endian<uint16_t>(field) % 0xFFFF);
      return segment;
    };
    FUZZ_CHECK(normalize_checksum(restored[index]) == normalize_checksum(frames[index]));
  }
  return 0;
}
