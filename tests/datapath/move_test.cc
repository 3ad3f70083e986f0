#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

using datapath::BacklogOrder;

/// A VM moves from host 1 to host 2, and talks to one on host 0.
class MoveTest : public ::testing::Test {
 protected:
  MoveTest() { place_vm(1, get_address(2), 0); }

  schema::TableUpdate make_update(int host, uint32_t next_host, uint32_t previous_host) const {
    schema::TableUpdate update;
    schema::Vm& entry = *update.add_vms();
    entry.set_vni(kVni);
    entry.set_mac(old_port.mac);
    entry.set_host_address(get_address(host));
    entry.set_next_host_address(next_host);
    entry.set_previous_host_address(previous_host);
    return update;
  }

  void place_vm(int host, uint32_t next_host, uint32_t previous_host) {
    fleet.apply_tables(make_update(host, next_host, previous_host));
  }

  void place_peer(int host, uint32_t next_host, uint32_t previous_host) {
    schema::TableUpdate update = make_update(host, next_host, previous_host);
    update.mutable_vms(0)->set_mac(peer.mac);
    fleet.apply_tables(update);
  }

  /// Gives the old host a frame from `peer` on the host `origin`. Returns the relayed datagram,
  /// which does not arrive.
  Datagram intercept_relay(int origin, uint8_t sequence) {
    std::optional<Datagram> relayed;
    fleet.get_link(1, 2).filter = [&](Datagram& datagram) {
      if (datagram.is_tenant_frame()) {
        relayed = datagram;
      }
      return !datagram.is_tenant_frame();
    };
    fleet.inject_datagram(
        encapsulate_frame(origin, 1, kGeneve, kVni, peer.make_frame(new_port.mac, 100, sequence)));
    fleet.advance(10ms);
    fleet.get_link(1, 2).filter = nullptr;
    return relayed.value();
  }

  void retarget_senders() { place_vm(2, 0, get_address(1)); }

  void cut_off_old_host() {
    for (int host : {0, 2}) {
      fleet.get_link(1, host).blocked_formats = wire::kAllFormats;
      fleet.get_link(host, 1).blocked_formats = wire::kAllFormats;
    }
  }

  /// Sends 60 frames in 6 s, and returns them.
  std::vector<Buffer> send_stream(TestVm& source, wire::MacAddress destination) {
    std::vector<Buffer> frames;
    for (uint8_t sequence = 1; sequence <= 60; ++sequence, fleet.advance(100ms)) {
      fleet.send_frame(source, frames.emplace_back(source.make_frame(destination, 100, sequence)));
    }
    return frames;
  }

  /// A frame that the old host sent before all others reaches `destination` now.
  void inject_late_frame(const TestVm& source, const TestVm& destination) {
    fleet.inject_datagram(
        encapsulate_frame(1, destination.host, kGeneve, kVni, source.make_frame(destination.mac)));
  }

  void hand_over(int host) {
    const std::string state = fleet.get_engine(host).export_state();
    fleet.restart_host(host);
    fleet.get_engine(host).import_state(state);
  }

  uint64_t count_late_frames(int host) {
    return fleet.get_counter(host, datapath::kDropLateAfterMove);
  }

  TestFleet fleet{4, STAGE_SWITCHED};
  TestVm& peer = fleet.add_vm(0);
  TestVm& new_port = fleet.add_vm(2);
  TestVm& old_port = fleet.add_vm(1, {}, kVni, new_port.mac);
};

TEST_F(MoveTest, FramesToTheVmSurviveADeadOldHostWithoutAController) {
  cut_off_old_host();
  retarget_senders();
  const std::vector<Buffer> frames = send_stream(peer, new_port.mac);
  inject_late_frame(peer, new_port);
  EXPECT_EQ(new_port.received_frames, frames);
  EXPECT_EQ(count_late_frames(2), 1);
}

TEST_F(MoveTest, FramesFromTheVmSurviveADeadOldHostWithoutAController) {
  cut_off_old_host();
  const std::vector<Buffer> frames = send_stream(new_port, peer.mac);
  inject_late_frame(old_port, peer);
  EXPECT_EQ(peer.received_frames, frames);
  EXPECT_EQ(count_late_frames(0), 1);
}

TEST_F(MoveTest, AnOvertakenRelayIsRefusedAfterTheNewHostHasCrashed) {
  fleet.get_link(0, 1).blocked_formats = wire::kAllFormats;
  retarget_senders();
  fleet.advance(10ms);
  const Datagram relay = intercept_relay(0, 0);
  const std::vector<Buffer> frames = send_stream(peer, new_port.mac);
  fleet.restart_host(2);
  fleet.inject_datagram(relay);
  EXPECT_EQ(fleet.get_counter(2, datapath::kDropLateAfterMove), 1);
  EXPECT_EQ(new_port.received_frames.back(), frames.back());
}

TEST_F(MoveTest, FencesSurviveAHandover) {
  cut_off_old_host();
  retarget_senders();
  const std::vector<Buffer> inbound_frames = send_stream(peer, new_port.mac);
  const std::vector<Buffer> outbound_frames = send_stream(new_port, peer.mac);
  hand_over(0);
  hand_over(2);
  inject_late_frame(peer, new_port);
  inject_late_frame(old_port, peer);
  EXPECT_EQ(new_port.received_frames, inbound_frames);
  EXPECT_EQ(peer.received_frames, outbound_frames);
}

TEST_F(MoveTest, FramesFromAWithdrawnHostAreCountedAsLate) {
  retarget_senders();
  place_vm(2, 0, 0);
  inject_late_frame(peer, new_port);
  inject_late_frame(old_port, peer);
  EXPECT_THAT(new_port.received_frames, IsEmpty());
  EXPECT_THAT(peer.received_frames, IsEmpty());
  EXPECT_EQ(count_late_frames(0), 1);
  EXPECT_EQ(count_late_frames(2), 1);
}

TEST_F(MoveTest, UnreadFramesAreDeliveredBeforeTheWithdrawal) {
  retarget_senders();
  const Buffer frame = peer.make_frame(new_port.mac);
  fleet.get_host(2).inbox.push_back(encapsulate_frame(1, 2, kGeneve, kVni, frame));
  fleet.get_engine(2).read_backlog();
  place_vm(2, 0, 0);
  fleet.advance(1s);
  EXPECT_THAT(new_port.received_frames, ElementsAre(frame));
}

TEST_F(MoveTest, ALaterMoveBetweenTheSameHostsStartsAfresh) {
  retarget_senders();
  send_stream(new_port, peer.mac);
  // The host missed the end of that move and the move back.
  fleet.get_engine(0).apply_tables(make_update(1, get_address(2), 0));
  peer.received_frames.clear();
  const Buffer frame = old_port.make_frame(peer.mac);
  fleet.inject_datagram(encapsulate_frame(1, 0, kGeneve, kVni, frame));
  EXPECT_THAT(peer.received_frames, ElementsAre(frame));
}

TEST_F(MoveTest, ALateRelayIsRefusedAlthoughItsSourceHasMovedToTheOldHost) {
  retarget_senders();
  const Datagram relayed = intercept_relay(0, 1);
  place_peer(1, 0, 0);
  place_vm(2, 0, 0);
  const Buffer newer_frame = peer.make_frame(new_port.mac, 100, 2);
  fleet.inject_datagram(encapsulate_frame(1, 2, kGeneve, kVni, newer_frame));
  fleet.inject_datagram(relayed);
  EXPECT_THAT(new_port.received_frames, ElementsAre(newer_frame));
  EXPECT_EQ(count_late_frames(2), 1);
}

TEST_F(MoveTest, ASwapOnASlowPathLosesNoDirectFrameAfterTheWithdrawal) {
  fleet.get_link(1, 2).delays = {400ms, 400ms};
  fleet.get_link(1, 2).filter = [](Datagram& datagram) {
    return !datagram.is_message(wire::MessageType::kMoveFlushReply);
  };
  place_peer(0, get_address(1), 0);
  retarget_senders();
  fleet.advance(4200ms);
  place_vm(2, 0, 0);
  const Buffer frame = peer.make_frame(new_port.mac);
  fleet.inject_datagram(encapsulate_frame(1, 2, kGeneve, kVni, frame));
  EXPECT_THAT(new_port.received_frames, ElementsAre(frame));
}

TEST_F(MoveTest, ARelayFromTheOldHostOfItsSourceDoesNotFollowOneFromTheNewHost) {
  retarget_senders();
  place_peer(0, get_address(3), 0);
  const Datagram older = intercept_relay(0, 1);
  fleet.inject_datagram(intercept_relay(3, 2));
  hand_over(2);
  fleet.inject_datagram(older);
  EXPECT_THAT(new_port.received_frames, ElementsAre(peer.make_frame(new_port.mac, 100, 2)));
}

TEST_F(MoveTest, ARelayFromTheNewHostOfItsSourceFencesTheOldHost) {
  retarget_senders();
  place_peer(0, get_address(3), 0);
  fleet.inject_datagram(intercept_relay(3, 2));
  fleet.inject_datagram(
      encapsulate_frame(0, 2, kGeneve, kVni, peer.make_frame(new_port.mac, 100, 1)));
  EXPECT_THAT(new_port.received_frames, ElementsAre(peer.make_frame(new_port.mac, 100, 2)));
}

TEST_F(MoveTest, AnUnmarkedRelayOfAnEarlierReleaseDoesNotFenceItsSource) {
  retarget_senders();
  place_peer(0, get_address(1), 0);
  const Buffer relayed_frame = peer.make_frame(new_port.mac, 100, 1);
  const Buffer direct_frame = peer.make_frame(new_port.mac, 100, 2);
  fleet.inject_datagram(encapsulate_frame(1, 2, kGeneve, kVni, relayed_frame));
  fleet.inject_datagram(encapsulate_frame(0, 2, kGeneve, kVni, direct_frame));
  EXPECT_THAT(new_port.received_frames, ElementsAre(relayed_frame, direct_frame));
}

TEST_F(MoveTest, ABroadcastHeldForTheOldHostReachesEachVmOnce) {
  place_vm(1, 0, 0);
  TestVm& neighbor = fleet.add_vm(1);
  fleet.get_link(0, 1).blocked_formats = wire::kAllFormats;
  const Buffer frame = peer.make_frame(0xFFFFFFFFFFFF);
  fleet.send_frame(peer, frame);
  place_vm(1, get_address(2), 0);
  retarget_senders();
  fleet.advance(100ms);
  place_vm(2, 0, 0);
  fleet.get_link(0, 1).blocked_formats = 0;
  fleet.advance(3s);
  EXPECT_THAT(neighbor.received_frames, ElementsAre(frame));
  EXPECT_THAT(new_port.received_frames, ElementsAre(frame));
}

TEST_F(MoveTest, ALateRelayIsDeliveredUnlessANewerFrameOfItsSourceHasPassedIt) {
  retarget_senders();
  const Datagram first = intercept_relay(0, 1);
  const Datagram second = intercept_relay(0, 2);
  place_vm(2, 0, 0);
  fleet.inject_datagram(first);
  fleet.send_frame(peer, peer.make_frame(new_port.mac, 100, 3));
  fleet.advance(10ms);
  fleet.inject_datagram(second);
  EXPECT_THAT(new_port.received_frames, ElementsAre(peer.make_frame(new_port.mac, 100, 1),
                                                    peer.make_frame(new_port.mac, 100, 3)));
}

TEST_F(MoveTest, ARestartedNewHostResolvesTheAliasesOfAnOldHostThatMissedTheWithdrawal) {
  TestVm& neighbor = fleet.add_vm(1);
  // The tables that the new host restarts on do not show where the VM came from.
  place_vm(1, 0, 0);
  place_vm(2, 0, 0);
  fleet.restart_host(2);
  fleet.get_engine(1).apply_tables(make_update(2, 0, get_address(1)));
  const std::vector<Buffer> frames = send_stream(neighbor, new_port.mac);
  // Nothing shows any more whether a newer frame from host 0 has passed this one.
  fleet.inject_datagram(intercept_relay(0, 1));
  EXPECT_EQ(new_port.received_frames, frames);
  EXPECT_EQ(count_late_frames(2), 1);
}

TEST_F(MoveTest, ATooBigReplyDoesNotFenceTheVmInWhoseNameItIsSent) {
  retarget_senders();
  place_peer(0, get_address(3), 0);
  Buffer reply(wire::kMaxTooBigReplySize);
  reply.resize(wire::build_too_big_reply(new_port.make_frame(peer.mac, 1500), 1400, reply));
  const Buffer frame = peer.make_frame(new_port.mac);
  fleet.inject_datagram(encapsulate_frame(3, 2, kGeneve, kVni, reply));
  fleet.inject_datagram(encapsulate_frame(0, 2, kGeneve, kVni, frame));
  EXPECT_THAT(new_port.received_frames, ElementsAre(reply, frame));
}

TEST_F(MoveTest, ANewHostOfAnEarlierReleaseGetsUnchangedFrames) {
  place_vm(1, 0, 0);
  fleet.get_link(2, 1).filter = [](Datagram& datagram) {
    if (std::optional<wire::ControlMessage> message = datagram.decode_message()) {
      message->max_tag_count &= ~wire::kRelayMarkFlag;
      const size_t header_size = datagram.decode_header().frame.data() - datagram.payload.data();
      wire::encode_control_frame(*message, get_address(2), get_address(1), kKey,
                                 std::span(datagram.payload).subspan(header_size));
    }
    return true;
  };
  fleet.advance(1s);
  retarget_senders();
  const Datagram relayed = intercept_relay(0, 1);
  EXPECT_TRUE(
      std::ranges::equal(relayed.decode_header().frame, peer.make_frame(new_port.mac, 100, 1)));
}

TEST_F(MoveTest, ARestartedOldHostKeepsFramesForAGuestThatHasYetToReconnect) {
  old_port.guest_state = new_port.guest_state = datapath::GuestState::kDetached;
  old_port.is_stalled = true;
  for (int host : {2, 1}) {
    fleet.restart_host(host);
    fleet.set_stage(host, STAGE_SWITCHED);
  }
  const Buffer frame = peer.make_frame(new_port.mac);
  fleet.inject_datagram(encapsulate_frame(0, 1, kGeneve, kVni, frame));
  fleet.advance(100ms);
  old_port.guest_state = datapath::GuestState::kAttached;
  old_port.is_stalled = false;
  fleet.get_engine(1).update_guest_state(old_port.port_id);
  fleet.advance(100ms);
  EXPECT_THAT(old_port.received_frames, ElementsAre(frame));
  EXPECT_EQ(fleet.get_counter(1, datapath::kRelayed), 0);
}

TEST_F(MoveTest, AnOldHostKeepsRelayingAfterAHandover) {
  // The new host does not see the guest yet, so only the detach shows that it has left.
  place_vm(1, 0, 0);
  new_port.guest_state = datapath::GuestState::kDetached;
  place_vm(1, get_address(2), 0);
  fleet.advance(10ms);
  old_port.guest_state = datapath::GuestState::kDetached;
  old_port.is_stalled = true;
  fleet.get_engine(1).update_guest_state(old_port.port_id);
  fleet.get_link(2, 1).filter = [](Datagram& datagram) {
    return !datagram.is_message(wire::MessageType::kMoveFlushRequest);
  };
  hand_over(1);
  const Buffer frame = peer.make_frame(new_port.mac);
  fleet.inject_datagram(encapsulate_frame(0, 1, kGeneve, kVni, frame));
  fleet.advance(1s);
  EXPECT_THAT(new_port.received_frames, ElementsAre(frame));
}

TEST(BacklogOrderTest, WorkersWaitOnlyAtABarrierOrForMuchOlderFrames) {
  BacklogOrder order;
  const Time start(1h);
  EXPECT_EQ(order.get_limit(1, 2), protocol::kNever);
  order.set_oldest_time(0, start);
  EXPECT_EQ(order.get_limit(0, 2), protocol::kNever);
  EXPECT_EQ(order.get_limit(1, 2), start + BacklogOrder::kMaxLead);
  order.add_barrier(start + 1ms);
  order.add_barrier(start + 5ms);
  EXPECT_EQ(order.get_limit(1, 2), start + 1ms);
  order.set_oldest_time(0, start + 2ms);
  EXPECT_EQ(order.get_limit(1, 2), start + 5ms);
}

}  // namespace
}  // namespace overlay::testing
