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
  for (uint8_t type = 0; type <= static_cast<uint8_t>(MessageType::kStageNotice); ++type) {
    Buffer frame = encode_message({.type = static_cast<MessageType>(type)});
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

TEST(ControlMessage, SignedIndexesOutOfRangeAreRefused) {
  EXPECT_FALSE(is_accepted(encode_message({.format = static_cast<Format>(kFormatCount)})));
  EXPECT_FALSE(is_accepted(encode_message({.lane = kLaneCount})));
  EXPECT_FALSE(is_accepted(encode_message({.reply_lane = kLaneCount})));
  EXPECT_FALSE(is_accepted(encode_message({.worker = kMaxWorkerCount})));
}

}  // namespace
}  // namespace overlay::wire
