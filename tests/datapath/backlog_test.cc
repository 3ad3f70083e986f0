// The release of held frames into a link that has little spare capacity.
#include <random>

#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

/// The parameter is the link's one-way delay.
class BacklogTest : public ::testing::TestWithParam<Duration> {
 protected:
  /// 200 Mbit/s of full-size packets, behind a drop-tail queue.
  static constexpr Duration kPacketTime = 60us;
  static constexpr int kQueuePacketCount = 256;
  static constexpr int kFlowCount = 64;
  static constexpr uint32_t kQuietVni = kVni + 1;

  struct Tenant {
    TestVm& sender;
    TestVm& receiver;
    int flow_count = kFlowCount;
    std::vector<Time> send_times = {};
    std::array<int64_t, kFlowCount> last_numbers = {};
    size_t received_count = 0;
    size_t reordered_count = 0;
    /// Of the frames that were sent after `measured_since`.
    Duration max_delay{};
  };

  BacklogTest() {
    fleet.get_link(1, 0).delays.fill(GetParam());
    link.filter = [this](const Datagram& /*datagram*/) {
      const Duration queue_delay = std::max(link_idle_at - fleet.now(), Duration{});
      if (queue_delay >= kQueuePacketCount * kPacketTime) {
        ++dropped_count;
        return false;
      }
      link_idle_at = fleet.now() + queue_delay + kPacketTime;
      link.delays.fill(queue_delay + GetParam());
      return true;
    };
  }

  Tenant add_tenant(uint32_t vni) {
    fleet.set_network(vni);
    return {fleet.add_vm(0, {}, vni), fleet.add_vm(1, {}, vni)};
  }

  void send_frame(Tenant& tenant) {
    tenant.send_times.push_back(fleet.now());
    Buffer number(4);
    wire::store_big_endian<uint32_t>(number.data(), tenant.send_times.size());
    fleet.send_frame(tenant.sender, PacketBuilder(100)
                                        .add_bytes(number)
                                        .add_udp(tenant.send_times.size() % tenant.flow_count)
                                        .add_ipv4({})
                                        .add_ethernet(tenant.receiver.mac, tenant.sender.mac)
                                        .build());
  }

  void receive_frames(Tenant& tenant) {
    for (const Buffer& frame : std::exchange(tenant.receiver.received_frames, {})) {
      const auto number = wire::load_big_endian<uint32_t>(&frame.at(42));
      ++tenant.received_count;
      tenant.reordered_count +=
          std::exchange(tenant.last_numbers[number % tenant.flow_count], number) >= number;
      if (const Time sent_at = tenant.send_times.at(number - 1); sent_at >= measured_since) {
        tenant.max_delay = std::max(tenant.max_delay, fleet.now() - sent_at);
      }
    }
  }

  /// The bulk tenant takes 6% of the link for each frame per millisecond.
  void send_streams(Duration duration, int bulk_frames_per_ms) {
    for (const Time end = fleet.now() + duration; fleet.now() < end;) {
      send_frame(quiet);
      for (int count = 0; count < bulk_frames_per_ms; ++count) {
        send_frame(bulk);
        fleet.advance(Duration(1ms) / bulk_frames_per_ms);
      }
      fleet.sent_datagrams.clear();
      receive_frames(quiet);
      receive_frames(bulk);
    }
  }

  void run_outage(Duration duration, int bulk_frames_per_ms) {
    send_streams(2s, bulk_frames_per_ms / 2);
    send_streams(1s, bulk_frames_per_ms);
    dropped_count = 0;
    link.blocked_formats = wire::kAllFormats;
    send_streams(duration, bulk_frames_per_ms);
    link.blocked_formats = 0;
  }

  void expect_all_delivered() {
    fleet.advance(3s);
    for (Tenant* tenant : {&quiet, &bulk}) {
      receive_frames(*tenant);
      EXPECT_EQ(tenant->received_count, tenant->send_times.size());
      EXPECT_EQ(tenant->reordered_count, 0);
    }
    EXPECT_EQ(dropped_count, 0);
  }

  TestFleet fleet{2, STAGE_LEGACY, datapath::EngineConfig().hold_capacity_bytes};
  TestLink& link = fleet.get_link(0, 1);
  Tenant bulk = add_tenant(kVni);
  Tenant quiet = add_tenant(kQuietVni);
  Time link_idle_at = fleet.now();
  Time measured_since = protocol::kNever;
  size_t dropped_count = 0;
};

TEST_P(BacklogTest, OverflowsNoQueueAfterAnOutage) {
  run_outage(1s, 6);
  send_streams(4s, 6);
  expect_all_delivered();
}

TEST_P(BacklogTest, DelaysAnotherNetworkOnlyByItsOwnFrames) {
  run_outage(1s, 8);
  measured_since = fleet.now() + 500ms;
  send_streams(1s, 8);
  EXPECT_GT(bulk.max_delay, 300ms);
  EXPECT_LT(quiet.max_delay, GetParam() + 20ms);
}

INSTANTIATE_TEST_SUITE_P(Delays, BacklogTest, ::testing::Values(100us, 2ms, 20ms));

class NearlyFullLink : public BacklogTest {};

TEST_P(NearlyFullLink, OverflowsNoQueueAfterAnOutage) {
  run_outage(500ms, 13);
  send_streams(5s, 13);
  expect_all_delivered();
}

TEST_P(NearlyFullLink, OneBulkFlowTakesNoTurnOfAnotherNetwork) {
  bulk.flow_count = 1;
  run_outage(1s, 13);
  measured_since = fleet.now() + 500ms;
  send_streams(1500ms, 13);
  EXPECT_GT(quiet.received_count + 20, quiet.send_times.size());
  EXPECT_LT(quiet.max_delay, GetParam() + 20ms);
}

INSTANTIATE_TEST_SUITE_P(Delays, NearlyFullLink, ::testing::Values(100us, 2ms));

/// The parameter is the seed. The link has no rate limit, and drops 8% of all packets.
class LossyBacklog : public ::testing::TestWithParam<int> {
 protected:
  LossyBacklog() {
    for (TestLink* link : {&fleet.get_link(0, 1), &fleet.get_link(1, 0)}) {
      link->delays.fill(12ms);
      link->filter = [this](const Datagram& /*datagram*/) { return generator() % 100 >= 8; };
    }
  }

  /// Sends 64,000 frames/s, each of which ends with its send time.
  void send_stream(Duration duration) {
    for (const Time end = fleet.now() + duration; fleet.now() < end;) {
      for (int count = 0; count < 16; ++count) {
        Buffer frame = sender.make_frame(receiver.mac, 200);
        wire::store_big_endian<uint64_t>(&frame[frame.size() - 8], (fleet.now() - start) / 1ns);
        fleet.send_frame(sender, frame);
      }
      fleet.advance(250us);
      fleet.sent_datagrams.clear();
      for (const Buffer& frame : std::exchange(receiver.received_frames, {})) {
        const Duration sent_after(wire::load_big_endian<uint64_t>(&frame[frame.size() - 8]));
        max_delay = std::max(max_delay, fleet.now() - start - sent_after);
      }
    }
  }

  void run_outage(Duration duration) {
    send_stream(500ms);
    fleet.get_link(0, 1).blocked_formats = wire::kAllFormats;
    send_stream(duration);
    fleet.get_link(0, 1).blocked_formats = 0;
    send_stream(500ms);
  }

  TestFleet fleet{2, STAGE_EXPANDED, datapath::EngineConfig().hold_capacity_bytes};
  TestVm& sender = fleet.add_vm(0);
  TestVm& receiver = fleet.add_vm(1);
  std::mt19937 generator{static_cast<uint32_t>(GetParam())};
  const Time start = fleet.now();
  Duration max_delay{};
};

TEST_P(LossyBacklog, ShrinksWhileTheGuestSends) {
  run_outage(300ms);
  EXPECT_GT(max_delay, 250ms);
  send_stream(3s);
  max_delay = {};
  send_stream(200ms);
  EXPECT_LT(max_delay, 100ms);
}

TEST_P(LossyBacklog, LeavesBeforeItExpiresAfterTheGuestStops) {
  run_outage(1800ms);
  EXPECT_GT(max_delay, 1700ms);
  fleet.advance(8s);
  EXPECT_EQ(fleet.get_counter(0, Counter::kDropHoldOverflow), 0);
  EXPECT_EQ(fleet.get_counter(0, Counter::kDropHoldTimeout), 0);
  EXPECT_EQ(fleet.get_counter(0, Counter::kTooBigSuspected), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LossyBacklog, ::testing::Range(0, 3));

class DistantBacklog : public LossyBacklog {};

TEST_P(DistantBacklog, ShrinksWhenAWindowTakesOverHalfASecond) {
  for (TestLink* link : {&fleet.get_link(0, 1), &fleet.get_link(1, 0)}) {
    link->delays.fill(190ms);
    link->filter = [](const Datagram& /*datagram*/) { return true; };
  }
  send_stream(5s);
  EXPECT_GT(max_delay, 500ms);
  max_delay = {};
  send_stream(200ms);
  EXPECT_LT(max_delay, 200ms);
}

INSTANTIATE_TEST_SUITE_P(Seeds, DistantBacklog, ::testing::Values(0));

}  // namespace
}  // namespace overlay::testing
