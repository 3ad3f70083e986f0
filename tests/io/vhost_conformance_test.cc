// Requirements of QEMU's vhost-user.rst and of the virtio specification that QEMU rarely exercises.
#include "io/state.pb.h"
#include "io/vhost/transmit_queue.h"
#include "tests/io/vhost_port_fixture.h"

namespace overlay::testing {
namespace {

class VhostConformanceTest : public VhostPortTest {
 protected:
  void select_polling() {
    for (const uint64_t queue_index : {kReceiveQueue, kTransmitQueue}) {
      guest_.send_request(Request::kSetRingKick,
                          get_object_bytes(queue_index | vhost::kRingNoDescriptor));
    }
    guest_.synchronize_backend();
  }

  void set_base_index(uint32_t queue_index, uint16_t base_index) {
    guest_.send_request(Request::kSetRingBase,
                        get_object_bytes(vhost::RingState{queue_index, base_index}));
    guest_.synchronize_backend();
  }

  uint64_t request_status(Request request, wire::Bytes payload) {
    guest_.send_bytes(
        get_object_bytes(vhost::MessageHeader{request, vhost::kFlagVersion | vhost::kFlagNeedReply,
                                              static_cast<uint32_t>(payload.size())}));
    guest_.send_bytes(payload);
    return guest_.receive_reply();
  }

  void hand_over_port() {
    auto successor = io::import_vhost_user_port(port_->export_device());
    port_->stop();
    port_ = std::move(successor);
    start_port();
  }

  uint32_t get_exported_version() const {
    io::state::Device state;
    state.ParseFromString(port_->export_device().state);
    return state.version();
  }
};

TEST_F(VhostConformanceTest, PollsRingsWithoutKickDescriptorsAlsoAfterAHandover) {
  select_polling();
  for (int round = 0; round < 2; ++round) {
    ASSERT_EQ(send_batch(*port_, {frame_}), 0);
    ASSERT_TRUE(port_->enable_notifications());
    readable_count_ = state_change_count_ = 0;
    guest_.transmit_frame(frame_);
    guest_.post_buffers(1);
    EXPECT_TRUE(
        wait_until(poller_, [&] { return readable_count_ > 0 && state_change_count_ > 0; }));
    EXPECT_THAT(receive_batch(*port_), ElementsAre(frame_));
    EXPECT_EQ(send_batch(*port_, {frame_}), 1);
    EXPECT_THAT(guest_.take_received_frames(), ElementsAre(frame_));
    hand_over_port();
  }
}

TEST_F(VhostConformanceTest, StateThatAnEarlierReleaseWouldMisreadHasANewVersion) {
  EXPECT_EQ(get_exported_version(), 1);
  select_polling();
  EXPECT_EQ(get_exported_version(), 2);
}

TEST_F(VhostConformanceTest, TransmitsFromTheBaseIndexAndContinuesTheUsedRingFromMemory) {
  for (uint8_t index = 0; index < 4; ++index) {
    guest_.transmit_frame(make_frame(60, index));
  }
  set_base_index(kTransmitQueue, 3);
  EXPECT_THAT(receive_batch(*port_), ElementsAre(make_frame(60, 3)));
  const TestGuest::Queue& queue = guest_.get_queue(kTransmitQueue);
  EXPECT_EQ(queue.used_header.index, 1);
  EXPECT_EQ(queue.used[0].head, queue.available[3]);

  hand_over_port();
  expect_forwarding();
  EXPECT_EQ(queue.used_header.index, 2);
  guest_.send_request(Request::kGetRingBase, get_object_bytes(vhost::RingState{kTransmitQueue}));
  EXPECT_EQ(std::bit_cast<vhost::RingState>(guest_.receive_reply()).value, 5);
}

TEST_F(VhostConformanceTest, ReceivesFromTheBaseIndex) {
  guest_.post_buffers(3);
  set_base_index(kReceiveQueue, 2);
  EXPECT_EQ(send_batch(*port_, {frame_, frame_}), 1);
  const TestGuest::Queue& queue = guest_.get_queue(kReceiveQueue);
  EXPECT_EQ(queue.used[0].head, queue.available[2]);
  EXPECT_THAT(guest_.take_received_frames(), ElementsAre(frame_));
}

TEST_F(VhostConformanceTest, StaleBaseIndexRepeatsNoFrame) {
  expect_forwarding();
  expect_forwarding();
  set_base_index(kTransmitQueue, 1);
  expect_forwarding();
}

TEST_F(VhostConformanceTest, BaseIndexZeroOfAReconnectingFrontEndSkipsNoFrame) {
  TestGuest::Queue& queue = guest_.get_queue(kTransmitQueue);
  queue.available_header.index = queue.used_header.index = queue.available_event = UINT16_MAX;
  guest_.transmit_frame(frame_);
  set_base_index(kTransmitQueue, 0);
  EXPECT_THAT(receive_batch(*port_), ElementsAre(frame_));
}

TEST_F(VhostConformanceTest, FailedRequestGetsANonzeroStatus) {
  const vhost::RingAddresses outside_memory = {kTransmitQueue, 0, 16, 16, 16, 0};
  const uint64_t unknown_features = UINT64_MAX;
  for (const auto& [request, payload] : {
           std::pair(Request::kSetFeatures, get_object_bytes(unknown_features)),
           {Request::kSetRingAddresses, get_object_bytes(outside_memory)},
           {Request{1000}, get_object_bytes(unknown_features)},
       }) {
    EXPECT_EQ(request_status(Request::kSetRingEnable, get_object_bytes(vhost::RingState{0, 1})), 0);
    EXPECT_NE(request_status(request, payload), 0);
    guest_.attach_device(socket_path_);
  }
}

TEST_F(VhostConformanceTest, ChainsMayBeAsLongAsTheQueue) {
  const Buffer frame = make_frame(500);
  guest_.transmit_frame(frame, std::vector<uint32_t>(TestGuest::kQueueSize - 1, 2));
  EXPECT_THAT(receive_batch(*port_), ElementsAre(frame));

  guest_.post_buffers(2, std::vector<uint32_t>(TestGuest::kQueueSize, 2), /*is_indirect=*/true);
  // The worker serves its other ports between two such frames.
  EXPECT_EQ(send_batch(*port_, {frame, frame}), 1);
  state_change_count_ = 0;
  EXPECT_TRUE(wait_until(poller_, [&] { return state_change_count_ > 0; }));
  EXPECT_EQ(send_batch(*port_, {frame}), 1);
  EXPECT_THAT(guest_.take_received_frames(), ElementsAre(frame, frame));
}

TEST(VhostLongChainTest, CopiesAChainOfTheLargestQueueOverManyBatches) {
  constexpr uint32_t kSize = vhost::kMaxQueueSize;
  struct Memory {
    std::array<vhost::Descriptor, kSize> descriptors;
    vhost::RingHeader available_header;
    std::array<uint16_t, kSize> available;
    vhost::RingHeader used_header;
    std::array<vhost::UsedElement, kSize + 1> used;
    std::array<uint8_t, kSize> bytes;
  };
  common::FileDescriptor file = create_memory_file(sizeof(Memory));
  const io::Mapping mapping = io::map_shared_file(file.get(), sizeof(Memory));
  auto& shared = *reinterpret_cast<Memory*>(mapping.get());
  const Buffer frame = make_frame(kSize - vhost::kNetHeaderSize);
  std::ranges::copy(frame, shared.bytes.begin() + vhost::kNetHeaderSize);
  for (uint32_t index = 0; index < kSize; ++index) {
    shared.descriptors[index] = {offsetof(Memory, bytes) + index, 1, vhost::kDescriptorNext,
                                 static_cast<uint16_t>(index + 1)};
  }
  shared.descriptors.back().flags = 0;
  shared.available_header.index = 1;
  vhost::GuestMemory memory;
  memory.add_region({0, sizeof(Memory), 0, 0}, std::move(file));
  vhost::QueueCounters counters;
  vhost::TransmitBatch transmit_batch;
  vhost::TransmitQueue queue(memory,
                             {.size = kSize,
                              .available_address = offsetof(Memory, available_header),
                              .used_address = offsetof(Memory, used_header)},
                             vhost::kFeatureVersion1, counters, datapath::kMaxGuestFrameSize,
                             transmit_batch);

  std::array<wire::Bytes, 1> frames;
  for (int batch = 1; batch < 64; ++batch) {
    ASSERT_EQ(queue.read_frames(frames), 0);
    ASSERT_EQ(queue.count_pending(), 1);
    transmit_batch.clear();
  }
  ASSERT_EQ(queue.read_frames(frames), 1);
  EXPECT_EQ(to_buffer(frames[0]), frame);
}

}  // namespace
}  // namespace overlay::testing
