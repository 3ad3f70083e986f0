#include "protocol/transport/path_mtu.h"

#include <gtest/gtest.h>

#include <functional>
#include <random>

namespace overlay::protocol {
namespace {

void run_round(PathMtu& mtu, uint16_t path_mtu, uint16_t link_mtu, Time time = {},
               const PathMtu::Hints& hints = {}) {
  mtu.on_round_start(hints);
  for (uint16_t size : mtu.get_probe_sizes(link_mtu)) {
    EXPECT_LE(size, link_mtu);
    if (size <= path_mtu) {
      mtu.on_probe_acknowledged(size, time);
    }
  }
  mtu.on_round_complete(link_mtu, time);
}

/// Runs one measurement and returns its number of rounds. `is_lost` takes the round's index.
int measure_path(PathMtu& mtu, uint16_t path_mtu, uint16_t link_mtu,
                 const std::function<bool(int)>& is_lost = nullptr) {
  const bool was_measured = mtu.is_measured();
  int round_count = 0;
  for (mtu.start_check(); mtu.needs_round() && round_count < 100; ++round_count) {
    run_round(mtu, is_lost && is_lost(round_count) ? 0 : path_mtu, link_mtu);
    // One lost probe does not withdraw an earlier measurement.
    EXPECT_TRUE(mtu.get_limit() <= path_mtu ||
                (was_measured && round_count == 0 && mtu.needs_round()));
  }
  return round_count;
}

TEST(PathMtu, AFullSizePathTakesOneRound) {
  PathMtu mtu;
  EXPECT_EQ(measure_path(mtu, 1600, 1600), 1);
  EXPECT_TRUE(mtu.is_measured());
  EXPECT_EQ(mtu.get_limit(), 1600);
}

TEST(PathMtu, AProbeOfAnEarlierTransmissionDoesNotCompleteTheRound) {
  PathMtu mtu;
  mtu.start_check();
  mtu.on_round_start({});
  mtu.on_probe_acknowledged(1600, Time());
  mtu.on_round_complete(1600, Time(std::chrono::milliseconds(10)));
  EXPECT_FALSE(mtu.is_measured());
  measure_path(mtu, 1400, 1600);
  EXPECT_EQ(mtu.get_limit(), 1400);
}

TEST(PathMtu, AFallDuringAPauseBeforeTheLastRoundIsNoticed) {
  PathMtu reference;
  const int round_count = measure_path(reference, 1458, 1600);
  PathMtu mtu;
  mtu.start_check();
  for (int round = 1; round < round_count; ++round) {
    run_round(mtu, 1458, 1600);
  }
  for (int round = 0; round < 20 && mtu.needs_round(); ++round) {
    run_round(mtu, 1429, 1600, Time(std::chrono::seconds(9)));
  }
  EXPECT_TRUE(mtu.is_measured());
  EXPECT_EQ(mtu.get_limit(), 1429);
}

TEST(PathMtu, FindsEveryMtuExactlyAndRechecksItInOneRound) {
  for (const auto& [link_mtu, max_round_count] : {std::pair(1600, 5), {9000, 6}}) {
    for (uint16_t path_mtu = kBasePathMtu; path_mtu <= link_mtu; ++path_mtu) {
      PathMtu mtu;
      ASSERT_LE(measure_path(mtu, path_mtu, link_mtu), max_round_count) << path_mtu;
      ASSERT_EQ(mtu.get_limit(), path_mtu);
      ASSERT_EQ(measure_path(mtu, path_mtu, link_mtu), 1) << path_mtu;
    }
  }
}

TEST(PathMtu, AScanResumesAConfirmationWithOnePairOfProbes) {
  PathMtu mtu;
  mtu.start_check();
  for (int round = 0; round < 3; ++round) {
    run_round(mtu, 1458, 1600);
  }
  const Time time(std::chrono::seconds(9));
  run_round(mtu, 1458, 1600, time, {.frame_size = 1500, .is_scan = true});
  EXPECT_EQ(mtu.get_probe_sizes(1600), (std::vector<uint16_t>{1459, 1458}));
  EXPECT_TRUE(mtu.has_rejected(1500, time));
  EXPECT_FALSE(mtu.is_confirmed());
}

TEST(PathMtu, FollowsAFallAndARise) {
  PathMtu mtu;
  for (uint16_t path_mtu : {1600, 1599, 1300, 1301, 1200, 1600}) {
    measure_path(mtu, path_mtu, 1600);
    EXPECT_EQ(mtu.get_limit(), path_mtu);
  }
}

TEST(PathMtu, AFallDuringTheSearchIsFound) {
  for (int fall_round = 1; fall_round < 5; ++fall_round) {
    PathMtu mtu;
    mtu.start_check();
    for (int round = 0; mtu.needs_round(); ++round) {
      ASSERT_LT(round, 100);
      run_round(mtu, round < fall_round ? 1581 : 1480, 1600);
    }
    EXPECT_EQ(mtu.get_limit(), 1480) << fall_round;
  }
}

TEST(PathMtu, ASuspendedSearchRejectsAFrameBelowItsOutdatedBoundInOneRound) {
  PathMtu mtu;
  mtu.start_check();
  run_round(mtu, 1500, 1600);
  run_round(mtu, 1500, 1600);
  ASSERT_EQ(mtu.get_limit(), 1500);
  run_round(mtu, 1300, 1600, Time(), {.frame_size = 1400});
  EXPECT_TRUE(mtu.has_rejected(1400, Time()));
}

TEST(PathMtu, AFallIsFoundAlthoughTheWaitingFramePasses) {
  PathMtu mtu;
  mtu.start_check();
  for (int round = 0; mtu.needs_round(); ++round) {
    ASSERT_LT(round, 20);
    run_round(mtu, round < 3 ? 1500 : 1450, 1600, Time(), {.frame_size = 1400});
  }
  EXPECT_EQ(mtu.get_limit(), 1450);
}

TEST(PathMtu, ARiseAfterALostCheckIsFound) {
  PathMtu mtu;
  measure_path(mtu, 1300, 1600);
  measure_path(mtu, 1600, 1600, [](int round) { return round == 0; });
  EXPECT_EQ(mtu.get_limit(), 1600);
}

TEST(PathMtu, LosingAllProbesOfAnyTwoRoundsDoesNotLowerTheResult) {
  for (uint16_t path_mtu : {1417, 1600}) {
    for (int first = 0; first < 12; ++first) {
      for (int second = first; second < 12; ++second) {
        PathMtu mtu;
        measure_path(mtu, path_mtu, 1600,
                     [&](int round) { return round == first || round == second; });
        EXPECT_EQ(mtu.get_limit(), path_mtu) << "rounds " << first << " and " << second;
      }
    }
  }
}

TEST(PathMtu, LosingHalfOfAllProbesDoesNotLowerTheResult) {
  std::mt19937 random(1);
  for (int measurement = 0; measurement < 100'000; ++measurement) {
    PathMtu mtu;
    for (mtu.start_check(); mtu.needs_round(); mtu.on_round_complete(1600, Time())) {
      mtu.on_round_start({});
      for (uint16_t size : mtu.get_probe_sizes(1600)) {
        if (size <= 1391 && random() % 2 == 0) {
          mtu.on_probe_acknowledged(size, Time());
        }
      }
    }
    ASSERT_EQ(mtu.get_limit(), 1391) << "measurement " << measurement;
  }
}

TEST(PathMtu, HeavyLossDoesNotLowerAFullSizePath) {
  std::mt19937 random(1);
  for (int measurement = 0; measurement < 20'000; ++measurement) {
    PathMtu mtu;
    mtu.restore(1600);
    for (mtu.start_check(); mtu.needs_round(); mtu.on_round_complete(1600, Time())) {
      mtu.on_round_start({});
      for (uint16_t size : mtu.get_probe_sizes(1600)) {
        if (random() % 10 == 0) {
          mtu.on_probe_acknowledged(size, Time());
        }
      }
    }
    ASSERT_EQ(mtu.get_limit(), 1600) << "measurement " << measurement;
  }
}

}  // namespace
}  // namespace overlay::protocol
