// The frames of a VM that the receiver's tables do not list yet.
#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

class UnknownSources : public PairTest<STAGE_LEGACY> {
 protected:
  UnknownSources() {
    schema::TableUpdate update = make_host_update(2, /*is_unmanaged=*/true);
    update.mutable_hosts(0)->set_reports_ports(true);
    fleet.apply_tables(update);
    newcomer.mac = 0x02000000ffff;
  }

  schema::TableUpdate make_vm_update(int host, uint64_t guest_id = 0) const {
    schema::TableUpdate update;
    schema::Vm& vm = *update.add_vms();
    vm.set_vni(kVni);
    vm.set_mac(newcomer.mac);
    vm.set_host_address(get_address(host));
    vm.set_guest_id(guest_id);
    return update;
  }

  /// Sends frames between the removal of one entry and the addition of the next.
  void replace_vm(uint64_t old_guest_id, uint64_t new_guest_id) {
    fleet.apply_tables(make_vm_update(2, old_guest_id));
    schema::TableUpdate removal;
    schema::VmKey& key = *removal.add_removed_vms();
    key.set_vni(kVni);
    key.set_mac(newcomer.mac);
    fleet.apply_tables(removal);
    send_from_kernel(2, 10);
    fleet.apply_tables(make_vm_update(2, new_guest_id));
  }

  void send_from_kernel(int host, size_t frame_count, uint32_t vni = kVni) {
    for (size_t index = 0; index < frame_count; ++index) {
      sent_frames.push_back(newcomer.make_frame(receiver.mac, 100, sent_frames.size()));
      Datagram datagram = encapsulate_frame(host, 1, kVxlan, vni, sent_frames.back());
      datagram.source_port = 40000;
      fleet.inject_datagram(datagram);
    }
  }

  void expect_all_dropped() {
    fleet.advance(3s);
    EXPECT_THAT(receiver.received_frames, IsEmpty());
    EXPECT_EQ(fleet.get_counter(1, Counter::kDropUnknownSource), sent_frames.size());
  }

  TestVm newcomer;
};

TEST_F(UnknownSources, TheFramesOfAnUnmanagedHostWaitForTheirVmsEntry) {
  send_from_kernel(2, 10);
  fleet.advance(1s);
  fleet.apply_tables(make_vm_update(2));
  send_from_kernel(2, 10);
  expect_all_delivered();
  EXPECT_EQ(fleet.get_counter(1, Counter::kDropUnknownSource), 0);
}

TEST_F(UnknownSources, TheFramesOfAManagedHostWaitForALaggingReceiverAndArriveOnce) {
  fleet.get_engine(0).apply_tables(make_vm_update(0));
  newcomer.port_id = fleet.get_engine(0).attach_port({kVni, newcomer.mac}, newcomer);
  for (int index = 0; index < 100; ++index, fleet.advance(10ms)) {
    sent_frames.push_back(newcomer.make_frame(receiver.mac, 100, index));
    fleet.send_frame(newcomer, sent_frames.back());
    if (index == 50) {
      fleet.get_engine(1).apply_tables(make_vm_update(0));
    }
  }
  expect_all_delivered();
  EXPECT_EQ(fleet.get_counter(0, Counter::kFences), 0);
}

TEST_F(UnknownSources, FramesWithoutAnEntryExpire) {
  send_from_kernel(2, 10);
  expect_all_dropped();
  fleet.apply_tables(make_vm_update(2));
  expect_all_dropped();
}

TEST_F(UnknownSources, AnEntryOnAnotherHostReleasesNoFrame) {
  send_from_kernel(2, 10);
  fleet.apply_tables(make_vm_update(0));
  expect_all_dropped();
}

TEST_F(UnknownSources, TheRulesApplyToReleasedFrames) {
  schema::Network network;
  network.set_default_deny(true);
  fleet.set_network(kVni, network);
  send_from_kernel(2, 10);
  fleet.apply_tables(make_vm_update(2));
  EXPECT_THAT(receiver.received_frames, IsEmpty());
  EXPECT_EQ(fleet.get_counter(1, Counter::kDropPolicy), 10);
}

TEST_F(UnknownSources, ASuccessorGetsNoLateFrameOfARemovedVm) {
  replace_vm(0, 0);
  expect_all_dropped();
}

TEST_F(UnknownSources, AnotherDomainGetsNoLateFrameOfARemovedVm) {
  replace_vm(1, 2);
  expect_all_dropped();
}

TEST_F(UnknownSources, TheFirstFramesOfARestartedDomainWait) {
  replace_vm(1, 1);
  expect_all_delivered();
}

TEST_F(UnknownSources, AChangedNetworkGetsNoEarlierFrame) {
  send_from_kernel(2, 10);
  fleet.set_network(kVni);
  fleet.apply_tables(make_vm_update(2));
  expect_all_dropped();
}

TEST_F(UnknownSources, AFloodFromOneSenderDisplacesNoFrameOfAnother) {
  send_from_kernel(9, 5000);
  sent_frames.clear();
  send_from_kernel(2, 10);
  fleet.apply_tables(make_vm_update(2));
  expect_all_delivered();
  EXPECT_EQ(fleet.get_counter(1, Counter::kDropUnknownSource), 5000);
}

TEST_F(UnknownSources, AFloodInOneNetworkDisplacesNoFrameOfAnother) {
  constexpr uint32_t kFloodVni = kVni + 1;
  constexpr int kFloodingHostCount = 10;
  constexpr int kFloodFrameCount = 300;
  fleet.set_network(kFloodVni);
  for (int host = 2; host < 2 + kFloodingHostCount; ++host) {
    send_from_kernel(host, kFloodFrameCount, kFloodVni);
  }
  sent_frames.clear();
  send_from_kernel(2, 10);
  fleet.apply_tables(make_vm_update(2));
  expect_all_delivered();
  fleet.advance(3s);
  EXPECT_EQ(fleet.get_counter(1, Counter::kDropUnknownSource),
            kFloodingHostCount * kFloodFrameCount);
}

}  // namespace
}  // namespace overlay::testing
