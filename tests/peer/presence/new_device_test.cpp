#include "peer/presence/whole_peer_fixture.hpp"

namespace cedarline::test {
namespace {

using NewDeviceTest = WholePeerTest;

// journal/bug-M13.md
TEST_F(NewDeviceTest, ExpectedFailureInvisibleUserStaysInvisible) {
  choose_presence(Presence::invisible);
  ASSERT_FALSE(ann->run_command({CommandKind::sign_out}).error);
  add_peer("ann", SupernodeMode::never);
  network.run_for(presence_lag_max);
  EXPECT_EQ(get_shown_presence(*bob), Presence::offline);
}

}  // namespace
}  // namespace cedarline::test
