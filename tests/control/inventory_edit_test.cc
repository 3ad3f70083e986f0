#include <absl/strings/str_replace.h>

#include "inventory/request_error.h"
#include "protocol/migration/move_steps.h"
#include "tests/control/inventory_fixture.h"

namespace overlay::inventory {
namespace {

using InventoryEditTest = InventoryFixture;

TEST_F(InventoryEditTest, TwoVmsSwapTheirMacAddressesInOneChange) {
  replace_inventory(absl::StrReplaceAll(
      kSampleInventory, {{"020000000001", "020000000002"}, {"020000000002", "020000000001"}}));
  EXPECT_EQ(inventory_.find_vm(1, 0x020000000001)->name(), "r2");
  EXPECT_EQ(inventory_.find_vm(1, 0x020000000002)->name(), "r1");
}

TEST_F(InventoryEditTest, AdoptionSurvivesAFileAndEndsWhenTheHostBecomesUnmanaged) {
  apply_edit("set_managed { name: 'a' value: true } adoption { uplink_names: 'bond0' }");
  const uint64_t revision = inventory_.get_revision();
  replace_inventory(kSampleInventory);
  apply_edit("set_managed { name: 'a' value: true }");
  EXPECT_EQ(inventory_.get_revision(), revision);
  EXPECT_EQ(inventory_.find_host("a")->host.adoption().uplink_names().size(), 1);
  apply_edit("set_managed { name: 'a' value: false }");
  apply_edit("set_managed { name: 'a' value: true }");
  EXPECT_FALSE(inventory_.find_host("a")->host.has_adoption());
}

TEST_F(InventoryEditTest, AVmKeepsItsIdUnderANewAddressANewNameAndAMove) {
  const uint64_t vm_id = inventory_.find_vm("r2")->id();
  EXPECT_NE(vm_id, inventory_.find_vm("r1")->id());
  std::string text = absl::StrReplaceAll(kSampleInventory, {{"020000000002", "020000000003"}});
  replace_inventory(text);
  replace_inventory(absl::StrReplaceAll(text, {{"r2", "r3"}}));
  apply_edit("move_vm { name: 'r3' host: 'c' is_cold: true }");
  EXPECT_EQ(inventory_.find_vm("r3")->id(), vm_id);
}

TEST_F(InventoryEditTest, ALaterVmWithTheNameOrTheAddressOfAnotherHasANewId) {
  const uint64_t vm_id = inventory_.find_vm("r2")->id();
  replace_inventory(absl::StrReplaceAll(
      kSampleInventory,
      {{"{ name = \"r2\"",
        "{ name = 'r2', network = 'red', host = 'b', mac = '020000000003' }, { name = 'r3'"}}));
  EXPECT_EQ(inventory_.find_vm("r3")->id(), vm_id);
  EXPECT_NE(inventory_.find_vm("r2")->id(), vm_id);
  apply_edit("remove_vm: 'r3'");
  replace_inventory(absl::StrReplaceAll(kSampleInventory, {{"r2", "r4"}}));
  EXPECT_NE(inventory_.find_vm("r4")->id(), vm_id);
}

TEST_F(InventoryEditTest, ChangedHostInAFileStartsAMoveAndTheSameFileKeepsIt) {
  const std::string moved =
      absl::StrReplaceAll(kSampleInventory, {{"host = \"b\"", "host = \"c\""}});
  replace_inventory(moved);
  replace_inventory(moved);
  EXPECT_EQ(inventory_.get_revision(), 2);
  EXPECT_EQ(get_locations(*inventory_.find_vm("r2")).size(), 2);
  EXPECT_EQ(format_inventory(inventory_.make_spec()).find("host = \"b\""), std::string::npos);
}

TEST_F(InventoryEditTest, MoveToAHostThatHasTheInterfaceNameTakesAFreeOne) {
  EXPECT_THROW(apply_edit("move_vm { name: 'r1' host: 'c' interface: 't0' }"), RequestError);
  apply_edit("move_vm { name: 'r1' host: 'c' }");
  apply_edit("move_vm { name: 'r1' host: 'c' }");
  EXPECT_EQ(inventory_.get_revision(), 2);
  const schema::Vm* vm = inventory_.find_vm("r1");
  EXPECT_EQ(inventory_.find_host("a")->interfaces.at("t0"), vm);
  EXPECT_EQ(inventory_.find_host("c")->interfaces.at("vm020000000001"), vm);

  apply_edit("move_vm { name: 'r1' host: 'a' } forces_moves: true");
  EXPECT_EQ(inventory_.find_vm("r1")->interface(), "t0");
  EXPECT_EQ(inventory_.find_host("c")->interfaces.size(), 1);
}

TEST_F(InventoryEditTest, EvictingEitherHostOfAMoveKeepsTheVmOnTheOther) {
  apply_edit("move_vm { name: 'r2' host: 'c' }");
  apply_edit("remove_hosts { names: 'c' with_vms: true }");
  EXPECT_EQ(inventory_.find_vm("r2")->next_host_address(), 0);
  EXPECT_EQ(inventory_.find_vm("b1"), nullptr);
  apply_edit("move_vm { name: 'r2' host: 'a' }");
  apply_edit("remove_hosts { names: 'b' with_vms: true }");
  EXPECT_EQ(inventory_.find_vm("r2")->host_address(), inventory_.find_host("a")->host.address());
  EXPECT_TRUE(inventory_.get_moves().empty());
}

class MoveEditTest : public InventoryFixture {
 protected:
  const schema::Vm& get_entry(const std::string& name = "r1") { return get_vm(inventory_, name); }
  uint32_t get_address(const std::string& host) {
    return get_host(inventory_, host).host.address();
  }

  void record_arrival() {
    schema::InventoryChange change;
    change.set_revision(inventory_.get_revision() + 1);
    protocol::advance_move(*change.add_vms() = get_entry(), {schema::MOVE_PROGRESS_ARRIVED});
    inventory_.apply_change(change, dirty_keys_);
  }

  /// Applies kSampleInventory with `r1` on `host`. `device` replaces its port and interface.
  void apply_r1(const std::string& host, const std::string& device, bool is_forced = false) {
    schema::InventoryEdit edit;
    *edit.mutable_replace() =
        parse_inventory(
            absl::StrReplaceAll(kSampleInventory,
                                {{R"("a", mac = "020000000001", port = "tap", interface = "t0")",
                                  "\"" + host + R"(", mac = "020000000001")" + device}}),
            "sample.toml")
            .spec;
    edit.set_forces_moves(is_forced);
    apply_edit(edit);
  }

  void expect_old_device() {
    EXPECT_EQ(get_interface(get_entry(), get_address("a")), "t0");
    EXPECT_EQ(get_port_type(get_entry(), get_address("a")), schema::PORT_TYPE_TAP);
    EXPECT_TRUE(inventory_.find_host("a")->interfaces.contains("t0"));
  }
};

TEST_F(MoveEditTest, TheVersionOfAnAddressNeverFalls) {
  apply_edit("move_vm { name: 'r1' host: 'b' is_cold: true }");
  const uint64_t version = get_entry().version();
  apply_edit("remove_vm: 'r1'");
  replace_inventory(kSampleInventory);
  EXPECT_GT(get_entry().version(), version);
}

TEST_F(MoveEditTest, ARenamedVmKeepsItsVersionAndItsMove) {
  apply_edit("move_vm { name: 'r2' host: 'c' }");
  schema::Vm expected = get_entry("r2");
  expected.set_name("r9");
  replace_inventory(absl::StrReplaceAll(kSampleInventory,
                                        {{"\"r2\"", "\"r9\""}, {"host = \"b\"", "host = \"c\""}}));
  EXPECT_EQ(get_entry("r9").DebugString(), expected.DebugString());
  ASSERT_EQ(inventory_.get_moves().size(), 1);
  EXPECT_EQ(inventory_.get_moves().at("r9").revision(), expected.next_version());
}

TEST_F(MoveEditTest, AnotherDeviceForTheNewHostLeavesThatOfTheOldHost) {
  apply_edit("move_vm { name: 'r1' host: 'b' }");
  apply_edit("move_vm { name: 'r1' host: 'b' interface: 't7' }");
  expect_old_device();
  apply_r1("b", R"(, port = "tap", interface = "t8")");
  expect_old_device();
  apply_r1("b", "");
  expect_old_device();
  EXPECT_EQ(get_port_type(get_entry(), get_address("b")), schema::PORT_TYPE_VHOST_USER);
  apply_edit("move_vm { name: 'r1' host: 'a' } forces_moves: true");
  expect_old_device();
}

TEST_F(MoveEditTest, AFileThatChangesHostAndPortTypeLeavesTheOldHostsDevice) {
  apply_r1("b", "");
  expect_old_device();
  apply_edit("remove_hosts { names: 'b' with_vms: true }");
  expect_old_device();
}

TEST_F(MoveEditTest, NoMoveReplacesTheDeviceOfARunningGuest) {
  EXPECT_THROW(apply_edit("move_vm { name: 'r1' host: 'a' interface: 't7' }"), RequestError);
  apply_edit("move_vm { name: 'r1' host: 'b' interface: 't7' }");
  EXPECT_THROW(apply_r1("a", R"(, port = "tap", interface = "t7")", /*is_forced=*/true),
               RequestError);
  record_arrival();
  EXPECT_THROW(apply_edit("move_vm { name: 'r1' host: 'b' interface: 't8' }"), RequestError);
  apply_edit("move_vm { name: 'r1' host: 'b' interface: 't7' }");
  expect_old_device();
}

TEST_F(MoveEditTest, AForcedFileCancelsAMoveAfterTheArrival) {
  const std::string device = R"(, port = "tap", interface = "t0")";
  apply_r1("b", device);
  record_arrival();
  EXPECT_THROW(apply_r1("a", device), RequestError);
  apply_r1("a", device, /*is_forced=*/true);
  EXPECT_EQ(get_member_hosts(get_entry()), std::set{get_address("a")});
}

TEST_F(MoveEditTest, EvictingTheNewHostAfterTheArrivalKeepsTheOldHostsDevice) {
  apply_edit("move_vm { name: 'r1' host: 'c' }");
  record_arrival();
  apply_edit("remove_hosts { names: 'c' with_vms: true }");
  expect_old_device();
}

TEST_F(InventoryEditTest, OneFileCannotGiveAVniToAnotherNetwork) {
  EXPECT_THROW(replace_inventory(absl::StrReplaceAll(kSampleInventory, {{"red", "green"}})),
               RequestError);
}

TEST_F(InventoryEditTest, ChangingAVniQuarantinesTheOldOne) {
  replace_inventory(absl::StrReplaceAll(kSampleInventory, {{"vni = 1", "vni = 9"}}));
  EXPECT_EQ(inventory_.find_network("red")->vms_by_mac.size(), 2);
  EXPECT_THROW(apply_edit("add { networks { name: 'green' vni: 1 } }"), RequestError);
}

TEST_F(InventoryEditTest, SnapshotKeepsFormerMembersMovesAndQuarantines) {
  apply_edit("remove_vm: 'r1'");
  apply_edit("remove_network { name: 'blue' with_vms: true }");
  apply_edit("move_vm { name: 'r2' host: 'c' }");
  const schema::InventoryChange snapshot = inventory_.make_snapshot();
  inventory_ = Inventory();
  inventory_.apply_change(snapshot, dirty_keys_);
  EXPECT_EQ(inventory_.get_moves().at("r2").revision(), 4);
  EXPECT_EQ(inventory_.get_quarantines().at(2).removal_revision(), 3);
  apply_edit("remove_network { name: 'red' with_vms: true }");
  EXPECT_EQ(inventory_.get_quarantines().at(1).host_addresses_size(), 3);
}

}  // namespace
}  // namespace overlay::inventory
