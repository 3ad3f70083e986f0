#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

using Lease = PairTest<STAGE_SWITCHED>;
using ContractedLease = PairTest<STAGE_CONTRACTED>;

TEST_F(Lease, ALongBacklogIsReleasedInAcknowledgedWindows) {
  forward_link.blocked_formats = wire::kAllFormats;
  forward_link.delays = {10ms, 10ms};
  send_stream(300ms, 100us);
  forward_link.blocked_formats = 0;
  expect_all_delivered();
  const std::vector<Datagram> frames = find_datagrams(&Datagram::is_tenant_frame);
  ASSERT_THAT(frames, SizeIs(3000));
  for (size_t index = 1100; index < frames.size(); ++index) {
    ASSERT_GE(frames[index].sent_at - frames[index - 1100].sent_at, 10ms) << index;
  }
}

TEST_F(Lease, ABacklogWaitsWhileItCongestsTheUplink) {
  forward_link.blocked_formats = wire::kAllFormats;
  send_stream(300ms, 100us);
  forward_link.blocked_formats = 0;
  fleet.get_host(0).congestion_threshold = fleet.sent_datagrams.size();
  fleet.advance(200ms);
  EXPECT_THAT(receiver.received_frames, SizeIs(32));
  fleet.get_host(0).congestion_threshold = SIZE_MAX;
  expect_all_delivered();
}

TEST_F(Lease, ABacklogWaitsWhileTheUplinkIsStalled) {
  fleet.get_host(0).stall_threshold = 0;
  send_stream(2s, 10ms);
  EXPECT_THAT(find_tenant_frames(kGeneve), IsEmpty());
  fleet.get_host(0).stall_threshold = SIZE_MAX;
  fleet.advance(60ms);
  EXPECT_EQ(receiver.received_frames, sent_frames);
}

TEST_F(Lease, AFrameWithALeaseWaitsWhileTheUplinkIsStalled) {
  send_frame();
  fleet.advance(10ms);
  fleet.get_host(0).stall_threshold = fleet.sent_datagrams.size();
  send_stream(100ms, 10ms);
  EXPECT_THAT(find_tenant_frames(kGeneve), SizeIs(2)) << "the second frame begins the stall";
  fleet.get_host(0).stall_threshold = SIZE_MAX;
  expect_all_delivered();
}

TEST_F(Lease, FirstFrameWaitsOneRoundTripForAGrant) {
  send_frame();
  fleet.advance(190us);
  EXPECT_THAT(find_tenant_frames(kGeneve), IsEmpty());
  fleet.advance(120us);
  EXPECT_EQ(receiver.received_frames, sent_frames);
  EXPECT_THAT(find_tenant_frames(kVxlan), IsEmpty());
}

TEST_F(Lease, CountsFromTheRequestAndNotFromTheGrant) {
  const Time request_time = fleet.now();
  return_link.delays = {1s, 1s};
  send_frame();
  fleet.advance(150us);
  return_link.blocked_formats = wire::kAllFormats;
  // A smaller stream would pause while the peer is silent.
  send_stream(5s, 100us, 1000);
  const std::vector<Datagram> frames = find_tenant_frames(kGeneve);
  ASSERT_THAT(frames, ::testing::Not(IsEmpty()));
  EXPECT_GT(frames.back().sent_at, request_time + 2900ms);
  EXPECT_LE(frames.back().sent_at, request_time + protocol::kLeaseDuration);
}

TEST_F(Lease, ASmallStreamSendsNothingAfterItsLeaseAndLosesNothing) {
  const Time request_time = fleet.now();
  return_link.delays = {1s, 1s};
  send_frame();
  fleet.advance(150us);
  return_link.blocked_formats = wire::kAllFormats;
  send_stream(5s, 10ms);
  const std::vector<Datagram> frames = find_tenant_frames(kGeneve);
  ASSERT_THAT(frames, ::testing::Not(IsEmpty()));
  EXPECT_LE(frames.back().sent_at, request_time + protocol::kLeaseDuration);
  return_link.delays = forward_link.delays;
  return_link.blocked_formats = 0;
  fleet.advance(2s);
  EXPECT_EQ(receiver.received_frames, sent_frames);
}

TEST_F(Lease, RenewalNeverDelaysASteadyFlow) {
  send_stream(10ms, 1ms);
  for (int index = 0; index < 200; ++index) {
    send_frame();
    fleet.advance(101us);
    ASSERT_EQ(receiver.received_frames.size(), sent_frames.size());
    fleet.advance(50ms);
  }
}

TEST(ControlCost, IsUnderFivePercentAt7500FramesASecondToFortyPeers) {
  constexpr int kPeerCount = 40;
  TestFleet fleet(1 + kPeerCount, STAGE_SWITCHED);
  TestVm& sender = fleet.add_vm(0);
  std::vector<wire::MacAddress> receivers;
  for (int peer = 1; peer <= kPeerCount; ++peer) {
    receivers.push_back(fleet.add_vm(peer).mac);
  }
  constexpr uint32_t kFrameCount = 10 * 7500;
  for (uint32_t index = 0; index < kFrameCount; ++index) {
    fleet.send_frame(sender, sender.make_frame(receivers[index % kPeerCount], 100, 0,
                                               {.source = kSourceIpv4 + index % 997}));
    fleet.advance(133us);
  }
  EXPECT_LT(2 * fleet.get_counter(0, Counter::kControlSent), kFrameCount / 20);
}

TEST_F(Lease, ASparseFlowCostsAtMostOneExchangeEveryFortyMilliseconds) {
  send_stream(20s, 20ms);
  EXPECT_LE(find_datagrams(std::not_fn(&Datagram::is_tenant_frame)).size(), 2 * 501);
  expect_all_delivered();
}

TEST_F(Lease, ControlPacketsAreUnderTwoPercentOfABusyFlow) {
  send_stream(2s, 100us, 1400);
  EXPECT_LT(find_datagrams(std::not_fn(&Datagram::is_tenant_frame)).size(),
            sent_frames.size() / 50);
  expect_all_delivered();
}

TEST(HostBackoff, AnOverloadedHostAsksANewPeerOnceInEachFormat) {
  TestFleet fleet(4, STAGE_SWITCHED);
  TestVm& sender = fleet.add_vm(0, std::vector<uint32_t>(15, 7));
  const TestVm& receiver = fleet.add_vm(1);
  const std::array other_macs = {fleet.add_vm(2).mac, fleet.add_vm(3).mac};
  for (int host = 1; host < 4; ++host) {
    fleet.get_link(0, host).delays = {800ms, 800ms};
  }
  for (int index = 0; index < 200; ++index) {
    fleet.send_frame(sender, sender.make_frame(other_macs[index % 2]));
    fleet.advance(100ms);
  }
  const Buffer frame = sender.make_frame(receiver.mac);
  fleet.send_frame(sender, frame);
  fleet.advance(790ms);
  EXPECT_EQ(std::ranges::count(fleet.sent_datagrams, 1, &Datagram::destination), 2);
  fleet.advance(1s);
  EXPECT_THAT(receiver.received_frames, ElementsAre(frame));
}

TEST_F(Lease, OneSlowPeerDoesNotDelayTheRecoveryOfAnother) {
  const TestVm& other_receiver = fleet.add_vm(2);
  fleet.get_link(0, 2).delays = {800ms, 800ms};
  for (int index = 0; index < 200; ++index) {
    fleet.send_frame(sender, sender.make_frame(other_receiver.mac));
    fleet.advance(100ms);
  }
  forward_link.blocked_formats = wire::kAllFormats;
  send_frame();
  fleet.advance(200ms);
  forward_link.blocked_formats = 0;
  fleet.advance(50ms);
  EXPECT_THAT(receiver.received_frames, SizeIs(1));
}

TEST_F(Lease, ASlowPairSendsAtMostSevenRequestsARoundTrip) {
  forward_link.delays = {800ms, 800ms};
  send_stream(20s, 10ms);
  fleet.sent_datagrams.clear();
  send_stream(8s, 10ms);
  // Each renewal has a cross-check, which is repeated while frames flow.
  EXPECT_LE(find_messages(MessageType::kLeaseRequest).size(), 10 * 7);
}

TEST_F(Lease, AnIdlePairSendsNothingAndSetsNoTimer) {
  send_stream(100ms, 1ms, 1400);
  fleet.advance(10s);
  fleet.sent_datagrams.clear();
  fleet.advance(60s);
  EXPECT_THAT(fleet.sent_datagrams, IsEmpty());
  EXPECT_EQ(fleet.get_engine(0).get_next_deadline(), protocol::kNever);
  EXPECT_EQ(fleet.get_engine(1).get_next_deadline(), protocol::kNever);
}

TEST_F(Lease, ASilentHoldersFormatClosesOnlyAfterItsLastGrantAndThePacketLifetime) {
  const Buffer frame = send_frame();
  fleet.advance(1ms);
  forward_link.blocked_formats = wire::kAllFormats;
  fleet.set_stage(1, STAGE_LEGACY);
  fleet.advance(protocol::kLeaseDuration + protocol::kMaxPacketLifetime);
  EXPECT_FALSE(fleet.get_engine(1).is_assignment_in_effect());
  // A lane's frame is delivered in a closed format too.
  Datagram foreign_datagram = encapsulate_frame(0, 1, kGeneve, kVni, frame);
  foreign_datagram.source_port = wire::kFirstLanePort - 1;
  fleet.inject_datagram(foreign_datagram);
  EXPECT_THAT(receiver.received_frames, SizeIs(2));

  fleet.advance(200ms);
  EXPECT_TRUE(fleet.get_engine(1).is_assignment_in_effect());
  fleet.inject_datagram(foreign_datagram);
  EXPECT_THAT(receiver.received_frames, SizeIs(2));
  EXPECT_EQ(fleet.get_counter(1, Counter::kDropFormatMismatch), 1);
}

TEST_F(Lease, AFrameThatOutlivesItsLeaseIsDeliveredInAClosedFormat) {
  send_stream(10ms, 1ms);
  forward_link.delays = {5500ms, 5500ms};
  send_frame();
  fleet.set_stage(1, STAGE_LEGACY);
  fleet.advance(5400ms);
  ASSERT_TRUE(fleet.get_engine(1).is_assignment_in_effect());
  expect_all_delivered();
  EXPECT_EQ(fleet.get_counter(1, Counter::kDropFormatMismatch), 0);
}

TEST_F(Lease, ALostFrameIsSentAgainOnlyWithinTheHoldTime) {
  for (const auto& [outage, expected_count] : {std::pair(5950ms, 2), std::pair(7000ms, 1)}) {
    receiver.received_frames.clear();
    send_frame();
    fleet.advance(10ms);
    forward_link.blocked_formats = wire::kAllFormats;
    send_frame();
    fleet.advance(outage);
    forward_link.blocked_formats = 0;
    fleet.advance(10s);
    EXPECT_EQ(receiver.received_frames.size(), expected_count);
  }
}

TEST_F(Lease, AFrameForASilentPeerIsDroppedAndCountedAfterTheHoldTime) {
  forward_link.blocked_formats = wire::kAllFormats;
  send_frame();
  fleet.advance(6400ms);
  EXPECT_TRUE(fleet.get_engine(0).has_held_frames());
  fleet.advance(400ms);
  EXPECT_FALSE(fleet.get_engine(0).has_held_frames());
  EXPECT_EQ(fleet.get_counter(0, Counter::kDropHoldTimeout), 1);
}

TEST_F(Lease, ARestartedHostSendsToAnUnmanagedHostWhoseIdleAgentAnswersOnlyOnTheGenevePort) {
  fleet.apply_tables(make_host_update(1, /*is_unmanaged=*/true));
  fleet.set_stage(1, STAGE_LEGACY);
  forward_link.filter = [](Datagram& datagram) {
    return datagram.format == kGeneve || datagram.is_tenant_frame();
  };
  for (const wire::CodecTable& codecs : {kAllCodecs, {&wire::kVxlanCodec, nullptr}}) {
    fleet.advance(10s);
    fleet.restart_host(0, codecs);
    schema::Assignment saved;
    saved.set_stage(STAGE_SWITCHED);
    fleet.get_engine(0).restore_assignment(saved);
    send_stream(7s, 10ms, 1500);
    expect_all_delivered();
  }
}

TEST_F(Lease, AHostWhoseTablesMissedAHandBackKeepsSendingToThatPeer) {
  fleet.set_stage(1, STAGE_LEGACY);
  send_stream(1s, 10ms);
  const schema::TableUpdate update = make_host_update(1, /*is_unmanaged=*/true);
  fleet.get_engine(1).apply_tables(update);
  forward_link.filter = [](Datagram& datagram) {
    return datagram.format == kGeneve || datagram.is_tenant_frame();
  };
  for (int index = 0; index < 800; ++index) {
    send_frame();
    fleet.advance(10ms);
    ASSERT_EQ(receiver.received_frames.size(), sent_frames.size());
  }
  fleet.advance(10s);
  send_frame();
  fleet.advance(50ms);
  EXPECT_EQ(receiver.received_frames, sent_frames);
}

TEST_F(Lease, AFinalizedHostKeepsTheOldFormatForAnExemptHostOnly) {
  schema::TableUpdate update;
  schema::Host& gateway = *update.add_hosts();
  gateway.set_address(get_address(1));
  gateway.set_unmanaged(true);
  gateway.set_exempt(true);
  fleet.apply_tables(update);
  fleet.set_stage(1, STAGE_LEGACY);
  TestVm& neighbor = fleet.add_vm(2);
  schema::Assignment assignment;
  assignment.set_stage(STAGE_CONTRACTED);
  assignment.set_finalized(true);
  fleet.get_engine(0).set_assignment(assignment);
  send_stream(12s, 10ms, 1400);
  EXPECT_TRUE(fleet.get_engine(0).is_assignment_in_effect());
  expect_all_delivered();
  EXPECT_THAT(find_tenant_frames(kGeneve), IsEmpty());

  const Buffer reply = receiver.make_frame(sender.mac, 100, 0);
  fleet.inject_datagram(encapsulate_frame(1, 0, kVxlan, kVni, reply));
  fleet.inject_datagram(
      encapsulate_frame(2, 0, kVxlan, kVni, neighbor.make_frame(sender.mac, 100, 0)));
  EXPECT_EQ(sender.received_frames, std::vector<Buffer>{reply});
  EXPECT_EQ(fleet.get_counter(0, Counter::kDropFormatMismatch), 1);
}

TEST_F(ContractedLease, ARestartedHostAcceptsBothFormatsWhateverItsDiskSays) {
  fleet.restart_host(1);
  fleet.get_engine(1).restore_assignment({});
  fleet.advance(20s);
  send_frame();
  expect_all_delivered();
  EXPECT_THAT(find_tenant_frames(kGeneve), SizeIs(1));
  EXPECT_FALSE(fleet.get_engine(1).is_assignment_in_effect());
}

TEST_F(ContractedLease, AVxlanOnlyBuildTalksToContractedPeersWithoutAController) {
  fleet.restart_host(1, {&wire::kVxlanCodec, nullptr});
  const Buffer reply = receiver.make_frame(sender.mac);
  fleet.send_frame(receiver, reply);
  send_frame();
  expect_all_delivered();
  EXPECT_THAT(sender.received_frames, ElementsAre(reply));
}

}  // namespace
}  // namespace overlay::testing
