#include "protocol/alias_leases.h"

#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

using AliasLeases = PairTest<STAGE_LEGACY>;

TEST_F(AliasLeases, AreRecordedOnlyWithFurtherAddresses) {
  const protocol::RuntimeRecord& record = *fleet.get_host(1).runtime_record;
  send_stream(1s, 100ms);
  EXPECT_EQ(record.find_entry(protocol::kFencedUntilKey), std::nullopt);
  schema::TableUpdate update;
  schema::Vm& vm = *update.add_vms();
  vm.set_vni(kVni);
  vm.set_mac(sender.mac);
  vm.set_host_address(get_address(0));
  vm.add_extra_macs(0x02EE00000001);
  fleet.apply_tables(update);
  EXPECT_GT(protocol::decode_time(record.find_entry(protocol::kFencedUntilKey)), fleet.now());
  send_stream(5s, 100ms);
  EXPECT_GT(protocol::decode_time(record.find_entry(protocol::kFencedUntilKey)),
            fleet.now() + protocol::kMaxPacketLifetime);
}

}  // namespace
}  // namespace overlay::testing
