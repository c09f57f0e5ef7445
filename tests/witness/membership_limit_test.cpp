#include <gtest/gtest.h>

#include "witness_fixture.hpp"

namespace cedarline::test {
namespace {

/// The parameter says whether the witness restarts, which ends its lease.
struct MembershipLimitTest : testing::TestWithParam<bool>, WitnessFixture {};

TEST_P(MembershipLimitTest, AbandonedSuccessorsDoNotDisplaceARosterThatHasHadALease) {
  join_roster();
  if (GetParam()) {
    start_process();
  }
  for (std::uint64_t count = 0; count < 2 * witness::WitnessState::active_memberships_max;
       ++count) {
    EXPECT_TRUE(send_directive(make_directive({.position = roster.position + 1 + count})));
  }
  EXPECT_TRUE(send_fence(ann, 2));
  EXPECT_EQ(ask_for_callee(ann, 2), witness::Verdict::granted);
}

INSTANTIATE_TEST_SUITE_P(Restarts, MembershipLimitTest, testing::Bool());

}  // namespace
}  // namespace cedarline::test
