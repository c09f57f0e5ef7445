// Eligible peers without a history of uptime form a provisional roster.
#include <gtest/gtest.h>

#include "pool_fixture.hpp"
#include "protocol/witness/constants.hpp"

namespace cedarline::test {
namespace {

using NewWitnessesTest = PoolFixture;

TEST_F(NewWitnessesTest, NewEligiblePeersServeAsWitnessesForAShortLease) {
  add_pool_peers(4, SupernodeMode::always);
  start_network(roster_pool_size, SupernodeMode::automatic);
  network.run_for(1min);
  kill_replicas();
  const Reply dial = bob->run_command(make_call_to_ann());
  EXPECT_EQ(get_outcome(dial), ok);
  bob->run_command({.kind = CommandKind::hang_up, .call_id = dial.call_id});
  network.run_for(witness::short_lease_lifetime);
  EXPECT_NE(get_outcome(bob->run_command(make_call_to_ann())), ok);
}

}  // namespace
}  // namespace cedarline::test
