#include "supernode/index/uplink_budget.hpp"

#include <gtest/gtest.h>

namespace cedarline::presence {
namespace {

TEST(UplinkBudgetTest, LastingBacklogRaisesTheRateUntilItEnds) {
  UplinkBudget budget(5000);
  TimePoint now;
  for (; now < TimePoint(20s); now += 100ms) {
    budget.record_backlog(now);
    budget.update_rate(now, false);
    ASSERT_EQ(budget.get_rate_kbps(), now < TimePoint(12s) ? 380 : 2500);
  }
  budget.update_rate(now + 1s, false);
  EXPECT_EQ(budget.get_rate_kbps(), 380);
  budget.update_rate(now + 1s, true);
  EXPECT_EQ(budget.get_rate_kbps(), 2500);
}

TEST(UplinkBudgetTest, SmallUplinkCapsTheStormRate) {
  UplinkBudget budget(1000);
  budget.update_rate({}, true);
  EXPECT_DOUBLE_EQ(budget.get_rate_kbps(), 800);
}

}  // namespace
}  // namespace cedarline::presence
