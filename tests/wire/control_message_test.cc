#include "wire/control_message.h"

#include <gtest/gtest.h>

#include "tests/wire/packet_builder.h"

namespace overlay::wire {
namespace {

using testing::Buffer;

constexpr Ipv4Address kSource = 0xC0000201;
constexpr Ipv4Address kDestination = 0xC0000202;
constexpr std::array<ControlKey, 2> kKeys = {{{1}, {2}}};

Buffer encode_message(const ControlMessage& message, const ControlKey& key = kKeys[0]) {
  Buffer frame(kMaxControlFrameSize);
  frame.resize(encode_control_frame(message, kSource, kDestination, key, frame));
  return frame;
}

bool is_accepted(Bytes frame) {
  return decode_control_frame(frame, kSource, kDestination, kKeys).has_value();
}

TEST(ControlMessage, FieldsSurviveEncodingAndPadding) {
  ControlMessage message = {.type = MessageType::kLeaseReply,
                            .format = kGeneve,
                            .lane = 15,
                            .is_granted = true,
                            .nonce = 0x0102030405060708,
                            .cookie = {9, -10}};
  message.lane_digests.back() = 11;
  Buffer frame = encode_message(message);
  frame.resize(1500);
  const ControlMessage decoded =
      decode_control_frame(frame, kSource, kDestination, kKeys).value_or(ControlMessage{});
  EXPECT_EQ(decoded.type, message.type);
  EXPECT_EQ(decoded.format, kGeneve);
  EXPECT_EQ(decoded.lane, 15);
  EXPECT_TRUE(decoded.is_granted);
  EXPECT_EQ(decoded.nonce, message.nonce);
  EXPECT_EQ(decoded.cookie.time_ns, -10);
  EXPECT_EQ(decoded.lane_digests, message.lane_digests);
}

TEST(ControlMessage, AnyFlippedBitOrTruncationIsRefused) {
  std::vector<ControlMessage> messages = {{.type = MessageType{32}, .payload = {1, 2, 3}}};
  for (const uint8_t type : {0, 1, 2, 3, 8}) {
    messages.push_back({.type = MessageType{type}});
    messages.push_back({.type = MessageType{type}, .capabilities = 5, .payload = {1}});
  }
  for (const ControlMessage& message : messages) {
    const auto type = static_cast<uint8_t>(message.type);
    Buffer frame = encode_message(message);
    ASSERT_TRUE(is_accepted(frame));
    for (size_t bit = 0; bit < frame.size() * 8; ++bit) {
      frame[bit / 8] ^= 1U << bit % 8;
      ASSERT_FALSE(is_accepted(frame)) << "type " << +type << ", bit " << bit;
      frame[bit / 8] ^= 1U << bit % 8;
      ASSERT_FALSE(is_accepted(Bytes(frame).first(bit / 8)));
    }
  }
}

TEST(ControlMessage, IsBoundToTheKeysAndTheDirection) {
  EXPECT_TRUE(is_accepted(encode_message({}, kKeys[1])));
  EXPECT_FALSE(is_accepted(encode_message({}, {3})));
  EXPECT_FALSE(decode_control_frame(encode_message({}), kDestination, kSource, kKeys));
}

TEST(ControlMessage, CapabilitiesAndTheLargestPayloadSurviveEncoding) {
  const ControlMessage message = {.type = MessageType{16},
                                  .build_formats = kAllFormats,
                                  .capabilities = 0x80000001,
                                  .payload = Buffer(kMaxPayloadSize, 7)};
  const ControlMessage decoded =
      decode_control_frame(encode_message(message), kSource, kDestination, kKeys)
          .value_or(ControlMessage{});
  EXPECT_EQ(decoded.build_formats, kAllFormats);
  EXPECT_EQ(decoded.capabilities, message.capabilities);
  EXPECT_EQ(decoded.payload, message.payload);
  EXPECT_THROW(encode_message({.payload = Buffer(kMaxPayloadSize + 1)}), std::length_error);
}

TEST(ControlMessage, AnUnknownFormatIsAccepted) {
  const auto format = static_cast<Format>(kFormatCount);
  EXPECT_TRUE(is_accepted(encode_message({.format = format, .reply_format = format})));
}

TEST(ControlMessage, SignedIndexesOutOfRangeAreRefused) {
  EXPECT_FALSE(is_accepted(encode_message({.lane = kLaneCount})));
  EXPECT_FALSE(is_accepted(encode_message({.reply_lane = kLaneCount})));
  EXPECT_FALSE(is_accepted(encode_message({.worker = kMaxWorkerCount})));
}

}  // namespace
}  // namespace overlay::wire
