// Outages that find no spare port, that hit a host with many peers, or that a restart causes.
#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

class BusyPair : public ::testing::Test {
 protected:
  BusyPair() { send_flows(2s); }

  /// 2,000 frames a second, over all lanes.
  void send_flows(Duration duration) {
    for (const Time end = fleet.now() + duration; fleet.now() < end; fleet.advance(500us)) {
      const auto source = static_cast<wire::Ipv4Address>(kSourceIpv4 + sent_frames.size() % 128);
      Buffer frame = sender.make_frame(receiver.mac, 100, 0, {.source = source});
      wire::store_big_endian<uint32_t>(&frame[frame.size() - 4], sent_frames.size());
      fleet.send_frame(sender, sent_frames.emplace_back(std::move(frame)));
    }
  }

  void send_into_outage() {
    link.blocked_formats = wire::kAllFormats;
    send_flows(400ms);
    link.blocked_formats = 0;
  }

  void expect_each_flow_delivered() {
    fleet.advance(4s);
    const auto get_flow = [](const Buffer& frame) {
      return wire::load_big_endian<uint32_t>(&frame[26]);
    };
    std::ranges::stable_sort(sent_frames, {}, get_flow);
    std::ranges::stable_sort(receiver.received_frames, {}, get_flow);
    EXPECT_EQ(receiver.received_frames.size(), sent_frames.size());
    EXPECT_TRUE(receiver.received_frames == sent_frames);
  }

  TestFleet fleet{2, STAGE_SWITCHED, datapath::EngineConfig().hold_capacity_bytes};
  TestVm& sender = fleet.add_vm(0);
  TestVm& receiver = fleet.add_vm(1);
  TestLink& link = fleet.get_link(0, 1);
  std::vector<Buffer> sent_frames;
};

TEST_F(BusyPair, SecondOutageWithinTheQuarantineLosesNoFrame) {
  send_into_outage();
  send_flows(500ms);
  send_into_outage();
  send_flows(3s);
  expect_each_flow_delivered();
}

TEST_F(BusyPair, DeadSparePortIsReplacedBeforeAnOutageNeedsIt) {
  link.filter = [](const Datagram& datagram) {
    return datagram.source_port != wire::kFirstLanePort + wire::kLaneCount - 1;
  };
  send_flows(6s);
  send_into_outage();
  send_flows(500ms);
  EXPECT_GT(receiver.received_frames.size(), sent_frames.size() - 10) << "the lanes still wait";
  expect_each_flow_delivered();
}

TEST(ManyPeers, OutageOfTheSendersLinkLosesNoFrame) {
  constexpr int kPeerCount = 40;
  TestFleet fleet(1 + kPeerCount, STAGE_SWITCHED);
  TestVm& sender = fleet.add_vm(0);
  std::vector<TestVm*> receivers;
  for (int host = 1; host <= kPeerCount; ++host) {
    receivers.push_back(&fleet.add_vm(host));
  }
  size_t sent_count = 0;
  const auto send_streams = [&](Duration duration, wire::FormatSet blocked_formats) {
    for (int host = 1; host <= kPeerCount; ++host) {
      fleet.get_link(0, host).blocked_formats = blocked_formats;
    }
    for (const Time end = fleet.now() + duration; fleet.now() < end; ++sent_count) {
      for (const TestVm* receiver : receivers) {
        fleet.send_frame(sender, sender.make_frame(receiver->mac, 100, sent_count));
        fleet.advance(500us);
      }
    }
  };
  send_streams(3s, 0);
  send_streams(280ms, wire::kAllFormats);
  send_streams(1s, 0);
  fleet.advance(1s);
  for (const TestVm* receiver : receivers) {
    EXPECT_EQ(receiver->received_frames.size(), sent_count) << "host " << receiver->host;
  }
}

using RestartingReceiver = PairTest<STAGE_SWITCHED>;

TEST_F(RestartingReceiver, PortUnreachableForAFrameKeepsTheLaterOnesBack) {
  send_stream(100ms, 1ms, 1000);
  forward_link.blocked_formats = wire::kAllFormats;
  send_frame(1000);
  fleet.inject_error(datapath::UplinkError::Kind::kPortUnreachable,
                     find_tenant_frames(kGeneve).back());
  send_stream(30ms, 1ms, 1000);
  fleet.restart_host(1);
  fleet.set_stage(1, STAGE_SWITCHED);
  fleet.get_engine(1).replay_crash_log();
  forward_link.blocked_formats = 0;
  send_stream(100ms, 1ms, 1000);
  expect_all_delivered();
}

TEST_F(RestartingReceiver, PortUnreachableForAnotherFrameDelaysNothing) {
  send_stream(100ms, 1ms);
  Datagram forged = find_tenant_frames(kGeneve).back();
  forged.payload.back() ^= 1;
  forward_link.delays = {5ms, 5ms};
  fleet.inject_error(datapath::UplinkError::Kind::kPortUnreachable, forged);
  const uint64_t held_count = fleet.get_counter(0, Counter::kHeld);
  send_stream(5ms, 1ms);
  EXPECT_EQ(fleet.get_counter(0, Counter::kHeld), held_count);
}

}  // namespace
}  // namespace overlay::testing
