#include "protocol/migration/transfer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

namespace overlay::protocol {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;

class TransferTest : public ::testing::Test {
 protected:
  /// Delivers one pull and returns the chunks that answer it.
  std::vector<wire::TransferChunk> pull_chunks() {
    now_ += 50ms;
    writer_.on_pull(reader_.poll_request(now_).value());
    if (!writer_.has_batch()) {
      wire::TransferBatch batch;
      for (const std::string& frame : std::exchange(queued_frames_, {})) {
        batch.add_received_frames()->set_data(frame);
      }
      writer_.write_batch(batch);
    }
    return writer_.poll_chunks(10ms, now_);
  }

  void deliver_chunks(const std::vector<wire::TransferChunk>& chunks) {
    for (const wire::TransferChunk& chunk : chunks) {
      for (const wire::TransferBatch& batch : reader_.on_chunk(chunk, now_)) {
        for (const wire::TransferBatch::ReceivedFrame& frame : batch.received_frames()) {
          frames_.push_back(frame.data());
        }
      }
    }
  }

  void run_rounds(int count) {
    for (; count > 0; --count) {
      deliver_chunks(pull_chunks());
    }
  }

  static constexpr uint64_t kOtherId = uint64_t{1} << 50;
  Time now_{1h};
  TransferWriter writer_{7};
  TransferReader reader_{100};
  std::vector<std::string> queued_frames_;
  std::vector<std::string> frames_;
};

TEST_F(TransferTest, FramesOfAnySizeArriveOnceAndInOrderOverALossyAndReorderingPath) {
  std::mt19937 generator(1);
  std::vector<std::string> expected_frames;
  for (int round = 0; round < 150; ++round) {
    for (int index = 0; index < 10 && round < 50; ++index) {
      queued_frames_.emplace_back(1 + generator() % 9216, static_cast<char>(10 * round + index));
      expected_frames.push_back(queued_frames_.back());
    }
    std::vector<wire::TransferChunk> chunks = pull_chunks();
    std::ranges::shuffle(chunks, generator);
    chunks.resize(chunks.size() - chunks.size() / 3);
    deliver_chunks(chunks);
    deliver_chunks(chunks);
  }
  EXPECT_TRUE(frames_ == expected_frames);
}

TEST_F(TransferTest, ARebootedReaderGetsEveryFrameThatItsPredecessorHadNotAcknowledged) {
  queued_frames_ = {"delivered"};
  run_rounds(2);
  queued_frames_ = {"unacknowledged"};
  const std::vector<wire::TransferChunk> delayed_chunks = pull_chunks();
  deliver_chunks(delayed_chunks);
  reader_ = TransferReader(kOtherId);
  run_rounds(2);
  deliver_chunks(delayed_chunks);
  run_rounds(2);
  EXPECT_THAT(frames_, ElementsAre("delivered", "unacknowledged"));
}

TEST_F(TransferTest, AHandoverKeepsAnAcknowledgedBatch) {
  queued_frames_ = {"frame"};
  run_rounds(1);
  pull_chunks();
  const state::TransferReader state = reader_.get_state();
  reader_ = TransferReader(kOtherId);
  reader_.restore(state);
  run_rounds(1);
  EXPECT_THAT(frames_, ElementsAre("frame"));
}

TEST_F(TransferTest, ChunksOfARestartedWritersPredecessorAreIgnored) {
  queued_frames_ = {"first"};
  run_rounds(2);
  queued_frames_ = {"delayed"};
  const std::vector<wire::TransferChunk> delayed_chunks = pull_chunks();
  writer_ = TransferWriter(kOtherId);
  queued_frames_ = {"after the restart"};
  run_rounds(1);
  deliver_chunks(delayed_chunks);
  run_rounds(2);
  EXPECT_THAT(frames_, ElementsAre("first", "after the restart"));
}

TEST_F(TransferTest, ADelayedPullOfAnEarlierReaderDoesNotEndTheTransfer) {
  run_rounds(1);
  wire::PullRequest delayed_request;
  delayed_request.set_reader_id(kOtherId);
  writer_.on_pull(delayed_request);
  queued_frames_ = {"frame"};
  run_rounds(2);
  EXPECT_THAT(frames_, ElementsAre("frame"));
}

TEST_F(TransferTest, AReplayedChunkDoesNotEndASilence) {
  run_rounds(1);
  const std::vector<wire::TransferChunk> chunks = pull_chunks();
  for (const Time end_time = now_ + 3s; now_ < end_time;
       now_ = reader_.get_timer().get_deadline()) {
    reader_.poll_request(now_);
  }
  deliver_chunks(chunks);
  EXPECT_GT(reader_.get_timer().get_waited(), 2900ms);
  run_rounds(1);
  EXPECT_EQ(reader_.get_timer().get_waited(), 0ms);
}

TEST_F(TransferTest, ASyncCoversTheFramesThatFollowABatchInFlight) {
  queued_frames_ = {"first"};
  const std::vector<wire::TransferChunk> chunks = pull_chunks();
  queued_frames_ = {"second"};
  const uint64_t token = reader_.request_sync();
  deliver_chunks(chunks);
  run_rounds(1);
  EXPECT_FALSE(reader_.is_synced(token));
  run_rounds(1);
  EXPECT_TRUE(reader_.is_synced(token));
  EXPECT_THAT(frames_, ElementsAre("first", "second"));
}

TEST(MoveTimerTest, APauseOfThisHostIsNotAnothersSilence) {
  MoveTimer timer;
  Time now(1h);
  timer.poll(now);
  now += 1min;
  const Time resumed_at = now;
  for (timer.poll(now); timer.get_waited() < kMoveTimeout; timer.poll(now)) {
    now = timer.get_deadline();
  }
  EXPECT_GE(now - resumed_at, kMoveTimeout - 10ms);
  EXPECT_LT(now - resumed_at, kMoveTimeout + 50ms);
}

TEST(MoveTimerTest, RepeatsFewRequestsInALargeNetworkAndStillTimesOut) {
  constexpr size_t kVmCount = 1000;
  MoveTimer timer;
  const Time start_time(1h);
  Time now = start_time;
  for (timer.poll(now, kVmCount); timer.get_waited() < kMoveTimeout; timer.poll(now, kVmCount)) {
    now = timer.get_deadline(kVmCount);
  }
  EXPECT_LE(timer.get_attempt(), 12);
  EXPECT_LE(now - start_time, kMoveTimeout + 1s);
}

}  // namespace
}  // namespace overlay::protocol
