#include "datapath/queue_copier.h"

#include <gtest/gtest.h>

#include <random>

#include "protocol/engine_state.pb.h"

namespace overlay::datapath {
namespace {

constexpr VmKey kVm = {1, 2};

class QueueCopy : public ::testing::Test {
 protected:
  void append_frames(size_t count) {
    for (std::array<uint8_t, 64> frame = {}; count > 0; --count) {
      wire::store_big_endian(frame.data(), next_number_++);
      std::array copies = {SharedBytes(frame.begin(), frame.end())};
      old_queue->append_frames(copies, protocol::Time{});
    }
  }

  void take_frames(size_t count) {
    old_queue->take_frames([&](const ReceiveQueue::Frame&) { return count-- > 0; });
  }

  /// Passes the engine's part of the state, and returns the count of frames in it.
  int finish_handover() {
    state::LocalVm saved;
    save_queue(*old_queue, saved);
    restore_queue(saved, *new_queue);
    EXPECT_EQ(new_queue->get_memory_size(), old_queue->get_memory_size());
    EXPECT_EQ(take_numbers(*new_queue), take_numbers(*old_queue));
    return saved.backlog_size();
  }

  static std::vector<uint32_t> take_numbers(ReceiveQueue& queue) {
    std::vector<uint32_t> numbers;
    for (const auto& frame : queue.take_frames([](const ReceiveQueue::Frame&) { return true; })) {
      numbers.push_back(wire::load_big_endian<uint32_t>(frame.bytes.data()));
    }
    return numbers;
  }

  ReceiveQueues old_queues;
  ReceiveQueues new_queues;
  std::shared_ptr<ReceiveQueue> old_queue = old_queues.get_or_create(kVm);
  std::shared_ptr<ReceiveQueue> new_queue = new_queues.get_or_create(kVm);

 private:
  uint32_t next_number_ = 0;
};

TEST_F(QueueCopy, ThePauseHasOnlyTheFramesThatFollowedTheLastRound) {
  append_frames(10'000);
  QueueCopier copier(old_queues);
  apply_queue_changes(copier.copy_changes(SIZE_MAX).changes, new_queues);
  take_frames(3000);
  append_frames(7);
  EXPECT_EQ(finish_handover(), 7);
}

TEST_F(QueueCopy, AnAbortedAttemptLeavesNoFrameMarkedAsCopied) {
  append_frames(100);
  EXPECT_GT(QueueCopier(old_queues).copy_changes(SIZE_MAX).byte_count, 0);
  EXPECT_EQ(finish_handover(), 100);
}

TEST_F(QueueCopy, TheCopyEqualsAQueueThatChangesBetweenRounds) {
  std::minstd_rand generator(1);
  for (int handover = 0; handover < 200; ++handover) {
    QueueCopier copier(old_queues);
    for (int step = 0; step < 20; ++step) {
      switch (generator() % 7) {
        case 0:
          old_queue->remove_frames([&](const auto&) { return generator() % 50 == 0; });
          break;
        case 1:
        case 2:
          take_frames(generator() % 200);
          break;
        case 3:
        case 4:
          append_frames(generator() % 300);
          break;
        default:
          apply_queue_changes(copier.copy_changes(generator() % 30'000).changes, new_queues);
      }
    }
    finish_handover();
  }
}

}  // namespace
}  // namespace overlay::datapath
