#include "datapath/adopted/punt_tracker.h"

#include <gtest/gtest.h>

namespace overlay::datapath {
namespace {

constexpr VmKey kDestination = {100, 0x020000000001};
constexpr wire::MacAddress kSource = 0x020000000002;
constexpr uint8_t kFollowerTtl = kFirstPuntTtl + kFollowerTtlOffset;

class EmptySourceMap final : public ClassifierMap<EndpointKey, ReceiveSource> {
  std::map<EndpointKey, ReceiveSource> list_entries() const override { return {}; }
  std::optional<ReceiveSource> find_entry(const EndpointKey&) const override { return {}; }
  bool set_entry(const EndpointKey&, const ReceiveSource&) override { return false; }
  void remove_entry(const EndpointKey&) override {}
};

/// The test takes the classifier's part, by writing `group_`.
class PuntTrackerTest : public testing::Test, Clock, Uplink, EngineObserver {
 protected:
  /// Lets the worker deliver `batch_count` batches, while `arrival_count` punts arrive in each.
  void deliver_batches(int batch_count, uint32_t arrival_count, uint8_t protocol,
                       uint8_t ttl = kFollowerTtl) {
    std::array<uint8_t, 64> payload = {};
    uint8_t* frame =
        &payload[wire::kVxlanCodec.encode_header(kDestination.vni, {}, payload.data())];
    wire::write_ipv4_header(
        wire::write_ethernet_header(frame, kDestination.mac, kSource, wire::kEtherTypeIpv4),
        {.protocol = protocol});
    const std::vector packets(kBatchSize, InboundPacket{payload, 1, 1, wire::kVxlan, 0, ttl});
    for (int batch = 0; batch < batch_count; ++batch) {
      group_.punted_counts[0] += arrival_count;
      context_.now += batch_duration_;
      tracker_.begin_batch(packets);
      tracker_.finish_batch();
    }
  }

  protocol::Duration batch_duration_ = std::chrono::milliseconds(5);
  double queue_usage_ = 0;
  bool is_backlog_read_ = false;
  Context context_{{.codecs = wire::make_codec_table(&wire::kVxlanCodec, nullptr)}, *this};
  LocalPorts ports_{context_, *this, *this};
  LocalPort& port_ = ports_.get_or_create(kDestination);
  ReceiveMaps maps_{std::make_shared<ReceiveTables>(), std::make_unique<EmptySourceMap>(), nullptr,
                    nullptr};
  FlowGroup& group_ = maps_.add_port(kDestination)->groups[select_flow_group(kSource)];
  PuntTracker tracker_{context_, ports_, *this, maps_, [] { return false; }};

 private:
  protocol::Time now() override { return protocol::Time(std::chrono::seconds(100)); }
  size_t receive(std::span<InboundPacket>) override { return 0; }
  void release() override {}
  size_t send(std::span<const OutboundPacket>) override { return 0; }
  std::span<const UplinkError> receive_errors() override { return {}; }
  uint64_t mark_backlog() override { return 0; }
  bool is_backlog_read(uint64_t) const override { return is_backlog_read_; }
  double get_receive_queue_usage() const override { return queue_usage_; }
  void on_too_big(VmKey, wire::Bytes, uint32_t, uint32_t) override {}
  void on_suspected_too_big(VmKey, wire::Bytes, uint32_t, uint32_t) override {}
  void on_move_progress() override {}
  void wake_worker(uint32_t) override {}
  void on_redirect(uint32_t, const InboundPacket&) override {}
};

TEST_F(PuntTrackerTest, StandingTcpBacklogIsDroppedUntilItIsDelivered) {
  group_.punted_counts[0] = 10 * kBatchSize;
  deliver_batches(30, kBatchSize, wire::kProtocolTcp);
  EXPECT_EQ(group_.overload, Overload::kTcp);
  deliver_batches(9, 0, wire::kProtocolTcp);
  EXPECT_EQ(group_.overload, Overload::kTcp);
  deliver_batches(1, 0, wire::kProtocolTcp);
  EXPECT_EQ(group_.overload, Overload::kNone);
}

TEST_F(PuntTrackerTest, CountOfDroppedPacketsDoesNotProlongTheOverload) {
  group_.punted_counts[0] = 10 * kBatchSize;
  deliver_batches(30, kBatchSize, wire::kProtocolTcp);
  is_backlog_read_ = true;
  tracker_.run_timers();
  EXPECT_EQ(group_.overload, Overload::kNone);
}

TEST_F(PuntTrackerTest, BriefTcpBacklogIsNoOverload) {
  group_.punted_counts[0] = 10 * kBatchSize;
  batch_duration_ = std::chrono::microseconds(200);
  deliver_batches(400, kBatchSize, wire::kProtocolTcp);
  EXPECT_EQ(group_.overload, Overload::kNone);
}

TEST_F(PuntTrackerTest, ShrinkingBacklogIsNoOverload) {
  group_.punted_counts[0] = 1000 * kBatchSize;
  deliver_batches(200, kBatchSize * 3 / 4, wire::kProtocolTcp);
  EXPECT_EQ(group_.overload, Overload::kNone);
}

TEST_F(PuntTrackerTest, FlowThatCannotTakeTheFastPathIsNoOverload) {
  group_.punted_counts[0] = 10 * kBatchSize;
  deliver_batches(200, kBatchSize, wire::kProtocolTcp, kFirstPuntTtl);
  EXPECT_EQ(group_.overload, Overload::kNone);
}

TEST_F(PuntTrackerTest, UdpIsDroppedOnlyOnceTheReceiveQueueIsFull) {
  group_.punted_counts[0] = 10 * kBatchSize;
  queue_usage_ = 0.9;
  deliver_batches(200, kBatchSize, wire::kProtocolUdp);
  EXPECT_EQ(group_.overload, Overload::kNone);
  queue_usage_ = 0.95;
  deliver_batches(8, kBatchSize, wire::kProtocolUdp);
  EXPECT_EQ(group_.overload, Overload::kAll);
}

TEST_F(PuntTrackerTest, QueuedFrameKeepsItsGroupBlockedAcrossAPeriod) {
  // The port has no device, so this frame joins its queue.
  const std::array<uint8_t, 60> frame = {};
  ports_.deliver(port_, frame);
  ports_.flush();
  deliver_batches(1, kBatchSize, wire::kProtocolUdp);
  EXPECT_EQ(group_.punted_counts, (std::array{1U, 0U}));

  maps_.tables->period = maps_.requested_drain = 1;
  is_backlog_read_ = true;
  EXPECT_FALSE(tracker_.run_timers());
  EXPECT_TRUE(tracker_.run_timers());
  EXPECT_EQ(group_.punted_counts, (std::array{0U, 1U}));

  ports_.take_queued_frames(port_);
  tracker_.run_timers();
  EXPECT_EQ(group_.punted_counts, (std::array{0U, 0U}));
}

TEST_F(PuntTrackerTest, VmThatIsAddedAgainGetsNoFrameOfTheRemovedOne) {
  const std::array<uint8_t, 60> frame = {};
  ports_.deliver(port_, frame);
  ports_.flush();
  deliver_batches(1, kBatchSize, wire::kProtocolUdp);

  ports_.release(port_);
  tracker_.run_timers();
  EXPECT_EQ(group_.punted_counts, (std::array{0U, 0U}));
  EXPECT_TRUE(ports_.get_or_create(kDestination).queue->empty());
}

}  // namespace
}  // namespace overlay::datapath
