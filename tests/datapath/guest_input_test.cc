// What a port's frames cost, and what is counted for its VM.
#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

class GuestInput : public PairTest<STAGE_SWITCHED> {
 protected:
  /// Gives every host 10 members, and queues 40 broadcasts that alternate with unicast frames.
  void queue_broadcasts() {
    for (int index = 0; index < 30; ++index) {
      fleet.add_vm(index % 3);
    }
    for (uint8_t sequence = 0; sequence < 80; ++sequence) {
      sent_frames.push_back(
          sender.make_frame(sequence % 2 == 0 ? wire::kBroadcastMac : receiver.mac, 100, sequence));
      sender.queued_frames.push_back(sent_frames.back());
    }
  }

  void poll_until_empty() {
    while (fleet.get_engine(0).poll_port(sender.port_id) != 0) {
    }
  }

  const datapath::VmCounters& get_counters(const TestVm& vm) {
    return fleet.get_engine(vm.host).get_vm_counters(vm.port_id);
  }
};

TEST_F(GuestInput, OnePollMakesAboutOneBatchOfCopiesAndTheRestFollowsInOrder) {
  queue_broadcasts();
  // A broadcast costs 15, for 11 local VMs and 2 other hosts.
  EXPECT_EQ(fleet.get_engine(0).poll_port(sender.port_id), 8);
  EXPECT_TRUE(fleet.get_engine(0).has_unsent_frames(sender.port_id));
  poll_until_empty();
  expect_all_delivered();
  EXPECT_EQ(get_counters(sender)[datapath::kVmSentFrames], sent_frames.size());
}

TEST_F(GuestInput, AHandoverKeepsTheUnsentFramesAndTheCounters) {
  queue_broadcasts();
  fleet.get_engine(0).poll_port(sender.port_id);
  fleet.hand_over(0);
  poll_until_empty();
  expect_all_delivered();
  EXPECT_EQ(get_counters(sender)[datapath::kVmSentFrames], sent_frames.size());
}

TEST_F(GuestInput, EachVmHasItsOwnFramesBytesAndDrops) {
  send_frame(100);
  send_frame(200);
  fleet.send_frame(sender, sender.make_frame(0x02AAAAAAAAAA, 50));
  fleet.advance(10ms);
  receiver.is_stalled = true;
  send_frame(300);
  fleet.advance(7s);
  EXPECT_THAT(get_counters(sender), ElementsAre(4, 650 + 4 * 14, 1, 0, 0, 0, 0));
  EXPECT_THAT(get_counters(receiver), ElementsAre(0, 0, 0, 0, 2, 300 + 2 * 14, 1));
}

TEST_F(GuestInput, AFullHoldPoolTakesFromTheNetworkThatHoldsTheMost) {
  constexpr uint32_t kOtherVni = kVni + 1;
  fleet.set_network(kOtherVni);
  TestVm& broadcaster = fleet.add_vm(0, {}, kOtherVni);
  for (int index = 0; index < 20; ++index) {
    fleet.add_vm(1, {}, kOtherVni).is_stalled = true;
  }
  // This VM holds a third of the pool, which is more than any one of the others.
  receiver.is_stalled = true;
  send_stream(30ms, 100us, 1000);
  for (int index = 0; index < 200; ++index) {
    fleet.send_frame(broadcaster, broadcaster.make_frame(wire::kBroadcastMac, 1000));
  }
  fleet.advance(10ms);
  EXPECT_GT(fleet.get_counter(1, datapath::kDropPortOverflow), 0);
  receiver.is_stalled = false;
  expect_all_delivered();
}

}  // namespace
}  // namespace overlay::testing
