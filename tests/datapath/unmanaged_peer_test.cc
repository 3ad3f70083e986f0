// A kernel VXLAN host beside a move, and senders whose tables miss a change of the owner.
#include <vector>

#include "protocol/migration/move_steps.h"
#include "protocol/migration/move_timer.h"
#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

using datapath::GuestState;
using ::testing::IsEmpty;

constexpr int kPeerHost = 0;
constexpr int kOldHost = 1;
constexpr int kNewHost = 2;
constexpr uint16_t kKernelPort = 49152;

/// Makes `destination` a kernel for `source`: it answers a Geneve packet with an ICMP error, which
/// deliver_errors() injects after `delay`.
class KernelLink {
 public:
  KernelLink(TestFleet& fleet, int source, int destination) : fleet_(fleet) {
    fleet.get_link(source, destination).filter = [this](Datagram& datagram) {
      if (datagram.format == kGeneve) {
        errors_.emplace(fleet_.now() + delay, datagram);
      } else if (datagram.is_tenant_frame()) {
        const wire::Bytes frame = datagram.decode_header().frame;
        frames.emplace(fleet_.now() + delay, Buffer(frame.begin(), frame.end()));
      }
      return false;
    };
  }

  void deliver_errors() {
    while (!errors_.empty() && errors_.begin()->first <= fleet_.now()) {
      const auto error = errors_.extract(errors_.begin());
      if (sends_errors) {
        fleet_.inject_error(datapath::UplinkError::Kind::kPortUnreachable, error.mapped());
      }
    }
  }

  Duration delay = 100us;
  bool sends_errors = true;
  /// By arrival time.
  std::multimap<Time, Buffer> frames;

 private:
  TestFleet& fleet_;
  std::multimap<Time, Datagram> errors_;
};

/// A VM is armed to move from kOldHost to kNewHost.
class ArmedMove : public ::testing::Test {
 protected:
  ArmedMove() {
    set_guest_running(new_port, false);
    entry.set_vni(kVni);
    entry.set_mac(old_port.mac);
    entry.set_host_address(get_address(kOldHost));
    protocol::arm_move(entry, get_address(kNewHost), /*is_ordered=*/true, revision + 1);
    fleet.apply_tables(make_update());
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

  schema::MoveProgress get_progress() {
    return fleet.get_engine(kNewHost).get_move_reports().at(0).progress();
  }

  void expect_all_delivered() const {
    EXPECT_TRUE(new_port.received_frames == sent_frames)
        << new_port.received_frames.size() << " of " << sent_frames.size();
  }

  TestFleet fleet{3, STAGE_LEGACY};
  TestVm& peer = fleet.add_vm(kPeerHost);
  TestVm& new_port = fleet.add_vm(kNewHost);
  TestVm& old_port = fleet.add_vm(kOldHost, {}, kVni, new_port.mac);
  schema::Vm entry;
  uint64_t revision = 1;
  std::vector<Buffer> sent_frames;
};

class UnmanagedPeer : public ArmedMove {
 protected:
  UnmanagedPeer() {
    fleet.apply_tables(make_host_update(kPeerHost, /*is_unmanaged=*/true, revision));
    fleet.get_host(kPeerHost).is_paused = true;
    advance_time(1s);
  }

  void advance_time(Duration duration) {
    for (const Time end = fleet.now() + duration; fleet.now() < end; fleet.advance(500us)) {
      old_link.deliver_errors();
      new_link.deliver_errors();
    }
  }

  void record_arrival() {
    migrate_guest();
    advance_time(50ms);
    ASSERT_TRUE(protocol::advance_move(entry, {get_progress()}));
    protocol::await_acknowledgements(entry, get_address(kOldHost), revision + 1);
    fleet.apply_tables(make_update());
  }

  void advance_relay(const protocol::RelayEvidence& evidence) {
    ASSERT_TRUE(protocol::advance_relay(entry, evidence));
    fleet.apply_tables(make_update());
  }

  void finish_move() {
    ASSERT_TRUE(protocol::advance_move(entry, {get_progress()}));
    fleet.apply_tables(make_update());
  }

  /// The kernel of kPeerHost sends one frame to each of `hosts`.
  void send_from_kernel(wire::MacAddress destination, const std::vector<int>& hosts) {
    sent_frames.push_back(peer.make_frame(destination, 100, sent_frames.size()));
    for (const int host : hosts) {
      Datagram datagram = encapsulate_frame(kPeerHost, host, kVxlan, kVni, sent_frames.back());
      datagram.source_port = kKernelPort;
      fleet.inject_datagram(datagram);
    }
  }

  void send_stream(wire::MacAddress destination, const std::vector<int>& hosts) {
    for (int count = 0; count < 25; ++count, advance_time(1ms)) {
      send_from_kernel(destination, hosts);
    }
  }

  /// The last frame through kOldHost waits in another worker's socket while direct ones follow.
  void send_across_unread_frame() {
    fleet.get_host(kOldHost).is_other_worker_stopped = true;
    const Buffer unread_frame = sent_frames.emplace_back(peer.make_frame(new_port.mac, 200));
    send_stream(new_port.mac, {kNewHost});
    Datagram datagram = encapsulate_frame(kPeerHost, kOldHost, kVxlan, kVni, unread_frame);
    datagram.source_port = kKernelPort;
    fleet.inject_datagram(datagram);
    fleet.get_host(kOldHost).is_other_worker_stopped = false;
    advance_time(100ms);
  }

  /// Returns the time from the arrival until the first frame from kNewHost reaches the kernel.
  Duration send_across_move() {
    for (TestVm* port : {&old_port, &new_port}) {
      for (int count = 0; count < 20; ++count, advance_time(1ms)) {
        sent_frames.push_back(port->make_frame(peer.mac, 100, sent_frames.size()));
        fleet.send_frame(*port, sent_frames.back());
      }
      migrate_guest();
    }
    const Time arrived_at = fleet.now() - 20ms;
    advance_time(1s);
    std::multimap<Time, Buffer> arrivals = old_link.frames;
    arrivals.insert(new_link.frames.begin(), new_link.frames.end());
    std::vector<Buffer> frames;
    for (const auto& [time, frame] : arrivals) {
      frames.push_back(frame);
    }
    EXPECT_TRUE(frames == sent_frames) << frames.size() << " of " << sent_frames.size();
    return new_link.frames.empty() ? Duration::max() : new_link.frames.begin()->first - arrived_at;
  }

  KernelLink old_link{fleet, kOldHost, kPeerHost};
  KernelLink new_link{fleet, kNewHost, kPeerHost};
};

TEST_F(UnmanagedPeer, TheOldHostPassesOnItsFramesUntilItHasAcknowledged) {
  record_arrival();
  advance_time(20s);
  send_stream(new_port.mac, {kOldHost});
  send_stream(wire::kBroadcastMac, {kOldHost});
  EXPECT_EQ(get_progress(), schema::MOVE_PROGRESS_ARRIVED);
  advance_relay({.is_acknowledged = true});
  advance_time(100ms);
  expect_all_delivered();
  EXPECT_GE(get_progress(), schema::MOVE_PROGRESS_RETIRED);
}

TEST_F(UnmanagedPeer, AGrantForItsIdleOverlaydRetiresNoHost) {
  fleet.get_host(kPeerHost).is_paused = false;
  for (const int host : {kOldHost, kNewHost}) {
    fleet.get_link(host, kPeerHost).filter = nullptr;
  }
  record_arrival();
  advance_time(5s);
  send_stream(new_port.mac, {kOldHost});
  advance_time(100ms);
  expect_all_delivered();
  EXPECT_EQ(get_progress(), schema::MOVE_PROGRESS_ARRIVED);
}

class StreamAcrossRetirement : public UnmanagedPeer, public ::testing::WithParamInterface<bool> {};

TEST_P(StreamAcrossRetirement, ContinuesThroughTheOldHost) {
  const wire::MacAddress destination = GetParam() ? wire::kBroadcastMac : new_port.mac;
  record_arrival();
  advance_time(5800ms);
  send_stream(destination, {kOldHost});
  advance_relay({.has_timed_out = true});
  send_stream(destination, {kOldHost});
  advance_relay({.is_applied = true});
  for (int round = 0; round < 4; ++round) {
    send_stream(destination, {kOldHost});
  }
  finish_move();
  send_stream(destination, {kOldHost});
  advance_time(100ms);
  expect_all_delivered();
}

INSTANTIATE_TEST_SUITE_P(IsBroadcast, StreamAcrossRetirement, ::testing::Bool());

/// The parameters are the delays of the tables of kOldHost and kNewHost in ms, and `is_broadcast`.
class LaggingTables : public UnmanagedPeer,
                      public ::testing::WithParamInterface<std::tuple<int, int, bool>> {
 protected:
  void publish_entry() {
    const schema::TableUpdate update = make_update();
    const auto [old_delay_ms, new_delay_ms, is_broadcast] = GetParam();
    updates.emplace(fleet.now() + old_delay_ms * 1ms, std::pair(kOldHost, update));
    updates.emplace(fleet.now() + new_delay_ms * 1ms, std::pair(kNewHost, update));
  }

  void send_for(Duration duration) {
    for (const Time end = fleet.now() + duration; fleet.now() < end; advance_time(20ms)) {
      while (!updates.empty() && updates.begin()->first <= fleet.now()) {
        const auto [host, update] = updates.extract(updates.begin()).mapped();
        fleet.get_engine(host).apply_tables(update);
      }
      send_from_kernel(std::get<2>(GetParam()) ? wire::kBroadcastMac : new_port.mac, {kOldHost});
    }
  }

  std::multimap<Time, std::pair<int, schema::TableUpdate>> updates;
};

TEST_P(LaggingTables, TheRelayFollowsThePullWithoutLoss) {
  migrate_guest();
  send_for(100ms);
  ASSERT_TRUE(protocol::advance_move(entry, {get_progress()}));
  protocol::await_acknowledgements(entry, get_address(kOldHost), revision + 1);
  publish_entry();
  send_for(6s);
  ASSERT_TRUE(protocol::advance_relay(entry, {.has_timed_out = true}));
  publish_entry();
  send_for(std::get<0>(GetParam()) * 1ms + 100ms);
  ASSERT_TRUE(protocol::advance_relay(entry, {.is_applied = true}));
  publish_entry();
  for (int count = 0; count < 200 && !protocol::advance_move(entry, {get_progress()}); ++count) {
    send_for(100ms);
  }
  ASSERT_EQ(entry.previous_host_address(), 0);
  publish_entry();
  send_for(9s);
  advance_time(100ms);
  expect_all_delivered();
}

INSTANTIATE_TEST_SUITE_P(Delays, LaggingTables,
                         ::testing::Combine(::testing::Values(0, 1000, 8000),
                                            ::testing::Values(0, 1000, 8000), ::testing::Bool()));

/// The parameter is whether the new host's tables have the arrival.
class UnlistedRelay : public UnmanagedPeer, public ::testing::WithParamInterface<bool> {};

TEST_P(UnlistedRelay, DirectFramesWaitForTheLastRelayedOnes) {
  migrate_guest();
  advance_time(50ms);
  ASSERT_TRUE(protocol::advance_move(entry, {get_progress()}));
  protocol::await_acknowledgements(entry, get_address(kOldHost), revision + 1);
  const schema::TableUpdate arrival = make_update();
  fleet.get_engine(kOldHost).apply_tables(arrival);
  if (GetParam()) {
    fleet.get_engine(kNewHost).apply_tables(arrival);
  }
  advance_time(6s);
  for (const protocol::RelayEvidence& evidence :
       {protocol::RelayEvidence{.has_timed_out = true}, {.is_applied = true}}) {
    ASSERT_TRUE(protocol::advance_relay(entry, evidence));
    fleet.get_engine(kOldHost).apply_tables(make_update());
  }
  advance_time(1s);
  ASSERT_EQ(get_progress(), schema::MOVE_PROGRESS_RETIRED);
  fleet.get_link(kOldHost, kNewHost).delays = {10ms, 10ms};
  for (int round = 0; round < 4; ++round) {
    send_stream(new_port.mac, {kOldHost});
  }
  send_stream(new_port.mac, {kNewHost});
  advance_time(100ms);
  expect_all_delivered();
}

INSTANTIATE_TEST_SUITE_P(HasArrival, UnlistedRelay, ::testing::Bool());

class RetiredOldHost : public UnmanagedPeer {
 protected:
  RetiredOldHost() {
    record_arrival();
    advance_time(6s);
    advance_relay({.has_timed_out = true});
    advance_relay({.is_applied = true});
    advance_time(100ms);
    finish_move();
    advance_time(10s);
  }

  void set_relay_delay(Duration delay) {
    fleet.get_link(kOldHost, kNewHost).delays = {delay, delay};
  }
};

TEST_F(RetiredOldHost, RelaysUnicastUntilTheEntryChanges) {
  send_stream(new_port.mac, {kOldHost});
  advance_time(100ms);
  send_stream(new_port.mac, {kNewHost});
  expect_all_delivered();
}

TEST_F(RetiredOldHost, DirectFramesWaitForTheLastRelayedOnes) {
  set_relay_delay(10ms);
  for (int round = 0; round < 4; ++round) {
    send_stream(new_port.mac, {kOldHost});
  }
  send_stream(new_port.mac, {kNewHost});
  expect_all_delivered();
}

TEST_F(RetiredOldHost, DirectFramesFollowThoseThatTheOldHostHasNotRead) {
  // The old host has just read its backlog for another stream.
  send_stream(wire::kBroadcastMac, {kNewHost});
  send_across_unread_frame();
  expect_all_delivered();
}

TEST_F(RetiredOldHost, IdenticalFramesAllArriveWhenTheEntryChanges) {
  set_relay_delay(3ms);
  for (const int host : {kOldHost, kNewHost}) {
    for (int count = 0; count < 50; ++count, advance_time(1ms)) {
      sent_frames.clear();
      send_from_kernel(new_port.mac, {host});
    }
  }
  EXPECT_EQ(new_port.received_frames.size(), 100);
}

TEST_F(RetiredOldHost, AFloodThatFollowsRelayedFramesArrivesOnceAndInOrder) {
  set_relay_delay(3ms);
  send_stream(new_port.mac, {kOldHost});
  send_stream(new_port.mac, {kOldHost});
  send_stream(new_port.mac, {kOldHost, kNewHost});
  advance_time(100ms);
  expect_all_delivered();
}

TEST_F(RetiredOldHost, DirectFramesLeaveIfTheOldHostIsSilent) {
  send_stream(new_port.mac, {kOldHost});
  advance_time(10ms);
  fleet.get_host(kOldHost).is_paused = true;
  send_stream(new_port.mac, {kNewHost});
  advance_time(200ms);
  expect_all_delivered();
}

TEST_F(RetiredOldHost, TheRelayContinuesAfterAHandoverOfEitherHost) {
  for (const int host : {kOldHost, kNewHost}) {
    send_stream(new_port.mac, {kOldHost});
    fleet.hand_over(host);
  }
  send_stream(new_port.mac, {kOldHost});
  advance_time(100ms);
  expect_all_delivered();
}

TEST_F(RetiredOldHost, TheRelayContinuesAfterARestartOfEitherHost) {
  for (const int host : {kOldHost, kNewHost}) {
    fleet.restart_host(host);
    fleet.set_stage(host, STAGE_LEGACY);
    advance_time(100ms);
    send_stream(new_port.mac, {kOldHost});
    advance_time(100ms);
  }
  expect_all_delivered();
}

/// The parameter is the host whose tables are the first to list kPeerHost as managed.
class RelayAcrossOwnerChange : public RetiredOldHost, public ::testing::WithParamInterface<int> {};

TEST_P(RelayAcrossOwnerChange, UnicastContinuesIfTablesListTheSenderAsManaged) {
  const schema::TableUpdate update =
      make_host_update(kPeerHost, /*is_unmanaged=*/false, ++revision);
  for (const int host : {GetParam(), kOldHost + kNewHost - GetParam()}) {
    fleet.get_engine(host).apply_tables(update);
    send_stream(new_port.mac, {kOldHost});
    advance_time(5s);
  }
  expect_all_delivered();
}

INSTANTIATE_TEST_SUITE_P(FirstHost, RelayAcrossOwnerChange, ::testing::Values(kOldHost, kNewHost));

TEST_F(RetiredOldHost, TheRelayEndsWithTheAcknowledgement) {
  advance_relay({.is_acknowledged = true});
  send_stream(new_port.mac, {kOldHost});
  send_stream(wire::kBroadcastMac, {kOldHost});
  advance_time(100ms);
  EXPECT_THAT(new_port.received_frames, IsEmpty());
}

TEST_F(RetiredOldHost, ABroadcastArrivesOnceWhicheverHostsItIsFloodedTo) {
  set_relay_delay(3ms);
  send_stream(wire::kBroadcastMac, {kOldHost});
  send_stream(wire::kBroadcastMac, {kOldHost, kNewHost});
  send_stream(wire::kBroadcastMac, {kOldHost, kNewHost});
  fleet.hand_over(kNewHost);
  send_stream(wire::kBroadcastMac, {kOldHost, kNewHost});
  send_stream(wire::kBroadcastMac, {kNewHost});
  advance_time(100ms);
  expect_all_delivered();
}

TEST_F(RetiredOldHost, WaitingDirectFramesSurviveAHandover) {
  set_relay_delay(10ms);
  for (int round = 0; round < 4; ++round) {
    send_stream(new_port.mac, {kOldHost});
  }
  send_from_kernel(new_port.mac, {kNewHost});
  advance_time(1ms);
  fleet.hand_over(kNewHost);
  send_stream(new_port.mac, {kNewHost});
  expect_all_delivered();
}

TEST_F(RetiredOldHost, AHandoverOfTheNewHostRepeatsNoFloodedFrame) {
  set_relay_delay(10ms);
  send_stream(new_port.mac, {kOldHost, kNewHost});
  fleet.hand_over(kNewHost);
  advance_time(100ms);
  expect_all_delivered();
}

TEST_F(RetiredOldHost, FloodedFramesArriveOnce) {
  send_stream(new_port.mac, {kOldHost, kNewHost});
  advance_time(100ms);
  expect_all_delivered();
}

TEST_F(RetiredOldHost, TwoIdenticalFramesBothArriveIfTheEntryChangesBetweenThem) {
  send_stream(new_port.mac, {kOldHost});
  advance_time(100ms);
  send_from_kernel(new_port.mac, {kOldHost});
  advance_time(2ms);
  sent_frames.push_back(sent_frames.back());
  Datagram second = encapsulate_frame(kPeerHost, kNewHost, kVxlan, kVni, sent_frames.back());
  second.source_port = kKernelPort;
  fleet.inject_datagram(second);
  advance_time(100ms);
  expect_all_delivered();
}

TEST_F(RetiredOldHost, FramesWithForeignSourceAddressesAreDropped) {
  for (const wire::MacAddress source :
       {fleet.add_vm(kNewHost).mac, wire::MacAddress{0x02EE00000001}}) {
    Buffer frame = peer.make_frame(new_port.mac, 100, 0);
    wire::store_mac(&frame[6], source);
    Datagram datagram = encapsulate_frame(kPeerHost, kOldHost, kVxlan, kVni, frame);
    datagram.source_port = kKernelPort;
    fleet.inject_datagram(datagram);
  }
  advance_time(100ms);
  EXPECT_EQ(fleet.get_counter(kOldHost, datapath::kDropUnknownSource), 2);
  EXPECT_THAT(new_port.received_frames, IsEmpty());
}

TEST_F(UnmanagedPeer, DirectFramesFollowThoseThroughTheOldHost) {
  record_arrival();
  send_stream(new_port.mac, {kOldHost});
  send_from_kernel(new_port.mac, {kOldHost});
  send_stream(new_port.mac, {kNewHost});
  expect_all_delivered();
}

TEST_F(UnmanagedPeer, NoPulledFrameFollowsADirectOneEvenAfterARestart) {
  record_arrival();
  send_stream(new_port.mac, {kNewHost});
  for (const bool is_restarted : {false, true}) {
    if (is_restarted) {
      fleet.restart_host(kNewHost);
      fleet.set_stage(kNewHost, STAGE_LEGACY);
    }
    send_from_kernel(new_port.mac, {kOldHost});
    sent_frames.pop_back();
    advance_time(500ms);
    expect_all_delivered();
    EXPECT_GE(fleet.get_engine(kNewHost).get_counters()[datapath::kDropLateAfterMove], 1);
  }
}

TEST_F(UnmanagedPeer, AStalledOldHostPassesItsGuestsFramesToTheNewHost) {
  old_port.guest_state = GuestState::kUnknown;
  fleet.get_engine(kOldHost).update_guest_state(old_port.port_id);
  advance_time(50ms);
  fleet.send_frame(old_port, old_port.make_frame(peer.mac));
  advance_time(50ms);
  ASSERT_THAT(old_link.frames, SizeIs(1));
  fleet.get_host(kOldHost).is_paused = true;
  set_guest_running(new_port, true);
  advance_time(1s);
  fleet.get_host(kOldHost).is_paused = false;
  fleet.send_frame(old_port, old_port.make_frame(peer.mac));
  advance_time(500ms);
  EXPECT_THAT(old_link.frames, SizeIs(1));
  EXPECT_THAT(new_link.frames, SizeIs(1));
}

TEST_F(UnmanagedPeer, AStalledOldHostAlsoPassesOnTheFramesThatAwaitAProbe) {
  old_port.guest_state = GuestState::kUnknown;
  fleet.get_engine(kOldHost).update_guest_state(old_port.port_id);
  advance_time(10s);
  old_link.sends_errors = false;
  fleet.send_frame(old_port, old_port.make_frame(peer.mac));
  fleet.send_frame(old_port, old_port.make_frame(wire::kBroadcastMac));
  ASSERT_TRUE(fleet.get_engine(kOldHost).has_held_frames(get_address(kPeerHost)));
  fleet.get_host(kOldHost).is_paused = true;
  set_guest_running(new_port, true);
  advance_time(1s);
  fleet.get_host(kOldHost).is_paused = false;
  advance_time(500ms);
  EXPECT_THAT(old_link.frames, IsEmpty());
  EXPECT_THAT(new_link.frames, SizeIs(2));
}

TEST_F(UnmanagedPeer, DirectFramesFollowThoseThatTheOldHostHasNotRead) {
  record_arrival();
  send_across_unread_frame();
  expect_all_delivered();
}

TEST_F(UnmanagedPeer, TwoIdenticalFramesBothArriveIfTheEntryChangesBetweenThem) {
  record_arrival();
  send_from_kernel(new_port.mac, {kOldHost, kNewHost});
  sent_frames.push_back(sent_frames.back());
  advance_time(100ms);
  expect_all_delivered();
}

TEST_F(UnmanagedPeer, ItsAdoptionDuringAPartitionRepeatsNoBroadcast) {
  fleet.get_link(kOldHost, kNewHost).blocked_formats = wire::kAllFormats;
  migrate_guest();
  advance_time(10ms);
  send_stream(wire::kBroadcastMac, {kOldHost, kNewHost});
  fleet.apply_tables(make_host_update(kPeerHost, /*is_unmanaged=*/false, revision));
  advance_time(3s);
  fleet.get_link(kOldHost, kNewHost).blocked_formats = 0;
  advance_time(1s);
  expect_all_delivered();
}

TEST_F(UnmanagedPeer, WaitingDirectFramesSurviveAHandover) {
  record_arrival();
  send_from_kernel(new_port.mac, {kOldHost});
  fleet.get_host(kOldHost).is_paused = true;
  send_stream(new_port.mac, {kNewHost});
  ASSERT_THAT(new_port.received_frames, IsEmpty());
  fleet.hand_over(kNewHost);
  fleet.get_host(kOldHost).is_paused = false;
  advance_time(200ms);
  expect_all_delivered();
}

TEST_F(UnmanagedPeer, ADeadOldHostCostsNoDirectFrame) {
  record_arrival();
  fleet.get_host(kOldHost).is_paused = true;
  send_stream(new_port.mac, {kNewHost});
  advance_time(protocol::kMoveTimeout + 200ms);
  expect_all_delivered();
}

TEST_F(UnmanagedPeer, ABroadcastArrivesOnceWhicheverHostsItIsFloodedTo) {
  record_arrival();
  send_stream(wire::kBroadcastMac, {kOldHost});
  send_stream(wire::kBroadcastMac, {kOldHost, kNewHost});
  send_stream(wire::kBroadcastMac, {kNewHost});
  advance_time(100ms);
  expect_all_delivered();
}

TEST_F(UnmanagedPeer, AHandoverOrRestartOfTheNewHostRepeatsNoBroadcast) {
  record_arrival();
  send_stream(wire::kBroadcastMac, {kOldHost, kNewHost});
  send_from_kernel(wire::kBroadcastMac, {kOldHost, kNewHost});
  fleet.hand_over(kNewHost);
  send_stream(wire::kBroadcastMac, {kOldHost, kNewHost});
  send_from_kernel(wire::kBroadcastMac, {kOldHost, kNewHost});
  fleet.restart_host(kNewHost);
  fleet.set_stage(kNewHost, STAGE_LEGACY);
  advance_time(500ms);
  expect_all_delivered();
}

TEST_F(UnmanagedPeer, IdenticalBroadcastsAllArriveWhenTheFloodListChanges) {
  record_arrival();
  for (const int host : {kOldHost, kNewHost}) {
    for (int count = 0; count < 20; ++count, advance_time(50ms)) {
      sent_frames.clear();
      send_from_kernel(wire::kBroadcastMac, {host});
    }
  }
  EXPECT_EQ(new_port.received_frames.size(), 40);
}

TEST_F(UnmanagedPeer, FloodedUnicastArrivesOnce) {
  send_stream(new_port.mac, {kOldHost, kNewHost});
  ASSERT_EQ(old_port.received_frames, std::exchange(sent_frames, {}));
  record_arrival();
  send_stream(new_port.mac, {kOldHost});
  send_stream(new_port.mac, {kOldHost, kNewHost});
  send_stream(new_port.mac, {kNewHost});
  advance_time(100ms);
  expect_all_delivered();
}

TEST_F(UnmanagedPeer, FloodedUnicastArrivesOnceIfItsDirectPathIsSlow) {
  new_link.delay = 100ms;
  advance_time(3s);
  send_from_kernel(new_port.mac, {kOldHost, kNewHost});
  advance_time(200ms);
  sent_frames.clear();
  record_arrival();
  send_stream(new_port.mac, {kOldHost});
  advance_time(50ms);
  expect_all_delivered();
  sent_frames.clear();
  send_stream(new_port.mac, {kNewHost});
  advance_time(100ms);
  expect_all_delivered();
}

TEST_F(UnmanagedPeer, IdenticalUnicastFramesAllArriveAfterAFloodOnASlowPath) {
  new_link.delay = 100ms;
  advance_time(3s);
  send_from_kernel(new_port.mac, {kOldHost, kNewHost});
  advance_time(200ms);
  record_arrival();
  for (const int host : {kOldHost, kNewHost}) {
    for (int count = 0; count < 20; ++count, advance_time(20ms)) {
      sent_frames.clear();
      send_from_kernel(new_port.mac, {host});
    }
  }
  EXPECT_EQ(new_port.received_frames.size(), 40);
}

TEST_F(UnmanagedPeer, IdenticalUnicastFramesAllArriveWhenTheEntryChanges) {
  record_arrival();
  for (const int host : {kOldHost, kNewHost}) {
    for (int count = 0; count < 20; ++count, advance_time(20ms)) {
      sent_frames.clear();
      send_from_kernel(new_port.mac, {host});
    }
  }
  EXPECT_EQ(new_port.received_frames.size(), 40);
}

TEST_F(UnmanagedPeer, IdenticalUnicastFramesAllArriveAtAHighRate) {
  record_arrival();
  for (const int host : {kOldHost, kNewHost}) {
    for (int count = 0; count < 20; ++count, advance_time(1ms)) {
      sent_frames.clear();
      send_from_kernel(new_port.mac, {host});
    }
  }
  advance_time(100ms);
  EXPECT_EQ(new_port.received_frames.size(), 40);
}

TEST_F(UnmanagedPeer, ARestartBetweenABroadcastsTwoCopiesDoesNotRepeatIt) {
  record_arrival();
  send_from_kernel(wire::kBroadcastMac, {kOldHost});
  advance_time(50ms);
  expect_all_delivered();
  fleet.restart_host(kNewHost);
  fleet.set_stage(kNewHost, STAGE_LEGACY);
  advance_time(50ms);
  sent_frames.clear();
  send_from_kernel(wire::kBroadcastMac, {kNewHost});
  advance_time(200ms);
  expect_all_delivered();
}

TEST_F(UnmanagedPeer, TheNewHostsFramesFollowThoseOnASlowPath) {
  old_link.delay = 80ms;
  EXPECT_LT(send_across_move(), 110ms);
}

TEST_F(UnmanagedPeer, TheDrainOfAFastPathIsShort) { EXPECT_LT(send_across_move(), 25ms); }

TEST_F(UnmanagedPeer, TheDrainOfAHostWithoutIcmpErrorsTimesOut) {
  old_link.delay = 80ms;
  old_link.sends_errors = false;
  EXPECT_LT(send_across_move(), 250ms);
}

/// The hosts of the move take kPeerHost for unmanaged. Its overlayd has tables without the move.
class LaggingReceiver : public ArmedMove {
 protected:
  void send_after_arrival(bool is_unmanaged_in_own_tables) {
    schema::TableUpdate update = make_host_update(kPeerHost, is_unmanaged_in_own_tables, 1);
    schema::Vm& earlier_entry = *update.add_vms() = entry;
    earlier_entry.clear_next_host_address();
    earlier_entry.clear_next_version();
    fleet.get_engine(kPeerHost).apply_tables(update);
    for (const int host : {kOldHost, kNewHost}) {
      fleet.get_engine(host).apply_tables(
          make_host_update(kPeerHost, /*is_unmanaged=*/true, revision));
    }
    fleet.get_link(kPeerHost, kNewHost).delays = {10ms, 10ms};
    fleet.advance(1s);
    migrate_guest();
    for (int index = 0; index < 200; ++index, fleet.advance(2ms)) {
      sent_frames.push_back(
          new_port.make_frame(index % 2 == 0 ? peer.mac : wire::kBroadcastMac, 100, index));
      fleet.send_frame(new_port, sent_frames.back());
    }
    fleet.advance(3s);
  }
};

TEST_F(LaggingReceiver, GetsAMovedVmsFirstFramesInItsTakeOver) {
  send_after_arrival(/*is_unmanaged_in_own_tables=*/true);
  EXPECT_TRUE(peer.received_frames == sent_frames) << peer.received_frames.size();
}

TEST_F(LaggingReceiver, GetsAMovedVmsFirstFramesInItsHandBack) {
  send_after_arrival(/*is_unmanaged_in_own_tables=*/false);
  EXPECT_TRUE(peer.received_frames == sent_frames) << peer.received_frames.size();
}

TEST_F(ArmedMove, ASenderThatMissedTheAdoptionWaitsForTheRoundTripOfASlowPath) {
  fleet.get_engine(kPeerHost).apply_tables(make_host_update(kOldHost, /*is_unmanaged=*/true, 1));
  {
    KernelLink link(fleet, kPeerHost, kOldHost);
    link.delay = 50ms;
    fleet.advance(4s);
    fleet.send_frame(peer, peer.make_frame(old_port.mac));
    fleet.advance(50ms);
    link.deliver_errors();
    fleet.get_link(kPeerHost, kOldHost).filter = nullptr;
  }
  for (const int host : {kOldHost, kNewHost}) {
    fleet.get_link(host, kPeerHost).blocked_formats = wire::kAllFormats;
  }
  migrate_guest();
  fleet.advance(10s);
  ASSERT_EQ(get_progress(), schema::MOVE_PROGRESS_RETIRED);
  fleet.get_link(kOldHost, kPeerHost) = {.delays = {50ms, 50ms}};
  for (int count = 0; count < 100; ++count, fleet.advance(1ms)) {
    sent_frames.push_back(peer.make_frame(old_port.mac, 100, sent_frames.size()));
    fleet.send_frame(peer, sent_frames.back());
  }
  fleet.get_link(kNewHost, kPeerHost).blocked_formats = 0;
  fleet.advance(1s);
  expect_all_delivered();
}

/// Host 0 has tables of revision 1, and misses the hand-back of host 1 in revision 2.
class UnknownHandBack : public ::testing::Test {
 protected:
  UnknownHandBack() { fleet.apply_tables(make_host_update(1, /*is_unmanaged=*/false, 1)); }

  void send_frames(int count) {
    for (; count > 0; --count, fleet.advance(10ms)) {
      fleet.send_frame(sender, sender.make_frame(receiver.mac));
    }
  }

  void hand_back_host() {
    fleet.get_engine(1).apply_tables(make_host_update(1, /*is_unmanaged=*/true, 2));
    fleet.advance(500ms);
  }

  /// overlayd on host 1 stops, and its kernel has to get the next frames at once.
  void expect_kernel_gets_frames() {
    fleet.get_host(1).is_paused = true;
    KernelLink link(fleet, 0, 1);
    send_frames(500);
    EXPECT_EQ(link.frames.size(), 500);
  }

  TestFleet fleet{2, STAGE_LEGACY};
  TestVm& sender = fleet.add_vm(0);
  TestVm& receiver = fleet.add_vm(1);
};

TEST_F(UnknownHandBack, AnActiveSenderNeedsNoLeaseAfterwards) {
  send_frames(10);
  hand_back_host();
  expect_kernel_gets_frames();
}

TEST_F(UnknownHandBack, AnIdleSenderNeedsNoLeaseAfterwards) {
  hand_back_host();
  expect_kernel_gets_frames();
}

TEST_F(UnknownHandBack, TheSenderRemembersItAcrossAHandover) {
  send_frames(10);
  hand_back_host();
  fleet.hand_over(0);
  expect_kernel_gets_frames();
}

TEST_F(UnknownHandBack, TheSenderUsesLeasesAgainAfterTheNextAdoption) {
  send_frames(10);
  hand_back_host();
  fleet.get_engine(1).apply_tables(make_host_update(1, /*is_unmanaged=*/false, 3));
  send_frames(10);
  fleet.hand_over(0);
  receiver.received_frames.clear();
  // Only frames under a lease are sent again.
  fleet.get_link(0, 1).blocked_formats = wire::kAllFormats;
  send_frames(30);
  fleet.get_link(0, 1).blocked_formats = 0;
  fleet.advance(2s);
  EXPECT_EQ(receiver.received_frames.size(), 30);
}

/// kPeerHost learns from kOldHost that a VM has moved to the unmanaged kNewHost.
class MoveToKernelHost : public ::testing::Test {
 protected:
  MoveToKernelHost() {
    fleet.apply_tables(make_host_update(kNewHost, /*is_unmanaged=*/true, 1));
    fleet.get_host(kNewHost).is_paused = true;
    send_frames(mover, 10);
    update.set_revision(2);
    entry.set_vni(kVni);
    entry.set_mac(mover.mac);
    protocol::relocate_vm(entry, get_address(kNewHost), 2);
  }

  void send_frames(const TestVm& destination, int count) {
    for (; count > 0; --count, fleet.advance(10ms)) {
      fleet.send_frame(sender, sender.make_frame(destination.mac));
    }
  }

  void announce_move() {
    fleet.get_engine(kOldHost).apply_tables(update);
    send_frames(mover, 300);
  }

  void expect_kernel_guest_gets_frames() {
    link.frames.clear();
    send_frames(kernel_guest, 20);
    EXPECT_EQ(link.frames.size(), 20);
  }

  TestFleet fleet{3, STAGE_LEGACY};
  TestVm& sender = fleet.add_vm(kPeerHost);
  TestVm& mover = fleet.add_vm(kOldHost);
  TestVm& kernel_guest = fleet.add_vm(kNewHost);
  KernelLink link{fleet, kPeerHost, kNewHost};
  schema::TableUpdate update;
  schema::Vm& entry = *update.add_vms();
};

TEST_F(MoveToKernelHost, ASenderWithOldTablesStillReachesThatHost) {
  entry.set_run_version(2);
  announce_move();
  EXPECT_THAT(link.frames, ::testing::Not(IsEmpty()));
  expect_kernel_guest_gets_frames();
}

TEST_F(MoveToKernelHost, TheTablesRestoreAHostThatAnUnsettledLocationMadeManaged) {
  entry.add_former_host_addresses(get_address(kPeerHost));
  announce_move();
  fleet.get_engine(kPeerHost).apply_tables(update);
  fleet.advance(3s);
  expect_kernel_guest_gets_frames();
}

}  // namespace
}  // namespace overlay::testing
