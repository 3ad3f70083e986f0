#include "daemon/poll_budget.h"

#include <gtest/gtest.h>

namespace overlay::daemon {
namespace {

using namespace std::chrono_literals;

TEST(PollBudgetTest, SparseFramesNeverEarnPolling) {
  PollBudget budget(50us);
  for (int index = 0; index < 1000; ++index) {
    budget.on_frames(1);
    ASSERT_FALSE(budget.allows_polling());
    budget.on_idle(60us);
  }
}

TEST(PollBudgetTest, BurstEarnsPollingUpToLimit) {
  PollBudget budget(50us);
  budget.on_frames(10'000);
  budget.on_idle(40us);
  EXPECT_TRUE(budget.allows_polling());
  budget.on_idle(10us);
  EXPECT_FALSE(budget.allows_polling());
}

}  // namespace
}  // namespace overlay::daemon
