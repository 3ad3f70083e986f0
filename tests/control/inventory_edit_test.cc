#include <absl/strings/str_replace.h>

#include "inventory/request_error.h"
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
