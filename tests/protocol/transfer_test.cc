#include "protocol/transfer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

namespace overlay::protocol {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;

class TransferTest : public ::testing::Test {
 protected:
  void append_frame(const std::string& bytes) {
    wire::TransferRecord record;
    record.set_received_frame(bytes);
    log_.append_record(record);
  }

  /// Delivers one pull and returns the chunks that answer it.
  std::vector<wire::TransferChunk> pull_chunks() {
    now_ += 50ms;
    log_.on_pull(reader_.poll_request(now_).value_or(wire::PullRequest()));
    return log_.poll_chunks(10ms, now_);
  }

  void deliver_chunks(const std::vector<wire::TransferChunk>& chunks) {
    for (const wire::TransferChunk& chunk : chunks) {
      for (const wire::TransferRecord& record : reader_.on_chunk(chunk)) {
        frames_.push_back(record.received_frame());
      }
    }
  }

  Time now_{1h};
  TransferLog log_{7};
  TransferReader reader_{100, std::nullopt, MoveTimer()};
  std::vector<std::string> frames_;
};

TEST_F(TransferTest, RecordsOfAnySizeArriveOnceAndInOrderOverALossyAndReorderingPath) {
  std::mt19937 generator(1);
  std::vector<std::string> expected_frames;
  for (int index = 0; index < 500; ++index) {
    append_frame(expected_frames.emplace_back(1 + generator() % 9216, static_cast<char>(index)));
  }
  for (int round = 0; round < 100; ++round) {
    std::vector<wire::TransferChunk> chunks = pull_chunks();
    std::ranges::shuffle(chunks, generator);
    chunks.resize(chunks.size() - chunks.size() / 3);
    deliver_chunks(chunks);
    deliver_chunks(chunks);
  }
  EXPECT_TRUE(frames_ == expected_frames);
}

TEST_F(TransferTest, ARebootedReaderGetsNoRecordThatItsPredecessorMayHaveDelivered) {
  append_frame("unacknowledged");
  deliver_chunks(pull_chunks());
  reader_ = TransferReader(200, std::nullopt, MoveTimer());
  append_frame("later");
  deliver_chunks(pull_chunks());
  EXPECT_THAT(frames_, ElementsAre("unacknowledged", "later"));
}

TEST_F(TransferTest, ARestartedReaderContinuesFromItsPosition) {
  append_frame("delivered");
  deliver_chunks(pull_chunks());
  const std::string large_frame(3 * wire::kMaxChunkSize, 'x');
  append_frame(large_frame);
  deliver_chunks({pull_chunks().front()});
  pull_chunks();
  reader_ = TransferReader(200, reader_.get_position(), MoveTimer());
  deliver_chunks(pull_chunks());
  EXPECT_THAT(frames_, ElementsAre("delivered", large_frame));
}

TEST_F(TransferTest, ChunksOfARestartedLogsPredecessorAreIgnored) {
  append_frame("first");
  deliver_chunks(pull_chunks());
  append_frame("delayed");
  const std::vector<wire::TransferChunk> delayed_chunks = pull_chunks();
  log_ = TransferLog(9);
  append_frame("after the restart");
  deliver_chunks(pull_chunks());
  deliver_chunks(pull_chunks());
  deliver_chunks(delayed_chunks);
  EXPECT_THAT(frames_, ElementsAre("first", "after the restart"));
}

TEST_F(TransferTest, ADelayedPullOfAnEarlierReaderDoesNotEndTheTransfer) {
  deliver_chunks(pull_chunks());
  wire::PullRequest delayed_request;
  delayed_request.set_session(50);
  log_.on_pull(delayed_request);
  deliver_chunks(pull_chunks());
  deliver_chunks(pull_chunks());
  append_frame("frame");
  deliver_chunks(pull_chunks());
  EXPECT_THAT(frames_, ElementsAre("frame"));
}

TEST(MoveTimerTest, APauseOfThisHostIsNotAnothersSilence) {
  MoveTimer timer;
  Time now(1h);
  timer.poll(now);
  now += 1min;
  const Time resumed_at = now;
  for (timer.poll(now); !timer.has_timed_out(); timer.poll(now)) {
    now = timer.get_deadline();
  }
  EXPECT_GE(now - resumed_at, kMoveTimeout - MoveTimer::kMinInterval);
  EXPECT_LT(now - resumed_at, kMoveTimeout + 50ms);
}

TEST(MoveTimerTest, RepeatsFewRequestsInALargeNetworkAndStillTimesOut) {
  constexpr size_t kVmCount = 1000;
  MoveTimer timer;
  const Time start_time(1h);
  Time now = start_time;
  for (timer.poll(now, kVmCount); !timer.has_timed_out(); timer.poll(now, kVmCount)) {
    now = timer.get_deadline();
  }
  EXPECT_LE(timer.get_attempt(), 10);
  EXPECT_LE(now - start_time, kMoveTimeout + 1s);
}

}  // namespace
}  // namespace overlay::protocol
