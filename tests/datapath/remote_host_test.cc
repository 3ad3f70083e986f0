#include "datapath/engine_implementation.h"
#include "protocol/transport/rate_threshold.h"
#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

class RemoteHosts : public PairTest<STAGE_SWITCHED> {
 protected:
  static constexpr wire::Ipv4Address kNewAddress = 0x0B000001;
  static constexpr wire::MacAddress kNewMac = 0x020000100000;

  /// Gives host 0 a new host with one VM in the sender's network.
  void update_host(bool is_unmanaged) {
    schema::TableUpdate update;
    schema::Host& host = *update.add_hosts();
    host.set_address(kNewAddress);
    host.set_unmanaged(is_unmanaged);
    schema::Vm& vm = *update.add_vms();
    vm.set_vni(kVni);
    vm.set_mac(kNewMac);
    vm.set_host_address(kNewAddress);
    fleet.get_engine(0).apply_tables(update);
  }

  const datapath::Peer* find_new_peer() {
    const auto& peers = fleet.get_engine(0).get_implementation().pipeline.tables.get_peers();
    return peers.contains(kNewAddress) ? peers.at(kNewAddress) : nullptr;
  }
};

TEST_F(RemoteHosts, ManagedHostHasNoPeerUntilAFrameIsForIt) {
  update_host(/*is_unmanaged=*/false);
  send_frame();
  expect_all_delivered();
  EXPECT_EQ(find_new_peer(), nullptr);
  fleet.send_frame(sender, sender.make_frame(kNewMac));
  ASSERT_NE(find_new_peer(), nullptr);
  EXPECT_TRUE(find_new_peer()->has_held_frames());
}

TEST_F(RemoteHosts, HandBackOfAnUnusedHostCreatesItsPeer) {
  update_host(/*is_unmanaged=*/false);
  update_host(/*is_unmanaged=*/true);
  ASSERT_NE(find_new_peer(), nullptr);
  EXPECT_TRUE(find_new_peer()->is_unmanaged());
}

TEST(RateThreshold, NeedsAShareOfTheWorkersFrames) {
  for (const uint64_t peer_count : {32, 33}) {
    protocol::RateThreshold threshold;
    protocol::Time now{1s};
    for (uint64_t step = 1; step <= 10; ++step) {
      threshold.add_frames(256, step * 256 * peer_count, now += 10ms);
    }
    EXPECT_EQ(threshold.is_exceeded(now), peer_count == 32);
  }
}

}  // namespace
}  // namespace overlay::testing
