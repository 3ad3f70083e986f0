// The broadcasts that a sender holds for a dead host when a VM is restarted on another.
#include <cstddef>
#include <cstdint>
#include <vector>

#include "protocol/migration/move_steps.h"
#include "protocol/migration/move_timer.h"
#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

constexpr int kSenderHost = 0;
constexpr int kOldHost = 1;
constexpr int kNewHost = 2;
constexpr int kOtherHost = 3;
constexpr size_t kBroadcastCount = 10;

class ColdMove : public ::testing::Test {
 protected:
  ColdMove() {
    fleet.apply_tables(make_relocation(new_port, kOldHost));
    fleet.get_link(kSenderHost, kOldHost).blocked_formats = wire::kAllFormats;
  }

  schema::TableUpdate make_relocation(const TestVm& vm, int host) {
    schema::TableUpdate update;
    update.set_revision(++revision);
    schema::Vm& entry = *update.add_vms();
    entry.set_vni(kVni);
    entry.set_mac(vm.mac);
    protocol::relocate_vm(entry, get_address(host), revision);
    entry.set_run_version(revision);
    return update;
  }

  schema::TableUpdate make_removal(const TestVm& vm) {
    schema::TableUpdate update;
    update.set_revision(++revision);
    auto& key = *update.add_removed_vms();
    key.set_vni(kVni);
    key.set_mac(vm.mac);
    return update;
  }

  /// Moves the VM, and tells the sender only after some broadcasts and `neighbor_update`.
  void move_vm(const schema::TableUpdate& neighbor_update, bool hands_over = false) {
    const schema::TableUpdate relocation = make_relocation(new_port, kNewHost);
    fleet.get_engine(kNewHost).apply_tables(relocation);
    send_broadcasts();
    fleet.apply_tables(neighbor_update);
    fleet.advance(100ms);
    if (hands_over) {
      fleet.hand_over(kSenderHost);
    }
    fleet.apply_tables(relocation);
    send_broadcasts();
    fleet.advance(1s);
  }

  /// Arms a live move of `vm`, whose entry is in `update`, on every host but kSenderHost.
  void arm_live_move(const TestVm& vm, schema::TableUpdate update, TestVm& next_port) {
    set_running(next_port, false);
    update.set_revision(++revision);
    protocol::arm_move(*update.mutable_vms(0), get_address(next_port.host), true, revision);
    fleet.get_engine(vm.host).apply_tables(update);
    fleet.get_engine(next_port.host).apply_tables(update);
  }

  void set_running(TestVm& port, bool is_running) {
    port.guest_state =
        is_running ? datapath::GuestState::kAttached : datapath::GuestState::kDetached;
    port.is_stalled = !is_running;
    fleet.get_engine(port.host).update_guest_state(port.port_id);
  }

  void expect_all_delivered() const {
    EXPECT_TRUE(new_port.received_frames == sent_frames)
        << new_port.received_frames.size() << " of " << sent_frames.size();
  }

  void send_broadcasts() {
    for (size_t count = 0; count < kBroadcastCount; ++count, fleet.advance(1ms)) {
      sent_frames.push_back(sender.make_frame(wire::kBroadcastMac, 100, sent_frames.size()));
      fleet.send_frame(sender, sent_frames.back());
    }
  }

  TestFleet fleet{4, STAGE_SWITCHED};
  TestVm& sender = fleet.add_vm(kSenderHost);
  TestVm& neighbor = fleet.add_vm(kNewHost);
  TestVm& new_port = fleet.add_vm(kNewHost);
  uint64_t revision = 1;
  std::vector<Buffer> sent_frames;
};

TEST_F(ColdMove, RepeatsNoBroadcastIfTheNeighborHasMovedAway) {
  move_vm(make_relocation(neighbor, kOtherHost));
  expect_all_delivered();
}

TEST_F(ColdMove, RepeatsNoBroadcastIfTheNeighborWasRemoved) {
  move_vm(make_removal(neighbor));
  expect_all_delivered();
}

TEST_F(ColdMove, RepeatsNoBroadcastIfTheSenderHandsOverBetweenTheTwoChanges) {
  move_vm(make_relocation(neighbor, kOtherHost), /*hands_over=*/true);
  expect_all_delivered();
}

TEST_F(ColdMove, ForwardsTheHeldBroadcastsIfTheNeighborLeftBeforeTheHoldTime) {
  fleet.apply_tables(make_relocation(neighbor, kOtherHost));
  fleet.advance(7s);
  move_vm({});
  expect_all_delivered();
}

TEST_F(ColdMove, RepeatsNoBroadcastIfTheSenderLearnsOnlyOfTheNextLiveMove) {
  TestVm& next_port = fleet.add_vm(kOtherHost, {}, kVni, new_port.mac);
  fleet.apply_tables(make_relocation(new_port, kOldHost));
  const schema::TableUpdate relocation = make_relocation(new_port, kNewHost);
  fleet.get_engine(kNewHost).apply_tables(relocation);
  send_broadcasts();
  arm_live_move(new_port, relocation, next_port);
  set_running(new_port, false);
  set_running(next_port, true);
  fleet.advance(1s);
  expect_all_delivered();
  EXPECT_EQ(next_port.received_frames.size(), 0);
}

TEST_F(ColdMove, RepeatsNoBroadcastIfTheSenderThenMovesFromALaggingHost) {
  TestVm& next_port = fleet.add_vm(kOtherHost, {}, kVni, sender.mac);
  const schema::TableUpdate origin = make_relocation(sender, kSenderHost);
  fleet.apply_tables(origin);
  const schema::TableUpdate relocation = make_relocation(new_port, kNewHost);
  fleet.get_engine(kNewHost).apply_tables(relocation);
  fleet.get_engine(kOtherHost).apply_tables(relocation);
  send_broadcasts();
  schema::TableUpdate arming = origin;
  arming.set_revision(++revision);
  protocol::arm_move(*arming.mutable_vms(0), get_address(kOtherHost), true, revision);
  set_running(sender, false);
  fleet.get_engine(kOtherHost).apply_tables(arming);
  set_running(next_port, true);
  fleet.advance(protocol::kMoveTimeout + 1s);
  expect_all_delivered();
}

TEST_F(ColdMove, AFrameHeldForARemovedVmDoesNotFollowNewerOnesAfterItsAddition) {
  TestVm& old_port = fleet.add_vm(kOldHost, {}, kVni, new_port.mac);
  fleet.apply_tables(make_relocation(new_port, kOldHost));
  fleet.send_frame(sender, sender.make_frame(new_port.mac));
  fleet.advance(10ms);
  fleet.apply_tables(make_removal(new_port));
  schema::TableUpdate addition = make_relocation(new_port, kNewHost);
  fleet.apply_tables(addition);
  sent_frames.push_back(sender.make_frame(new_port.mac, 100, 1));
  fleet.send_frame(sender, sent_frames.back());
  fleet.advance(10ms);
  arm_live_move(new_port, addition, old_port);
  fleet.get_link(kSenderHost, kOldHost).blocked_formats = 0;
  fleet.advance(1s);
  set_running(new_port, false);
  set_running(old_port, true);
  fleet.advance(1s);
  expect_all_delivered();
  EXPECT_EQ(old_port.received_frames.size(), 0);
}

}  // namespace
}  // namespace overlay::testing
