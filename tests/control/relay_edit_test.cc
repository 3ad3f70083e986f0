// The relay hosts in a VM's entry. Host b is unmanaged, and has another VM of r1's network.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "protocol/migration/move_steps.h"
#include "tests/control/inventory_fixture.h"

namespace overlay::inventory {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class RelayEditTest : public InventoryFixture {
 protected:
  RelayEditTest() {
    apply_edit("set_managed { name: 'b' value: false }");
    move_cold("c");
  }

  void move_cold(const std::string& host) {
    apply_edit("move_vm { name: 'r1' host: '" + host + "' is_cold: true }");
  }

  std::vector<std::string> list_relay_hosts() const {
    std::vector<std::string> names;
    for (const uint32_t address : get_vm(inventory_, "r1").relay_host_addresses()) {
      names.push_back(inventory_.find_host(address)->host.name());
    }
    return names;
  }
};

TEST_F(RelayEditTest, TheOldHostOfAColdMoveKeepsTheNetworkAlsoInASnapshot) {
  schema::InventoryChange change;
  change.add_acknowledgements()->set_address(get_host(inventory_, "b").host.address());
  change.mutable_acknowledgements(0)->set_revision(2);
  inventory_.apply_change(change, dirty_keys_);
  const schema::InventoryChange snapshot = inventory_.make_snapshot();
  inventory_ = Inventory();
  inventory_.apply_change(snapshot, dirty_keys_);
  EXPECT_THAT(list_relay_hosts(), ElementsAre("a"));
  EXPECT_THAT(get_host(inventory_, "a").vnis, ElementsAre(1));
  EXPECT_THAT(inventory_.get_awaiting_vms(), ElementsAre("r1"));
  EXPECT_EQ(get_host(inventory_, "b").acknowledged_revision, 2);
}

TEST_F(RelayEditTest, AHostToWhichTheVmReturnsStopsRelaying) {
  move_cold("a");
  EXPECT_THAT(list_relay_hosts(), ElementsAre("c"));
  EXPECT_EQ(get_vm(inventory_, "r1").awaited_revision(), inventory_.get_revision());
}

TEST_F(RelayEditTest, ARelayHostCanBeRemoved) {
  apply_edit("remove_hosts { names: 'a' }");
  EXPECT_THAT(list_relay_hosts(), IsEmpty());
  EXPECT_EQ(inventory_.find_network("red")->port_counts.size(), 2);
}

TEST_F(RelayEditTest, OnlyAForcedRepeatOfTheMoveEndsTheRelay) {
  apply_edit("move_vm { name: 'r1' host: 'c' }");
  schema::InventoryEdit edit;
  *edit.mutable_replace() = inventory_.make_spec();
  edit.set_forces_moves(true);
  apply_edit(edit);
  EXPECT_THAT(list_relay_hosts(), ElementsAre("a"));
  apply_edit("move_vm { name: 'r1' host: 'c' } forces_moves: true");
  EXPECT_THAT(list_relay_hosts(), IsEmpty());
  EXPECT_THAT(get_host(inventory_, "a").vnis, IsEmpty());
  EXPECT_THAT(inventory_.get_awaiting_vms(), IsEmpty());
}

TEST_F(RelayEditTest, TheListKeepsTheFirstAndTheLatestHosts) {
  for (int index = 1; index <= 9; ++index) {
    const std::string number = std::to_string(index);
    apply_edit(fmt::format("add {{ hosts {{ name: 'h{0}' address: 16777216{0} }} }}", number));
    move_cold("h" + number);
  }
  EXPECT_THAT(list_relay_hosts(), ElementsAre("a", "h2", "h3", "h4", "h5", "h6", "h7", "h8"));
}

TEST_F(RelayEditTest, ALiveMoveToAnUnmanagedHostLeavesTheVmOnItsOldHost) {
  apply_edit("move_vm { name: 'r1' host: 'b' }");
  const schema::Vm& vm = get_vm(inventory_, "r1");
  EXPECT_EQ(vm.host_address(), get_host(inventory_, "c").host.address());
  EXPECT_EQ(protocol::get_move_phase(vm), protocol::MovePhase::kArmed);
  EXPECT_TRUE(protocol::is_unordered_move(vm));
}

}  // namespace
}  // namespace overlay::inventory
