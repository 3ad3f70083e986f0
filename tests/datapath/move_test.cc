#include "protocol/migration/move_steps.h"
#include "protocol/migration/move_timer.h"
#include "protocol/migration/placement.h"
#include "tests/datapath/pair_test.h"
#include "wire/move_message.h"

namespace overlay::testing {
namespace {

using datapath::GuestState;
using ::testing::ElementsAreArray;

constexpr wire::MacAddress kBroadcast = 0xFFFFFFFFFFFF;
constexpr int kPeerHost = 0;
constexpr int kOldHost = 1;
constexpr int kNewHost = 2;
constexpr int kOtherHost = 3;
constexpr int kHostCount = 4;

/// A VM is armed to move from kOldHost to kNewHost, and talks to `peer`. No controller takes a
/// further step unless a test does.
class MoveTest : public ::testing::Test {
 protected:
  MoveTest() {
    set_guest_running(new_port, false);
    entry.set_vni(kVni);
    entry.set_mac(old_port.mac);
    entry.set_host_address(get_address(kOldHost));
    protocol::arm_move(entry, get_address(kNewHost), /*is_ordered=*/true, revision + 1);
    fleet.apply_tables(make_update());
    // Every pair has its leases.
    exchange_frames(old_port, 1);
    fleet.advance(10ms);
  }

  schema::TableUpdate make_update() {
    schema::TableUpdate update;
    update.set_revision(++revision);
    *update.add_vms() = entry;
    return update;
  }

  void set_guest_running(TestVm& port, bool is_running) {
    port.guest_state = is_running ? GuestState::kAttached : GuestState::kDetached;
    port.is_stalled = !is_running;
    fleet.get_engine(port.host).update_guest_state(port.port_id);
  }

  void migrate_guest() {
    set_guest_running(old_port, false);
    set_guest_running(new_port, true);
  }

  void set_connected(int host, int other, bool is_connected) {
    fleet.get_link(host, other).blocked_formats = fleet.get_link(other, host).blocked_formats =
        is_connected ? 0 : wire::kAllFormats;
  }

  void isolate_host(int host) {
    for (int other = 0; other < kHostCount; ++other) {
      set_connected(host, other, false);
    }
  }

  void send_to_vm(size_t packet_size = 100) {
    inbound_frames.push_back(peer.make_frame(old_port.mac, packet_size, inbound_frames.size()));
    fleet.send_frame(peer, inbound_frames.back());
  }

  void send_from_vm(TestVm& port) {
    outbound_frames.push_back(port.make_frame(peer.mac, 100, outbound_frames.size()));
    fleet.send_frame(port, outbound_frames.back());
  }

  /// Sends `count` frames in each direction, with the guest on `port`.
  void exchange_frames(TestVm& port, int count, Duration interval = 1ms) {
    for (; count > 0; --count, fleet.advance(interval)) {
      send_to_vm();
      send_from_vm(port);
    }
  }

  std::vector<Buffer> get_vm_frames() const {
    std::vector<Buffer> frames = old_port.received_frames;
    frames.insert(frames.end(), new_port.received_frames.begin(), new_port.received_frames.end());
    return frames;
  }

  void expect_all_delivered() const {
    EXPECT_TRUE(get_vm_frames() == inbound_frames)
        << get_vm_frames().size() << " of " << inbound_frames.size();
    EXPECT_TRUE(peer.received_frames == outbound_frames)
        << peer.received_frames.size() << " of " << outbound_frames.size();
  }

  /// Returns the time until the VM has all its frames, or 3 s.
  Duration wait_for_inbound_frames() {
    const Time start = fleet.now();
    while (get_vm_frames().size() < inbound_frames.size() && fleet.now() - start < 3s) {
      fleet.advance(10ms);
    }
    return fleet.now() - start;
  }

  /// Gives kPeerHost tables from before the adoption of `host`.
  void set_unmanaged_for_peer(int host) {
    fleet.get_engine(kPeerHost).apply_tables(
        make_host_update(host, /*is_unmanaged=*/true, revision - 1));
  }

  schema::MoveProgress get_progress() {
    const std::vector<schema::MoveReport> reports = fleet.get_engine(kNewHost).get_move_reports();
    return reports.empty() ? schema::MOVE_PROGRESS_NONE : reports.front().progress();
  }

  /// Takes the controller's next step on every host.
  void advance_controller() {
    ASSERT_TRUE(protocol::advance_move(entry, {get_progress(), /*is_saved_everywhere=*/true}));
    fleet.apply_tables(make_update());
    fleet.advance(10ms);
  }

  TestFleet fleet{kHostCount, STAGE_SWITCHED, /*hold_capacity_bytes=*/size_t{16} << 20};
  TestVm& peer = fleet.add_vm(kPeerHost);
  TestVm& new_port = fleet.add_vm(kNewHost);
  TestVm& old_port = fleet.add_vm(kOldHost, {}, kVni, new_port.mac);
  schema::Vm entry;
  uint64_t revision = 1;
  std::vector<Buffer> inbound_frames;
  std::vector<Buffer> outbound_frames;
};

TEST_F(MoveTest, WorkerDoesNotBlockOnAnotherThatHasStopped) {
  fleet.advance(200ms);
  fleet.get_host(kOldHost).is_other_worker_stopped = true;
  migrate_guest();
  send_from_vm(new_port);
  fleet.advance(500us);
  EXPECT_NE(peer.received_frames.size(), outbound_frames.size());

  fleet.get_host(kOldHost).is_other_worker_stopped = false;
  exchange_frames(new_port, 50);
  fleet.advance(100ms);
  expect_all_delivered();
}

TEST_F(MoveTest, ReadingTheBacklogDoesNotBlockOnAnotherWorker) {
  fleet.get_host(kOldHost).is_other_worker_stopped = true;
  EXPECT_FALSE(fleet.get_engine(kOldHost).read_backlog());
  fleet.get_host(kOldHost).is_other_worker_stopped = false;
  EXPECT_TRUE(fleet.get_engine(kOldHost).read_backlog());
}

TEST_F(MoveTest, FramesOfTheDowntimeFollowTheGuestWithoutAController) {
  set_guest_running(old_port, false);
  for (int count = 0; count < 2000; ++count, fleet.advance(100us)) {
    send_to_vm(1400);
  }
  set_guest_running(new_port, true);
  exchange_frames(new_port, 5);
  expect_all_delivered();
  EXPECT_EQ(get_progress(), schema::MOVE_PROGRESS_RETIRED);
}

TEST_F(MoveTest, TheControllersStepsEndWithASettledVm) {
  migrate_guest();
  for (int step = 0; step < 3; ++step) {
    exchange_frames(new_port, 5);
    advance_controller();
  }
  exchange_frames(new_port, 5);
  expect_all_delivered();
  EXPECT_EQ(protocol::get_move_phase(entry), protocol::MovePhase::kSettled);
  EXPECT_EQ(get_progress(), schema::MOVE_PROGRESS_NONE);
}

TEST_F(MoveTest, ADeadOldHostCostsOneTimeoutAndNoFrameThatItDidNotHave) {
  isolate_host(kOldHost);
  migrate_guest();
  fleet.advance(1ms);
  exchange_frames(new_port, 46, 100ms);
  expect_all_delivered();

  const Buffer late_frame = old_port.make_frame(peer.mac, 100, 0);
  fleet.inject_datagram(encapsulate_frame(kOldHost, kPeerHost, kGeneve, kVni, late_frame));
  expect_all_delivered();
  EXPECT_EQ(fleet.get_counter(kPeerHost, datapath::kDropLateAfterMove) +
                fleet.get_counter(kPeerHost, datapath::kDropUnknownSource),
            1);
}

TEST_F(MoveTest, FramesThatWaitForADeadOldHostGoToTheNewOne) {
  fleet.advance(4s);
  isolate_host(kOldHost);
  set_guest_running(old_port, false);
  send_to_vm();
  fleet.advance(500ms);
  set_guest_running(new_port, true);
  fleet.advance(4600ms);
  expect_all_delivered();
}

TEST_F(MoveTest, ASilentBystanderDelaysNoOtherRoute) {
  TestVm& bystander = fleet.add_vm(kOtherHost);
  fleet.send_frame(old_port, old_port.make_frame(bystander.mac));
  fleet.send_frame(bystander, bystander.make_frame(peer.mac, 100, 0));
  fleet.advance(10ms);
  peer.received_frames.pop_back();
  isolate_host(kOtherHost);
  fleet.send_frame(old_port, old_port.make_frame(bystander.mac));
  migrate_guest();
  exchange_frames(new_port, 2);
  expect_all_delivered();
}

TEST_F(MoveTest, TheAnsweredRoutesOfALargeNetworkDoNotSlowTheOthersRetransmissions) {
  for (int index = 0; index < 1000; ++index) {
    fleet.add_vm(kOtherHost);
  }
  set_connected(kNewHost, kPeerHost, false);
  migrate_guest();
  fleet.send_frame(new_port, new_port.make_frame(kBroadcast));
  fleet.advance(100ms);
  ASSERT_THAT(peer.received_frames, SizeIs(outbound_frames.size()));
  set_connected(kNewHost, kPeerHost, true);
  fleet.advance(150ms);
  EXPECT_THAT(peer.received_frames, SizeIs(outbound_frames.size() + 1));
}

TEST_F(MoveTest, ASenderThatMissedTheWholeMoveLosesNoFrame) {
  isolate_host(kPeerHost);
  migrate_guest();
  fleet.advance(6s);
  ASSERT_EQ(get_progress(), schema::MOVE_PROGRESS_RETIRED);
  // Its lease request reaches the old host before any notice reaches it.
  set_connected(kPeerHost, kOldHost, true);
  send_to_vm();
  fleet.advance(100ms);
  set_connected(kPeerHost, kNewHost, true);
  fleet.advance(1s);
  expect_all_delivered();
}

TEST_F(MoveTest, ADeadPathToTheOldHostDelaysNoOtherLane) {
  constexpr uint8_t kFlowCount = 64;
  const auto send_flows = [&] {
    for (uint8_t flow = 0; flow < kFlowCount; ++flow) {
      fleet.send_frame(peer,
                       peer.make_frame(old_port.mac, 100, flow, {.source = 0x0A000100U + flow}));
    }
  };
  // A busy pair spreads its lanes over the source ports.
  for (int round = 0; round < 32; ++round) {
    send_flows();
    fleet.advance(2ms);
  }
  size_t dead_flow_count = 0;
  fleet.get_link(kPeerHost, kOldHost).filter = [&](Datagram& datagram) {
    const bool is_dead = datagram.source_port == wire::kFirstLanePort + 5;
    dead_flow_count += is_dead && datagram.is_tenant_frame() ? 1 : 0;
    return !is_dead;
  };
  send_flows();
  fleet.advance(1ms);
  ASSERT_GT(dead_flow_count, 0);
  migrate_guest();
  fleet.advance(500us);
  send_flows();
  fleet.advance(15ms);
  EXPECT_GE(new_port.received_frames.size(), kFlowCount - dead_flow_count);
}

TEST_F(MoveTest, FramesThatReachTheOldHostAfterTheCutAreDiscardedAlsoAfterACrash) {
  // The lease of a silent source keeps the old host's log open.
  TestVm& bystander = fleet.add_vm(kOtherHost);
  inbound_frames.push_back(bystander.make_frame(old_port.mac));
  fleet.send_frame(bystander, inbound_frames.back());
  fleet.advance(1ms);
  isolate_host(kOtherHost);
  set_connected(kPeerHost, kOldHost, false);
  const Buffer late_frame = peer.make_frame(old_port.mac, 100, 200);
  fleet.send_frame(peer, late_frame);
  migrate_guest();
  fleet.advance(1ms);
  for (int count = 0; count < 46; ++count, fleet.advance(100ms)) {
    send_to_vm();
  }
  fleet.restart_host(kNewHost);
  fleet.inject_datagram(encapsulate_frame(kPeerHost, kOldHost, kGeneve, kVni, late_frame));
  fleet.advance(100ms);
  EXPECT_TRUE(get_vm_frames() == inbound_frames);
  EXPECT_EQ(fleet.get_counter(kNewHost, datapath::kDropLateAfterMove), 1);
}

TEST_F(MoveTest, AFrameFromAFurtherAddressThatFollowsTheCutIsDiscardedToo) {
  constexpr wire::MacAddress kFurtherMac = 0x00005E000101;
  schema::TableUpdate update = make_update();
  schema::Vm& peer_entry = *update.add_vms();
  peer_entry.set_vni(kVni);
  peer_entry.set_mac(peer.mac);
  peer_entry.set_host_address(get_address(kPeerHost));
  peer_entry.add_extra_macs(kFurtherMac);
  fleet.apply_tables(update);
  const auto send_from_further_address = [&](size_t size) {
    Buffer frame = PacketBuilder(size).add_ipv4().add_ethernet(old_port.mac, kFurtherMac).build();
    fleet.send_frame(peer, frame);
    return frame;
  };
  // The lease of a silent source keeps the old host's log open.
  TestVm& bystander = fleet.add_vm(kOtherHost);
  inbound_frames.push_back(bystander.make_frame(old_port.mac));
  fleet.send_frame(bystander, inbound_frames.back());
  fleet.advance(1ms);
  isolate_host(kOtherHost);
  set_connected(kPeerHost, kOldHost, false);
  const Buffer late_frame = send_from_further_address(50);
  migrate_guest();
  fleet.advance(1ms);
  for (size_t size = 51; size <= 96; ++size, fleet.advance(100ms)) {
    inbound_frames.push_back(send_from_further_address(size));
  }
  fleet.restart_host(kNewHost);
  fleet.inject_datagram(encapsulate_frame(kPeerHost, kOldHost, kGeneve, kVni, late_frame));
  fleet.advance(100ms);
  EXPECT_TRUE(get_vm_frames() == inbound_frames)
      << get_vm_frames().size() << " of " << inbound_frames.size();
}

TEST_F(MoveTest, AFrameFromASharedAddressThatFollowsTheCutIsDiscardedToo) {
  constexpr wire::MacAddress kSharedMac = 0x00005E000101;
  TestVm& backup = fleet.add_vm(kOtherHost);
  schema::TableUpdate update = make_update();
  for (const TestVm* vm : {&peer, &backup}) {
    schema::Vm& sharing_entry = *update.add_vms();
    sharing_entry.set_vni(kVni);
    sharing_entry.set_mac(vm->mac);
    sharing_entry.set_host_address(get_address(vm->host));
    sharing_entry.add_extra_macs(kSharedMac);
  }
  fleet.apply_tables(update);
  const auto send_from_shared_address = [&](TestVm& vm, size_t size) {
    Buffer frame = PacketBuilder(size).add_ipv4().add_ethernet(old_port.mac, kSharedMac).build();
    fleet.send_frame(vm, frame);
    return frame;
  };
  // The backup's lease keeps the old host's log open, and its lanes are never granted.
  inbound_frames.push_back(send_from_shared_address(backup, 49));
  fleet.advance(1ms);
  isolate_host(kOtherHost);
  set_connected(kPeerHost, kOldHost, false);
  send_from_shared_address(peer, 50);
  const Datagram late_datagram = *std::ranges::find_if(
      fleet.sent_datagrams.rbegin(), fleet.sent_datagrams.rend(), &Datagram::is_tenant_frame);
  migrate_guest();
  fleet.advance(1ms);
  for (size_t size = 51; size <= 96; ++size, fleet.advance(100ms)) {
    inbound_frames.push_back(send_from_shared_address(peer, size));
  }
  fleet.inject_datagram(late_datagram);
  fleet.hand_over(kOldHost);
  fleet.advance(100ms);
  EXPECT_TRUE(get_vm_frames() == inbound_frames)
      << get_vm_frames().size() << " of " << inbound_frames.size();
  EXPECT_EQ(fleet.get_counter(kNewHost, datapath::kDropLateAfterMove), 1);
}

TEST_F(MoveTest, AHandoverOfEachHostAtAnyMomentOfASlowMoveLosesNothing) {
  for (int host = 0; host < kHostCount; ++host) {
    for (int other = 0; other < kHostCount; ++other) {
      fleet.get_link(host, other).delays = {5ms, 5ms};
    }
  }
  exchange_frames(old_port, 10);
  set_guest_running(old_port, false);
  for (int count = 0; count < 1000; ++count) {
    send_to_vm(1400);
  }
  set_guest_running(new_port, true);
  for (int count = 0; count < 30; ++count) {
    exchange_frames(new_port, 3);
    fleet.hand_over(count % 3);
  }
  fleet.advance(1s);
  expect_all_delivered();
}

TEST_F(MoveTest, ALossyPathBetweenTheTwoHostsLosesNoPulledFrame) {
  int packet_count = 0;
  fleet.get_link(kOldHost, kNewHost).filter = fleet.get_link(kNewHost, kOldHost).filter =
      [&](Datagram&) { return ++packet_count % 3 != 0; };
  set_guest_running(old_port, false);
  for (int count = 0; count < 1000; ++count) {
    send_to_vm(1400);
  }
  set_guest_running(new_port, true);
  exchange_frames(new_port, 100, 10ms);
  expect_all_delivered();
}

TEST_F(MoveTest, ABroadcastThatIsHeldForTheOldHostReachesEachVmOnce) {
  TestVm& neighbor = fleet.add_vm(kOldHost);
  TestVm& new_neighbor = fleet.add_vm(kNewHost);
  fleet.advance(4s);
  set_connected(kPeerHost, kOldHost, false);
  const Buffer frame = peer.make_frame(kBroadcast);
  fleet.send_frame(peer, frame);
  migrate_guest();
  fleet.advance(100ms);
  set_connected(kPeerHost, kOldHost, true);
  fleet.advance(3s);
  EXPECT_THAT(neighbor.received_frames, ElementsAre(frame));
  EXPECT_THAT(new_neighbor.received_frames, ElementsAre(frame));
  EXPECT_THAT(new_port.received_frames, ElementsAre(frame));
}

TEST_F(MoveTest, FramesThatTheOldHostCouldNotSendPrecedeTheGuestsNewOnes) {
  fleet.get_engine(kOldHost).advance_flush(get_address(kPeerHost), fleet.now());
  fleet.advance(4s);
  fleet.get_link(kOldHost, kPeerHost).filter = [](Datagram& datagram) {
    return !datagram.is_message(MessageType::kLeaseRequest);
  };
  send_from_vm(old_port);
  migrate_guest();
  send_from_vm(new_port);
  fleet.advance(10ms);
  EXPECT_THAT(peer.received_frames, ElementsAreArray(outbound_frames));
}

TEST_F(MoveTest, ATooBigReplyFollowsTheGuest) {
  fleet.get_link(kOldHost, kPeerHost).mtu = 1400;
  set_guest_running(old_port, false);
  fleet.send_frame(old_port, old_port.make_frame(peer.mac, 1500));
  fleet.advance(100ms);
  set_guest_running(new_port, true);
  fleet.advance(10ms);
  ASSERT_THAT(new_port.received_frames, SizeIs(1));
  EXPECT_TRUE(wire::is_too_big_reply(new_port.received_frames[0]));
}

TEST_F(MoveTest, ATooBigReplyThatNobodyWillPullBecomesAnEventAtOnce) {
  fleet.get_link(kOldHost, kPeerHost).mtu = 1400;
  set_connected(kOldHost, kNewHost, false);
  set_connected(kPeerHost, kNewHost, false);
  migrate_guest();
  fleet.advance(4600ms);
  fleet.send_frame(old_port, old_port.make_frame(peer.mac, 1500));
  fleet.advance(100ms);
  set_connected(kOldHost, kNewHost, true);
  fleet.advance(100ms);
  EXPECT_THAT(fleet.get_host(kOldHost).too_big_events, SizeIs(1));
}

TEST_F(MoveTest, FramesOfAnOutageArriveAlthoughBothVmsMoveBeforeItEnds) {
  TestVm& moved_peer = fleet.add_vm(kOtherHost, {}, kVni, peer.mac);
  set_guest_running(moved_peer, false);
  schema::TableUpdate update;
  update.set_revision(++revision);
  schema::Vm& peer_entry = *update.add_vms();
  peer_entry.set_vni(kVni);
  peer_entry.set_mac(peer.mac);
  peer_entry.set_host_address(get_address(kPeerHost));
  protocol::arm_move(peer_entry, get_address(kOtherHost), /*is_ordered=*/true, revision);
  fleet.apply_tables(update);
  exchange_frames(old_port, 10);

  // A fence returns the frames to the backlog, and no path passes the marker that would free them.
  fleet.get_link(kPeerHost, kOldHost).filter = [](const Datagram& datagram) {
    return !datagram.is_tenant_frame() && !datagram.is_message(MessageType::kMarker);
  };
  for (int count = 0; count < 5; ++count) {
    send_to_vm();
  }
  fleet.advance(1ms);
  set_guest_running(peer, false);
  set_guest_running(moved_peer, true);
  fleet.advance(500ms);
  ASSERT_EQ(fleet.get_counter(kPeerHost, Counter::kResent), 5);
  migrate_guest();
  fleet.advance(100ms);
  inbound_frames.push_back(moved_peer.make_frame(old_port.mac, 100, inbound_frames.size()));
  fleet.send_frame(moved_peer, inbound_frames.back());
  fleet.advance(100ms);
  fleet.get_link(kPeerHost, kOldHost).filter = nullptr;
  fleet.advance(3s);
  expect_all_delivered();
}

/// kPeerHost has granted the VM's route to kNewHost, and the VM is armed to move back.
class SecondMove : public MoveTest {
 protected:
  SecondMove() {
    migrate_guest();
    for (int step = 0; step < 3; ++step) {
      exchange_frames(new_port, 5);
      advance_controller();
    }
    protocol::arm_move(entry, get_address(kOldHost), /*is_ordered=*/true, revision + 1);
    fleet.apply_tables(make_update());
    fleet.apply_tables(make_host_update(kPeerHost, /*is_unmanaged=*/true, revision));
    fleet.advance(1s);
  }

  void send_across_move() {
    set_guest_running(new_port, false);
    set_guest_running(old_port, true);
    for (int count = 0; count < 20; ++count, fleet.advance(1ms)) {
      send_from_vm(old_port);
    }
    fleet.advance(1s);
  }
};

TEST_F(SecondMove, AReceiverThatIsBeingHandedBackNeedsNoGrant) {
  send_across_move();
  expect_all_delivered();
}

TEST_F(SecondMove, ASenderThatMissedTheReceiversAdoptionNeedsNoGrant) {
  fleet.get_link(kPeerHost, kOldHost).blocked_formats = wire::kAllFormats;
  fleet.get_engine(kPeerHost).apply_tables(
      make_host_update(kPeerHost, /*is_unmanaged=*/false, revision));
  send_across_move();
  expect_all_delivered();
}

TEST_F(MoveTest, ASenderThatMissedTheOldHostsAdoptionRepeatsNoBroadcast) {
  TestVm& neighbor = fleet.add_vm(kOldHost);
  set_unmanaged_for_peer(kOldHost);
  // The pull is slow, so the old host is not retired before the broadcast reaches it.
  fleet.get_link(kNewHost, kOldHost).delays = {20ms, 20ms};
  migrate_guest();
  fleet.advance(1ms);
  const Buffer frame = peer.make_frame(kBroadcast);
  fleet.send_frame(peer, frame);
  fleet.advance(1s);
  EXPECT_THAT(neighbor.received_frames, ElementsAre(frame));
  EXPECT_THAT(new_port.received_frames, ElementsAre(frame));
}

TEST_F(MoveTest, ASenderThatMissedTheNewHostsAdoptionRepeatsNoBroadcastToIt) {
  TestVm& new_neighbor = fleet.add_vm(kNewHost);
  set_unmanaged_for_peer(kNewHost);
  fleet.advance(4s);
  set_connected(kPeerHost, kOldHost, false);
  const Buffer frame = peer.make_frame(kBroadcast);
  fleet.send_frame(peer, frame);
  migrate_guest();
  fleet.advance(100ms);
  set_connected(kPeerHost, kOldHost, true);
  fleet.advance(3s);
  EXPECT_THAT(new_neighbor.received_frames, ElementsAre(frame));
  EXPECT_THAT(new_port.received_frames, ElementsAre(frame));
}

TEST_F(MoveTest, ASenderThatMissedTheOldHostsAdoptionAndTheWholeMoveLosesNoFrame) {
  set_unmanaged_for_peer(kOldHost);
  fleet.advance(10s);
  isolate_host(kPeerHost);
  migrate_guest();
  fleet.advance(6s);
  ASSERT_EQ(get_progress(), schema::MOVE_PROGRESS_RETIRED);
  set_connected(kPeerHost, kOldHost, true);
  send_to_vm();
  fleet.advance(100ms);
  set_connected(kPeerHost, kNewHost, true);
  fleet.advance(1s);
  expect_all_delivered();
}

class MissedMoveTest : public MoveTest {
 protected:
  /// kOldHost and kPeerHost reach each other, but learn of the move only after the retirement.
  MissedMoveTest() {
    set_connected(kNewHost, kOldHost, false);
    set_connected(kNewHost, kPeerHost, false);
    migrate_guest();
    fleet.advance(protocol::kMoveTimeout + 1s);
    send_frames(100);
  }

  void send_frames(int count) {
    for (; count > 0; --count, fleet.advance(10ms)) {
      send_to_vm();
    }
  }

  void remove_old_port() {
    for (int step = 0; step < 2; ++step) {
      ASSERT_TRUE(protocol::advance_move(entry, {get_progress()}));
    }
    const schema::TableUpdate update = make_update();
    fleet.get_engine(kNewHost).apply_tables(update);
    fleet.get_engine(kOldHost).apply_tables(update);
  }
};

TEST_F(MissedMoveTest, TheNewHostPullsAgainIfTheOldHostLearnsFirst) {
  set_connected(kNewHost, kOldHost, true);
  send_frames(50);
  set_connected(kNewHost, kPeerHost, true);
  send_frames(50);
  expect_all_delivered();
}

TEST_F(MissedMoveTest, TheNewHostPullsAgainIfTheSenderLearnsFirst) {
  set_connected(kNewHost, kPeerHost, true);
  send_frames(50);
  set_connected(kNewHost, kOldHost, true);
  send_frames(50);
  expect_all_delivered();
}

TEST_F(MissedMoveTest, TheNewHostPullsAgainIfTheSenderIsIdle) {
  fleet.advance(3s);
  set_connected(kNewHost, kPeerHost, true);
  set_connected(kNewHost, kOldHost, true);
  fleet.advance(1s);
  send_frames(10);
  expect_all_delivered();
}

TEST_F(MissedMoveTest, TheNewHostPullsAgainIfTheOldHostHasRemovedThePort) {
  remove_old_port();
  send_frames(20);
  set_connected(kNewHost, kPeerHost, true);
  set_connected(kNewHost, kOldHost, true);
  send_frames(50);
  expect_all_delivered();
}

TEST_F(MissedMoveTest, TheFramesForARemovedPortSurviveAHandover) {
  remove_old_port();
  send_frames(20);
  const std::string state = fleet.get_engine(kOldHost).export_state();
  fleet.restart_host(kOldHost);
  fleet.get_engine(kOldHost).apply_tables(make_update());
  fleet.get_engine(kOldHost).import_state(state);
  send_frames(20);
  set_connected(kNewHost, kPeerHost, true);
  set_connected(kNewHost, kOldHost, true);
  send_frames(50);
  expect_all_delivered();
}

TEST_F(MissedMoveTest, TheFramesForADepartedPortSurviveAHandover) {
  set_connected(kNewHost, kOldHost, true);
  send_frames(50);
  fleet.hand_over(kOldHost);
  send_frames(20);
  set_connected(kNewHost, kPeerHost, true);
  send_frames(50);
  expect_all_delivered();
}

TEST_F(MissedMoveTest, AnOldHostWithoutThePortKeepsNoDeniedFrame) {
  remove_old_port();
  schema::TableUpdate update = make_update();
  schema::Network& network = *update.add_networks();
  network.set_vni(kVni);
  network.add_rules()->set_allow(false);
  fleet.get_engine(kOldHost).apply_tables(update);
  fleet.send_frame(peer, peer.make_frame(old_port.mac));
  fleet.advance(10ms);
  set_connected(kNewHost, kPeerHost, true);
  set_connected(kNewHost, kOldHost, true);
  fleet.advance(1s);
  expect_all_delivered();
}

TEST_F(MissedMoveTest, AnOldHostThatStaysSilentCostsASecondAndReordersNothing) {
  inbound_frames = old_port.received_frames;
  set_connected(kNewHost, kPeerHost, true);
  fleet.advance(300ms);
  send_frames(110);
  expect_all_delivered();
  set_connected(kNewHost, kOldHost, true);
  send_frames(50);
  expect_all_delivered();
}

TEST_F(MoveTest, TheOldHostWaitsForABusySenderThatMissedItsAdoption) {
  set_unmanaged_for_peer(kOldHost);
  exchange_frames(old_port, 100, 100ms);
  fleet.get_link(kNewHost, kPeerHost).delays = {20ms, 20ms};
  migrate_guest();
  exchange_frames(new_port, 50);
  fleet.advance(1s);
  expect_all_delivered();
}

TEST_F(MoveTest, ASenderAndAnOldHostThatForgotTheMoveLoseNoFrameWhileTheNewHostIsSilent) {
  TestVm& neighbor = fleet.add_vm(kOldHost);
  migrate_guest();
  exchange_frames(new_port, 5);
  fleet.advance(6s);
  ASSERT_EQ(get_progress(), schema::MOVE_PROGRESS_RETIRED);
  isolate_host(kNewHost);
  fleet.reboot_host(kOldHost);
  fleet.reboot_host(kPeerHost);
  send_to_vm();
  inbound_frames.push_back(peer.make_frame(kBroadcast));
  fleet.send_frame(peer, inbound_frames.back());
  fleet.advance(1s);
  EXPECT_THAT(neighbor.received_frames, ElementsAre(inbound_frames.back()));
  set_connected(kNewHost, kOldHost, true);
  set_connected(kNewHost, kPeerHost, true);
  fleet.advance(1s);
  expect_all_delivered();
}

TEST_F(MoveTest, AnOldHostThatRebootsBeforeAndAfterTheMoveCollectsNoFrame) {
  fleet.reboot_host(kOldHost);
  set_guest_running(old_port, true);
  exchange_frames(old_port, 10, 100ms);
  isolate_host(kPeerHost);
  migrate_guest();
  fleet.advance(6s);
  ASSERT_EQ(get_progress(), schema::MOVE_PROGRESS_RETIRED);
  isolate_host(kNewHost);
  fleet.reboot_host(kOldHost);
  send_to_vm();
  set_connected(kPeerHost, kOldHost, true);
  fleet.advance(1s);
  send_to_vm();
  fleet.advance(1s);
  set_connected(kNewHost, kOldHost, true);
  set_connected(kNewHost, kPeerHost, true);
  fleet.advance(1s);
  expect_all_delivered();
}

TEST_F(MoveTest, ARebootedOldHostThatHasTheGuestDoesNotWaitForTheNewHost) {
  isolate_host(kNewHost);
  fleet.reboot_host(kOldHost);
  set_guest_running(old_port, true);
  exchange_frames(old_port, 10, 100ms);
  expect_all_delivered();

  set_connected(kNewHost, kOldHost, true);
  set_connected(kNewHost, kPeerHost, true);
  migrate_guest();
  exchange_frames(new_port, 10, 100ms);
  expect_all_delivered();
}

TEST_F(MoveTest, ARebootedHostKeepsTheFramesOfAnArmedSourceUntilItsGuestAttaches) {
  set_guest_running(peer, false);
  fleet.reboot_host(kPeerHost);
  send_from_vm(old_port);
  fleet.advance(10ms);
  set_guest_running(peer, true);
  fleet.advance(10ms);
  expect_all_delivered();
}

TEST_F(MoveTest, ANewHostHonorsTheGrantsOfItsEarlierBootWithoutATimeout) {
  migrate_guest();
  exchange_frames(new_port, 5);
  // The sender does not hear of the reboot, and so does not ask for its grant again.
  fleet.get_link(kNewHost, kPeerHost).filter = [](const Datagram& datagram) {
    return !datagram.is_message(wire::kMoveBatch);
  };
  fleet.reboot_host(kNewHost);
  fleet.advance(10s);
  send_to_vm();
  fleet.advance(1s);
  expect_all_delivered();
}

TEST_F(MoveTest, ARequestOfASendersEarlierBootCutsOffNoFrameOfItsNextOne) {
  set_connected(kNewHost, kOldHost, false);
  migrate_guest();
  fleet.advance(100ms);
  set_connected(kNewHost, kPeerHost, false);
  fleet.reboot_host(kPeerHost);
  send_to_vm();
  fleet.advance(500ms);

  fleet.get_link(kPeerHost, kOldHost).delays = {80ms, 80ms};
  send_to_vm();
  fleet.advance(1ms);
  set_connected(kNewHost, kOldHost, true);
  set_connected(kNewHost, kPeerHost, true);
  fleet.advance(5s);
  expect_all_delivered();
}

TEST_F(MoveTest, ARebootedNewHostDoesNotWaitForAnOldHostWhoseRetirementItHasSaved) {
  TestVm& neighbor = fleet.add_vm(kNewHost);
  migrate_guest();
  fleet.advance(10s);
  ASSERT_EQ(get_progress(), schema::MOVE_PROGRESS_RETIRED);
  schema::TableUpdate saved_tables = make_update();
  *saved_tables.add_retired_moves() = fleet.get_engine(kNewHost).get_move_reports().front();
  fleet.apply_tables(saved_tables);
  isolate_host(kNewHost);
  fleet.reboot_host(kNewHost);
  fleet.send_frame(neighbor, neighbor.make_frame(new_port.mac));
  fleet.send_frame(new_port, new_port.make_frame(neighbor.mac));
  fleet.advance(10ms);
  EXPECT_THAT(new_port.received_frames, SizeIs(1));
  EXPECT_THAT(neighbor.received_frames, SizeIs(1));
}

TEST_F(MoveTest, TheSavedRetirementOfAnotherMoveIsIgnored) {
  schema::TableUpdate saved_tables = make_update();
  schema::MoveReport& move = *saved_tables.add_retired_moves();
  move.mutable_vm()->set_vni(kVni);
  move.mutable_vm()->set_mac(old_port.mac);
  move.set_location_version(protocol::to_version(revision + 1));
  fleet.apply_tables(saved_tables);
  exchange_frames(old_port, 5);
  EXPECT_EQ(get_progress(), schema::MOVE_PROGRESS_NONE);
  expect_all_delivered();
}

TEST_F(MoveTest, TheNewHostRefusesAFrameOfAnEarlierStay) {
  fleet.advance(6s);
  const Buffer late_frame = peer.make_frame(old_port.mac, 100, 200);
  fleet.inject_datagram(encapsulate_frame(kPeerHost, kNewHost, kGeneve, kVni, late_frame));
  migrate_guest();
  fleet.advance(10ms);
  expect_all_delivered();
}

TEST_F(MoveTest, APortThatCannotSeeItsGuestArrivesWithItsFirstFrame) {
  old_port.guest_state = new_port.guest_state = GuestState::kUnknown;
  new_port.is_stalled = false;
  exchange_frames(old_port, 5);
  EXPECT_EQ(get_progress(), schema::MOVE_PROGRESS_NONE);
  send_from_vm(new_port);
  fleet.advance(1ms);
  exchange_frames(new_port, 5);
  expect_all_delivered();
  EXPECT_THAT(new_port.received_frames, SizeIs(5));
}

TEST_F(MoveTest, ACancelledMoveLosesNothing) {
  set_guest_running(old_port, false);
  send_to_vm();
  protocol::relocate_vm(entry, get_address(kOldHost), revision + 1);
  fleet.apply_tables(make_update());
  set_guest_running(old_port, true);
  exchange_frames(old_port, 5);
  expect_all_delivered();
}

TEST_F(MoveTest, AFilteredPortDelaysAMoveByAFewRetransmissions) {
  for (const int host : {kPeerHost, kOldHost}) {
    fleet.get_link(host, kNewHost).blocked_formats =
        fleet.get_link(kNewHost, host).blocked_formats = wire::to_set(kGeneve);
  }
  set_guest_running(old_port, false);
  send_to_vm();
  fleet.advance(1ms);
  set_guest_running(new_port, true);
  fleet.advance(100ms);
  expect_all_delivered();
  EXPECT_EQ(get_progress(), schema::MOVE_PROGRESS_RETIRED);
}

TEST_F(MoveTest, TheNewHostPollsForTheOneWorkingRouteToTheOldHost) {
  fleet.get_link(kNewHost, kOldHost).filter = [](const Datagram& datagram) {
    return datagram.format == kVxlan && datagram.source_port % wire::kLaneCount == 7;
  };
  set_guest_running(old_port, false);
  for (int index = 0; index < 2000; ++index) {
    send_to_vm();
  }
  fleet.advance(10ms);
  set_guest_running(new_port, true);
  EXPECT_LE(wait_for_inbound_frames(), 400ms);
  expect_all_delivered();
}

TEST_F(MoveTest, ASenderPollsALiveOldHostWhileItWaitsForADrain) {
  TestVm& old_neighbor = fleet.add_vm(kOldHost);
  const TestVm& peer_neighbor = fleet.add_vm(kPeerHost);
  exchange_frames(old_port, 10);
  fleet.advance(1s);
  TestLink& link = fleet.get_link(kPeerHost, kOldHost);
  link.filter = [](const Datagram&) { return false; };
  migrate_guest();
  fleet.advance(10ms);
  send_to_vm();
  fleet.send_frame(old_neighbor, old_neighbor.make_frame(peer_neighbor.mac));
  fleet.advance(1s);
  link.filter = [](const Datagram& datagram) { return datagram.format == kVxlan; };
  EXPECT_LE(wait_for_inbound_frames(), 100ms);
  expect_all_delivered();
}

TEST_F(MoveTest, AFrameOutlastsWaitsForThreeLinksInARow) {
  isolate_host(kOldHost);
  fleet.send_frame(old_port, old_port.make_frame(peer.mac));
  migrate_guest();
  send_from_vm(new_port);
  fleet.advance(3500ms);
  set_connected(kOldHost, kNewHost, true);
  fleet.advance(3500ms);
  set_connected(kPeerHost, kNewHost, false);
  fleet.advance(4s);
  set_connected(kPeerHost, kNewHost, true);
  fleet.advance(1s);
  expect_all_delivered();
}

TEST_F(MoveTest, FramesForASilentReceiverTimeOut) {
  isolate_host(kPeerHost);
  migrate_guest();
  send_from_vm(new_port);
  fleet.advance(7s);
  EXPECT_EQ(fleet.get_counter(kNewHost, datapath::kDropHoldTimeout), 1);
}

TEST_F(MoveTest, AnOldHostThatMissedTheWholeMoveForwardsItsOwnSendersFrames) {
  TestVm& neighbor = fleet.add_vm(kOldHost);
  isolate_host(kOldHost);
  migrate_guest();
  fleet.advance(5s);
  ASSERT_EQ(get_progress(), schema::MOVE_PROGRESS_RETIRED);
  for (int count = 0; count < 2; ++count, fleet.advance(1s)) {
    inbound_frames.push_back(neighbor.make_frame(old_port.mac, 100, count));
    fleet.send_frame(neighbor, inbound_frames.back());
    set_connected(kOldHost, kNewHost, true);
  }
  expect_all_delivered();
}

TEST_F(MoveTest, AnOldHostThatMissedAForcedMoveLearnsOfItFromTheNewHost) {
  protocol::relocate_vm(entry, get_address(kOldHost), revision + 1);
  fleet.apply_tables(make_update());
  isolate_host(kOldHost);
  isolate_host(kPeerHost);
  protocol::arm_move(entry, get_address(kNewHost), /*is_ordered=*/true, revision + 1);
  fleet.get_engine(kNewHost).apply_tables(make_update());
  migrate_guest();
  fleet.advance(6s);
  ASSERT_EQ(get_progress(), schema::MOVE_PROGRESS_RETIRED);
  set_connected(kOldHost, kNewHost, true);
  fleet.advance(400ms);
  set_connected(kPeerHost, kOldHost, true);
  send_to_vm();
  fleet.advance(100ms);
  set_connected(kPeerHost, kNewHost, true);
  fleet.advance(1s);
  expect_all_delivered();
}

TEST_F(MoveTest, TheOldHostIsNotRetiredWithAFrameOfASourceThatHasMovedSince) {
  TestVm& new_peer = fleet.add_vm(kOtherHost, {}, kVni, peer.mac);
  set_guest_running(new_peer, false);
  schema::TableUpdate update = make_update();
  schema::Vm& peer_entry = *update.add_vms();
  peer_entry.set_vni(kVni);
  peer_entry.set_mac(peer.mac);
  peer_entry.set_host_address(get_address(kPeerHost));
  protocol::arm_move(peer_entry, get_address(kOtherHost), /*is_ordered=*/true, revision);
  fleet.apply_tables(update);
  fleet.advance(6s);
  send_to_vm();
  fleet.advance(10ms);
  fleet.get_link(kPeerHost, kOldHost).delays = {20ms, 20ms};
  send_to_vm();
  migrate_guest();
  fleet.advance(5ms);
  // The source's move ends before the frame has been pulled.
  fleet.get_link(kOldHost, kNewHost).delays = {50ms, 50ms};
  set_guest_running(peer, false);
  set_guest_running(new_peer, true);
  fleet.advance(1s);
  expect_all_delivered();
}

TEST_F(MoveTest, AFragmentOfASharedBroadcastOnASlowLaneIsNotDeliveredTwice) {
  fleet.add_vm(kNewHost);
  const Buffer frame = peer.make_frame(kBroadcast, 2000, 0, {.fragment_field = 0});
  fleet.send_frame(peer, frame);
  fleet.advance(100ms);
  old_port.received_frames.clear();
  std::vector<Datagram> delayed;
  fleet.get_link(kPeerHost, kNewHost).filter = [&](Datagram& datagram) {
    if (!datagram.is_message(wire::kMoveBatch)) {
      delayed.push_back(datagram);
    }
    return datagram.is_message(wire::kMoveBatch);
  };
  fleet.send_frame(peer, frame);
  fleet.advance(1ms);
  migrate_guest();
  fleet.advance(5ms);
  for (const Datagram& datagram : delayed) {
    fleet.inject_datagram(datagram);
  }
  EXPECT_THAT(get_vm_frames(), SizeIs(2));
}

TEST_F(MoveTest, ASenderThatMissedAMoveAndAReturnLosesNoFrame) {
  isolate_host(kPeerHost);
  migrate_guest();
  fleet.advance(6s);
  // The peer's host gets none of these tables.
  const auto apply_entry = [&] {
    const schema::TableUpdate update = make_update();
    fleet.get_engine(kOldHost).apply_tables(update);
    fleet.get_engine(kNewHost).apply_tables(update);
  };
  for (int step = 0; step < 2; ++step) {
    ASSERT_TRUE(protocol::advance_move(entry, {get_progress()}));
    apply_entry();
  }
  protocol::arm_move(entry, get_address(kOldHost), /*is_ordered=*/true, revision + 1);
  apply_entry();
  set_guest_running(new_port, false);
  set_guest_running(old_port, true);
  fleet.advance(6s);
  send_to_vm();
  set_connected(kPeerHost, kOldHost, true);
  fleet.advance(1s);
  expect_all_delivered();
}

TEST_F(MoveTest, AHostThatRebootsAfterAnUnrecordedReturnHonorsItsGrants) {
  migrate_guest();
  fleet.advance(6s);
  for (int step = 0; step < 2; ++step) {
    ASSERT_TRUE(protocol::advance_move(entry, {get_progress()}));
    fleet.apply_tables(make_update());
  }
  protocol::arm_move(entry, get_address(kOldHost), /*is_ordered=*/true, revision + 1);
  fleet.apply_tables(make_update());
  set_guest_running(new_port, false);
  set_guest_running(old_port, true);
  exchange_frames(old_port, 5, 10ms);
  fleet.reboot_host(kOldHost);
  // The frame is read before the host has looked for its guest.
  inbound_frames.push_back(peer.make_frame(old_port.mac, 100, inbound_frames.size()));
  fleet.inject_datagram(
      encapsulate_frame(kPeerHost, kOldHost, kGeneve, kVni, inbound_frames.back()));
  exchange_frames(old_port, 5);
  fleet.advance(1s);
  expect_all_delivered();
}

/// The VM has moved to kNewHost, and no host honors the grants of an earlier boot any more.
class FinishedMoveTest : public MoveTest {
 protected:
  FinishedMoveTest() {
    fleet.advance(10s);
    migrate_guest();
    exchange_frames(new_port, 50);
    advance_controller();
    peer_entry.set_vni(kVni);
    peer_entry.set_mac(peer.mac);
    peer_entry.set_host_address(get_address(kPeerHost));
    // A host prunes grants only once it has had a snapshot.
    schema::TableUpdate snapshot = make_update();
    snapshot.set_is_snapshot(true);
    snapshot.add_networks()->set_vni(kVni);
    *snapshot.add_vms() = peer_entry;
    // This keeps kPeerHost in the network while `peer` is removed.
    (*snapshot.add_vms() = peer_entry).set_mac(fleet.add_vm(kPeerHost).mac);
    for (int host = 0; host < kHostCount; ++host) {
      snapshot.add_hosts()->set_address(get_address(host));
    }
    fleet.apply_tables(snapshot);
  }

  void apply_except(int lagging_host, const schema::TableUpdate& update) {
    for (int host = 0; host < kHostCount; ++host) {
      if (host != lagging_host) {
        fleet.get_engine(host).apply_tables(update);
      }
    }
    fleet.advance(50ms);
  }

  /// Finishes the move, and cold-moves the VM back. kOldHost applies both changes last.
  void return_to_lagging_host() {
    ASSERT_TRUE(protocol::advance_move(entry, {get_progress()}));
    const schema::TableUpdate finish = make_update();
    set_guest_running(new_port, false);
    protocol::relocate_vm(entry, get_address(kOldHost), revision + 1);
    const schema::TableUpdate relocation = make_update();
    for (const schema::TableUpdate& update : {finish, relocation}) {
      apply_except(kOldHost, update);
    }
    for (const schema::TableUpdate& update : {finish, relocation}) {
      fleet.get_engine(kOldHost).apply_tables(update);
      fleet.advance(50ms);
    }
    set_guest_running(old_port, true);
    fleet.advance(50ms);
    inbound_frames.clear();
    old_port.received_frames.clear();
    new_port.received_frames.clear();
  }

  schema::Vm peer_entry;
};

TEST_F(FinishedMoveTest, AColdMoveBackToALaggingHostLosesNoFrame) {
  return_to_lagging_host();
  exchange_frames(old_port, 20);
  expect_all_delivered();
}

TEST_F(FinishedMoveTest, ASenderThatMissedItsRemovalAndAdditionLosesNoFrame) {
  return_to_lagging_host();
  schema::TableUpdate removal;
  removal.set_revision(++revision);
  schema::VmKey& key = *removal.add_removed_vms();
  key.set_vni(kVni);
  key.set_mac(peer.mac);
  apply_except(kPeerHost, removal);
  schema::TableUpdate addition;
  addition.set_revision(++revision);
  *addition.add_vms() = peer_entry;
  apply_except(kPeerHost, addition);
  exchange_frames(old_port, 20);
  expect_all_delivered();
}

TEST_F(FinishedMoveTest, AReceiverThatMissedAColdMoveOfASettledSourceGrantsItsRoute) {
  advance_controller();
  advance_controller();
  ASSERT_EQ(protocol::get_move_phase(entry), protocol::MovePhase::kSettled);
  set_guest_running(new_port, false);
  protocol::relocate_vm(entry, get_address(kOldHost), revision + 1);
  apply_except(kPeerHost, make_update());
  set_guest_running(old_port, true);
  // The receiver learns the location from the first broadcast, and refuses the second one.
  for (int count = 0; count < 2; ++count, fleet.advance(20ms)) {
    fleet.send_frame(old_port, old_port.make_frame(kBroadcast));
  }
  peer.received_frames.clear();
  outbound_frames.clear();
  send_from_vm(old_port);
  fleet.advance(10ms);
  EXPECT_EQ(peer.received_frames, outbound_frames);
}

TEST_F(FinishedMoveTest, AnIdleSenderIsToldThatItsGrantIsMissing) {
  return_to_lagging_host();
  // The controller of release 0.3.0 adds a VM with version 0 each time.
  for (const int host : {kOtherHost, kPeerHost}) {
    schema::TableUpdate addition;
    addition.set_revision(++revision);
    peer_entry.set_host_address(get_address(host));
    *addition.add_vms() = peer_entry;
    fleet.get_engine(kOldHost).apply_tables(addition);
  }
  const auto get_return_progress = [&] {
    return fleet.get_engine(kOldHost).get_move_reports().at(0).progress();
  };
  EXPECT_EQ(get_return_progress(), schema::MOVE_PROGRESS_RETIRED);
  fleet.advance(1500ms);
  EXPECT_EQ(get_return_progress(), schema::MOVE_PROGRESS_GRANTED);
}

TEST_F(MoveTest, ATapGuestWhoseNextHostIsDeadReachesAVmThatMoves) {
  old_port.guest_state = GuestState::kUnknown;
  isolate_host(kNewHost);
  TestVm& moved_peer = fleet.add_vm(kOtherHost, {}, kVni, peer.mac);
  set_guest_running(moved_peer, false);
  schema::TableUpdate update = make_update();
  schema::Vm& peer_entry = *update.add_vms();
  peer_entry.set_vni(kVni);
  peer_entry.set_mac(peer.mac);
  peer_entry.set_host_address(get_address(kPeerHost));
  protocol::arm_move(peer_entry, get_address(kOtherHost), /*is_ordered=*/true, revision);
  fleet.apply_tables(update);
  outbound_frames.clear();
  set_guest_running(peer, false);
  set_guest_running(moved_peer, true);
  for (int count = 0; count < 50; ++count, fleet.advance(1ms)) {
    send_from_vm(old_port);
  }
  EXPECT_EQ(moved_peer.received_frames, outbound_frames);
}

TEST_F(MoveTest, EveryFrameOfALongQueueInTheOldPortIsSent) {
  fleet.get_host(kOldHost).is_paused = true;
  for (int count = 0; count < 9000; ++count) {
    outbound_frames.push_back(old_port.make_frame(peer.mac, 100, count));
    old_port.queued_frames.push_back(outbound_frames.back());
  }
  migrate_guest();
  send_from_vm(new_port);
  fleet.advance(5ms);
  fleet.get_host(kOldHost).is_paused = false;
  fleet.advance(500ms);
  expect_all_delivered();
}

TEST_F(MoveTest, AColdMoveRepeatsNoBroadcastOfALaggingOldHost) {
  TestVm& sender = fleet.add_vm(kOldHost);
  TestVm& neighbor = fleet.add_vm(kNewHost);
  protocol::relocate_vm(entry, get_address(kOldHost), revision + 1);
  fleet.apply_tables(make_update());
  set_guest_running(old_port, false);
  const auto send_broadcasts = [&] {
    for (int count = 0; count < 10; ++count, fleet.advance(1ms)) {
      fleet.send_frame(sender, sender.make_frame(kBroadcast, 100, neighbor.received_frames.size()));
    }
  };
  send_broadcasts();
  protocol::relocate_vm(entry, get_address(kNewHost), revision + 1);
  const schema::TableUpdate relocation = make_update();
  fleet.get_engine(kNewHost).apply_tables(relocation);
  set_guest_running(new_port, true);
  send_broadcasts();
  // The old host learns of the move from the new one.
  fleet.send_frame(new_port, new_port.make_frame(sender.mac));
  fleet.advance(20ms);
  send_broadcasts();
  fleet.apply_tables(relocation);
  fleet.advance(20ms);
  ASSERT_EQ(neighbor.received_frames.size(), 30);
  EXPECT_TRUE(std::ranges::equal(new_port.received_frames,
                                 std::span(neighbor.received_frames).subspan(10)));
}

TEST_F(MoveTest, FramesForADeadBystanderAreEvictedFirst) {
  const TestVm& bystander = fleet.add_vm(kOtherHost);
  isolate_host(kOtherHost);
  const auto send_frames = [&](TestVm& port, int count) {
    for (; count > 0; --count, fleet.advance(1ms)) {
      for (int copy = 0; copy < 5; ++copy) {
        fleet.send_frame(port, port.make_frame(bystander.mac, 1400));
      }
      send_from_vm(port);
    }
  };
  send_frames(old_port, 5000);
  ASSERT_GT(fleet.get_counter(kOldHost, datapath::kDropHoldOverflow), 0);
  migrate_guest();
  send_frames(new_port, 500);
  fleet.advance(500ms);
  expect_all_delivered();
}

TEST_F(MoveTest, ADirectedCopyIsNoLargerThanItsOriginal) {
  constexpr wire::MacAddress kGroup = 0x03BFC0A80002;
  constexpr size_t kMaxPacketSize = 1600 - wire::kOuterHeaderSize - 8 - wire::kEthernetHeaderSize;
  const TestVm& neighbor = fleet.add_vm(kNewHost);
  migrate_guest();
  fleet.advance(50ms);
  const Buffer frame = peer.make_frame(kGroup, kMaxPacketSize);
  fleet.send_frame(peer, frame);
  fleet.advance(500ms);
  EXPECT_EQ(fleet.get_counter(kPeerHost, datapath::kTooBig), 0);
  EXPECT_EQ(new_port.received_frames, std::vector<Buffer>{frame});
  EXPECT_EQ(neighbor.received_frames, std::vector<Buffer>{frame});
}

TEST_F(MoveTest, ADirectedCopyForAnyGroupIsSentAgainAfterAFence) {
  migrate_guest();
  exchange_frames(new_port, 50);
  new_port.received_frames.clear();
  std::optional<uint16_t> dead_port;
  fleet.get_link(kPeerHost, kNewHost).filter = [&](Datagram& datagram) {
    dead_port = !dead_port && datagram.is_tenant_frame() ? datagram.source_port : dead_port;
    return dead_port != datagram.source_port;
  };
  const Buffer frame = peer.make_frame(0x03BFC0A80002);
  fleet.send_frame(peer, frame);
  fleet.advance(3s);
  EXPECT_EQ(fleet.get_counter(kPeerHost, datapath::kResent), 1);
  EXPECT_EQ(new_port.received_frames, std::vector<Buffer>{frame});
}

TEST_F(MoveTest, ADirectedCopyForAnyGroupIsFragmented) {
  constexpr wire::MacAddress kGroup = 0x03BFC0A80002;
  migrate_guest();
  fleet.advance(50ms);
  fleet.send_frame(peer, peer.make_frame(kGroup, 2000, 0, {.fragment_field = 0}));
  fleet.advance(500ms);
  ASSERT_EQ(new_port.received_frames.size(), 2);
  for (const Buffer& fragment : new_port.received_frames) {
    EXPECT_EQ(wire::load_mac(fragment.data()), kGroup);
  }
  EXPECT_EQ(new_port.received_frames[0].size() + new_port.received_frames[1].size(),
            2000 + wire::kIpv4HeaderSize + 2 * wire::kEthernetHeaderSize);
}

TEST_F(MoveTest, ALocationThatTheTablesContradictIsIgnored) {
  wire::MoveBatch batch;
  wire::MoveMessage& message = *batch.add_messages();
  message.set_vni(kVni);
  *message.mutable_vm() =
      protocol::Location{.version = protocol::to_version(revision), .host = get_address(kOtherHost)}
          .to_message(old_port.mac);
  const std::string payload = batch.SerializeAsString();
  Buffer frame(wire::kMaxControlFrameSize);
  frame.resize(wire::encode_control_frame({.type = wire::kMoveBatch,
                                           .capabilities = wire::kLocalCapabilities,
                                           .payload = {payload.begin(), payload.end()}},
                                          get_address(kOtherHost), get_address(kPeerHost), kKey,
                                          frame));
  const uint64_t received_count = fleet.get_counter(kPeerHost, datapath::kControlReceived);
  fleet.inject_datagram(
      encapsulate_frame(kOtherHost, kPeerHost, kGeneve, wire::kManagementVni, frame));
  ASSERT_EQ(fleet.get_counter(kPeerHost, datapath::kControlReceived), received_count + 1);
  exchange_frames(old_port, 5);
  expect_all_delivered();
}

TEST(WideMoveTest, AMoveCostsAFewPacketsForEachHostOfTheNetwork) {
  constexpr int kWideHostCount = 100;
  TestFleet fleet(kWideHostCount, STAGE_SWITCHED);
  TestVm& peer = fleet.add_vm(kPeerHost);
  for (int host = kOtherHost; host < kWideHostCount; ++host) {
    fleet.add_vm(host);
  }
  TestVm& new_port = fleet.add_vm(kNewHost);
  TestVm& old_port = fleet.add_vm(kOldHost, {}, kVni, new_port.mac);
  schema::TableUpdate update;
  update.set_revision(2);
  schema::Vm& entry = *update.add_vms();
  entry.set_vni(kVni);
  entry.set_mac(old_port.mac);
  entry.set_host_address(get_address(kOldHost));
  protocol::arm_move(entry, get_address(kNewHost), /*is_ordered=*/true, update.revision());
  new_port.guest_state = GuestState::kDetached;
  fleet.apply_tables(update);
  fleet.advance(6s);

  fleet.sent_datagrams.clear();
  old_port.guest_state = GuestState::kDetached;
  new_port.guest_state = GuestState::kAttached;
  fleet.send_frame(new_port, new_port.make_frame(peer.mac));
  fleet.advance(1ms);
  EXPECT_THAT(peer.received_frames, SizeIs(1));
  // The frame has not waited behind the exchanges with every other host.
  EXPECT_LT(fleet.sent_datagrams.size(), 3 * kWideHostCount);
  fleet.advance(1s);
  const auto involves_bystander = [](const Datagram& datagram) {
    return std::max(datagram.source, datagram.destination) >= kOtherHost;
  };
  const ptrdiff_t bystander_count = std::ranges::count_if(fleet.sent_datagrams, involves_bystander);
  EXPECT_LE(bystander_count, 5 * (kWideHostCount - kOtherHost));
  EXPECT_LE(std::ssize(fleet.sent_datagrams) - bystander_count, 50);
}

}  // namespace
}  // namespace overlay::testing
