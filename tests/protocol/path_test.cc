#include "protocol/transport/path.h"

#include <gtest/gtest.h>

namespace overlay::protocol {
namespace {

using namespace std::chrono_literals;

class SinglePath : public ::testing::Test, public RequestSink {
 protected:
  static constexpr uint16_t kLinkMtu = 1600;

  SinglePath() {
    session.configure({.build_formats = wire::kAllFormats, .sent_formats = wire::kAllFormats},
                      false, now);
  }

  void send_request(const wire::ControlMessage& request) override { requests.push_back(request); }
  void send_markers(const PathDemand& demand) {
    path.send_markers(demand, {session, budget, *this, kLinkMtu, now});
  }

  Time now{1h};
  HostRoundTrip host_round_trip;
  PeerSession session{host_round_trip};
  ControlBudget budget{1};
  Path path{make_path_id(wire::kOldFormat, 0)};
  std::vector<wire::ControlMessage> requests;
};

TEST_F(SinglePath, TheRepliesToAnAbandonedRoundCompleteItsMeasurement) {
  path.get_mtu().start_check();
  send_markers({.needs_measurement = true, .is_urgent = true});
  send_markers({});
  ASSERT_FALSE(path.is_round_in_flight());
  now += 300ms;
  for (const wire::ControlMessage& request : requests) {
    path.on_marker_reply(request, false, session, kLinkMtu, now);
  }
  EXPECT_EQ(path.get_mtu().get_limit(), kLinkMtu);
  EXPECT_EQ(session.get_round_trip().get_latest(), Duration{});
}

TEST_F(SinglePath, OutdatedFenceReportsDoNotPostponeAFence) {
  state::Path saved;
  saved.set_last_sent(write_time(now));
  saved.set_drained_until(write_time(kDistantPast));
  saved.set_has_own_frames(true);
  saved.set_health(static_cast<uint32_t>(Path::Health::kDead));
  path.restore(saved, kLinkMtu, now);
  for (int index = 0; index < 5; ++index) {
    path.on_fence_reported({}, session, now);
    ASSERT_TRUE(path.is_fence_reported());
    path.on_fence_requested(now);
    path.on_fence_refused(now);
  }
  EXPECT_EQ(path.get_fence_time({.needs_drain = true}, session), now + kPathTimeout);
}

TEST_F(SinglePath, TheFenceOfACrashedProcessesFramesAllowsForClockDrift) {
  state::Path saved;
  saved.set_last_sent(write_time(now));
  saved.set_drained_until(write_time(kDistantPast));
  saved.set_health(static_cast<uint32_t>(Path::Health::kDead));
  path.restore(saved, kLinkMtu, now);
  EXPECT_EQ(path.get_fence_time({.needs_drain = true}, session),
            now + add_drift_margin(kPathTimeout));
}

TEST_F(SinglePath, AHandoverKeepsTheFailureTimeThatReplacementPathsAreTestedAgainst) {
  send_markers({.needs_answer = true});
  session.on_reply({.type = wire::MessageType::kLeaseReply, .nonce = to_nonce(now)}, false, now);
  path.update_health(session, now + 1s);
  ASSERT_FALSE(path.is_healthy());
  state::Path saved;
  path.save(saved);
  Path restored(make_path_id(wire::kOldFormat, 0));
  restored.restore(saved, kLinkMtu, now + 4s);
  EXPECT_EQ(restored.get_failed_at(), now + 1s);
}

TEST_F(SinglePath, APathOfAnUnreachableFormatFallsSilentWithoutWaitingForRoundTrips) {
  state::Session saved;
  session.save(saved);
  state::Lease& lease = *saved.mutable_leases(wire::kOldFormat);
  lease.set_is_unreachable(true);
  lease.mutable_request()->set_unanswered_since(write_time(now - 1s));
  session.restore(saved);
  wire::ControlMessage reply = {
      .type = wire::MessageType::kLeaseReply, .format = wire::kNewFormat, .nonce = to_nonce(now)};
  reply.capabilities = wire::kLocalCapabilities;
  session.on_reply(reply, false, now);
  session.get_round_trip().add_sample(400ms, now);
  path.on_sent(now, true);
  send_markers({.needs_drain = true});
  path.update_health(session, now + RoundTripEstimator::kMinTimeout);
  EXPECT_EQ(path.get_fence_time({.needs_drain = true}, session), now + kPathTimeout);
}

}  // namespace
}  // namespace overlay::protocol
