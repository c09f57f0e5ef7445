#include "supernode/index/uplink_budget.hpp"

#include <gtest/gtest.h>

namespace cedarline::presence {
namespace {

TEST(UplinkBudgetTest, LastingBacklogRaisesTheRateUntilItEnds) {
  UplinkBudget budget(5000);
  TimePoint now;
  for (; now < TimePoint(30s); now += 100ms) {
    budget.record_backlog(now);
    budget.update_rate(now, 0);
    ASSERT_EQ(budget.get_rate_kbps() == 380, now <= TimePoint(12s));
  }
  EXPECT_EQ(budget.get_rate_kbps(), 2500);
  budget.update_rate(now + 1s, 0);
  EXPECT_EQ(budget.get_rate_kbps(), 380);
  budget.update_rate(now + 1s, 1.05);
  EXPECT_NEAR(budget.get_rate_kbps(), 462, 1);
  budget.update_rate(now + 1s, 10);
  EXPECT_EQ(budget.get_rate_kbps(), 2500);
}

TEST(UplinkBudgetTest, SmallUplinkCapsTheStormRate) {
  UplinkBudget budget(1000);
  budget.update_rate({}, 10);
  EXPECT_DOUBLE_EQ(budget.get_rate_kbps(), 800);
}

}  // namespace
}  // namespace cedarline::presence
