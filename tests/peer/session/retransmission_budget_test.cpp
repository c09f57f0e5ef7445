#include "peer/session/retransmission_budget.hpp"

#include <gtest/gtest.h>

namespace cedarline::peer {
namespace {

/// Returns how many datagrams a device that always wants to send gets out in `duration`.
int count_datagrams(RetransmissionBudget budget, Duration duration, bool is_background) {
  const TimePoint start_time{1h};
  int count = 0;
  for (TimePoint now = start_time; now < start_time + duration; now += 10ms) {
    if (budget.has_units(now, is_background)) {
      budget.consume_unit(now, is_background);
      ++count;
    }
  }
  return count;
}

TEST(RetransmissionBudget, BackgroundRateOfAllClientsStaysBoundedUpTo200000) {
  constexpr int clients_per_supernode = 200;
  for (const int supernode_count : {100, 249, 499, 750, 1000}) {
    RetransmissionBudget budget;
    budget.record_supernode_count(supernode_count);
    const int count = count_datagrams(budget, 200s, true) - count_datagrams(budget, 100s, true);
    EXPECT_LE(count * supernode_count * clients_per_supernode / 100, 100'000) << supernode_count;
  }
}

TEST(RetransmissionBudget, LargestNetworkKeepsThreeReplicasAndItsAwaitedRequests) {
  RetransmissionBudget budget;
  budget.record_supernode_count(200'000);
  budget.record_supernode_count(20);
  EXPECT_EQ(count_datagrams(budget, 1s, true), 4);
  EXPECT_LE(count_datagrams(budget, 100s, true),
            4 + 100 / RetransmissionBudget::overdraft_units_max);
  EXPECT_EQ(count_datagrams(budget, 100s, false), count_datagrams({}, 100s, false));
}

}  // namespace
}  // namespace cedarline::peer
