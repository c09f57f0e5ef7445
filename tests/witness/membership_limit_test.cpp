#include <gtest/gtest.h>

#include "witness/witness_state.hpp"

namespace cedarline::witness {
namespace {

// journal/judging-witnesses.md
TEST(MembershipLimitTest, ExpectedFailureAbandonedSuccessorsDoNotDisplaceALeasedRoster) {
  constexpr TimePoint now{1h};
  constexpr RosterId leased_id{.position = 1};
  SeededRandom random(1);
  WitnessState state;
  Lease& lease = state.add_membership(leased_id, {})->lease;
  lease.handle_renewal(lease.offer_nonce(now, random));
  for (std::uint64_t count = 0; count < WitnessState::active_memberships_max; ++count) {
    state.add_membership({.position = leased_id.position + 1 + count}, {});
  }
  EXPECT_NE(state.find_membership(leased_id), nullptr);
}

}  // namespace
}  // namespace cedarline::witness
