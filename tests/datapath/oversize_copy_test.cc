#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

using OversizeCopyTest = PairTest<STAGE_LEGACY>;

TEST_F(OversizeCopyTest, EventQuotesTheGroupAddressOfTheTrailer) {
  constexpr wire::MacAddress kGroupMac = 0x0180C2000014;
  schema::TableUpdate update;
  update.set_revision(1);
  schema::Vm& vm = *update.add_vms();
  vm.set_vni(kVni);
  vm.set_mac(receiver.mac);
  vm.set_host_address(get_address(1));
  // A VM that has not settled gets directed copies.
  vm.add_former_host_addresses(get_address(2));
  fleet.apply_tables(update);
  Buffer frame = sender.make_frame(kGroupMac, 1900);
  wire::store_big_endian<uint16_t>(&frame[12], 0x88B5);
  fleet.send_frame(sender, frame);
  fleet.advance(1s);
  const auto& events = fleet.get_host(0).too_big_events;
  ASSERT_THAT(events, SizeIs(1));
  EXPECT_EQ(events[0].headers, Buffer(frame.begin(), frame.begin() + 128));
}

}  // namespace
}  // namespace overlay::testing
