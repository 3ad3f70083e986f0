#include "protocol/transport/round_trip.h"

#include <gtest/gtest.h>

namespace overlay::protocol {
namespace {

using namespace std::chrono_literals;

class RoundTrip : public ::testing::Test {
 protected:
  /// Adds 50 consecutive exchanges with `peer` that each take `sample`.
  void add_samples(RoundTripEstimator& peer, Duration sample) {
    for (int index = 0; index < 50; ++index) {
      now += sample;
      peer.add_sample(sample, now);
    }
  }

  Time now;
  HostRoundTrip host;
  RoundTripEstimator first_peer{host};
  RoundTripEstimator second_peer{host};
  RoundTripEstimator unsampled_peer{host};
};

TEST_F(RoundTrip, OneSlowPeerDoesNotPostponeTheRetransmissionsToAnother) {
  add_samples(first_peer, 400ms);
  EXPECT_LE(unsampled_peer.get_overdue_time(now), 100ms);
  EXPECT_LE(unsampled_peer.get_timeout(8, now), RoundTripEstimator::kMaxTimeout);
}

TEST_F(RoundTrip, OneSlowPeerKeepsItsOwnTimeoutCapped) {
  add_samples(first_peer, 400ms);
  EXPECT_EQ(first_peer.get_timeout(8, now), RoundTripEstimator::kMaxTimeout);
  EXPECT_EQ(first_peer.get_overdue_time(now), 800ms);
}

TEST_F(RoundTrip, TwoSlowPeersIndicateOverloadUntilOneOfTheSamplesExpires) {
  add_samples(first_peer, 400ms);
  second_peer.add_sample(400ms, now);
  second_peer.add_sample(400ms, now + 400ms);
  now += 400ms;
  EXPECT_GE(unsampled_peer.get_timeout(0, now), 400ms);
  add_samples(first_peer, 400ms);
  EXPECT_LE(unsampled_peer.get_timeout(0, now), RoundTripEstimator::kMaxTimeout);
}

}  // namespace
}  // namespace overlay::protocol
