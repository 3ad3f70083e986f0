#include <gtest/gtest.h>

#include "tests/wire/packet_builder.h"
#include "wire/format.h"

namespace overlay::wire {
namespace {

using testing::Buffer;
using testing::PacketBuilder;
using testing::to_buffer;
using enum DecodeResult;

Buffer encode_header(const Codec& codec, uint32_t vni, const std::vector<uint32_t>& tags) {
  Buffer output(kMaxTunnelHeaderSize, 0xEE);
  output.resize(codec.encode_header(vni, tags, output.data()));
  return output;
}

struct DecodeCase {
  const char* description;
  Buffer header;
  DecodeResult expected_result;
  uint32_t expected_vni = 0x123456;
  bool expected_is_control = false;
  Buffer expected_tags = {};
};

void check_decode_cases(const Codec& codec, const std::vector<DecodeCase>& cases) {
  const PacketBuilder frame = PacketBuilder(46).add_ethernet();
  for (const DecodeCase& test_case : cases) {
    SCOPED_TRACE(test_case.description);
    const Buffer payload = PacketBuilder(frame).add_bytes(test_case.header).build();
    TunnelHeader header = {};
    EXPECT_EQ(codec.decode_header(payload, header), test_case.expected_result);
    if (test_case.expected_result == kOk) {
      EXPECT_EQ(header.vni, test_case.expected_vni);
      EXPECT_EQ(header.is_control, test_case.expected_is_control);
      EXPECT_EQ(to_buffer(header.tags), test_case.expected_tags);
      EXPECT_EQ(to_buffer(header.frame), frame.build());
    }
  }
}

Buffer make_geneve_header(uint8_t flags, const Buffer& options) {
  const auto word_count = static_cast<uint8_t>(options.size() / 4);
  return PacketBuilder(0)
      .add_bytes(options)
      .add_bytes({word_count, flags, 0x65, 0x58, 0x12, 0x34, 0x56, 0})
      .build();
}

TEST(Vxlan, EncodesOnlyTheFlagAndTheVni) {
  EXPECT_EQ(encode_header(kVxlanCodec, 0x123456, {7, 8}),
            (Buffer{8, 0, 0, 0, 0x12, 0x34, 0x56, 0}));
  EXPECT_EQ(encode_header(kVxlanCodec, kManagementVni, {}),
            (Buffer{8, 0, 0, 0, 0xFF, 0xFF, 0xFF, 0}));
}

TEST(Vxlan, DecodesHeaders) {
  check_decode_cases(
      kVxlanCodec,
      {
          {"plain", {8, 0, 0, 0, 0x12, 0x34, 0x56, 0}, kOk},
          {"reserved bits are ignored", {0xFF, 0xFF, 0xFF, 0xFF, 0x12, 0x34, 0x56, 0xFF}, kOk},
          {"management VNI", {8, 0, 0, 0, 0xFF, 0xFF, 0xFF, 0}, kOk, kManagementVni, true},
          {"I flag clear", {0xF7, 0, 0, 0, 0x12, 0x34, 0x56, 0}, kMalformed},
      });
}

TEST(Geneve, EncodesHeaders) {
  EXPECT_EQ(encode_header(kGeneveCodec, 0x123456, {}),
            (Buffer{0, 0, 0x65, 0x58, 0x12, 0x34, 0x56, 0}));
  EXPECT_EQ(encode_header(kGeneveCodec, 0x123456, {0x01020304}),
            (Buffer{2, 0, 0x65, 0x58, 0x12, 0x34, 0x56, 0, 0xFF, 0x01, 0x01, 1, 1, 2, 3, 4}));
  EXPECT_EQ(encode_header(kGeneveCodec, kManagementVni, {}),
            (Buffer{0, 0, 0x65, 0x58, 0xFF, 0xFF, 0xFF, 0}));
}

TEST(Geneve, FifteenTagsAddSixtyFourBytes) {
  EXPECT_EQ(encode_header(kGeneveCodec, 1, std::vector<uint32_t>(15)).size(), 8 + 64);
  EXPECT_EQ(encode_header(kGeneveCodec, 1, std::vector<uint32_t>(16)).size(), kMaxTunnelHeaderSize);
}

TEST(Geneve, DecodesHeaders) {
  const Buffer sixteen_tags = PacketBuilder(64).add_bytes({0xFF, 0x01, 0x01, 16}).build();
  const Buffer largest_option = PacketBuilder(124).add_bytes({0x01, 0x02, 0x03, 31}).build();
  check_decode_cases(
      kGeneveCodec,
      {
          {"no options", make_geneve_header(0, {}), kOk},
          {"reserved bits are ignored", {0, 0x3F, 0x65, 0x58, 0x12, 0x34, 0x56, 0xFF}, kOk},
          {"O flag on a tenant VNI", make_geneve_header(0x80, {}), kOk, 0x123456, true},
          {"management VNI without the O flag",
           {0, 0, 0x65, 0x58, 0xFF, 0xFF, 0xFF, 0},
           kOk,
           kManagementVni,
           true},
          {"tag option with reserved bits",
           make_geneve_header(0, {0xFF, 0x01, 0x01, 0xE1, 1, 2, 3, 4}),
           kOk,
           0x123456,
           false,
           {1, 2, 3, 4}},
          {"tag option after an unknown one",
           make_geneve_header(0, {0x01, 0x02, 0x01, 0, 0xFF, 0x01, 0x01, 1, 1, 2, 3, 4}),
           kOk,
           0x123456,
           false,
           {1, 2, 3, 4}},
          {"largest unknown option", make_geneve_header(0, largest_option), kOk},
          {"unknown critical option", make_geneve_header(0x40, {0x01, 0x02, 0x80, 0}),
           kUnsupportedOption},
          {"unknown critical option without the C flag",
           make_geneve_header(0, {0xFF, 0x01, 0x81, 0}), kUnsupportedOption},
          {"sixteen tags", make_geneve_header(0, sixteen_tags), kUnsupportedOption},
          {"two tag options", make_geneve_header(0, {0xFF, 0x01, 0x01, 0, 0xFF, 0x01, 0x01, 0}),
           kMalformed},
          {"option longer than the option area", make_geneve_header(0, {0xFF, 0x01, 0x01, 1}),
           kMalformed},
          {"option area longer than the packet",
           {63, 0, 0x65, 0x58, 0x12, 0x34, 0x56, 0},
           kMalformed},
          {"version 1", {0x40, 0, 0x65, 0x58, 0x12, 0x34, 0x56, 0}, kMalformed},
          {"payload is not Ethernet", {0, 0, 0x08, 0x00, 0x12, 0x34, 0x56, 0}, kMalformed},
      });
}

TEST(Codecs, RefuseEveryTruncationWithinTheHeaders) {
  for (const Codec* codec : {&kVxlanCodec, &kGeneveCodec}) {
    const Buffer payload =
        PacketBuilder(0).add_ethernet().add_bytes(encode_header(*codec, 5, {1, 2})).build();
    TunnelHeader header = {};
    EXPECT_EQ(codec->decode_header(payload, header), kOk);
    for (size_t size = 0; size < payload.size(); ++size) {
      EXPECT_EQ(codec->decode_header(Bytes(payload).first(size), header), kMalformed) << size;
    }
  }
}

}  // namespace
}  // namespace overlay::wire
