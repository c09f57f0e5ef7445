#include "supernode/pool/recovery_reserve.hpp"

#include <gtest/gtest.h>

#include "supernode/pool/pool_view.hpp"

namespace cedarline::supernode {
namespace {

TEST(RecoveryReserveTest, CoversWhatAStormCanStillTakeAndNoCandidateReplaces) {
  RecoveryReserve reserve;
  const TimePoint now{1h};
  EXPECT_EQ(reserve.update_share(now, {.supernode_count = 12, .candidate_count = 12}), 0);
  EXPECT_NEAR(reserve.update_share(now, {.supernode_count = 12}), 0.333, 0.001);
  EXPECT_NEAR(reserve.update_share(now + 1min, {.supernode_count = 10}), 0.2, 0.001);
  EXPECT_EQ(reserve.update_share(now + 2min, {.supernode_count = 7}), 0);
  EXPECT_NEAR(reserve.update_share(now + 21min, {.supernode_count = 7}), 0.333, 0.001);
}

/// The other three supernodes have 1,000 kbit/s.
double compute_uneven_reserve(std::uint32_t largest_kbps) {
  const TimePoint now{1h};
  PoolView view;
  for (std::uint32_t ip = 1; ip <= 3; ++ip) {
    view.merge_entry({{ip, 1}, now, PoolLoad{.uplink_kbps = ip == 1 ? largest_kbps : 1000}});
  }
  return RecoveryReserve().update_share(
      now, {.supernode_count = 4},
      view.compute_largest_uplink_share(PoolLoad{.uplink_kbps = 1000}));
}

TEST(RecoveryReserveTest, CoversTheLargestSupernode) {
  EXPECT_GE(compute_uneven_reserve(3000), 0.5);
}

TEST(RecoveryReserveTest, ExpectedFailureCoversASupernodeWithMostOfTheUplink) {
  EXPECT_GE(compute_uneven_reserve(9000), 0.75);
}

TEST(RecoveryReserveTest, OnlySupernodeHoldsNone) {
  EXPECT_EQ(RecoveryReserve().update_share(TimePoint{1h}, {.supernode_count = 1}), 0);
}

}  // namespace
}  // namespace cedarline::supernode
