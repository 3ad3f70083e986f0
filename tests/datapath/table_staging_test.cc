#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

/// Host 0 gains a network with one local VM, and many VMs on host 1 and on a new host.
class TableStaging : public PairTest<STAGE_SWITCHED> {
 protected:
  static constexpr uint32_t kNewVni = kVni + 1;
  static constexpr int kNewHost = 2;
  static constexpr wire::MacAddress kFirstMac = 0x020000100000;
  static constexpr int kVmCount = 2000;

  TableStaging() {
    schema::TableUpdate removal;
    removal.add_removed_hosts(get_address(kNewHost));
    engine.apply_tables(removal);
    update.set_revision(1);
    update.add_hosts()->set_address(get_address(kNewHost));
    update.add_networks()->set_vni(kNewVni);
    for (int index = 0; index < kVmCount; ++index) {
      schema::Vm& entry = *update.add_vms();
      entry.set_vni(kNewVni);
      entry.set_mac(kFirstMac + index);
      entry.set_host_address(get_address(index < 2 ? index : kNewHost));
    }
    local_vm.mac = kFirstMac;
    local_vm.vni = kNewVni;
    local_vm.host = 0;
    local_vm.port_id = engine.attach_port({kNewVni, kFirstMac}, local_vm);
  }

  /// Returns the number of slices. The old network's frames flow between them.
  size_t stage_update() {
    size_t slice_count = 1;
    for (engine.start_staging(update); !engine.stage_tables(update); ++slice_count) {
      send_frame();
    }
    return slice_count;
  }

  /// Each frame waits for a lease.
  uint64_t count_routed_vms() {
    const uint64_t earlier_count = fleet.get_counter(0, datapath::kHeld);
    for (int index = 1; index < kVmCount; ++index) {
      fleet.send_frame(local_vm, local_vm.make_frame(kFirstMac + index));
    }
    return fleet.get_counter(0, datapath::kHeld) - earlier_count;
  }

  datapath::Engine& engine = fleet.get_engine(0);
  schema::TableUpdate update;
  TestVm local_vm;
};

TEST_F(TableStaging, StagedEntriesTakeEffectOnlyWithTheUpdate) {
  EXPECT_GT(stage_update(), 3);
  EXPECT_EQ(count_routed_vms(), 0);
  EXPECT_FALSE(engine.describe_peer(get_address(kNewHost)));
  engine.apply_tables(update);
  EXPECT_EQ(count_routed_vms(), kVmCount - 1);
  send_frame();
  expect_all_delivered();
}

TEST_F(TableStaging, AnotherUpdateDiscardsThem) {
  stage_update();
  engine.apply_tables({});
  EXPECT_EQ(count_routed_vms(), 0);
  engine.apply_tables(update);
  EXPECT_EQ(count_routed_vms(), kVmCount - 1);
}

TEST_F(TableStaging, AReplacedHostIsLinkedAgain) {
  update.add_removed_hosts(get_address(1));
  update.add_hosts()->set_address(get_address(1));
  stage_update();
  engine.apply_tables(update);
  EXPECT_EQ(count_routed_vms(), kVmCount - 1);
}

}  // namespace
}  // namespace overlay::testing
