#include "daemon/membership/start_sequence.h"

#include <gtest/gtest.h>

namespace overlay::daemon {
namespace {

using namespace std::chrono_literals;
using protocol::TableSource;
using Phase = StartSequence::Phase;
using Plan = StartSequence::CheckPlan;
using StreamError = StartSequence::StreamError;

constexpr wire::Ipv4Address kAddress = 1;
constexpr wire::Ipv4Address kPeerAddress = 2;
constexpr protocol::Time kStartTime{1h};
constexpr wire::FormatSet kOldOnly = wire::to_set(wire::kOldFormat);
constexpr wire::FormatSet kNewOnly = wire::to_set(wire::kNewFormat);
constexpr StartSequence::CheckResult kConfirmed = {.are_tables_confirmed = true};

class StartSequenceTest : public testing::Test {
 protected:
  StartSequenceTest() {
    saved_.tables.set_is_snapshot(true);
    saved_.tables.set_revision(7);
    for (const wire::Ipv4Address address : {kAddress, kPeerAddress}) {
      saved_.tables.add_hosts()->set_address(address);
      saved_.tables.mutable_witness_list()->add_witnesses()->set_address(address);
    }
    saved_.tables.add_vms()->set_host_address(kPeerAddress);
  }

  StartSequence start_host(TableSource source,
                           StartSequence::Options options = {.build_formats = wire::kAllFormats}) {
    options.table_source = source;
    return {state_.emplace(kAddress, saved_), options, kStartTime};
  }

  void receive_tables(StartSequence& sequence) {
    schema::ControllerMessage message;
    *message.mutable_assignment() = saved_.assignment;
    *message.mutable_tables() = saved_.tables;
    sequence.on_stream_joined();
    state_.value().on_controller_message(message);
    sequence.on_controller_tables();
  }

  SavedState saved_;
  std::optional<HostState> state_;
};

TEST_F(StartSequenceTest, EmptyDiskWaitsForController) {
  StartSequence sequence(state_.emplace(kAddress, std::nullopt),
                         {wire::kAllFormats, TableSource::kEarlierBoot}, kStartTime);
  sequence.on_timeout(kStartTime + 1h);
  EXPECT_EQ(sequence.get_phase(kConfirmed), Phase::kAwaitingState);
  EXPECT_FALSE(sequence.may_open_uplinks());
  receive_tables(sequence);
  EXPECT_EQ(sequence.plan_check(false), std::nullopt);
  EXPECT_EQ(sequence.get_phase({}), Phase::kReady);
}

TEST_F(StartSequenceTest, TablesOfThisBootNeedWitnessOrTimeout) {
  StartSequence sequence = start_host(TableSource::kThisBoot);
  EXPECT_TRUE(sequence.may_keep_sockets());
  EXPECT_EQ(sequence.plan_check(false), (Plan{0, true}));
  EXPECT_EQ(sequence.plan_check(/*has_kept_sockets=*/true), std::nullopt);
  EXPECT_EQ(sequence.get_phase(kConfirmed), Phase::kReady);
  ASSERT_EQ(sequence.get_deadline(), kStartTime + kRejoinTimeout);
  sequence.on_timeout(sequence.get_deadline() - 1ns);
  EXPECT_EQ(sequence.get_phase({}), Phase::kAwaitingConfirmation);
  sequence.on_timeout(sequence.get_deadline());
  EXPECT_EQ(sequence.get_phase({}), Phase::kReady);
}

TEST_F(StartSequenceTest, FailureOfEveryEndpointReplacesTimeoutUntilJoin) {
  StartSequence sequence = start_host(TableSource::kThisBoot);
  sequence.on_stream_closed(StreamError::kOther, /*have_all_failed=*/false);
  EXPECT_EQ(sequence.get_phase({}), Phase::kAwaitingConfirmation);
  sequence.on_stream_closed(StreamError::kOther, /*have_all_failed=*/true);
  EXPECT_EQ(sequence.get_phase({}), Phase::kReady);
  sequence.on_stream_joined();
  EXPECT_EQ(sequence.get_phase({}), Phase::kAwaitingConfirmation);
}

TEST_F(StartSequenceTest, TablesOfEarlierBootNeedWitnessAndTimeout) {
  StartSequence sequence = start_host(TableSource::kEarlierBoot);
  EXPECT_FALSE(sequence.may_keep_sockets());
  EXPECT_EQ(sequence.describe_table_wait(),
            "waiting for a controller, or for a witness to confirm table revision 7");
  EXPECT_EQ(sequence.get_phase(kConfirmed), Phase::kAwaitingConfirmation);
  sequence.on_timeout(kStartTime + kRejoinTimeout);
  EXPECT_EQ(sequence.get_phase({}), Phase::kAwaitingConfirmation);
  EXPECT_EQ(sequence.get_phase(kConfirmed), Phase::kReady);
}

TEST_F(StartSequenceTest, UnmanagedPeerRequiresControllerAfterReboot) {
  saved_.tables.mutable_hosts(1)->set_unmanaged(true);
  StartSequence sequence = start_host(TableSource::kEarlierBoot);
  sequence.on_timeout(kStartTime + 1h);
  EXPECT_EQ(sequence.get_phase(kConfirmed), Phase::kAwaitingController);
  receive_tables(sequence);
  EXPECT_EQ(sequence.get_phase({}), Phase::kReady);
}

TEST_F(StartSequenceTest, OutdatedRevisionRequiresController) {
  StartSequence sequence =
      start_host(TableSource::kEarlierBoot,
                 {.build_formats = wire::kAllFormats, .is_revision_outdated = true});
  sequence.on_timeout(kStartTime + 1h);
  EXPECT_EQ(sequence.get_phase(kConfirmed), Phase::kAwaitingController);
  EXPECT_EQ(sequence.describe_table_wait(),
            "waiting for a controller: table revision 7 is outdated");
}

TEST_F(StartSequenceTest, UnmanagedHostTrustsTablesOfEarlierBoot) {
  EXPECT_EQ(find_table_source({kAddress, saved_}, true), TableSource::kThisBoot);
  EXPECT_EQ(find_table_source({kAddress, saved_}, false), TableSource::kEarlierBoot);
  saved_.tables.mutable_hosts(0)->set_unmanaged(true);
  EXPECT_EQ(find_table_source({kAddress, saved_}, false), TableSource::kThisBoot);
}

TEST_F(StartSequenceTest, UnknownHostWaitsUntilStoreIsFoundRestored) {
  StartSequence sequence = start_host(TableSource::kThisBoot);
  sequence.on_stream_closed(StreamError::kUnknownHost, true);
  sequence.on_stream_closed(StreamError::kOther, true);
  EXPECT_EQ(sequence.get_phase(kConfirmed), Phase::kAwaitingState);
  sequence.on_stream_closed(StreamError::kRestoredStore, true);
  EXPECT_EQ(sequence.get_phase({}), Phase::kReady);
}

TEST_F(StartSequenceTest, BuildWithoutOldFormatNeedsFinalizedFleetWithoutExemptPeer) {
  const auto get_phase = [&] {
    return start_host(TableSource::kThisBoot, {.build_formats = kNewOnly}).get_phase(kConfirmed);
  };
  EXPECT_EQ(get_phase(), Phase::kAwaitingState);
  saved_.assignment.set_finalized(true);
  EXPECT_EQ(get_phase(), Phase::kReady);
  saved_.tables.mutable_hosts(1)->set_exempt(true);
  EXPECT_EQ(get_phase(), Phase::kAwaitingState);
}

TEST_F(StartSequenceTest, ControllerShortensNeitherLeaseNorFenceDelay) {
  StartSequence sequence = start_host(
      TableSource::kThisBoot, {.build_formats = kOldOnly, .lease_delay = 5s, .fence_delay = 2s});
  receive_tables(sequence);
  EXPECT_FALSE(sequence.may_keep_sockets());
  EXPECT_EQ(sequence.plan_check(false), (Plan{kNewOnly, false}));
  EXPECT_EQ(sequence.get_phase({}), Phase::kAwaitingLeases);
  EXPECT_EQ(sequence.get_phase({.has_left_formats = true}), Phase::kAwaitingFence);
  sequence.on_timeout(kStartTime + 2s);
  EXPECT_EQ(sequence.get_phase({}), Phase::kAwaitingLeases);
  EXPECT_EQ(sequence.get_phase({.has_left_formats = true}), Phase::kReady);
  ASSERT_EQ(sequence.get_deadline(), kStartTime + 5s);
  sequence.on_timeout(kStartTime + 5s);
  EXPECT_EQ(sequence.get_phase({}), Phase::kReady);
}

TEST_F(StartSequenceTest, LiveHostIgnoresLaterErrors) {
  StartSequence sequence = start_host(TableSource::kThisBoot);
  sequence.on_live();
  sequence.on_stream_closed(StreamError::kUnknownHost, true);
  EXPECT_EQ(sequence.get_phase({}), Phase::kLive);
  EXPECT_EQ(sequence.get_deadline(), protocol::kNever);
}

}  // namespace
}  // namespace overlay::daemon
