#include "wire/plain_flow.h"

#include <gtest/gtest.h>

#include <tuple>

#include "tests/wire/packet_builder.h"

namespace overlay::testing {
namespace {

auto list_fields(const wire::FlowInfo& flow) {
  return std::tuple(flow.hash, flow.ecn, flow.dscp, flow.part, flow.is_last_fragment,
                    flow.datagram_key);
}

TEST(PlainFlowTest, AgreesWithClassifyFlowForEverySizeAndEveryValueOfEachHeaderByte) {
  const Buffer original = PacketBuilder(4).add_udp().add_ipv4().add_ethernet().build();
  wire::FlowInfo flow = {};
  ASSERT_TRUE(wire::classify_plain_flow(original, flow));
  for (size_t offset = 0; offset < original.size(); ++offset) {
    for (int value = 0; value <= UINT8_MAX; ++value) {
      Buffer bytes = original;
      bytes[offset] = value;
      for (size_t size = wire::kEthernetHeaderSize; size <= bytes.size(); ++size) {
        const wire::Bytes frame = wire::Bytes(bytes).first(size);
        if (wire::classify_plain_flow(frame, flow)) {
          ASSERT_EQ(list_fields(flow), list_fields(wire::classify_flow(frame)))
              << "offset " << offset << ", value " << value << ", size " << size;
        }
      }
    }
  }
}

}  // namespace
}  // namespace overlay::testing
