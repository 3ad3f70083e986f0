#include <random>

#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

/// As a filter, it makes a loss final once a later frame has passed.
bool is_first_transmission(const Datagram& datagram) { return !datagram.is_repair(); }

class Size : public PairTest<STAGE_SWITCHED> {
 protected:
  /// (MTU, first payload byte of the refused frame) of each ICMP error that the sender got.
  std::vector<std::pair<int, int>> get_signals() const {
    std::vector<std::pair<int, int>> signals;
    for (const Buffer& frame : sender.received_frames) {
      signals.emplace_back(wire::load_big_endian<uint16_t>(&frame.at(40)), frame.at(62));
    }
    return signals;
  }
};

TEST_F(Size, EverySizeIsEitherDeliveredOrRefusedAtTheExactLimit) {
  std::vector<Buffer> expected_frames;
  std::vector<std::pair<int, int>> expected_signals;
  for (size_t packet_size = 1400; packet_size <= 1560; ++packet_size) {
    const Buffer frame = send_frame(packet_size);
    if (packet_size <= 1486) {
      expected_frames.push_back(frame);
    } else {
      expected_signals.emplace_back(1486, packet_size - 1400);
    }
  }
  fleet.advance(100ms);
  EXPECT_EQ(receiver.received_frames, expected_frames);
  EXPECT_EQ(get_signals(), expected_signals);
}

TEST_F(Size, VxlanCarriesSixtyFourBytesMore) {
  fleet.set_stage(0, STAGE_EXPANDED);
  const Buffer frame = send_frame(1550);
  send_frame(1551);
  fleet.advance(100ms);
  EXPECT_THAT(receiver.received_frames, ElementsAre(frame));
  EXPECT_THAT(get_signals(), ElementsAre(std::pair(1550, 1)));
}

TEST_F(Size, ASmallPathWithoutIcmpIsMeasuredBeforeAnyFrameIsLost) {
  forward_link.mtu = 1417;
  send_frame(1304);
  const Buffer frame = send_frame(1303);
  fleet.advance(100ms);
  EXPECT_THAT(get_signals(), ElementsAre(std::pair(1303, 0)));
  EXPECT_THAT(receiver.received_frames, ElementsAre(frame));
}

TEST_F(Size, FramesLostToASilentMtuDropGetTheirSignalsWithinTwoSeconds) {
  send_frame(1450);
  fleet.advance(10ms);
  forward_link.mtu = 1500;
  send_frame(1450);
  send_frame(1386);
  send_frame(1387);
  fleet.advance(2s);
  EXPECT_THAT(get_signals(), ElementsAre(std::pair(1386, 1), std::pair(1386, 3)));
  EXPECT_THAT(receiver.received_frames, ElementsAre(sent_frames[0], sent_frames[2]));
}

TEST_F(Size, AFrameLostToABriefMtuDropIsSentAgain) {
  send_frame(1450);
  fleet.advance(10ms);
  forward_link.mtu = 1500;
  send_frame(1450);
  forward_link.mtu = 1600;
  expect_all_delivered();
  EXPECT_THAT(fleet.get_host(0).too_big_events, IsEmpty());
  EXPECT_THAT(get_signals(), IsEmpty());
}

TEST_F(Size, AnOvertakenFrameLostToABriefMtuDropGetsASuspectedEvent) {
  forward_link.filter = is_first_transmission;
  send_frame(1450);
  fleet.advance(10ms);
  forward_link.mtu = 1500;
  const Buffer frame = send_frame(1450);
  forward_link.mtu = 1600;
  send_frame();
  fleet.advance(2s);
  ASSERT_THAT(fleet.get_host(0).too_big_events, SizeIs(1));
  const TestFleet::TooBigEvent& event = fleet.get_host(0).too_big_events[0];
  EXPECT_TRUE(event.is_suspected);
  EXPECT_EQ(event.headers, Buffer(frame.begin(), frame.begin() + 128));
  EXPECT_THAT(get_signals(), IsEmpty());
}

/// Sends large frames of alternating sizes while the MTU is 1,500 and every seventh frame is lost.
class SizeAmidLoss : public Size {
 protected:
  void send_frames(size_t frame_count) {
    send_frame(1450);
    fleet.advance(10ms);
    forward_link.mtu = 1500;
    forward_link.filter = [this](const Datagram& datagram) {
      return !datagram.is_tenant_frame() ||
             (is_first_transmission(datagram) && ++passed_count_ % 7 != 0);
    };
    for (size_t index = 0; index < frame_count; ++index) {
      send_frame(index % 3 == 0 ? 1450 : 1250 + index % 100);
    }
  }

  std::vector<Buffer> list_lost_headers() const {
    std::vector<Buffer> headers;
    auto received = receiver.received_frames.begin();
    for (const Buffer& frame : sent_frames) {
      if (received != receiver.received_frames.end() && *received == frame) {
        ++received;
      } else {
        headers.emplace_back(frame.begin(), frame.begin() + 128);
      }
    }
    return headers;
  }

  std::vector<Buffer> list_suspected_headers() {
    std::vector<Buffer> headers;
    for (const TestFleet::TooBigEvent& event : fleet.get_host(0).too_big_events) {
      EXPECT_TRUE(event.is_suspected);
      headers.push_back(event.headers);
    }
    return headers;
  }

 private:
  size_t passed_count_ = 0;
};

TEST_F(SizeAmidLoss, ExactlyTheLostFramesAreReportedAfterABriefMtuDrop) {
  send_frames(250);
  forward_link.mtu = 1600;
  // Without it, the last lost frame would be sent again.
  send_frame();
  fleet.advance(2s);
  ASSERT_THAT(list_lost_headers(), SizeIs(107));
  EXPECT_TRUE(list_suspected_headers() == list_lost_headers());
}

TEST_F(SizeAmidLoss, ExactlyTheLostFramesAreReportedIfThePortIsFilteredBeforeTheMeasurement) {
  send_frames(50);
  forward_link.blocked_formats = wire::to_set(kGeneve);
  send_frame(1300);
  fleet.advance(2s);
  // The last frame, which only the filter dropped, is sent again.
  ASSERT_THAT(list_lost_headers(), SizeIs(21));
  EXPECT_TRUE(list_suspected_headers() == list_lost_headers());
}

TEST_F(SizeAmidLoss, ADeliveredFrameGetsNoSignal) {
  send_frames(50);
  fleet.advance(2s);
  EXPECT_THAT(get_signals(), SizeIs(17));
  EXPECT_THAT(list_suspected_headers(), SizeIs(4));
}

TEST_F(Size, ABriefMtuDropJustAfterTheReceiverRestartedIsReported) {
  forward_link.filter = is_first_transmission;
  send_frame(1450);
  fleet.advance(10ms);
  fleet.restart_host(1);
  fleet.advance(100ms);
  forward_link.mtu = 1500;
  const Buffer frame = send_frame(1450);
  forward_link.mtu = 1600;
  send_frame(1450);
  fleet.advance(2s);
  ASSERT_THAT(fleet.get_host(0).too_big_events, SizeIs(1));
  EXPECT_EQ(fleet.get_host(0).too_big_events[0].headers,
            Buffer(frame.begin(), frame.begin() + 128));
}

TEST_F(Size, AFrameLostInTheFirstMicrosecondsOfARestartedReceiverIsReported) {
  for (const bool has_handover : {false, true}) {
    send_frame(1450);
    fleet.advance(1s);
    fleet.get_host(0).too_big_events.clear();
    fleet.restart_host(1);
    forward_link.mtu = 1500;
    send_frame(1450);
    forward_link.mtu = 1600;
    if (has_handover) {
      fleet.advance(20ms);
      fleet.hand_over(1);
    }
    fleet.advance(2s);
    EXPECT_THAT(fleet.get_host(0).too_big_events, SizeIs(1)) << "handover: " << has_handover;
  }
}

TEST_F(Size, AFrameDeliveredBetweenTheReceiversRestartAndItsHandoverIsNotReported) {
  send_frame(1450);
  fleet.advance(100ms);
  fleet.restart_host(1);
  send_frame(1450);
  fleet.advance(1ms);
  fleet.hand_over(1);
  fleet.advance(2s);
  expect_all_delivered();
  EXPECT_THAT(fleet.get_host(0).too_big_events, IsEmpty());
}

TEST_F(Size, AHandoverDuringAnAuditReportsNoFrameThatACrashedReceiverHadDelivered) {
  send_frame(1400);
  fleet.advance(10ms);
  ASSERT_THAT(receiver.received_frames, SizeIs(1));
  // No reply confirms the frame before the crash.
  return_link.blocked_formats = wire::kAllFormats;
  fleet.advance(250ms);
  return_link.blocked_formats = 0;
  fleet.restart_host(1);
  forward_link.filter = [](Datagram& datagram) {
    return !datagram.is_message(MessageType::kReceiptRequest);
  };
  fleet.advance(200ms);
  ASSERT_FALSE(find_messages(MessageType::kReceiptRequest).empty());
  fleet.hand_over(0);
  forward_link.filter = nullptr;
  fleet.advance(3s);
  EXPECT_THAT(fleet.get_host(0).too_big_events, IsEmpty());
}

TEST_F(Size, AFrameWhoseSearchOutlastsTheHoldTimeGetsItsSignal) {
  forward_link.delays = return_link.delays = {600ms, 600ms};
  forward_link.mtu = 1555;
  send_frame(1450);
  for (const Duration duration : {7s, 5s}) {
    fleet.advance(duration);
    EXPECT_THAT(fleet.get_host(0).too_big_events, IsEmpty());
    EXPECT_THAT(get_signals(), ElementsAre(std::pair(1441, 0)));
  }
}

TEST_F(Size, AFrameLostOnASlowPathGetsItsSignalWithinTwoSeconds) {
  send_frame(1450);
  fleet.advance(100ms);
  const uint16_t port = find_tenant_frames(kGeneve).at(0).source_port;
  forward_link.filter = [&](const Datagram& datagram) {
    return datagram.source_port != port || datagram.payload.size() < 1309;
  };
  send_frame(1450);
  send_frame();
  forward_link.extra_lane_delays[kGeneve][port - wire::kFirstLanePort] = 90ms;
  fleet.advance(2s);
  EXPECT_THAT(get_signals(), SizeIs(1));
}

TEST_F(Size, AFirstLargeFrameWaitsOnlyOneRoundTrip) {
  forward_link.delays = return_link.delays = {2ms, 2ms};
  send_frame(1450);
  fleet.advance(7ms);
  EXPECT_THAT(receiver.received_frames, SizeIs(1));
}

TEST_F(Size, FramesOfManySizesWaitForOneScanOfTheOtherPaths) {
  forward_link.mtu = 1300;
  send_frame(1400);
  fleet.advance(10ms);
  for (size_t size = 1399; size > 1349; --size) {
    send_frame(size);
  }
  fleet.advance(3 * (forward_link.delays[kGeneve] + return_link.delays[kGeneve]));
  EXPECT_THAT(get_signals(), SizeIs(51));
}

TEST_F(Size, ALaneDoesNotTryOutdatedMeasurementsOneByOne) {
  set_loss_repair(true);
  send_frame();
  fleet.advance(10ms);
  const uint16_t first_port = find_tenant_frames(kGeneve).at(0).source_port;
  forward_link.filter = [&](const Datagram& datagram) {
    return datagram.source_port != first_port || datagram.payload.size() < 1300;
  };
  send_frame(1450);
  fleet.advance(100ms);
  ASSERT_THAT(receiver.received_frames, SizeIs(2));
  // The other 15 ports were measured at the full MTU.
  forward_link.mtu = 1400;
  send_frame(1450);
  fleet.advance(2s);
  ASSERT_THAT(get_signals(), SizeIs(1));
  send_frame(1450);
  fleet.advance(12 * (forward_link.delays[kGeneve] + return_link.delays[kGeneve]));
  EXPECT_THAT(get_signals(), SizeIs(2));
  EXPECT_EQ(std::ranges::count_if(find_tenant_frames(kGeneve), is_first_transmission), 3);
  EXPECT_THAT(find_tenant_frames(kGeneve), SizeIs(4)) << "expected one retransmission";
  EXPECT_EQ(fleet.get_counter(0, datapath::kLaneReroutes), 1);
}

TEST_F(Size, AWiderPathThatWasDeadIsUsedSoonAfterItsRecovery) {
  constexpr uint16_t kWidePort = wire::kFirstLanePort + 5;
  bool is_dead = true;
  forward_link.filter = [&](const Datagram& datagram) {
    return datagram.source_port == kWidePort ? !is_dead : datagram.payload.size() < 1400;
  };
  send_stream(500ms, 50ms, 1450);
  ASSERT_THAT(receiver.received_frames, IsEmpty());
  is_dead = false;
  send_stream(2s, 50ms, 1450);
  ASSERT_THAT(receiver.received_frames, ::testing::Not(IsEmpty()));
  EXPECT_EQ(receiver.received_frames.back(), sent_frames.back());
}

TEST_F(Size, FramesLostBeforeThePeerBecomesUnmanagedGetTheirSignalsAtOnce) {
  fleet.set_stage(0, STAGE_LEGACY);
  send_frame(1500);
  fleet.advance(10ms);
  forward_link.mtu = 1500;
  send_frame(1500);
  fleet.apply_tables(make_host_update(1, /*is_unmanaged=*/true));
  fleet.advance(10ms);
  EXPECT_THAT(get_signals(), ElementsAre(std::pair(1450, 1)));
}

TEST_F(Size, IcmpLowersOnlyTheMtuOfAnUnmanagedPeerAndForTenMinutes) {
  const auto send_and_refuse_frame = [&] {
    fleet.sent_datagrams.clear();
    send_frame(1500);
    fleet.advance(100ms);
    fleet.inject_error(datapath::UplinkError::Kind::kTooBig, find_tenant_frames(kVxlan).at(0),
                       1400);
    fleet.advance(10ms);
  };
  fleet.set_stage(0, STAGE_LEGACY);
  send_and_refuse_frame();
  EXPECT_THAT(get_signals(), IsEmpty());

  fleet.apply_tables(make_host_update(1, /*is_unmanaged=*/true));
  fleet.advance(6s);
  send_and_refuse_frame();
  send_frame(1351);
  send_frame(1350);
  fleet.advance(10ms);
  EXPECT_THAT(get_signals(), ElementsAre(std::pair(1350, 1), std::pair(1350, 2)));
  EXPECT_THAT(find_tenant_frames(kVxlan), SizeIs(2));

  fleet.advance(601s);
  send_frame(1500);
  fleet.advance(100ms);
  EXPECT_THAT(find_tenant_frames(kVxlan), SizeIs(3));
}

TEST_F(Size, AFrameThatAKernelDeliveredIsNotReportedAfterTheTakeOver) {
  fleet.set_stage(0, STAGE_LEGACY);
  send_frame(1500);
  fleet.advance(10ms);
  const schema::TableUpdate update = make_host_update(1, /*is_unmanaged=*/true);
  // The sender learns of the hand-back late, when the receiver's kernel has the VXLAN port.
  fleet.get_engine(1).apply_tables(update);
  forward_link.blocked_formats = wire::to_set(kVxlan);
  send_frame(1500);
  fleet.get_engine(0).apply_tables(update);
  fleet.advance(1s);
  forward_link.blocked_formats = 0;
  fleet.advance(2s);
  EXPECT_THAT(find_messages(MessageType::kReceiptReply), SizeIs(1));
  EXPECT_THAT(fleet.get_host(0).too_big_events, IsEmpty());
}

TEST_F(Size, AFrameThatAKernelDeliveredJustAfterAFastHandBackIsNotReported) {
  fleet.set_stage(0, STAGE_LEGACY);
  send_frame(1500);
  fleet.advance(10ms);
  const schema::TableUpdate update = make_host_update(1, /*is_unmanaged=*/true);
  fleet.get_engine(1).apply_tables(update);
  ASSERT_TRUE(fleet.get_engine(1).advance_flush(get_address(0), fleet.now()));
  // The receiver's overlayd does not see the frame that its kernel delivers.
  forward_link.filter = [](Datagram& datagram) { return !datagram.is_tenant_frame(); };
  send_frame(1500);
  fleet.get_engine(0).apply_tables(update);
  fleet.advance(3s);
  EXPECT_THAT(fleet.get_host(0).too_big_events, IsEmpty());
}

TEST_F(Size, SignalsComeWithinTwoSecondsWhileTwoInFiveControlMessagesAreLost) {
  std::mt19937 random(1);
  forward_link.filter = return_link.filter = [&](const Datagram& datagram) {
    return datagram.is_tenant_frame() || random() % 5 >= 2;
  };
  for (size_t trial = 1; trial <= 50; ++trial) {
    forward_link.mtu = 1600;
    fleet.advance(4s);
    while (receiver.received_frames.size() < trial) {
      send_frame(1450);
      fleet.advance(1s);
    }
    send_frame();
    fleet.advance(500ms);
    receiver.received_frames.resize(trial);
    sender.received_frames.clear();
    forward_link.mtu = 1500;
    send_frame(1450);
    fleet.advance(2s);
    ASSERT_THAT(get_signals(), SizeIs(1)) << "trial " << trial;
  }
}

TEST_F(Size, AReplyThatExpiresBeforeAStalledGuestBecomesAnEvent) {
  sender.is_stalled = true;
  send_frame(1500);
  fleet.advance(5s);
  EXPECT_THAT(fleet.get_host(0).too_big_events, IsEmpty());
  fleet.advance(2s);
  ASSERT_THAT(fleet.get_host(0).too_big_events, SizeIs(1));
  EXPECT_EQ(fleet.get_host(0).too_big_events[0].ip_mtu, 1486);
}

TEST_F(Size, ARaisedMtuIsUsedWithinTwoSeconds) {
  forward_link.mtu = 1500;
  send_stream(1s, 100ms, 1450);
  EXPECT_THAT(receiver.received_frames, IsEmpty());
  forward_link.mtu = 1600;
  send_stream(2s, 100ms, 1450);
  ASSERT_THAT(receiver.received_frames, ::testing::Not(IsEmpty()));
  EXPECT_EQ(receiver.received_frames.back(), sent_frames.back());
}

TEST_F(Size, Ipv4WithoutDfIsFragmentedInOrder) {
  send_frame(4000, {.fragment_field = 0});
  const Buffer next_frame = send_frame();
  fleet.advance(100ms);
  EXPECT_THAT(receiver.received_frames,
              ElementsAre(SizeIs(1498), SizeIs(1498), SizeIs(1086), next_frame));
  EXPECT_THAT(get_signals(), IsEmpty());
}

TEST_F(Size, AnOversizeBroadcastGetsOneEventAndNoIcmp) {
  fleet.add_vm(2);
  fleet.send_frame(sender, sender.make_frame(wire::kBroadcastMac, 1500));
  fleet.advance(100ms);
  ASSERT_THAT(fleet.get_host(0).too_big_events, SizeIs(1));
  EXPECT_EQ(fleet.get_host(0).too_big_events[0].ip_mtu, 1486);
  EXPECT_THAT(get_signals(), IsEmpty());
}

TEST_F(Size, ABurstOfOversizeBroadcastsGetsOneEventForEachFrame) {
  fleet.add_vm(2);
  for (uint8_t index = 0; index < 50; ++index) {
    fleet.send_frame(sender, sender.make_frame(wire::kBroadcastMac, 1500, index));
  }
  fleet.advance(100ms);
  EXPECT_THAT(fleet.get_host(0).too_big_events, SizeIs(50));
}

TEST_F(Size, TheLastSignalOfABroadcastFitsAllPeers) {
  fleet.add_vm(2);
  for (const int narrow_host : {1, 2}) {
    fleet.get_link(0, narrow_host).mtu = 1400;
    fleet.get_link(0, 3 - narrow_host).mtu = 1500;
    // The second frame is refused at once, in the order of the peers.
    for (const Duration interval : {600ms, 5000ms}) {
      fleet.get_host(0).too_big_events.clear();
      fleet.send_frame(sender, sender.make_frame(wire::kBroadcastMac, 1500));
      fleet.advance(interval);
      ASSERT_FALSE(fleet.get_host(0).too_big_events.empty());
      EXPECT_EQ(fleet.get_host(0).too_big_events.back().ip_mtu, 1286);
    }
  }
}

TEST_F(Size, ANetworkMayOmitTagsOnlyFromFramesThatNeedIt) {
  schema::Network network;
  network.set_omit_tags_to_fit(true);
  fleet.set_network(kVni, network);
  send_frame(1486);
  send_frame(1550);
  expect_all_delivered();
  const std::vector<Datagram> frames = find_tenant_frames(kGeneve);
  ASSERT_THAT(frames, SizeIs(2));
  EXPECT_THAT(frames[0].decode_header().tags, SizeIs(60));
  EXPECT_THAT(frames[1].decode_header().tags, IsEmpty());
}

}  // namespace
}  // namespace overlay::testing
