#include "supernode/index/uplink_budget.hpp"

#include <gtest/gtest.h>

namespace cedarline::presence {
namespace {

TEST(UplinkBudgetTest, LastingBacklogRaisesTheRateUntilItEnds) {
  UplinkBudget budget(5000);
  TimePoint now;
  for (; now < TimePoint(20s); now += 100ms) {
    budget.record_backlog(now);
    budget.update_rate(now, 1, false);
    ASSERT_EQ(budget.get_rate_kbps(), now < TimePoint(12s) ? 380 : 1250);
  }
  budget.update_rate(now + 1s, 1, false);
  EXPECT_EQ(budget.get_rate_kbps(), 380);
  budget.update_rate(now + 1s, 1, true);
  EXPECT_EQ(budget.get_rate_kbps(), 1250);
}

TEST(UplinkBudgetTest, SmallUplinkIsYieldedToTheRelay) {
  UplinkBudget budget(1000);
  budget.update_rate({}, 0, true);
  EXPECT_DOUBLE_EQ(budget.get_rate_kbps(), 600);
  budget.update_rate({}, 1.3, true);
  EXPECT_DOUBLE_EQ(budget.get_rate_kbps(), 250);
}

}  // namespace
}  // namespace cedarline::presence
