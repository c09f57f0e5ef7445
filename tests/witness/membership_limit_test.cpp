#include <gtest/gtest.h>

#include "witness/witness_state.hpp"

namespace cedarline::witness {
namespace {

bool keeps_oldest_roster(bool has_lease) {
  constexpr TimePoint now{1h};
  constexpr RosterId oldest_id{.position = 1};
  SeededRandom random(1);
  WitnessState state;
  Lease& lease = state.add_membership(oldest_id, {})->lease;
  if (has_lease) {
    lease.handle_renewal(lease.offer_nonce(now, random));
  }
  for (std::uint64_t count = 0; count < WitnessState::active_memberships_max; ++count) {
    EXPECT_NE(state.add_membership({.position = oldest_id.position + 1 + count}, {}), nullptr);
  }
  return state.find_membership(oldest_id) != nullptr;
}

TEST(MembershipLimitTest, AbandonedSuccessorsDoNotDisplaceALeasedRoster) {
  EXPECT_TRUE(keeps_oldest_roster(true));
}

// journal/judging-witnesses.md. A restart ends the lease that marks the live roster.
TEST(MembershipLimitTest, ExpectedFailureAbandonedSuccessorsDoNotDisplaceARosterAfterARestart) {
  EXPECT_TRUE(keeps_oldest_roster(false));
}

}  // namespace
}  // namespace cedarline::witness
