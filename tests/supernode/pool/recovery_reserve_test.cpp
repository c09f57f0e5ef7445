#include "supernode/pool/recovery_reserve.hpp"

#include <gtest/gtest.h>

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

TEST(RecoveryReserveTest, OnlySupernodeHoldsNone) {
  EXPECT_EQ(RecoveryReserve().update_share(TimePoint{1h}, {.supernode_count = 1}), 0);
}

}  // namespace
}  // namespace cedarline::supernode
