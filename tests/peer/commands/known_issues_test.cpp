// Open bugs of whole peers. Each comment names the bug's journal entry.
#include <gtest/gtest.h>

#include "pool_fixture.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;

using PeerKnownIssueTest = PoolFixture;

// journal/bugs/new-peers-form-no-roster.md
TEST_F(PeerKnownIssueTest, ExpectedFailureNewEligiblePeersServeAsWitnesses) {
  add_pool_peers(4, SupernodeMode::always);
  start_network(roster_pool_size, SupernodeMode::automatic);
  network.run_for(1min);
  kill_replicas();
  EXPECT_EQ(get_outcome(bob->run_command(make_call_to_ann())), ok);
}

}  // namespace
}  // namespace cedarline::test
