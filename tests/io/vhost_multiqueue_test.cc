// A vhost-user port with several queue pairs.
#include <numeric>
#include <set>

#include "tests/io/vhost_port_fixture.h"
#include "wire/inner_frame.h"

namespace overlay::testing {
namespace {

using ::testing::SizeIs;

constexpr uint32_t kPairCount = TestGuest::kMaxPairCount;

Buffer make_udp_frame(uint16_t source_port, uint8_t sequence_number, size_t payload_size = 30) {
  return PacketBuilder(payload_size, sequence_number)
      .add_udp(source_port)
      .add_ipv4({.fragment_field = 0})
      .add_ethernet()
      .build();
}

/// One frame for each of 50 flows.
std::vector<Buffer> make_flow_frames(uint8_t sequence_number) {
  std::vector<Buffer> frames;
  for (uint16_t port = 1000; port < 1050; ++port) {
    frames.push_back(make_udp_frame(port, sequence_number));
  }
  return frames;
}

class VhostMultiqueueTest : public VhostPortTest {
 protected:
  VhostMultiqueueTest()
      : VhostPortTest(
            TestGuest::kModernFeatures | vhost::kFeatureMultiqueue | vhost::kFeatureHostChecksum,
            kPairCount) {
    for (uint32_t pair_index = 0; pair_index < kPairCount; ++pair_index) {
      guest_.select_pair(pair_index);
      guest_.post_buffers(200);
    }
  }

  /// By pair index.
  std::vector<std::vector<Buffer>> take_queued_frames() {
    std::vector<std::vector<Buffer>> frames;
    for (uint32_t pair_index = 0; pair_index < kPairCount; ++pair_index) {
      guest_.select_pair(pair_index);
      frames.push_back(guest_.take_received_frames());
    }
    return frames;
  }

  size_t count_used_queues() {
    return kPairCount - std::ranges::count(take_queued_frames(), std::vector<Buffer>());
  }

  void transmit_numbers(uint32_t pair_index, uint32_t first_number, uint32_t count) {
    guest_.select_pair(pair_index);
    for (uint32_t number = first_number; number < first_number + count; ++number) {
      guest_.transmit_frame(make_frame(60, number));
    }
  }

  void receive_numbers(std::vector<uint32_t>& numbers) {
    for (const Buffer& frame : receive_batch(*port_)) {
      numbers.push_back(wire::load_big_endian<uint32_t>(frame.data()));
    }
  }

  void expect_numbers_in_order(std::vector<uint32_t> numbers, uint32_t count) {
    while (!port_->enable_notifications()) {
      receive_numbers(numbers);
      poller_.dispatch_events({});
    }
    std::vector<uint32_t> expected(count);
    std::iota(expected.begin(), expected.end(), 0);
    EXPECT_EQ(numbers, expected);
  }
};

TEST_F(VhostMultiqueueTest, ReportsItsPairLimitAndRefusesAQueueBeyondIt) {
  guest_.send_request(Request::kGetQueueCount);
  EXPECT_EQ(guest_.receive_reply(), vhost::kMaxQueuePairCount);
  guest_.send_request(Request::kSetRingSize,
                      get_object_bytes(vhost::RingState{2 * vhost::kMaxQueuePairCount, 256}));
  EXPECT_TRUE(wait_until(poller_, [&] { return guest_.is_disconnected(); }));
}

TEST_F(VhostMultiqueueTest, KeepsEachFlowOnOneReceiveQueueAlsoAfterAHandover) {
  const std::vector<Buffer> frames = make_flow_frames(0);
  ASSERT_EQ(send_batch(*port_, frames), frames.size());
  const auto spread = take_queued_frames();
  std::multiset<Buffer> received;
  for (const std::vector<Buffer>& queued : spread) {
    EXPECT_GE(queued.size(), 5);
    received.insert(queued.begin(), queued.end());
  }
  EXPECT_EQ(received, std::multiset(frames.begin(), frames.end()));
  hand_over_port();
  ASSERT_EQ(send_batch(*port_, frames), frames.size());
  EXPECT_EQ(take_queued_frames(), spread);
}

TEST_F(VhostMultiqueueTest, FragmentsTakeTheQueueOfTheirFlowAlsoAcrossAHandover) {
  for (uint16_t port = 1000; port < 1020; ++port) {
    std::vector<Buffer> frames = {make_udp_frame(port, 0)};
    wire::fragment_ipv4(make_udp_frame(port, 1, 2000), 1514,
                        [&](wire::Bytes fragment) { frames.push_back(to_buffer(fragment)); });
    ASSERT_EQ(send_batch(*port_, {frames[0], frames[1]}), 2);
    hand_over_port();
    ASSERT_EQ(send_batch(*port_, {frames[2]}), 1);
    EXPECT_THAT(take_queued_frames(), ::testing::Contains(frames));
  }
}

TEST_F(VhostMultiqueueTest, FullQueueEndsThePrefixAndAsksForAKick) {
  const std::vector<Buffer> frames(201, make_udp_frame(1000, 0));
  ASSERT_EQ(send_batch(*port_, frames), 200);
  const auto spread = take_queued_frames();
  guest_.select_pair(std::ranges::max_element(spread) - spread.begin());
  poller_.dispatch_events({});
  state_change_count_ = 0;
  guest_.post_buffers(1);
  EXPECT_TRUE(wait_until(poller_, [&] { return state_change_count_ != 0; }));
  EXPECT_EQ(send_batch(*port_, frames), 1);
}

TEST_F(VhostMultiqueueTest, ChangedCountTakesEffectOnceTheGuestHasReadThePreviousQueues) {
  for (const uint32_t pair_count : {2, 3, 1, 4}) {
    ASSERT_EQ(send_batch(*port_, make_flow_frames(0)), 50);
    guest_.set_enabled_pair_count(pair_count);
    EXPECT_EQ(send_batch(*port_, make_flow_frames(1)), 0);
    hand_over_port();
    EXPECT_EQ(send_batch(*port_, make_flow_frames(1)), 0);
    take_queued_frames();
    ASSERT_EQ(send_batch(*port_, make_flow_frames(1)), 50);
    EXPECT_EQ(count_used_queues(), pair_count);
    guest_.select_pair(0);
    guest_.post_buffers(pair_count == 3 ? 100 : 25);
  }
}

TEST_F(VhostMultiqueueTest, QueueThatIsNeverReadAgainDoesNotBlockThePort) {
  ASSERT_EQ(send_batch(*port_, make_flow_frames(0)), 50);
  guest_.set_enabled_pair_count(1);
  EXPECT_TRUE(wait_until(poller_, [&] { return send_batch(*port_, {frame_}) == 1; }));
}

TEST_F(VhostMultiqueueTest, FrameWaitsForAnEnabledQueueThatHasNotStarted) {
  guest_.send_request(Request::kGetRingBase, get_object_bytes(vhost::RingState{2, 0}));
  guest_.receive_reply();
  const size_t sent_count = send_batch(*port_, make_flow_frames(0));
  EXPECT_LT(sent_count, 50);
  guest_.close_connection();
  guest_.attach_device(socket_path_);
  take_queued_frames();
  ASSERT_EQ(send_batch(*port_, {make_flow_frames(0).at(sent_count)}), 1);
  EXPECT_THAT(take_queued_frames()[1], SizeIs(1));
}

TEST_F(VhostMultiqueueTest, FlowThatMovesToHigherTransmitQueuesKeepsItsOrder) {
  guest_.set_enabled_pair_count(2);
  transmit_numbers(0, 0, 100);
  guest_.set_enabled_pair_count(4);
  std::vector<uint32_t> numbers;
  receive_numbers(numbers);
  transmit_numbers(0, 100, 100);
  transmit_numbers(1, 200, 100);
  receive_numbers(numbers);
  transmit_numbers(1, 300, 10);
  transmit_numbers(3, 310, 100);
  expect_numbers_in_order(numbers, 410);
}

TEST_F(VhostMultiqueueTest, FlowThatLeavesADisabledTransmitQueueKeepsItsFramesAndItsOrder) {
  transmit_numbers(3, 0, 100);
  guest_.set_enabled_pair_count(2);
  transmit_numbers(3, 100, 10);
  transmit_numbers(1, 110, 100);
  std::vector<uint32_t> numbers;
  receive_numbers(numbers);
  hand_over_port();
  transmit_numbers(0, 210, 100);
  expect_numbers_in_order(numbers, 310);
}

// QEMU 7.2 lets the guest continue before the backend has read these requests.
TEST_F(VhostMultiqueueTest, FlowKeepsItsOrderWhileTheRequestsOfAChangeAreUnread) {
  transmit_numbers(3, 0, 10);
  for (uint32_t index = 0; index < kPairCount * vhost::kQueuesPerPair; ++index) {
    guest_.send_request(Request::kSetRingEnable,
                        get_object_bytes(vhost::RingState{index, index < 4 ? 1U : 0U}));
  }
  transmit_numbers(1, 10, 10);
  expect_numbers_in_order({}, 20);
}

TEST_F(VhostMultiqueueTest, BusyTransmitQueueDoesNotStarveAnother) {
  transmit_numbers(0, 0, 128);
  transmit_numbers(3, 9999, 1);
  std::vector<uint32_t> numbers;
  for (int count = 0; count < 3; ++count) {
    receive_numbers(numbers);
    transmit_numbers(0, 0, 64);
  }
  EXPECT_THAT(numbers, ::testing::Contains(9999));
}

TEST_F(VhostMultiqueueTest, EveryTransmitQueueKicks) {
  for (uint32_t pair_index = 0; pair_index < kPairCount; ++pair_index) {
    poller_.dispatch_events({});
    ASSERT_TRUE(port_->enable_notifications());
    readable_count_ = 0;
    transmit_numbers(pair_index, 0, 1);
    EXPECT_TRUE(wait_until(poller_, [&] { return readable_count_ != 0; }));
    EXPECT_THAT(receive_batch(*port_), SizeIs(1));
  }
}

TEST_F(VhostMultiqueueTest, CrashRepeatsNoFrameOfABatchFromSeveralQueues) {
  transmit_numbers(0, 100, 40);
  transmit_numbers(2, 200, 24);
  transmit_numbers(2, 0, 30);
  std::array<wire::Bytes, datapath::kBatchSize> lost_frames;
  ASSERT_EQ(port_->receive(lost_frames), lost_frames.size());
  restart_port();
  expect_numbers_in_order({}, 30);
}

}  // namespace
}  // namespace overlay::testing
