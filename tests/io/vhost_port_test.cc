#include <set>
#include <thread>

#include "tests/io/vhost_port_fixture.h"
#include "wire/inner_frame.h"

namespace overlay::testing {
namespace {

using datapath::GuestState;

TEST_F(VhostPortTest, CarriesEverySizeAcrossTheIndexWraparound) {
  for (uint32_t index = 0; index < 70'000; ++index) {
    const Buffer frame = make_frame(14 + index % 2000, index);
    guest_.transmit_frame(frame);
    ASSERT_EQ(receive_batch(*port_), std::vector<Buffer>{frame});
    guest_.post_buffers(1);
    ASSERT_EQ(send_batch(*port_, {frame}), 1);
    ASSERT_EQ(guest_.take_received_frames(), std::vector<Buffer>{frame});
  }
}

TEST_F(VhostPortTest, ReadsChainedAndIndirectFrames) {
  for (const bool is_indirect : {false, true}) {
    for (const auto& sizes : std::vector<std::vector<uint32_t>>{{}, {12}, {5, 0, 20}, {13, 1}}) {
      guest_.transmit_frame(frame_, sizes, is_indirect);
      EXPECT_THAT(receive_batch(*port_), ElementsAre(frame_));
    }
  }
}

TEST_F(VhostPortTest, ReadsMoreChainedJumboFramesThanOneBatchCanCopy) {
  std::vector<Buffer> expected;
  for (uint32_t index = 0; index < 40; ++index) {
    expected.push_back(make_frame(wire::kMaxFrameSize, index));
    guest_.transmit_frame(expected.back(), {100});
  }
  std::vector<Buffer> received;
  for (int attempt = 0; attempt < 40; ++attempt) {
    std::ranges::copy(receive_batch(*port_), std::back_inserter(received));
  }
  EXPECT_EQ(received, expected);
}

TEST_F(VhostPortTest, CarriesBuffersThatSpanTwoRegions) {
  guest_.set_next_buffer_address(TestGuest::kRegionSize - 50);
  guest_.transmit_frame(frame_);
  EXPECT_THAT(receive_batch(*port_), ElementsAre(frame_));
  guest_.set_next_buffer_address(TestGuest::kRegionSize - 30);
  guest_.post_buffers(1);
  EXPECT_EQ(send_batch(*port_, {frame_}), 1);
  EXPECT_THAT(guest_.take_received_frames(), ElementsAre(frame_));
}

TEST_F(VhostPortTest, MergesBuffersAndWaitsUntilAFrameFits) {
  const Buffer jumbo = make_frame(9000);
  guest_.post_buffers(5, {1536});
  EXPECT_EQ(send_batch(*port_, {jumbo, frame_}), 0);
  guest_.post_buffers(2, {20, 1516}, true);
  EXPECT_EQ(send_batch(*port_, {jumbo, frame_, frame_}), 2);
  EXPECT_THAT(guest_.take_received_frames(), ElementsAre(jumbo, frame_));
}

TEST_F(VhostPortTest, FrameThatNeedsTooManyDescriptorsDoesNotStopTheRing) {
  guest_.post_buffers(3, std::vector<uint32_t>(100, 6), true);
  EXPECT_EQ(send_batch(*port_, {make_frame(1600)}), 1);
  poller_.dispatch_events({});
  EXPECT_EQ(send_batch(*port_, {frame_}), 1);
  EXPECT_THAT(guest_.take_received_frames(), ElementsAre(frame_));
  EXPECT_EQ(get_counter(*port_, "corrupt_rings"), 0);
}

class LegacyVhostPortTest : public VhostPortTest {
 protected:
  LegacyVhostPortTest() : VhostPortTest(0) {}
};

TEST_F(LegacyVhostPortTest, UsesTheShortHeaderAndNeedsNoEnableRequest) { expect_forwarding(); }

TEST_F(LegacyVhostPortTest, DropsAFrameThatExceedsTheBufferAndKeepsTheBuffer) {
  guest_.post_buffers(1, {10, 1518});
  EXPECT_EQ(send_batch(*port_, {make_frame(1519), frame_}), 2);
  EXPECT_THAT(guest_.take_received_frames(), ElementsAre(frame_));
  EXPECT_EQ(get_counter(*port_, "drop_buffer_too_small"), 1);
  const datapath::Discards discards = port_->take_output_discards();
  EXPECT_EQ(discards.frame_count, 1);
  EXPECT_EQ(discards.byte_count, 1519);
  EXPECT_EQ(port_->take_output_discards().frame_count, 0);
}

TEST_F(VhostPortTest, InfersMergeableBuffersIfTheFrontEndHasLostTheFeatures) {
  guest_.post_buffers(8, {1536});
  guest_.forget_features();
  restart_port();
  expect_forwarding();
  const Buffer jumbo = make_frame(9000);
  EXPECT_EQ(send_batch(*port_, {jumbo}), 1);
  EXPECT_THAT(guest_.take_received_frames(), ElementsAre(jumbo));
}

TEST_F(VhostPortTest, InfersUnmergeableBuffersIfTheFrontEndHasLostTheFeatures) {
  guest_.post_buffers(8, {1530});
  guest_.forget_features();
  restart_port();
  expect_forwarding();
  EXPECT_EQ(send_batch(*port_, {make_frame(2000)}), 1);
  EXPECT_EQ(get_counter(*port_, "drop_buffer_too_small"), 1);
}

class FeaturelessVhostPortTest : public VhostPortTest {
 protected:
  FeaturelessVhostPortTest() : VhostPortTest(vhost::kFeatureProtocolFeatures) {}
};

TEST_F(FeaturelessVhostPortTest, KeepsTheShortHeader) {
  expect_forwarding();
  guest_.post_buffers(1, {10, 1518});
  restart_port();
  expect_forwarding();
}

TEST_F(VhostPortTest, DisabledTransmitQueueIsDrainedWithoutForwarding) {
  const auto set_enabled = [&](uint32_t is_enabled) {
    guest_.send_request(Request::kSetRingEnable,
                        get_object_bytes(vhost::RingState{kTransmitQueue, is_enabled}));
  };
  // A frame survives the short disabled state of a reconnection or a migration.
  guest_.transmit_frame(frame_);
  set_enabled(0);
  set_enabled(1);
  poller_.dispatch_events({});
  EXPECT_THAT(receive_batch(*port_), IsEmpty());
  guest_.synchronize_backend();
  EXPECT_THAT(receive_batch(*port_), ElementsAre(frame_));

  set_enabled(0);
  guest_.synchronize_backend();
  guest_.transmit_frame(frame_);
  EXPECT_TRUE(wait_until(poller_, [&] {
    EXPECT_THAT(receive_batch(*port_), IsEmpty());
    return guest_.get_queue(kTransmitQueue).used_header.index == 2;
  }));
  EXPECT_EQ(get_counter(*port_, "drop_disabled_queue"), 1);
  EXPECT_EQ(port_->get_guest_state(), datapath::GuestState::kDetached);
  set_enabled(1);
  guest_.synchronize_backend();
  expect_forwarding();
}

TEST_F(VhostPortTest, IsKickedOnlyWhileArmed) {
  const int initial_count = readable_count_;
  guest_.transmit_frame(frame_);
  poller_.dispatch_events({});
  EXPECT_EQ(readable_count_, initial_count);
  EXPECT_FALSE(port_->enable_notifications());
  EXPECT_FALSE(port_->enable_notifications());
  receive_batch(*port_);
  for (int count = 1; count <= 3; ++count) {
    ASSERT_TRUE(port_->enable_notifications());
    guest_.transmit_frame(frame_);
    poller_.dispatch_events({});
    EXPECT_EQ(readable_count_, initial_count + count);
    port_->disable_notifications();
    receive_batch(*port_);
  }
}

TEST_F(VhostPortTest, InterruptsOncePerBatchUnlessSuppressed) {
  guest_.take_interrupt_count(kReceiveQueue);
  // More batches than the AIO completion ring holds.
  for (int index = 0; index < 5000; ++index) {
    guest_.post_buffers(2);
    send_batch(*port_, {frame_, frame_});
  }
  EXPECT_EQ(guest_.take_interrupt_count(kReceiveQueue), 5000);
  guest_.get_queue(kReceiveQueue).available_header.flags = vhost::kSuppressNotifications;
  guest_.post_buffers(1);
  EXPECT_EQ(send_batch(*port_, {frame_}), 1);
  EXPECT_EQ(guest_.take_interrupt_count(kReceiveQueue), 0);
}

TEST_F(VhostPortTest, AnnouncesBuffersAfterAShortSend) {
  EXPECT_EQ(send_batch(*port_, {frame_}), 0);
  const int initial_count = state_change_count_;
  guest_.post_buffers(1);
  poller_.dispatch_events({});
  EXPECT_EQ(state_change_count_, initial_count + 1);
}

TEST_F(VhostPortTest, StopsAQueueAndReportsItsPosition) {
  expect_forwarding();
  EXPECT_EQ(port_->get_guest_state(), GuestState::kAttached);
  guest_.transmit_frame(frame_);
  guest_.send_request(Request::kGetRingBase, get_object_bytes(vhost::RingState{kTransmitQueue, 0}));
  EXPECT_EQ(std::bit_cast<vhost::RingState>(guest_.receive_reply()).value, 1);
  EXPECT_EQ(port_->get_guest_state(), GuestState::kDetached);
  EXPECT_THAT(receive_batch(*port_), IsEmpty());
}

TEST_F(VhostPortTest, ServesAWaitingFrontEndAfterTheFirstCloses) {
  TestGuest second(poller_);
  second.open_connection(socket_path_);
  second.send_request(Request::kGetFeatures);
  guest_.synchronize_backend();
  expect_forwarding();
  guest_.close_connection();
  EXPECT_NE(second.receive_reply() & vhost::kFeatureVersion1, 0);
  EXPECT_EQ(port_->get_guest_state(), GuestState::kDetached);
}

TEST_F(VhostPortTest, CrashBeforeReleaseReplaysNothingAndReturnsTheBuffers) {
  for (uint32_t index = 0; index < 5; ++index) {
    guest_.transmit_frame(make_frame(60, index));
  }
  std::array<wire::Bytes, 3> frames;
  ASSERT_EQ(port_->receive(frames), 3);
  guest_.take_interrupt_count(kTransmitQueue);
  const TestGuest::Queue& queue = guest_.get_queue(kTransmitQueue);
  ASSERT_EQ(queue.used_header.index, 0);
  restart_port();
  EXPECT_EQ(queue.used_header.index, 3);
  EXPECT_EQ(queue.used[2].head, 2);
  EXPECT_GT(guest_.take_interrupt_count(kTransmitQueue), 0);
  EXPECT_THAT(receive_batch(*port_), ElementsAre(make_frame(60, 3), make_frame(60, 4)));
}

TEST_F(VhostPortTest, IgnoresAnEventIndexThatAnotherBackendLeft) {
  port_.reset();
  guest_.transmit_frame(frame_);
  guest_.transmit_frame(frame_);
  guest_.get_queue(kTransmitQueue).available_event = 2;
  restart_port();
  EXPECT_THAT(receive_batch(*port_), ElementsAre(frame_, frame_));
}

TEST_F(VhostPortTest, HandoverContinuesFromTheRingsAsTheyAreAtTheStop) {
  const uint64_t generation = port_->get_generation();
  auto successor = io::import_vhost_user_port(port_->export_device());
  expect_forwarding();
  port_->stop();
  guest_.post_buffers(1);
  EXPECT_EQ(send_batch(*port_, {frame_}), 0);
  guest_.transmit_frame(make_frame(60, 1));
  ASSERT_EQ(port_->get_generation(), generation);
  port_ = std::move(successor);
  EXPECT_EQ(port_->get_guest_state(), GuestState::kAttached);
  start_port();
  EXPECT_THAT(receive_batch(*port_), ElementsAre(make_frame(60, 1)));
  expect_forwarding();
  guest_.close_connection();
  guest_.attach_device(socket_path_);
  expect_forwarding();
}

TEST_F(VhostPortTest, FailedHandoverLeavesThePortServing) {
  auto successor = io::import_vhost_user_port(port_->export_device());
  port_->stop();
  successor.reset();
  start_port();
  expect_forwarding();
  EXPECT_FALSE(guest_.is_disconnected());
}

TEST_F(VhostPortTest, HandoverKeepsAPartialMessage) {
  const uint64_t generation = port_->get_generation();
  const vhost::MessageHeader header = {Request::kGetQueueCount, vhost::kFlagVersion, 0};
  guest_.send_bytes(get_object_bytes(header).first(5));
  poller_.dispatch_events({});
  EXPECT_NE(port_->get_generation(), generation);
  port_ = io::import_vhost_user_port(port_->export_device());
  start_port();
  guest_.send_bytes(get_object_bytes(header).subspan(5));
  EXPECT_EQ(guest_.receive_reply(), 1);
}

TEST_F(VhostPortTest, ImportRefusesAnotherDeviceTypeAndMissingDescriptors) {
  EXPECT_THROW(io::import_tap_port(port_->export_device()), std::runtime_error);
  EXPECT_THROW(io::import_vhost_user_port({port_->export_device().state, {}}), std::runtime_error);
}

TEST_F(VhostPortTest, LogsExactlyThePagesThatItWrites) {
  constexpr size_t kLogSize = TestGuest::kMemorySize / vhost::kLogPageSize / 8;
  const common::FileDescriptor file = create_memory_file(kLogSize);
  const io::Mapping log = io::map_shared_file(file.get(), kLogSize);
  guest_.send_request(Request::kSetLogBase, get_object_bytes(vhost::LogDescription{kLogSize, 0}),
                      {file.get()});
  guest_.receive_reply();
  guest_.send_request(Request::kSetFeatures,
                      get_object_bytes(TestGuest::kModernFeatures | vhost::kFeatureLogAll));
  guest_.send_ring_addresses(kReceiveQueue, vhost::kRingFlagLog);
  guest_.send_ring_addresses(kTransmitQueue, vhost::kRingFlagLog);
  guest_.synchronize_backend();
  std::memset(log.get(), 0, kLogSize);

  guest_.transmit_frame(frame_);
  receive_batch(*port_);
  guest_.set_next_buffer_address(100 * vhost::kLogPageSize - 20);
  guest_.post_buffers(1, {9000});
  send_batch(*port_, {frame_});
  EXPECT_THAT(guest_.take_received_frames(), ElementsAre(frame_));
  std::set<size_t> pages;
  for (size_t page = 0; page < kLogSize * 8; ++page) {
    if ((log.get()[page / 8] >> page % 8 & 1) != 0) {
      pages.insert(page);
    }
  }
  EXPECT_THAT(pages, ElementsAre(2, 5, 99, 100));  // The used rings are pages 2 and 5.
}

TEST_F(VhostPortTest, AnnouncesAMigratedGuestOnceWithRarp) {
  guest_.send_request(Request::kSendRarp, get_object_bytes(uint64_t{0}));
  guest_.synchronize_backend();
  Buffer expected = {0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 2, 0, 0, 0, 0, 1, 0x80, 0x35,  // Ethernet
                     0,    1,    8,    0,    6,    4,    0, 3,                          // Request
                     2,    0,    0,    0,    0,    1,    0, 0, 0, 0,                    // Sender
                     2,    0,    0,    0,    0,    1};                                  // Target
  expected.resize(60);
  EXPECT_THAT(receive_batch(*port_), ElementsAre(expected));
  expect_forwarding();
}

TEST_F(VhostPortTest, KeepsEachSendersOrderWhileControlMessagesAreServed) {
  constexpr uint32_t kSenderCount = 3;
  constexpr uint32_t kFrameCount = 3000;
  std::vector<std::jthread> senders;
  guest_.post_buffers(TestGuest::kQueueSize);
  for (uint32_t sender = 0; sender < kSenderCount; ++sender) {
    senders.emplace_back([this, sender](const std::stop_token& stop) {
      for (uint32_t index = 0; index < kFrameCount && !stop.stop_requested();) {
        index += send_batch(*port_, {make_frame(60 + sender, index)});
        std::this_thread::yield();
      }
    });
  }
  std::array<uint32_t, kSenderCount> counts = {};
  // The timeout applies to each batch, because on a busy machine a yield takes a time slice.
  while (std::ranges::count(counts, kFrameCount) != kSenderCount) {
    std::vector<Buffer> frames;
    ASSERT_TRUE(wait_until(poller_, [&] {
      guest_.synchronize_backend();
      frames = guest_.take_received_frames();
      return !frames.empty();
    }));
    for (const Buffer& frame : frames) {
      EXPECT_EQ(frame, make_frame(frame.size(), counts.at(frame.size() - 60)++));
      guest_.post_buffers(1);
    }
  }
}

TEST_F(VhostPortTest, OnlyRemoveEndpointDeletesTheSocketFile) {
  port_ = io::import_vhost_user_port(port_->export_device());
  EXPECT_TRUE(std::filesystem::exists(socket_path_));
  port_->remove_endpoint();
  EXPECT_FALSE(std::filesystem::exists(socket_path_));
}

}  // namespace
}  // namespace overlay::testing
