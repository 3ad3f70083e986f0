// How soon frames flow again after a fault, whatever its length and whatever preceded it.
#include "protocol/transport/path_messages.h"
#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

class Recovery : public PairTest<STAGE_SWITCHED> {
 protected:
  void block_formats(wire::FormatSet formats) {
    forward_link.blocked_formats = return_link.blocked_formats = formats;
  }

  /// Advances until every frame has arrived, and returns how long that took.
  Duration wait_for_delivery() {
    const Time start = fleet.now();
    while (receiver.received_frames.size() < sent_frames.size() && fleet.now() - start < 3s) {
      fleet.advance(1ms);
    }
    return fleet.now() - start;
  }

  /// The replies to a frame's requests all arrive after `duration`, as if the receiver had paused.
  void delay_replies(Duration duration) {
    std::vector<Datagram> replies;
    return_link.filter = [&](const Datagram& datagram) {
      replies.push_back(datagram);
      return false;
    };
    send_frame();
    fleet.advance(duration);
    return_link.filter = nullptr;
    for (const Datagram& reply : replies) {
      fleet.inject_datagram(reply);
    }
    fleet.advance(1ms);
  }
};

TEST_F(Recovery, AFreshFrameArrivesWithin30MillisecondsOfAHealAtAnyLengthAndPhase) {
  TestVm& quiet_sender = fleet.add_vm(0);
  TestVm& quiet_receiver = fleet.add_vm(1);
  for (const Duration length : {20ms, 150ms, 900ms, 2900ms, 3100ms, 16000ms}) {
    for (int phase = 0; phase < 10; ++phase) {
      send_stream(100ms, 5ms);
      block_formats(wire::kAllFormats);
      send_stream(length + phase * 21ms, 7ms);
      block_formats(0);
      quiet_receiver.received_frames.clear();
      fleet.send_frame(quiet_sender, quiet_sender.make_frame(quiet_receiver.mac));
      fleet.advance(30ms);
      ASSERT_THAT(quiet_receiver.received_frames, SizeIs(1)) << length.count() << " " << phase;
    }
  }
}

TEST_F(Recovery, ALoneHeldFrameArrivesWithin30MillisecondsOfAHeal) {
  for (const wire::FormatSet remaining_formats : {0, 1, 2}) {
    for (int phase = 0; phase < 10; ++phase) {
      block_formats(wire::kAllFormats);
      send_frame();
      fleet.advance(1s + phase * 21ms);
      block_formats(remaining_formats);
      // A filtered preferred port takes two more sweeps.
      EXPECT_LE(wait_for_delivery(), remaining_formats == wire::to_set(kGeneve) ? 100ms : 30ms);
      fleet.advance(10s);
    }
  }
}

TEST_F(Recovery, AHeldFrameArrivesWithin30MillisecondsOfTheEndOfAFilterOnTheOnlyFormat) {
  fleet.set_stage(0, STAGE_LEGACY);
  for (int phase = 0; phase < 10; ++phase) {
    block_formats(wire::to_set(kVxlan));
    send_frame();
    fleet.advance(1s + phase * 21ms);
    block_formats(0);
    EXPECT_LE(wait_for_delivery(), 30ms);
    fleet.advance(10s);
  }
}

TEST_F(Recovery, APauseOfThePeerDoesNotSlowTheNextFallback) {
  for (const Duration pause : {70ms, 400ms, 2000ms}) {
    send_stream(100ms, 5ms);
    fleet.advance(10s);
    delay_replies(pause);
    block_formats(wire::to_set(kGeneve));
    send_frame();
    EXPECT_LE(wait_for_delivery(), 150ms) << pause.count();
    block_formats(0);
    send_stream(3s, 5ms);
  }
  expect_all_delivered();
}

TEST_F(Recovery, APathThatDiesDuringAPauseOfThePeerIsLeftSoonAfterIt) {
  send_stream(100ms, 5ms);
  const uint16_t port = find_tenant_frames(kGeneve).back().source_port;
  std::vector<Datagram> unread_datagrams;
  forward_link.filter = [&](const Datagram& datagram) {
    unread_datagrams.push_back(datagram);
    return false;
  };
  send_stream(4s, 10ms);
  forward_link.filter = [&](const Datagram& datagram) { return datagram.source_port != port; };
  std::ranges::move(unread_datagrams, std::back_inserter(fleet.get_host(1).inbox));
  EXPECT_LE(wait_for_delivery(), 250ms);
  expect_all_delivered();
}

TEST_F(Recovery, ALateReplyDoesNotEndTheCheckOfALaterFrame) {
  send_stream(100ms, 5ms);
  std::vector<Datagram> unread_datagrams;
  forward_link.filter = [&](const Datagram& datagram) {
    unread_datagrams.push_back(datagram);
    return false;
  };
  send_stream(100ms, 5ms);
  forward_link.filter = [](const Datagram&) { return false; };
  fleet.advance(200ms);
  send_frame();
  fleet.advance(1s);
  forward_link.filter = [](const Datagram& datagram) { return datagram.format == kVxlan; };
  for (const Datagram& datagram : unread_datagrams) {
    if (!datagram.is_tenant_frame()) {
      fleet.inject_datagram(datagram);
    }
  }
  fleet.advance(450ms);
  EXPECT_EQ(receiver.received_frames.back(), sent_frames.back());
}

TEST_F(Recovery, ALostFrameThatCloselyFollowsADeliveredOneIsSentAgain) {
  send_stream(100ms, 5ms);
  const uint16_t port = find_tenant_frames(kGeneve).back().source_port;
  fleet.advance(500ms);
  send_frame();
  fleet.advance(200us);
  forward_link.filter = [&](const Datagram& datagram) { return datagram.source_port != port; };
  send_frame();
  EXPECT_LE(wait_for_delivery(), 250ms);
  expect_all_delivered();
}

TEST_F(Recovery, ALaneThatHasNotSwitchedYetPollsForAWorkingPort) {
  for (size_t port = 0; port < wire::kLaneCount; ++port) {
    fleet.set_stage(0, STAGE_EXPANDED);
    send_stream(6s, 10ms);
    forward_link.filter = [](const Datagram& datagram) {
      return !datagram.is_message(MessageType::kMarker);
    };
    fleet.set_stage(0, STAGE_SWITCHED);
    send_stream(20ms, 10ms);
    forward_link.filter = [&](const Datagram& datagram) {
      return datagram.format == kGeneve && datagram.source_port % wire::kLaneCount == port;
    };
    send_stream(100ms, 10ms);
    EXPECT_LE(wait_for_delivery(), 1200ms) << port;
    forward_link.filter = nullptr;
  }
  expect_all_delivered();
}

TEST_F(Recovery, ADeadBystanderDoesNotSlowTheFallback) {
  const TestVm& bystander = fleet.add_vm(2);
  fleet.get_link(0, 2).blocked_formats = wire::kAllFormats;
  fleet.send_frame(sender, sender.make_frame(bystander.mac));
  send_stream(4s, 20ms);
  block_formats(wire::to_set(kGeneve));
  send_stream(200ms, 20ms);
  EXPECT_EQ(receiver.received_frames, sent_frames);
}

TEST_F(Recovery, ASlowBystanderDoesNotSlowTheRecoveryFromAnOutage) {
  const TestVm& bystander = fleet.add_vm(2);
  fleet.get_link(0, 2).delays = {400ms, 400ms};
  const auto send_to_bystander = [&](Duration duration) {
    for (const Time end = fleet.now() + duration; fleet.now() < end; fleet.advance(10ms)) {
      fleet.send_frame(sender, sender.make_frame(bystander.mac));
    }
  };
  for (int phase = 0; phase < 5; ++phase) {
    send_to_bystander(30s);
    forward_link.blocked_formats = wire::kAllFormats;
    send_frame();
    send_to_bystander(1s + phase * 170ms);
    forward_link.blocked_formats = 0;
    EXPECT_LE(wait_for_delivery(), 30ms);
  }
}

TEST_F(Recovery, ALaneFindsTheOneWorkingPortOfALongPathAtOnce) {
  forward_link.delays = return_link.delays = {10ms, 10ms};
  for (size_t port = 0; port < wire::kLaneCount; ++port) {
    send_stream(6s, 10ms);
    forward_link.filter = [&](const Datagram& datagram) {
      return datagram.format == kVxlan || datagram.source_port % wire::kLaneCount == port;
    };
    send_stream(100ms, 10ms);
    EXPECT_LE(wait_for_delivery(), 350ms) << port;
    forward_link.filter = nullptr;
  }
  expect_all_delivered();
}

TEST_F(Recovery, ALaneStaysOnItsSlowPathWhileNoOtherIsFaster) {
  fleet.set_stage(0, STAGE_LEGACY);
  send_stream(100ms, 10ms);
  forward_link.delays[kVxlan] = 300ms;
  send_stream(1500ms, 10ms);
  send_frame(1400);
  EXPECT_LE(wait_for_delivery(), 1s);
  expect_all_delivered();
}

TEST_F(Recovery, PollsOfASlowPeerAreNoSweeps) {
  forward_link.delays = {700ms, 700ms};
  block_formats(wire::to_set(kGeneve));
  send_frame();
  EXPECT_LT(wait_for_delivery(), 3s);
  EXPECT_LT(find_messages(MessageType::kLeaseRequest).size(), 400);
}

TEST_F(Recovery, APathThatIsKnownToBeSlowIsNotFencedWhileNoOtherIsFaster) {
  fleet.set_stage(0, STAGE_LEGACY);
  fleet.set_stage(1, STAGE_LEGACY);
  send_stream(100ms, 10ms);
  forward_link.delays[kVxlan] = 450ms;
  send_stream(3s, 10ms, 1400);
  const uint64_t fence_count = fleet.get_counter(0, Counter::kFences);
  for (int burst = 0; burst < 10; ++burst) {
    send_stream(200ms, 10ms, 1400);
    fleet.advance(burst * 130ms);
  }
  EXPECT_EQ(fleet.get_counter(0, Counter::kFences), fence_count);
  fleet.advance(1s);
  expect_all_delivered();
}

TEST_F(Recovery, AReplyThatIsDelayedByAHundredMillisecondsCausesNoPoll) {
  send_stream(1s, 50ms);
  fleet.sent_datagrams.clear();
  delay_replies(140ms);
  // The check, and its retransmissions in both formats after 10, 30 and 70 ms.
  EXPECT_LE(find_messages(MessageType::kLeaseRequest).size(), 8);
}

TEST_F(Recovery, PausesOfTheSenderWithUnreadRepliesDoNotPostponeItsPolls) {
  send_stream(100ms, 5ms);
  fleet.advance(4s);
  for (const Duration pause : {4000ms, 2000ms}) {
    send_frame();
    fleet.get_host(0).is_paused = true;
    fleet.advance(pause);
    fleet.get_host(0).is_paused = false;
    fleet.advance(1us);
  }
  block_formats(wire::kAllFormats);
  fleet.advance(1100ms);
  send_frame();
  fleet.advance(410ms);
  block_formats(0);
  send_frame();
  fleet.sent_datagrams.clear();
  fleet.advance(30ms);
  EXPECT_THAT(find_messages(MessageType::kLeaseReply), ::testing::Not(IsEmpty()));
  expect_all_delivered();
}

TEST_F(Recovery, ALeaseReplyThatOvertookALargeFrameOnADeadPathCausesNoEvent) {
  send_stream(100ms, 10ms, 1400);
  fleet.advance(100ms);
  const uint16_t port = find_tenant_frames(kGeneve).back().source_port;
  std::vector<Datagram> delayed_datagrams;
  forward_link.filter = [&](const Datagram& datagram) {
    if (datagram.source_port == port && datagram.format == kGeneve) {
      delayed_datagrams.push_back(datagram);
      return false;
    }
    return !datagram.is_message(protocol::kPathFenceRequest);
  };
  send_frame(1400);
  fleet.advance(250ms);
  return_link.blocked_formats = wire::kAllFormats;
  fleet.advance(100ms);
  const Datagram early_reply = find_messages(MessageType::kLeaseReply).back();

  // The reply to a probe drains the path, but leaves it dead.
  return_link.blocked_formats = 0;
  return_link.filter = [](const Datagram& datagram) {
    return datagram.decode_message().value().probe_size != 0;
  };
  for (const Datagram& datagram : std::exchange(delayed_datagrams, {})) {
    fleet.inject_datagram(datagram);
  }
  fleet.advance(1ms);
  fleet.inject_datagram(early_reply);
  fleet.advance(1ms);
  forward_link.filter = return_link.filter = nullptr;
  expect_all_delivered();
  EXPECT_THAT(fleet.get_host(0).too_big_events, IsEmpty());
}

TEST_F(Recovery, AFenceRequestWithAnOutdatedCookieIsRepeatedWithoutBackoff) {
  send_stream(100ms, 5ms);
  const uint16_t port = find_tenant_frames(kGeneve).back().source_port;
  forward_link.filter = [&](const Datagram& datagram) {
    return datagram.source_port != port && !datagram.is_message(protocol::kPathFenceRequest);
  };
  send_frame();
  fleet.advance(300ms);
  const Buffer held_frame = send_frame();
  // The handover state has no cookie.
  const std::string state = fleet.get_engine(0).export_state();
  fleet.restart_host(0);
  forward_link.filter = [&](const Datagram& datagram) { return datagram.source_port != port; };
  fleet.get_engine(0).import_state(state);
  fleet.advance(2ms);
  EXPECT_TRUE(receiver.received_frames.back() == held_frame);
}

TEST_F(Recovery, APeerThatAnswersInAnotherFormatIsPolledOnSeveralRoutes) {
  fleet.set_stage(0, STAGE_EXPANDED);
  forward_link.blocked_formats = wire::to_set(kVxlan);
  const auto count_requests = [&] {
    fleet.sent_datagrams.clear();
    send_stream(1s, 100ms);
    return find_messages(MessageType::kLeaseRequest).size();
  };
  send_stream(1s, 100ms);
  const size_t early_count = count_requests();
  send_stream(2s, 100ms);
  EXPECT_GE(count_requests(), early_count * 9 / 10);
}

TEST_F(Recovery, ALaneTestsThePortOfTheLastLeaseReplyWithItsFirstChoice) {
  constexpr Duration kRoundTrip = 200ms;
  forward_link.delays = return_link.delays = {kRoundTrip / 2, kRoundTrip / 2};
  send_stream(6s, 10ms);
  const size_t port =
      (find_tenant_frames(kGeneve).back().source_port + wire::kLaneCount / 2) % wire::kLaneCount;
  forward_link.filter = [&](const Datagram& datagram) {
    return datagram.format == kVxlan || datagram.source_port % wire::kLaneCount == port;
  };
  send_stream(100ms, 10ms);
  EXPECT_LE(wait_for_delivery(), 6 * kRoundTrip);
  expect_all_delivered();
}

TEST_F(Recovery, ALaneTakesAWidePathThatWasMeasuredBeforeItsPreferredOneDied) {
  send_stream(100ms, 10ms);
  const size_t home_port = find_tenant_frames(kGeneve).back().source_port % wire::kLaneCount;
  std::array<size_t, wire::kLaneCount> max_payload_sizes;
  max_payload_sizes.fill(1250);
  max_payload_sizes[home_port ^ 1] = 1400;
  max_payload_sizes[home_port ^ 2] = 1600;
  // The lane takes the first path that answers with a sufficient size.
  forward_link.extra_lane_delays[kGeneve][home_port ^ 2] = 2ms;
  forward_link.filter = [&](const Datagram& datagram) {
    return datagram.payload.size() <= max_payload_sizes[datagram.source_port % wire::kLaneCount];
  };
  Ipv4Fields other_flow;
  other_flow.protocol = 132;
  send_frame(1200, other_flow);
  send_stream(3900ms, 10ms, 1200);
  ASSERT_EQ(find_tenant_frames(kGeneve).back().source_port % wire::kLaneCount, home_port ^ 1);
  send_frame(1400, other_flow);
  fleet.advance(50ms);
  max_payload_sizes[home_port] = 0;
  send_stream(400ms, 10ms, 1200);
  send_frame(1400);
  EXPECT_LE(wait_for_delivery(), 10ms);
  // Only the frames of one flow are ordered, and the two flows differ in the IP protocol.
  const auto get_protocol = [](const Buffer& frame) { return frame.at(23); };
  std::ranges::stable_sort(sent_frames, {}, get_protocol);
  std::ranges::stable_sort(receiver.received_frames, {}, get_protocol);
  expect_all_delivered();
}

/// The sender's tables call the receiver unmanaged, at revision 5.
class MissedAdoption : public Recovery {
 protected:
  MissedAdoption() {
    fleet.apply_tables(make_host_update(1, /*is_unmanaged=*/true, 5));
    send_stream(100ms, 10ms);
  }

  /// The adoption's notices are lost.
  void adopt_receiver_silently(uint64_t revision) {
    return_link.blocked_formats = wire::kAllFormats;
    fleet.get_engine(1).apply_tables(make_host_update(1, /*is_unmanaged=*/false, revision));
    return_link.blocked_formats = 0;
  }

  wire::Format get_next_frame_format() {
    send_frame();
    fleet.advance(10ms);
    return find_datagrams(&Datagram::is_tenant_frame).back().format;
  }
};

TEST_F(MissedAdoption, TheReceiverTellsItsRecentSenders) {
  fleet.get_engine(1).apply_tables(make_host_update(1, /*is_unmanaged=*/false, 6));
  send_stream(20ms, 10ms);
  EXPECT_EQ(get_next_frame_format(), kGeneve);
  expect_all_delivered();
}

TEST_F(MissedAdoption, ARequestOfTheReceiverPromptsAProbe) {
  adopt_receiver_silently(6);
  fleet.send_frame(receiver, receiver.make_frame(sender.mac));
  send_stream(20ms, 10ms);
  EXPECT_EQ(get_next_frame_format(), kGeneve);
  expect_all_delivered();
}

TEST_F(MissedAdoption, AFilterAfterThePeriodicProbeLosesNoFrame) {
  adopt_receiver_silently(6);
  send_stream(2100ms, 10ms);
  forward_link.blocked_formats = wire::to_set(kVxlan);
  send_stream(200ms, 10ms);
  EXPECT_LE(wait_for_delivery(), 1ms);
  expect_all_delivered();
}

TEST_F(MissedAdoption, AReceiverWithOlderTablesStaysUnmanaged) {
  fleet.get_engine(1).apply_tables(make_host_update(1, /*is_unmanaged=*/false, 4));
  send_stream(2100ms, 10ms);
  EXPECT_EQ(get_next_frame_format(), kVxlan);
  expect_all_delivered();
}

TEST_F(MissedAdoption, TheTablesOfALaterHandBackTakeEffect) {
  fleet.get_engine(1).apply_tables(make_host_update(1, /*is_unmanaged=*/false, 6));
  send_stream(100ms, 10ms);
  fleet.apply_tables(make_host_update(1, /*is_unmanaged=*/true, 7));
  send_stream(2100ms, 10ms);
  EXPECT_EQ(get_next_frame_format(), kVxlan);
  expect_all_delivered();
}

TEST_F(MissedAdoption, AnUpdateThatOmitsTheUnchangedEntryRestoresIt) {
  fleet.get_engine(1).apply_tables(make_host_update(1, /*is_unmanaged=*/false, 6));
  send_stream(100ms, 10ms);
  ASSERT_EQ(get_next_frame_format(), kGeneve);
  // Revision 7 has handed the host back.
  schema::TableUpdate update;
  update.set_revision(7);
  fleet.get_engine(0).apply_tables(update);
  send_stream(2100ms, 10ms);
  EXPECT_EQ(get_next_frame_format(), kVxlan);
  expect_all_delivered();
}

TEST(SpentPollBudget, APairThatSendsUnderItsLeaseTriesARouteEvery25Milliseconds) {
  TestFleet fleet(5, STAGE_SWITCHED);
  TestVm& sender = fleet.add_vm(0);
  const TestVm& receiver = fleet.add_vm(1);
  for (int host = 2; host < 5; ++host) {
    fleet.get_link(0, host).blocked_formats = wire::kAllFormats;
    fleet.send_frame(sender, sender.make_frame(fleet.add_vm(host).mac));
  }
  fleet.send_frame(sender, sender.make_frame(receiver.mac));
  fleet.advance(500ms);
  fleet.get_link(0, 1).blocked_formats = wire::kAllFormats;
  fleet.send_frame(sender, sender.make_frame(receiver.mac));
  fleet.advance(500ms);
  fleet.sent_datagrams.clear();
  fleet.advance(1s);
  // 40 polls, and at most ten requests of the backoff.
  EXPECT_NEAR(std::ranges::count(fleet.sent_datagrams, 1, &Datagram::destination), 45, 5);
}

TEST(RecentBoot, AHandoverDoesNotRepeatTheWaitForASilentUnmanagedHost) {
  // The monotonic clock is at 0 once the fleet is idle.
  TestFleet fleet(2, STAGE_LEGACY, 1 << 20, Time(-10s));
  TestVm& sender = fleet.add_vm(0);
  const TestVm& receiver = fleet.add_vm(1);
  fleet.get_link(0, 1).filter = &Datagram::is_tenant_frame;
  fleet.apply_tables(make_host_update(1, /*is_unmanaged=*/true));
  fleet.advance(300ms);

  fleet.hand_over(0);
  fleet.sent_datagrams.clear();
  fleet.send_frame(sender, sender.make_frame(receiver.mac));
  fleet.advance(1ms);
  EXPECT_EQ(std::ranges::count_if(fleet.sent_datagrams, &Datagram::is_tenant_frame), 1);
}

TEST(LargePartition, EveryPeerGetsItsFrameWithin60MillisecondsOfTheHeal) {
  constexpr int kPeerCount = 100;
  TestFleet fleet(1 + kPeerCount, STAGE_SWITCHED);
  TestVm& sender = fleet.add_vm(0);
  std::vector<const TestVm*> receivers;
  for (int peer = 1; peer <= kPeerCount; ++peer) {
    receivers.push_back(&fleet.add_vm(peer));
  }
  for (const TestVm* receiver : receivers) {
    fleet.get_link(0, receiver->host).blocked_formats = wire::kAllFormats;
    fleet.send_frame(sender, sender.make_frame(receiver->mac));
    fleet.advance(2ms);
  }
  fleet.advance(2s);
  fleet.sent_datagrams.clear();
  fleet.advance(1s);
  // The budget's 250 polls, and the backoff's ten requests for each peer.
  EXPECT_LE(fleet.sent_datagrams.size(), 250 + 10 * kPeerCount);
  for (const TestVm* receiver : receivers) {
    fleet.get_link(0, receiver->host).blocked_formats = 0;
  }
  fleet.advance(60ms);
  for (const TestVm* receiver : receivers) {
    EXPECT_THAT(receiver->received_frames, SizeIs(1)) << receiver->host;
  }
}

}  // namespace
}  // namespace overlay::testing
