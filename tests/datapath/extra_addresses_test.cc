#include "protocol/migration/move_steps.h"
#include "tests/datapath/pair_test.h"
#include "wire/inner_frame.h"

namespace overlay::testing {
namespace {

constexpr wire::MacAddress kVirtualMac = 0x00005E000107;
constexpr wire::MacAddress kUnlistedMac = 0x02AAAAAAAAAA;

class ExtraAddresses : public PairTest<STAGE_SWITCHED> {
 protected:
  static schema::Vm make_entry(const TestVm& vm, const std::vector<wire::MacAddress>& macs) {
    schema::Vm entry;
    entry.set_vni(vm.vni);
    entry.set_mac(vm.mac);
    entry.set_host_address(get_address(vm.host));
    entry.mutable_extra_macs()->Assign(macs.begin(), macs.end());
    return entry;
  }

  void apply_entry(const schema::Vm& entry) {
    schema::TableUpdate update;
    update.set_revision(++revision);
    *update.add_vms() = entry;
    fleet.apply_tables(update);
  }

  /// Returns the VMs that received the frame, once for each copy.
  std::vector<const TestVm*> send_between(TestVm& vm, wire::MacAddress source,
                                          wire::MacAddress destination) {
    const Buffer frame = PacketBuilder(50).add_ipv4().add_ethernet(destination, source).build();
    fleet.send_frame(vm, frame);
    fleet.advance(10ms);
    std::vector<const TestVm*> receivers;
    for (TestVm* other : {&sender, &receiver, &neighbor, &backup}) {
      for (const Buffer& received : std::exchange(other->received_frames, {})) {
        EXPECT_EQ(received, frame);
        receivers.push_back(other);
      }
    }
    return receivers;
  }

  /// On the host of `receiver`, and on a third host.
  TestVm& neighbor = fleet.add_vm(1);
  TestVm& backup = fleet.add_vm(2);
  uint64_t revision = 0;
};

TEST_F(ExtraAddresses, OnlyTheVmThatListsAnAddressUsesIt) {
  apply_entry(make_entry(receiver, {kVirtualMac}));
  for (TestVm* other : {&sender, &neighbor}) {
    EXPECT_THAT(send_between(*other, other->mac, kVirtualMac), ElementsAre(&receiver));
    EXPECT_THAT(send_between(receiver, kVirtualMac, other->mac), ElementsAre(other));
    EXPECT_THAT(send_between(*other, kVirtualMac, backup.mac), IsEmpty());
  }
  apply_entry(make_entry(receiver, {}));
  EXPECT_THAT(send_between(sender, sender.mac, kVirtualMac), IsEmpty());
  EXPECT_THAT(send_between(receiver, kVirtualMac, sender.mac), IsEmpty());
}

TEST_F(ExtraAddresses, AnotherHostOrNetworkCannotUseAnAddress) {
  apply_entry(make_entry(receiver, {kVirtualMac}));
  const Buffer frame = PacketBuilder(50).add_ethernet(sender.mac, kVirtualMac).build();
  fleet.inject_datagram(encapsulate_frame(2, 0, kGeneve, kVni, frame));
  EXPECT_EQ(fleet.get_counter(0, datapath::kDropUnknownSource), 1);
  fleet.set_network(kVni + 1);
  TestVm& stranger = fleet.add_vm(1, {}, kVni + 1);
  EXPECT_THAT(send_between(stranger, stranger.mac, kVirtualMac), IsEmpty());
}

TEST_F(ExtraAddresses, ASharedAddressFollowsTheVmThatLastSentFromIt) {
  for (const TestVm* vm : {&receiver, &neighbor, &backup}) {
    apply_entry(make_entry(*vm, {kVirtualMac}));
  }
  EXPECT_THAT(send_between(sender, sender.mac, kVirtualMac),
              ElementsAre(&receiver, &neighbor, &backup));
  for (TestVm* master : {&neighbor, &backup, &receiver}) {
    EXPECT_THAT(send_between(*master, kVirtualMac, wire::kBroadcastMac), SizeIs(3));
    apply_entry(make_entry(*master, {kUnlistedMac, kVirtualMac}));
    EXPECT_THAT(send_between(sender, sender.mac, kVirtualMac), ElementsAre(master));
  }
}

TEST_F(ExtraAddresses, EachCopyForASharedAddressCountsTowardAPortsBatch) {
  for (const TestVm* vm : {&receiver, &neighbor}) {
    apply_entry(make_entry(*vm, {kVirtualMac}));
  }
  sender.queued_frames.assign(datapath::kBatchSize, sender.make_frame(kVirtualMac));
  EXPECT_EQ(fleet.get_engine(0).poll_port(sender.port_id), datapath::kBatchSize / 2);
}

TEST_F(ExtraAddresses, AGatewayStandsForUnlistedAddressesOnly) {
  schema::Vm entry = make_entry(backup, {});
  entry.set_is_gateway(true);
  apply_entry(entry);
  apply_entry(make_entry(receiver, {kVirtualMac}));
  EXPECT_THAT(send_between(sender, sender.mac, kUnlistedMac), ElementsAre(&backup));
  EXPECT_THAT(send_between(backup, kUnlistedMac, sender.mac), ElementsAre(&sender));
  EXPECT_THAT(send_between(sender, sender.mac, kVirtualMac), ElementsAre(&receiver));
  for (const wire::MacAddress mac : {kVirtualMac, receiver.mac, wire::kBroadcastMac}) {
    EXPECT_THAT(send_between(backup, mac, sender.mac), IsEmpty());
  }
  EXPECT_THAT(send_between(backup, backup.mac, kUnlistedMac), IsEmpty());
}

TEST_F(ExtraAddresses, AFrameFromAnExtraAddressGetsItsTooBigSignal) {
  apply_entry(make_entry(sender, {kVirtualMac}));
  for (const size_t size : {1580, 20000}) {
    fleet.send_frame(
        sender, PacketBuilder(size).add_ipv4().add_ethernet(receiver.mac, kVirtualMac).build());
    fleet.advance(100ms);
    ASSERT_THAT(sender.received_frames, SizeIs(1));
    EXPECT_TRUE(wire::is_too_big_reply(sender.received_frames[0]));
    EXPECT_EQ(wire::load_mac(sender.received_frames[0].data()), kVirtualMac);
    sender.received_frames.clear();
  }
}

TEST_F(ExtraAddresses, AdoptedGuestsOnOneHostGetNoSecondCopy) {
  for (const TestVm* vm : {&receiver, &neighbor}) {
    schema::Vm entry = make_entry(*vm, {kVirtualMac});
    entry.set_port_type(schema::PORT_TYPE_ADOPTED);
    apply_entry(entry);
  }
  EXPECT_THAT(send_between(receiver, kVirtualMac, wire::kBroadcastMac),
              ElementsAre(&sender, &backup));
  EXPECT_THAT(send_between(receiver, kVirtualMac, neighbor.mac), IsEmpty());
}

TEST_F(ExtraAddresses, FramesForAnExtraAddressFollowAMoveInOrder) {
  schema::Vm entry = make_entry(receiver, {kVirtualMac});
  TestVm new_port;
  new_port.guest_state = datapath::GuestState::kDetached;
  new_port.is_stalled = true;
  protocol::arm_move(entry, get_address(2), /*is_ordered=*/true, revision + 1);
  apply_entry(entry);
  const auto new_port_id = fleet.get_engine(2).attach_port({kVni, receiver.mac}, new_port);
  for (uint8_t sequence = 0; sequence < 200; ++sequence, fleet.advance(50us)) {
    if (sequence == 100) {
      std::swap(receiver.guest_state, new_port.guest_state);
      std::swap(receiver.is_stalled, new_port.is_stalled);
      fleet.get_engine(1).update_guest_state(receiver.port_id);
      fleet.get_engine(2).update_guest_state(new_port_id);
    }
    sent_frames.push_back(sender.make_frame(kVirtualMac, 100, sequence));
    fleet.send_frame(sender, sent_frames.back());
  }
  fleet.advance(1s);
  fleet.get_engine(2).detach_port(new_port_id);
  EXPECT_GE(new_port.received_frames.size(), 100);
  std::ranges::copy(new_port.received_frames, std::back_inserter(receiver.received_frames));
  expect_all_delivered();
}

}  // namespace
}  // namespace overlay::testing
