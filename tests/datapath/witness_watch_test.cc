// A live host whose tables are provisional, and peers that have newer ones.
#include "datapath/membership/revision_verifier.h"
#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

constexpr int kRebootedHost = 0;
constexpr int kPeerHost = 1;
constexpr int kThirdHost = 2;
constexpr uint32_t kOtherVni = kVni + 1;

/// The parameter says whether kPeerHost is a witness of kRebootedHost.
class ProvisionalHost : public ::testing::TestWithParam<bool> {
 protected:
  ProvisionalHost() {
    fleet.set_network(kOtherVni);
    fleet.add_vm(kRebootedHost, {}, kOtherVni);
    fleet.add_vm(kPeerHost, {}, kOtherVni);
    fleet.apply_tables(make_update(1));
  }

  static schema::TableUpdate make_update(uint64_t revision) {
    schema::TableUpdate update;
    update.set_revision(revision);
    for (const int host : {kRebootedHost, kPeerHost}) {
      if (GetParam()) {
        schema::Witness& witness = *update.mutable_witness_list()->add_witnesses();
        witness.set_address(get_address(host));
        witness.set_required_revision(revision);
      }
    }
    return update;
  }

  void start_watch() {
    fleet.get_engine(kRebootedHost)
        .get_witnesses()
        .start_watch({make_update(1).witness_list(), get_address(kRebootedHost), 1, std::nullopt},
                     [this](const auto& objection) { objections.push_back(objection); });
  }

  /// Returns whether a frame passes in each direction after kPeerHost has applied `update`.
  bool exchange_frames(const schema::TableUpdate& update) {
    fleet.advance(6s);
    fleet.get_engine(kPeerHost).apply_tables(update);
    start_watch();
    fleet.send_frame(local, local.make_frame(remote.mac));
    fleet.send_frame(remote, remote.make_frame(local.mac));
    fleet.advance(300ms);
    EXPECT_EQ(local.received_frames.size(), remote.received_frames.size());
    return !remote.received_frames.empty();
  }

  TestFleet fleet{3, STAGE_LEGACY};
  TestVm& local = fleet.add_vm(kRebootedHost);
  TestVm& remote = fleet.add_vm(kPeerHost);
  std::vector<protocol::WitnessCheck::RevisionConflict> objections;
};

INSTANTIATE_TEST_SUITE_P(Peers, ProvisionalHost, ::testing::Bool());

TEST_P(ProvisionalHost, TheRemovalOfAnotherNetworkBlocksNoFrame) {
  schema::TableUpdate update = make_update(2);
  update.add_removed_networks(kOtherVni);
  EXPECT_TRUE(exchange_frames(update));
  ASSERT_THAT(objections, ::testing::Not(IsEmpty()));
  EXPECT_FALSE(objections.back().is_urgent);
}

TEST_P(ProvisionalHost, AReusedVniBlocksThePair) {
  schema::TableUpdate update = make_update(2);
  schema::Network& network = *update.add_networks();
  network.set_vni(kOtherVni);
  network.set_name("other-tenant");
  EXPECT_FALSE(exchange_frames(update));
  ASSERT_THAT(objections, ::testing::Not(IsEmpty()));
  EXPECT_TRUE(objections.back().is_urgent);
}

TEST_P(ProvisionalHost, AnUnmanagedPeerMakesEveryObjectionUrgent) {
  fleet.apply_tables(make_host_update(kThirdHost, /*is_unmanaged=*/true, 1));
  schema::TableUpdate update = make_update(2);
  update.add_removed_networks(kOtherVni);
  exchange_frames(update);
  ASSERT_THAT(objections, ::testing::Not(IsEmpty()));
  EXPECT_TRUE(objections.back().is_urgent);
}

TEST_P(ProvisionalHost, AnEquallyOutdatedPeerIsAskedAgain) {
  // Its own witness never answers, so its tables stay provisional.
  fleet.get_host(kThirdHost).is_paused = true;
  schema::WitnessList list;
  list.add_witnesses()->set_address(get_address(kThirdHost));
  fleet.get_engine(kPeerHost).get_witnesses().start_watch(
      {list, get_address(kPeerHost), 1, std::nullopt}, [](const auto&) {});
  ASSERT_TRUE(exchange_frames(make_update(1)));
  ASSERT_THAT(objections, IsEmpty());
  schema::TableUpdate update = make_update(2);
  schema::Network& network = *update.add_networks();
  network.set_vni(kOtherVni);
  network.set_name("other-tenant");
  fleet.get_engine(kPeerHost).apply_tables(update);
  for (int index = 0; index < 20; ++index) {
    fleet.send_frame(local, local.make_frame(remote.mac));
    fleet.advance(10ms);
  }
  ASSERT_THAT(objections, ::testing::Not(IsEmpty()));
  EXPECT_TRUE(objections.back().is_urgent);
}

}  // namespace
}  // namespace overlay::testing
