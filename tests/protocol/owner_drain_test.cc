#include "protocol/adopted/owner_drain.h"

#include <gtest/gtest.h>

namespace overlay::protocol {
namespace {

using namespace std::chrono_literals;

constexpr Time kNow = Time(1h);
constexpr PeerPaths kMeasured = {.spread = 5ms, .answers_echo = true};

TEST(OwnerDrain, NoEchoPrecedesTheFlush) {
  OwnerDrain drain(kMeasured);
  EXPECT_FALSE(drain.poll_echo(kNow));
  EXPECT_FALSE(drain.is_drained(kNow + 1h));
}

TEST(OwnerDrain, AnIdlePeerNeedsNoEchoAndNoWait) {
  OwnerDrain drain(kMeasured);
  drain.on_flushed(kNow - 5ms, /*is_idle=*/true, kNow);
  EXPECT_FALSE(drain.poll_echo(kNow));
  EXPECT_TRUE(drain.is_drained(kNow));
}

TEST(OwnerDrain, ABusyPeerIsDrainedOneSpreadAfterItsFirstReply) {
  OwnerDrain drain(kMeasured);
  drain.on_flushed(kNow, /*is_idle=*/false, kNow);
  EXPECT_TRUE(drain.poll_echo(kNow));
  EXPECT_FALSE(drain.poll_echo(kNow + 1ms));
  EXPECT_TRUE(drain.poll_echo(kNow + 20ms));
  drain.on_echo_reply(kNow + 700ms);
  drain.on_echo_reply(kNow + 702ms);
  EXPECT_FALSE(drain.is_drained(kNow + 704ms));
  EXPECT_TRUE(drain.is_drained(kNow + 705ms));
}

TEST(OwnerDrain, AMeasurementAfterTheChangeReplacesThePacketLifetime) {
  OwnerDrain drain({});
  drain.on_flushed(kNow, /*is_idle=*/false, kNow);
  EXPECT_FALSE(drain.poll_echo(kNow));
  drain.on_measured(kMeasured, kNow + 10ms);
  EXPECT_TRUE(drain.poll_echo(kNow + 10ms));
  drain.on_echo_reply(kNow + 11ms);
  EXPECT_FALSE(drain.is_drained(kNow + 15ms));
  EXPECT_TRUE(drain.is_drained(kNow + 16ms));
}

TEST(OwnerDrain, TheMinimumCountsFromTheLastPacketAndNotFromTheReply) {
  OwnerDrain drain({.spread = 100us, .answers_echo = true});
  drain.on_flushed(kNow, /*is_idle=*/false, kNow);
  drain.on_echo_reply(kNow + 3ms);
  EXPECT_FALSE(drain.is_drained(kNow + 3999us));
  EXPECT_TRUE(drain.is_drained(kNow + 4ms));
}

TEST(OwnerDrain, ASilentOrUnmeasuredPeerTakesTheLifetimeOfItsLastPacket) {
  for (const PeerPaths& paths : {kMeasured, PeerPaths{.answers_echo = true}, PeerPaths{}}) {
    OwnerDrain drain(paths);
    drain.on_flushed(kNow - 500ms, /*is_idle=*/false, kNow);
    EXPECT_FALSE(drain.is_drained(kNow + 1499ms));
    EXPECT_TRUE(drain.is_drained(kNow + 1500ms));
  }
}

TEST(OwnerDrain, APeerThatFiltersEchoesTakesItsSpread) {
  OwnerDrain drain({.spread = 5ms});
  drain.on_flushed(kNow, /*is_idle=*/false, kNow);
  EXPECT_FALSE(drain.is_drained(kNow + 4ms));
  EXPECT_TRUE(drain.is_drained(kNow + 5ms));
}

}  // namespace
}  // namespace overlay::protocol
