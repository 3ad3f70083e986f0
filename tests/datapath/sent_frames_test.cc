#include "datapath/sent_frames.h"

#include <gtest/gtest.h>

#include "wire/frame_digest.h"

namespace overlay::datapath {
namespace {

using namespace std::chrono_literals;

TEST(SentFrames, AnExpiredCopyIdentifiesTheLastFrameThatASlowPathDelivered) {
  constexpr int kFrameCount = 400;
  constexpr protocol::Duration kInterval = 10ms;
  const auto make_frame = [](int index) {
    std::vector<uint8_t> frame(1000);
    wire::store_big_endian<uint32_t>(&frame[60], index);
    return frame;
  };
  SentFrames sent_frames;
  SentFrames::CopyId newest = 0;
  const protocol::Time start_time(1h);
  for (int index = 0; index < kFrameCount; ++index) {
    sent_frames.add_frame(newest, nullptr, ValidatedFrame::from_bytes(make_frame(index)), 0, 1050,
                          start_time + index * kInterval);
  }
  const protocol::Time now = start_time + kFrameCount * kInterval;
  const auto list_lost_frames = [&](int last_delivered_index) {
    return sent_frames.list_lost_frames(
        newest, wire::get_fingerprint(make_frame(last_delivered_index)), wire::kUnknownFingerprint,
        now, protocol::kDistantPast, start_time - 1h, now);
  };

  // Frame 0 was sent 4 s ago. Only the frames of the last 3 s are sent again.
  const std::vector<const SentFrames::Copy*> lost_frames = list_lost_frames(0);
  ASSERT_EQ(lost_frames.size(), 299);
  EXPECT_EQ(lost_frames.front()->sent_at, now - 3s + kInterval);
  // A fingerprint that matches no copy proves no loss.
  EXPECT_TRUE(list_lost_frames(kFrameCount).empty());
}

}  // namespace
}  // namespace overlay::datapath
