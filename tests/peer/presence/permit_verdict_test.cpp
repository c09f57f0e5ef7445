// What the two ends of a call make of the verdicts of a real directory.
#include "peer/presence/whole_peer_fixture.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;
using PermitVerdictTest = WholePeerTest;

TEST_F(PermitVerdictTest, BlockedCallerGetsOneAnswerInEveryStateOfTheCallee) {
  ASSERT_FALSE(ann->run_command({block_user, "eve"}).error);
  EXPECT_EQ(get_error_code(eve->run_command({CommandKind::call, "ann"})), ErrorCode::blocked);
  ASSERT_FALSE(bob->run_command({CommandKind::call, "ann"}).error);
  EXPECT_EQ(get_error_code(eve->run_command({CommandKind::call, "ann"})), ErrorCode::blocked);
  ASSERT_FALSE(ann->run_command({unblock_user, "eve"}).error);
  EXPECT_EQ(get_error_code(eve->run_command({CommandKind::call, "ann"})), ErrorCode::busy);
  ASSERT_FALSE(ann->run_command({block_user, "eve"}).error);
  ann->host.node = nullptr;
  EXPECT_EQ(get_error_code(eve->run_command({CommandKind::call, "ann"})), ErrorCode::blocked);
}

TEST_F(PermitVerdictTest, CallerWhoSignsOutWithoutReachingTheCalleeHasHungUp) {
  ASSERT_FALSE(bob->run_command({CommandKind::call, "ann"}).error);
  network.filter = [&](const Packet& packet) {
    return packet.source != bob->host.address || cluster.is_replica(packet.destination.address);
  };
  ASSERT_FALSE(bob->run_command({sign_out}).error);
  ASSERT_TRUE(network.run_until([&] { return ann->has_event(EventKind::call_ended); }, 2s));
  EXPECT_EQ(ann->events.back().reason, CallEndReason::remote_hung_up);
}

}  // namespace
}  // namespace cedarline::test
