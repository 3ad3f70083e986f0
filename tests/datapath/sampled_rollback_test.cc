// A rollback of a large fleet leaves most idle pairs untested, so each falls back by itself.
#include "tests/datapath/pair_test.h"

namespace overlay::testing {
namespace {

/// The parameter is the stage that the pair rolls back to.
class SampledRollback : public PairTest<STAGE_SWITCHED>,
                        public ::testing::WithParamInterface<schema::Stage> {
 protected:
  SampledRollback() {
    assignment.set_stage(GetParam());
    assignment.set_keeps_new_format(true);
  }

  void set_assignments() {
    for (const int host : {0, 1}) {
      fleet.get_engine(host).set_assignment(assignment);
    }
    fleet.advance(100ms);
  }

  void block_vxlan() {
    forward_link.blocked_formats = return_link.blocked_formats = wire::to_set(kVxlan);
  }

  schema::Assignment assignment;
};
INSTANTIATE_TEST_SUITE_P(Stages, SampledRollback, ::testing::Values(STAGE_LEGACY, STAGE_EXPANDED));

TEST_P(SampledRollback, APairThatPassesTheOldFormatLeavesTheNewOne) {
  send_stream(100ms, 1ms);
  set_assignments();
  send_stream(100ms, 1ms);
  fleet.sent_datagrams.clear();
  send_stream(100ms, 1ms);
  EXPECT_THAT(find_tenant_frames(kGeneve), IsEmpty());
  EXPECT_TRUE(fleet.get_engine(0).is_assignment_in_effect());
  EXPECT_TRUE(fleet.get_engine(1).is_assignment_in_effect());
  expect_all_delivered();
  // A build without the new format can take over.
  for (const int host : {0, 1}) {
    EXPECT_EQ(wire::has_format(fleet.get_engine(host).get_open_formats(), kGeneve),
              GetParam() != STAGE_LEGACY);
  }
}

TEST_P(SampledRollback, ABlockedIdlePairContinuesInTheNewFormatUntilTheOldOnePasses) {
  block_vxlan();
  set_assignments();
  fleet.advance(10s);
  send_stream(2s, 1ms);
  EXPECT_EQ(receiver.received_frames.size(), sent_frames.size());
  EXPECT_TRUE(fleet.get_engine(0).summarize_peers().at(0).is_fallback());
  for (const int host : {0, 1}) {
    EXPECT_TRUE(wire::has_format(fleet.get_engine(host).get_open_formats(), kGeneve));
    fleet.hand_over(host);
    send_stream(100ms, 1ms);
  }
  forward_link.blocked_formats = return_link.blocked_formats = 0;
  send_stream(5s, 1ms);
  EXPECT_EQ(fleet.get_engine(0).summarize_peers().at(0).active_formats(), wire::to_set(kVxlan));
  expect_all_delivered();
}

TEST_P(SampledRollback, ASenderThatRestartsWithoutAControllerFallsBackToo) {
  block_vxlan();
  set_assignments();
  fleet.restart_host(0);
  fleet.get_engine(0).restore_assignment(assignment);
  fleet.advance(10s);
  send_stream(2s, 1ms);
  expect_all_delivered();
}

TEST_P(SampledRollback, AForcedRollbackEndsTheFallback) {
  block_vxlan();
  set_assignments();
  send_stream(1s, 1ms);
  assignment.clear_keeps_new_format();
  set_assignments();
  send_stream(protocol::kLeaseDuration, 10ms);
  fleet.sent_datagrams.clear();
  send_stream(6s, 10ms);
  EXPECT_EQ(find_tenant_frames(kGeneve).size(), 0);
  EXPECT_TRUE(fleet.get_engine(0).is_assignment_in_effect());
  EXPECT_EQ(wire::has_format(fleet.get_engine(1).get_open_formats(), kGeneve),
            GetParam() != STAGE_LEGACY);
}

}  // namespace
}  // namespace overlay::testing
