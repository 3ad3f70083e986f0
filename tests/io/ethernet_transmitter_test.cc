#include <gtest/gtest.h>

#include "io/ethernet/transmitter.h"

namespace overlay::io::ethernet {
namespace {

using namespace std::chrono_literals;

/// Accepts `free_count` frames.
class CountingLink final : public Link {
 public:
  void start(Poller& /*poller*/, DeviceCallbacks /*callbacks*/) override {}
  void stop() override {}
  bool enable_notifications() override { return true; }
  void disable_notifications() override {}
  void append_counters(std::vector<DeviceCounter>& /*counters*/) const override {}
  size_t receive(std::span<wire::Bytes> /*frames*/) override { return 0; }
  void release() override {}
  uint64_t mark_backlog() override { return 0; }
  bool is_backlog_read(uint64_t /*token*/) const override { return true; }
  size_t reserve_frames(std::span<const uint32_t> frame_sizes, uint8_t** buffers) override {
    const size_t count = std::min(frame_sizes.size(), free_count);
    std::fill_n(buffers, count, buffer_.data());
    free_count -= count;
    return count;
  }
  void commit_frames() override {}
  bool request_space_notification() override { return true; }

  size_t free_count = 0;

 private:
  std::array<uint8_t, kMaxLinkFrameSize> buffer_ = {};
};

class EthernetTransmitter : public ::testing::Test {
 protected:
  void send_packets(size_t count) {
    EXPECT_EQ(transmitter_.send_packets(std::vector<datapath::OutboundPacket>(count)), 0);
  }
  void free_buffers_after(protocol::Duration delay, size_t count) {
    current_time += delay;
    link_.free_count += count;
    transmitter_.run_timers();
  }

  static inline protocol::Time current_time;
  CountingLink link_;
  Transmitter transmitter_{{.next_hop_mac = 2}, {}, 0, link_, [] { return current_time; }};
};

TEST_F(EthernetTransmitter, ASlowLinkKeepsItsBackpressureWhenAPacketExpires) {
  send_packets(100);
  free_buffers_after(768ms, 10);
  send_packets(100);
  free_buffers_after(300ms, 0);
  EXPECT_TRUE(transmitter_.is_congested());
}

TEST_F(EthernetTransmitter, OnlyUnleasedPacketsSurviveALinkThatStopsForSeconds) {
  std::vector<datapath::OutboundPacket> packets(5);
  packets[1].is_unleased = packets[3].is_unleased = true;
  transmitter_.send_packets(packets);
  free_buffers_after(1100ms, 0);
  EXPECT_FALSE(transmitter_.is_congested());
  EXPECT_TRUE(transmitter_.is_stalled());
  free_buffers_after(4s, 10);
  EXPECT_EQ(link_.free_count, 8);
  EXPECT_FALSE(transmitter_.has_queued_frames());

  link_.free_count = 0;
  transmitter_.send_packets(packets);
  free_buffers_after(6100ms, 10);
  EXPECT_EQ(link_.free_count, 10);
}

TEST_F(EthernetTransmitter, OnlyUnleasedPacketsSurviveAnArpReplyThatTakesSeconds) {
  constexpr wire::Ipv4Address kPeer = 9;
  Transmitter transmitter({}, {.mac = 2, .address = 1}, 0, link_, [] { return current_time; });
  std::vector<datapath::OutboundPacket> packets(5);
  for (datapath::OutboundPacket& packet : packets) {
    packet.destination = kPeer;
  }
  packets[1].is_unleased = packets[3].is_unleased = true;
  link_.free_count = 10;
  transmitter.send_packets(packets);
  current_time += 5s;
  transmitter.run_timers();
  link_.free_count = 10;
  transmitter.learn_neighbor({kArpReply, 4, kPeer, 2, 1});
  EXPECT_EQ(link_.free_count, 8);
  EXPECT_FALSE(transmitter.has_queued_frames());
}

TEST_F(EthernetTransmitter, ASlowLinkIsSaturatedUntilItsRingCanBeEmpty) {
  send_packets(10);
  EXPECT_TRUE(transmitter_.is_saturated());
  free_buffers_after(4ms, 10);
  free_buffers_after(1s, 0);
  EXPECT_TRUE(transmitter_.is_saturated());
  free_buffers_after(1s, 0);
  EXPECT_FALSE(transmitter_.is_saturated());
}

TEST_F(EthernetTransmitter, AFastLinkIsSaturatedForLessThan10Ms) {
  send_packets(1000);
  free_buffers_after(1ms, 1000);
  free_buffers_after(9ms, 0);
  EXPECT_FALSE(transmitter_.is_saturated());
}

TEST_F(EthernetTransmitter, ALongQueueIsAStall) {
  send_packets(datapath::kBatchSize);
  EXPECT_FALSE(transmitter_.is_stalled());
  send_packets(1000);
  EXPECT_TRUE(transmitter_.is_stalled());
  free_buffers_after(1ms, 1000);
  EXPECT_FALSE(transmitter_.is_stalled());
}

TEST_F(EthernetTransmitter, AShortQueueStallsBeforeItDelaysPortsFor10Ms) {
  send_packets(10);
  free_buffers_after(4ms, 1);
  EXPECT_FALSE(transmitter_.is_stalled());
  free_buffers_after(4ms, 1);
  EXPECT_TRUE(transmitter_.is_stalled());
  EXPECT_TRUE(transmitter_.is_congested());
  free_buffers_after(1ms, 8);
  EXPECT_FALSE(transmitter_.is_stalled());
}

TEST_F(EthernetTransmitter, ADeadLinkIsStalledWhileAPacketTestsIt) {
  send_packets(1);
  free_buffers_after(1100ms, 0);
  EXPECT_FALSE(transmitter_.is_stalled());
  send_packets(1);
  EXPECT_TRUE(transmitter_.is_stalled());
  EXPECT_FALSE(transmitter_.is_congested());
  free_buffers_after(1ms, 1);
  EXPECT_FALSE(transmitter_.is_stalled());
}

}  // namespace
}  // namespace overlay::io::ethernet
