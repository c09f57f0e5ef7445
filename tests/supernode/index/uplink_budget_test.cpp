#include "supernode/index/uplink_budget.hpp"

#include <gtest/gtest.h>

#include "protocol/presence/constants.hpp"

namespace cedarline::presence {
namespace {

struct UplinkBudgetTest : testing::Test {
  /// Sends datagrams of 1,000 bytes for 20 s under a constant backlog, and returns the kbit/s.
  double measure_rate(std::uint32_t uplink_kbps, std::size_t backlog_size) {
    int datagram_count = 0;
    for (const TimePoint end_time = now + 20s; now < end_time; now += 1ms) {
      if (now.time_since_epoch() % maintenance_interval == Duration{}) {
        budget.update_rate(now, uplink_kbps, backlog_size);
      }
      for (; budget.is_available(now); ++datagram_count) {
        budget.charge_datagram(now, 930);
      }
    }
    return datagram_count * 8.0 / 20;
  }

  UplinkBudget budget;
  TimePoint now;
};

TEST_F(UplinkBudgetTest, RateIsTheBacklogOverItsDeadlineWithinTheUplink) {
  EXPECT_NEAR(measure_rate(5000, 1000), 600, 10);
  EXPECT_NEAR(measure_rate(5000, 500'000), 2000, 10);
  EXPECT_LT(budget.get_delay(), service_delay_max / 2);
  EXPECT_NEAR(measure_rate(1000, 500'000), 770, 10);
  EXPECT_GT(budget.get_delay(), service_delay_max);
}

TEST_F(UplinkBudgetTest, BurstIsSentWithinTheDeadline) {
  std::size_t backlog_size = 5'000'000;
  for (const TimePoint start_time = now; now <= start_time + queue_deadline; now += 1ms) {
    if (now.time_since_epoch() % maintenance_interval == Duration{}) {
      budget.update_rate(now, 100'000, backlog_size, now - start_time);
    }
    for (; backlog_size > 0 && budget.is_available(now); backlog_size -= 1000) {
      budget.charge_datagram(now, 930);
    }
  }
  EXPECT_EQ(backlog_size, 0U);
}

TEST_F(UplinkBudgetTest, OnlyALastingBacklogDemandsUplinkOfTheRelay) {
  measure_rate(5000, 500'000);
  EXPECT_EQ(budget.get_demand_kbps(), 0);
  measure_rate(1000, 1'500'000);
  EXPECT_NEAR(budget.get_demand_kbps(), 770 + 1'500 * 8 / 15.0, 120);
  for (int count = 0; count < 3; ++count) {
    measure_rate(1000, 0);
  }
  EXPECT_LT(budget.get_demand_kbps(), 50);
}

TEST_F(UplinkBudgetTest, IdleSupernodeWithAlmostNoUplinkReportsALongDelay) {
  budget.update_rate(now, 40, 0);
  EXPECT_GT(budget.get_transfer_delay(), service_delay_max);
  budget.update_rate(now, 400, 0);
  EXPECT_LT(budget.get_delay(), service_delay_max / 2);
}

}  // namespace
}  // namespace cedarline::presence
