// Lanes that leave dead, slow and small paths, and fences across restarts.
#include <random>
#include <set>

#include "protocol/transport/path_id.h"
#include "protocol/transport/path_messages.h"
#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

using ::testing::Not;
using wire::kLaneCount;

/// UDP flows between one pair of addresses. A frame's source port is its flow.
class Paths : public PairTest<STAGE_SWITCHED> {
 protected:
  static constexpr int kFlowCount = 64;
  /// The last port is the spare one.
  static constexpr size_t kSpreadPortCount = kLaneCount - 1;

  /// Enough traffic for the lanes to spread over the source ports.
  void spread_lanes() {
    send_flows(200ms, 100us);
    fleet.advance(2s);
    sent_frames.clear();
    receiver.received_frames.clear();
  }

  Buffer make_flow_frame(uint16_t flow, size_t packet_size, const Ipv4Fields& fields = {}) {
    Buffer number(4);
    wire::store_big_endian<uint32_t>(number.data(), sent_frames.size());
    return PacketBuilder(packet_size - wire::kIpv4HeaderSize - wire::kUdpHeaderSize - number.size())
        .add_bytes(number)
        .add_udp(flow)
        .add_ipv4(fields)
        .add_ethernet(receiver.mac, sender.mac)
        .build();
  }

  void send_buffer(const Buffer& frame) {
    sent_frames.push_back(frame);
    fleet.send_frame(sender, frame);
  }

  void send_flows(Duration duration, Duration interval, size_t packet_size = 100) {
    for (const Time end = fleet.now() + duration; fleet.now() < end; fleet.advance(interval)) {
      send_buffer(make_flow_frame(sent_frames.size() % kFlowCount, packet_size));
    }
  }

  static bool is_on_bad_path(const Datagram& datagram) { return datagram.source_port % 4 == 0; }

  void expect_each_flow_delivered() {
    fleet.advance(3s);
    const auto get_flow = [](const Buffer& frame) {
      return wire::load_big_endian<uint16_t>(&frame.at(34));
    };
    std::vector<Buffer> received = receiver.received_frames;
    std::ranges::stable_sort(received, {}, get_flow);
    std::ranges::stable_sort(sent_frames, {}, get_flow);
    EXPECT_EQ(received.size(), sent_frames.size());
    EXPECT_TRUE(received == sent_frames);
  }

  std::set<uint16_t> list_used_ports(Time start) const {
    std::set<uint16_t> ports;
    for (const Datagram& datagram : find_datagrams(&Datagram::is_tenant_frame)) {
      if (datagram.sent_at >= start) {
        ports.insert(datagram.source_port);
      }
    }
    return ports;
  }

  std::vector<uint32_t> list_bad_ports(schema::BadPath::Cause cause) {
    const schema::PeerReport report = fleet.get_engine(0).summarize_peers().at(0);
    std::vector<uint32_t> ports;
    for (const schema::BadPath& path : report.bad_paths()) {
      EXPECT_EQ(path.cause(), cause);
      ports.push_back(path.source_port() - wire::kFirstLanePort);
    }
    return ports;
  }

  void kill_bad_paths() { forward_link.filter = std::not_fn(is_on_bad_path); }

  void delay_bad_paths(Duration delay) {
    for (size_t port = 0; port < kLaneCount; port += 4) {
      forward_link.extra_lane_delays[kGeneve][port] = delay;
    }
  }
};

TEST_F(Paths, TheFlowsOfOneAddressPairShareAPortWhileSparseAndUseAllButOneWhenBusy) {
  send_flows(3s, 2ms);
  EXPECT_THAT(list_used_ports({}), SizeIs(1));
  send_flows(1s, 500us);
  EXPECT_THAT(list_used_ports(fleet.now() - 100ms), SizeIs(kSpreadPortCount));
  expect_each_flow_delivered();
}

TEST_F(Paths, DeadPathsAreLeftWithin200MillisecondsAndLoseNoFrame) {
  spread_lanes();
  for (int phase = 0; phase < 5; ++phase) {
    send_flows(6s + phase * 9ms, 2ms);
    ASSERT_THAT(list_used_ports(fleet.now() - 500ms), SizeIs(kSpreadPortCount));
    ASSERT_THAT(list_bad_ports(schema::BadPath::CAUSE_DEAD), IsEmpty());
    kill_bad_paths();
    send_flows(10ms, 100us);
    send_flows(189ms, 1ms);
    EXPECT_EQ(receiver.received_frames.size(), sent_frames.size()) << "phase " << phase;
    send_flows(1s, 1ms);
    EXPECT_THAT(list_used_ports(fleet.now() - 1s), SizeIs(kSpreadPortCount - 4));
    EXPECT_THAT(list_bad_ports(schema::BadPath::CAUSE_DEAD), ElementsAre(0, 4, 8, 12));
    forward_link.filter = nullptr;
  }
  EXPECT_EQ(fleet.get_counter(0, Counter::kFallbacks), 0);
  expect_each_flow_delivered();
}

/// The receiver reads its uplink every 5 ms, and finds 600 frames of another host behind the
/// pair's.
class FloodedPaths : public Paths {
 protected:
  void send_flows_beside_flood(Duration duration, uint64_t overflow_count_per_read) {
    TestFleet::Host& host = fleet.get_host(1);
    for (const Time end = fleet.now() + duration; fleet.now() < end;) {
      host.is_paused = true;
      send_flows(4ms, 200us);
      fleet.advance(500us);
      for (int index = 0; index < 600; ++index) {
        fleet.send_frame(flooder, flooder.make_frame(victim.mac, 100, index));
      }
      fleet.advance(400us);
      host.overflow_count += overflow_count_per_read;
      host.is_paused = false;
      fleet.advance(100us);
    }
  }

  TestVm& flooder = fleet.add_vm(2);
  TestVm& victim = fleet.add_vm(1);
};

TEST_F(FloodedPaths, AFloodThatTheUplinkAbsorbsDoesNotKeepLanesOnDeadPaths) {
  spread_lanes();
  send_flows_beside_flood(100ms, 0);
  kill_bad_paths();
  send_flows_beside_flood(250ms, 0);
  EXPECT_EQ(receiver.received_frames.size(), sent_frames.size());
  expect_each_flow_delivered();
}

TEST_F(FloodedPaths, LossesAtAnOverflowingUplinkAreNotBlamedOnPaths) {
  spread_lanes();
  send_flows_beside_flood(100ms, 1);
  kill_bad_paths();
  send_flows_beside_flood(250ms, 1);
  EXPECT_EQ(fleet.get_counter(0, Counter::kFences), 0);
}

TEST_F(Paths, ALoneFrameOnADeadPathArrivesWithin250Milliseconds) {
  spread_lanes();
  kill_bad_paths();
  for (uint16_t flow = 0; flow < kFlowCount; ++flow) {
    send_buffer(make_flow_frame(flow, 100));
    fleet.advance(250ms);
    ASSERT_EQ(receiver.received_frames.size(), sent_frames.size()) << "flow " << flow;
    fleet.advance(4s);
  }
}

TEST_F(Paths, SlowPathsAreFencedAndTheirFramesArriveOnceAndInOrder) {
  spread_lanes();
  for (Duration delay : {150ms, 400ms, 2600ms}) {
    send_flows(100ms, 200us, 1400);
    delay_bad_paths(delay);
    send_flows(3s, 500us, 1400);
    delay_bad_paths({});
    send_flows(8s, 5ms);
  }
  EXPECT_GT(fleet.get_counter(1, Counter::kDropFenced), 0);
  EXPECT_THAT(fleet.get_host(0).too_big_events, IsEmpty());
  expect_each_flow_delivered();
}

class OneWorkingPort : public Paths, public ::testing::WithParamInterface<int> {};

TEST_P(OneWorkingPort, IsFoundBeforeThePollsSlowDown) {
  send_flows(1s, 2ms);
  forward_link.filter = [](const Datagram& datagram) {
    return datagram.format == kGeneve && datagram.source_port == wire::kFirstLanePort + GetParam();
  };
  const size_t earlier_frame_count = sent_frames.size();
  send_flows(400ms, 2ms);
  EXPECT_GT(receiver.received_frames.size(), earlier_frame_count);
  expect_each_flow_delivered();
}

INSTANTIATE_TEST_SUITE_P(EveryPort, OneWorkingPort, ::testing::Range<int>(0, kLaneCount));

TEST_F(Paths, AFenceOutlivesTheReceiverAndNeverExpires) {
  spread_lanes();
  delay_bad_paths(20s);
  send_flows(500ms, 1ms);
  fleet.restart_host(1);
  fleet.set_stage(1, STAGE_SWITCHED);
  send_flows(21s, 10ms);
  EXPECT_GT(fleet.get_counter(1, Counter::kDropFenced), 0);
  expect_each_flow_delivered();
}

TEST_F(Paths, ARestartedSenderResumesEachLaneOnItsPathWithoutAFence) {
  spread_lanes();
  kill_bad_paths();
  send_flows(1s, 1ms);
  for (size_t port = 1; port < kLaneCount; port += 2) {
    forward_link.extra_lane_delays[kGeneve][port] = 5ms;
  }
  send_flows(100ms, 100us);
  fleet.restart_host(0);
  fleet.set_stage(0, STAGE_SWITCHED);
  const Time restart_time = fleet.now();
  send_flows(60ms, 100us);
  EXPECT_THAT(find_messages(protocol::kMappingFenceRequest), IsEmpty());
  EXPECT_THAT(list_used_ports(restart_time), SizeIs(kSpreadPortCount - 4));
  expect_each_flow_delivered();
}

TEST_F(Paths, ASenderWithoutItsRecordFencesWhatItsPredecessorSent) {
  spread_lanes();
  kill_bad_paths();
  send_flows(1s, 1ms);
  forward_link.filter = nullptr;
  for (size_t port = 1; port < kLaneCount; port += 2) {
    forward_link.extra_lane_delays[kGeneve][port] = 50ms;
  }
  send_flows(10ms, 100us);
  fleet.reboot_host(0);
  fleet.set_stage(0, STAGE_SWITCHED);
  send_flows(300ms, 100us);
  EXPECT_THAT(find_messages(protocol::kMappingFenceReply), Not(IsEmpty()));
  expect_each_flow_delivered();
}

TEST_F(Paths, ASwitchAwayFromAPortThatIsSlowerThanThePacketLifetimeKeepsOrder) {
  fleet.set_stage(0, STAGE_EXPANDED);
  send_flows(100ms, 1ms);
  forward_link.delays[kVxlan] = 2600ms;
  send_flows(20ms, 1ms);
  fleet.set_stage(0, STAGE_SWITCHED);
  send_flows(4s, 1ms);
  expect_each_flow_delivered();
}

TEST_F(Paths, ALargeFrameTakesAFullSizePathWhereOneExists) {
  forward_link.filter = [](const Datagram& datagram) {
    return datagram.source_port % kLaneCount == 5 || datagram.payload.size() <= 1400;
  };
  send_flows(100ms, 100us);
  send_flows(400ms, 200us, 1486);
  EXPECT_THAT(list_used_ports(fleet.now() - 50ms), ElementsAre(wire::kFirstLanePort + 5));
  EXPECT_THAT(list_bad_ports(schema::BadPath::CAUSE_NARROW), SizeIs(kSpreadPortCount - 1));
  forward_link.filter = nullptr;
  send_flows(5s, 2ms, 1486);
  EXPECT_THAT(list_used_ports(fleet.now() - 500ms), SizeIs(kSpreadPortCount));
  EXPECT_THAT(sender.received_frames, IsEmpty());
  expect_each_flow_delivered();
}

TEST_F(Paths, LaterFragmentsFollowTheirFirstAlsoAfterAHandover) {
  spread_lanes();
  for (size_t port = 0; port < kLaneCount; ++port) {
    forward_link.extra_lane_delays[kGeneve][port] = port * 100us;
  }
  for (uint16_t flow = 0; flow < kFlowCount; ++flow) {
    send_buffer(make_flow_frame(flow, 100, {.fragment_field = wire::kMoreFragments}));
    fleet.hand_over(0);
    send_buffer(make_flow_frame(9999, 100, {.fragment_field = 10}));
    send_buffer(make_flow_frame(flow, 100));
    fleet.advance(10ms);
  }
  expect_all_delivered();
}

TEST_F(Paths, LaterFragmentsFollowTheirFirstAlsoAfterACrash) {
  for (uint16_t flow = 0; flow < 16; ++flow) {
    send_buffer(make_flow_frame(flow, 100, {.fragment_field = wire::kMoreFragments}));
    fleet.advance(100ms);
    fleet.restart_host(0);
    fleet.set_stage(0, STAGE_SWITCHED);
    fleet.get_engine(0).replay_crash_log();
    send_buffer(make_flow_frame(9999, 100, {.fragment_field = 10}));
    send_buffer(make_flow_frame(flow, 100));
    fleet.advance(100ms);
  }
  expect_all_delivered();
}

TEST_F(Paths, RandomLossIsTakenNeitherForAFilterNorForASmallMtu) {
  send_flows(100ms, 1ms, 1486);
  forward_link.filter = [random = std::mt19937(1)](const Datagram& datagram) mutable {
    // A queue that counts bytes has room for a small packet more often.
    return random() % 100 >= (datagram.payload.size() > 1000 ? 80 : 30);
  };
  send_flows(5s, 500us, 1486);
  EXPECT_EQ(fleet.get_counter(0, Counter::kFallbacks), 0);
  EXPECT_THAT(sender.received_frames, IsEmpty());
}

TEST_F(Paths, ASilentPeerGetsLeaseRequestsAndNoMarkers) {
  spread_lanes();
  kill_bad_paths();
  send_flows(80ms, 100us);
  forward_link.blocked_formats = wire::kAllFormats;
  send_flows(1s, 1ms);
  fleet.sent_datagrams.clear();
  send_flows(10s, 1ms);
  EXPECT_LT(find_messages(MessageType::kMarker).size(), 20);
}

TEST_F(Paths, PreflightOfSmallPathsIsPacedAndSharesItsSearch) {
  forward_link.mtu = 1500;
  fleet.get_engine(0).start_probe(get_address(1), 0);
  fleet.advance(200ms);
  ASSERT_FALSE(fleet.get_engine(0).is_probing(get_address(1)));
  const schema::PeerReport report = *fleet.get_engine(0).describe_peer(get_address(1));
  for (const schema::PathReport& path : report.paths()) {
    EXPECT_EQ(path.path_mtu(), 1500);
  }
  const std::vector<Datagram> probes =
      find_datagrams([](const Datagram& datagram) { return datagram.payload.size() > 1000; });
  EXPECT_LT(probes.size(), 8 * protocol::kPathCount);
  for (size_t index = 64; index < probes.size(); ++index) {
    ASSERT_GT(probes[index].sent_at - probes[index - 64].sent_at, 2ms) << index;
  }
}

TEST_F(Paths, AFreshFramePassesAStaleBacklogSoonAfterAPartitionHeals) {
  TestVm& quiet_sender = fleet.add_vm(0);
  TestVm& quiet_receiver = fleet.add_vm(1);
  for (int phase = 0; phase < 10; ++phase) {
    forward_link.blocked_formats = return_link.blocked_formats = wire::kAllFormats;
    send_flows(6s + phase * 23ms, 2ms);
    EXPECT_TRUE(fleet.get_engine(0).summarize_peers().at(0).is_unreachable());
    forward_link.blocked_formats = return_link.blocked_formats = 0;
    fleet.send_frame(quiet_sender, quiet_sender.make_frame(quiet_receiver.mac));
    fleet.advance(30ms);
    ASSERT_THAT(quiet_receiver.received_frames, SizeIs(phase + 1));
  }
}

using ContractedPaths = PairTest<STAGE_CONTRACTED>;

TEST_F(ContractedPaths, ABlockedPairFallsBackAndReturnsUntilFinalize) {
  send_stream(100ms, 1ms);
  forward_link.blocked_formats = return_link.blocked_formats = wire::to_set(kGeneve);
  send_stream(1s, 1ms);
  EXPECT_EQ(receiver.received_frames.size(), sent_frames.size());
  EXPECT_TRUE(fleet.get_engine(0).summarize_peers().at(0).is_fallback());
  forward_link.blocked_formats = return_link.blocked_formats = 0;
  send_stream(5s, 1ms);
  EXPECT_EQ(fleet.get_engine(0).summarize_peers().at(0).active_formats(), wire::to_set(kGeneve));
  expect_all_delivered();

  schema::Assignment finalized;
  finalized.set_stage(STAGE_CONTRACTED);
  finalized.set_finalized(true);
  fleet.get_engine(0).set_assignment(finalized);
  fleet.sent_datagrams.clear();
  forward_link.blocked_formats = wire::to_set(kGeneve);
  send_stream(2s, 1ms);
  EXPECT_THAT(find_tenant_frames(kVxlan), IsEmpty());
  const schema::PeerReport report = fleet.get_engine(0).summarize_peers().at(0);
  EXPECT_TRUE(report.is_unreachable());
  EXPECT_EQ(report.answering_formats(), wire::to_set(kVxlan));
}

/// A round trip of the flow is several times the hold capacity of 1 MiB.
class BulkSwitch : public PairTest<STAGE_EXPANDED> {
 protected:
  void switch_bulk_flow(Duration delay) {
    forward_link.delays = {100us, 100us};
    send_stream(10ms, 1ms, 1400);
    forward_link.delays = {delay, delay};
    fleet.set_stage(0, STAGE_SWITCHED);
    send_stream(10 * delay, 50us, 1400);
  }
};

TEST_F(BulkSwitch, BorrowsMemoryAndCompletes) {
  switch_bulk_flow(150ms);
  EXPECT_EQ(fleet.get_counter(0, Counter::kLaneSwitches), 1);
  expect_all_delivered();
}

TEST_F(BulkSwitch, ResumesOnTheOldPathWhenThatIsNotEnoughAndCompletesLater) {
  switch_bulk_flow(400ms);
  EXPECT_EQ(fleet.get_counter(0, Counter::kLaneSwitches), 0);
  send_stream(4s, 1ms, 1400);
  EXPECT_EQ(fleet.get_counter(0, Counter::kLaneSwitches), 1);
  expect_all_delivered();
}

}  // namespace
}  // namespace overlay::testing
