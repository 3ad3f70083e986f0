// Checksum and segmentation offload of a vhost-user port, in both directions.
#include "io/state.pb.h"
#include "tests/io/tcp_packet.h"
#include "tests/io/vhost_port_fixture.h"

namespace overlay::testing {
namespace {

using ::testing::SizeIs;

constexpr uint64_t kOffloadFeatures =
    TestGuest::kModernFeatures | vhost::kTransmitOffloadFeatures | vhost::kReceiveOffloadFeatures;

void append_frames(std::vector<Buffer>& frames, const std::vector<Buffer>& further_frames) {
  frames.insert(frames.end(), further_frames.begin(), further_frames.end());
}

std::vector<Buffer> get_segments(const TcpPacket& packet) {
  return segment_packet(packet.header, packet.frame);
}

/// The parameter selects IPv4.
class VhostOffloadTest : public VhostPortTest, public ::testing::WithParamInterface<bool> {
 protected:
  explicit VhostOffloadTest(uint64_t features = kOffloadFeatures) : VhostPortTest(features) {}

  void transmit_packet(const TcpPacket& packet, const std::vector<uint32_t>& split_sizes = {}) {
    guest_.transmit_frame(packet.frame, split_sizes, !split_sizes.empty(), packet.header);
  }

  std::vector<Buffer> receive_all_frames() {
    std::vector<Buffer> frames;
    while (!port_->enable_notifications()) {
      append_frames(frames, receive_batch(*port_));
    }
    return frames;
  }

  /// Segments what the guest has received, as its own stack would to forward it.
  std::vector<Buffer> take_segments(size_t expected_packet_count) {
    const std::vector<TestGuest::Packet> packets = guest_.take_received_packets();
    EXPECT_EQ(packets.size(), expected_packet_count);
    std::vector<Buffer> frames;
    for (const auto& [header, bytes] : packets) {
      append_frames(frames,
                    header.flags == 0 ? std::vector<Buffer>{bytes} : segment_packet(header, bytes));
    }
    return frames;
  }

  const TcpPacket packet_{GetParam(), 60000, 1400};
  /// Its segments fill more than two batches.
  const TcpPacket long_packet_{GetParam(), 60000, 400};
};

TEST_P(VhostOffloadTest, SegmentsAPacketInAnyLayout) {
  const std::vector<uint32_t> many_sizes(250, 201);
  for (const std::vector<uint32_t>& sizes :
       {{}, {12}, {3, 0, 20, 50, 1}, {98, 32768}, many_sizes}) {
    guest_.transmit_frame(frame_);
    transmit_packet(packet_, sizes);
    guest_.transmit_frame(frame_);
    std::vector<Buffer> expected = {frame_};
    append_frames(expected, get_segments(packet_));
    expected.push_back(frame_);
    EXPECT_EQ(receive_all_frames(), expected) << sizes.size() + 1 << " descriptors";
  }
}

TEST_P(VhostOffloadTest, SegmentsThatFillTheArenaContinueInTheNextBatch) {
  const TcpPacket packet(GetParam(), 63000, 9000);
  std::vector<Buffer> expected;
  for (int count = 0; count < 9; ++count) {
    transmit_packet(packet);
    append_frames(expected, get_segments(packet));
  }
  EXPECT_EQ(receive_all_frames(), expected);
}

TEST_P(VhostOffloadTest, CompletesAChecksumWithoutWritingToTheGuestsBuffer) {
  TcpPacket packet(GetParam(), 333, 0);
  packet.header.segmentation_type = offload::kSegmentationNone;
  transmit_packet(packet);
  const std::vector<Buffer> frames = receive_all_frames();
  ASSERT_THAT(frames, SizeIs(1));
  const wire::Bytes tcp = wire::Bytes(frames[0]).subspan(packet.header.checksum_start);
  EXPECT_EQ(packet.sum_pseudo_header(tcp.size()).add_bytes(tcp).finish(), 0);
  const uint8_t* buffer = guest_.get_memory(TestGuest::kFirstBufferAddress + vhost::kNetHeaderSize);
  EXPECT_EQ(to_buffer({buffer, packet.frame.size()}), packet.frame);
}

TEST_P(VhostOffloadTest, DropsAndCountsAPacketWithAnInvalidHeader) {
  using Change = void (*)(offload::OffloadHeader&);
  const std::vector<Change> changes = {
      [](auto& header) { header.segment_size = 0; },
      [](auto& header) { header.flags = 0; },
      [](auto& header) { header.checksum_start = 0; },
      [](auto& header) { header.checksum_start = 59000; },
      [](auto& header) { header.segmentation_type = 3; },
      [](auto& header) { header = {.flags = 1, .checksum_start = 65535}; },
      [](auto& header) { header = {.flags = 1, .checksum_offset = 65535}; }};
  for (const Change change : changes) {
    TcpPacket packet = packet_;
    change(packet.header);
    transmit_packet(packet);
  }
  guest_.transmit_frame(frame_);
  EXPECT_THAT(receive_all_frames(), ElementsAre(frame_));
  EXPECT_EQ(get_counter(*port_, "drop_invalid_buffer"), changes.size());
}

TEST_P(VhostOffloadTest, ReturnsABufferOnlyAfterItsLastSegment) {
  const TestGuest::Queue& queue = guest_.get_queue(kTransmitQueue);
  transmit_packet(long_packet_);
  EXPECT_THAT(receive_batch(*port_), SizeIs(datapath::kBatchSize));
  EXPECT_EQ(queue.used_header.index, 0);
  receive_all_frames();
  EXPECT_EQ(queue.used_header.index, 1);
  EXPECT_EQ(queue.used[0].written_size, 0);
}

TEST_P(VhostOffloadTest, HandoverAndReconnectionContinueWithinAPacket) {
  transmit_packet(long_packet_);
  transmit_packet(packet_);
  std::vector<Buffer> frames = receive_batch(*port_);
  hand_over_port();
  append_frames(frames, receive_batch(*port_));
  // The destination of a live migration also has only the guest's memory.
  restart_port();
  append_frames(frames, receive_all_frames());
  std::vector<Buffer> expected = get_segments(long_packet_);
  append_frames(expected, get_segments(packet_));
  EXPECT_EQ(frames, expected);
}

TEST_P(VhostOffloadTest, CrashLosesOneBatchOfSegmentsAndRepeatsNone) {
  for (size_t batch_count = 0; batch_count < 4; ++batch_count) {
    transmit_packet(long_packet_);
    transmit_packet(long_packet_);
    std::vector<Buffer> expected = get_segments(long_packet_);
    append_frames(expected, get_segments(long_packet_));
    for (size_t index = 0; index < batch_count; ++index) {
      receive_batch(*port_);
    }
    std::array<wire::Bytes, datapath::kBatchSize> lost_frames;
    ASSERT_EQ(port_->receive(lost_frames), lost_frames.size());
    restart_port();
    expected.erase(expected.begin(), expected.begin() + static_cast<ptrdiff_t>((batch_count + 1) *
                                                                               lost_frames.size()));
    EXPECT_EQ(receive_all_frames(), expected) << "crash in batch " << batch_count;
  }
}

TEST_P(VhostOffloadTest, GuestCannotChangeASegmentThatHasBeenRead) {
  transmit_packet(packet_);
  std::array<wire::Bytes, datapath::kBatchSize> frames;
  const size_t count = port_->receive(frames);
  std::memset(guest_.get_memory(TestGuest::kFirstBufferAddress), 0xEE, packet_.frame.size());
  std::vector<Buffer> copies;
  std::ranges::transform(std::span(frames).first(count), std::back_inserter(copies), to_buffer);
  EXPECT_EQ(copies, get_segments(packet_));
}

TEST_P(VhostOffloadTest, DropsTheRestOfAPacketThatTheGuestShortensBetweenBatches) {
  transmit_packet(long_packet_);
  receive_batch(*port_);
  guest_.get_queue(kTransmitQueue).descriptors[0].size = 1000;
  guest_.transmit_frame(frame_);
  EXPECT_THAT(receive_all_frames(), ElementsAre(frame_));
  EXPECT_EQ(get_counter(*port_, "drop_invalid_buffer"), 1);
}

TEST_P(VhostOffloadTest, ServesTheOffloadsOfAGuestWhoseFeaturesQemuHasLost) {
  guest_.post_buffers(1);
  guest_.forget_features();
  restart_port();
  transmit_packet(packet_);
  EXPECT_EQ(receive_all_frames(), get_segments(packet_));
}

TEST_P(VhostOffloadTest, CoalescesSegmentsIntoMergeableBuffers) {
  std::vector<Buffer> frames = {frame_};
  append_frames(frames, get_segments(packet_));
  frames.push_back(frame_);
  guest_.post_buffers(64, {1536});
  ASSERT_EQ(send_batch(*port_, frames), frames.size());
  EXPECT_EQ(take_segments(3), frames);
}

TEST_P(VhostOffloadTest, CoalescesAsMuchAsTheAvailableBuffersTake) {
  const std::vector<Buffer> frames = get_segments(packet_);
  guest_.post_buffers(4, {4096});
  ASSERT_EQ(send_batch(*port_, frames), 11);
  EXPECT_EQ(take_segments(1), std::vector(frames.begin(), frames.begin() + 11));
  guest_.post_buffers(1, {1536});
  ASSERT_EQ(send_batch(*port_, frames), 1);
  EXPECT_THAT(take_segments(1), ElementsAre(frames[0]));
}

TEST_P(VhostOffloadTest, LeavesASegmentWithAWrongChecksumToTheGuest) {
  std::vector<Buffer> frames = get_segments(packet_);
  frames[20].back() ^= 1;
  guest_.post_buffers(64, {4096});
  ASSERT_EQ(send_batch(*port_, frames), frames.size());
  EXPECT_EQ(take_segments(3), frames);
}

TEST_P(VhostOffloadTest, LogsEveryPageOfACoalescedPacket) {
  constexpr size_t kLogSize = TestGuest::kMemorySize / vhost::kLogPageSize / 8;
  const common::FileDescriptor file = create_memory_file(kLogSize);
  const io::Mapping log = io::map_shared_file(file.get(), kLogSize);
  guest_.send_request(Request::kSetLogBase, get_object_bytes(vhost::LogDescription{kLogSize, 0}),
                      {file.get()});
  guest_.receive_reply();
  guest_.send_request(Request::kSetFeatures,
                      get_object_bytes(kOffloadFeatures | vhost::kFeatureLogAll));
  guest_.send_ring_addresses(kTransmitQueue, vhost::kRingFlagLog);
  guest_.synchronize_backend();
  transmit_packet(long_packet_);
  guest_.set_next_buffer_address(80 * vhost::kLogPageSize);
  guest_.post_buffers(32, {4095});
  std::memset(log.get(), 0, kLogSize);

  send_batch(*port_, get_segments(packet_));
  EXPECT_EQ(wire::Bytes(log.get(), kLogSize)[10], 0xFF);
  EXPECT_EQ(wire::Bytes(log.get(), kLogSize)[11], 0x7F);
  // The record of a partly read packet must migrate too. The transmit queue's used ring is page 5.
  receive_batch(*port_);
  EXPECT_EQ(log.get()[0], 1 << 5);
}

TEST_P(VhostOffloadTest, CoalescesOnlyTheIpVersionThatTheGuestHasNegotiated) {
  const uint64_t feature = GetParam() ? vhost::kFeatureGuestTso4 : vhost::kFeatureGuestTso6;
  guest_.send_request(Request::kSetFeatures, get_object_bytes(kOffloadFeatures & ~feature));
  guest_.synchronize_backend();
  const std::vector<Buffer> frames = get_segments(packet_);
  guest_.post_buffers(64, {4096});
  ASSERT_EQ(send_batch(*port_, frames), frames.size());
  EXPECT_EQ(guest_.take_received_frames(), frames);
}

class VhostLargeBufferTest : public VhostOffloadTest {
 protected:
  VhostLargeBufferTest() : VhostOffloadTest(kOffloadFeatures & ~vhost::kFeatureMergeableBuffers) {}
};

TEST_P(VhostLargeBufferTest, CoalescesSegmentsIntoOneChain) {
  const std::vector<Buffer> frames = get_segments(packet_);
  guest_.post_buffers(2, std::vector<uint32_t>(18, 4096), /*is_indirect=*/true);
  ASSERT_EQ(send_batch(*port_, frames), frames.size());
  EXPECT_EQ(take_segments(1), frames);
}

const auto kGetIpVersionName = [](const auto& info) { return info.param ? "Ipv4" : "Ipv6"; };
INSTANTIATE_TEST_SUITE_P(IpVersions, VhostOffloadTest, ::testing::Bool(), kGetIpVersionName);
INSTANTIATE_TEST_SUITE_P(IpVersions, VhostLargeBufferTest, ::testing::Bool(), kGetIpVersionName);

uint32_t get_state_version(const io::Port& port) {
  io::state::Device state;
  state.ParseFromString(port.export_device().state);
  return state.version();
}

TEST_F(VhostPortTest, OffersOffloadsOnlyToLaterConnections) {
  constexpr uint64_t kFeaturesOfPreviousRelease = 0x9'5C20'8000;
  const auto query_features = [&] {
    guest_.send_request(Request::kGetFeatures);
    return guest_.receive_reply();
  };
  EXPECT_EQ(query_features(), kFeaturesOfPreviousRelease);
  static_cast<vhost::VhostUserPort&>(*port_).offer_offloads();
  EXPECT_EQ(query_features(), kFeaturesOfPreviousRelease);
  guest_.close_connection();
  guest_.attach_device(socket_path_);
  EXPECT_EQ(query_features() & kOffloadFeatures, kOffloadFeatures);
  hand_over_port();
  EXPECT_EQ(query_features() & kOffloadFeatures, kOffloadFeatures);
}

TEST_F(VhostPortTest, PreviousReleaseRefusesOnlyASessionThatHasAcceptedTheOffer) {
  offers_offloads_ = true;
  restart_port();
  EXPECT_EQ(get_state_version(*port_), 1);
  guest_.send_request(Request::kSetProtocolFeatures,
                      get_object_bytes(vhost::kProtocolFeatureMultiqueue));
  guest_.synchronize_backend();
  EXPECT_EQ(get_state_version(*port_), 3);
}

}  // namespace
}  // namespace overlay::testing
