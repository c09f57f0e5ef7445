#include "peer/presence/whole_peer_fixture.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;

struct CallFailureCauseTest : WholePeerTest {
  std::optional<CallFailureCause> dial_ann() {
    const Reply reply = bob->run_command({call, "ann"});
    EXPECT_NE(reply.call_id, CallId{});
    return reply.error.value().cause;
  }
};

TEST_F(CallFailureCauseTest, SignedOutCalleeIsOffline) {
  ASSERT_FALSE(ann->run_command({sign_out}).error);
  EXPECT_EQ(dial_ann(), CallFailureCause::callee_offline);
}

TEST_F(CallFailureCauseTest, BlockingCalleeIsOfflineAlthoughSignedIn) {
  ASSERT_FALSE(ann->run_command({block_user, "bob"}).error);
  EXPECT_EQ(dial_ann(), CallFailureCause::callee_offline);
}

TEST_F(CallFailureCauseTest, OutageIsNotBlamedOnTheCallee) {
  start_outage();
  EXPECT_EQ(dial_ann(), CallFailureCause::directory_unavailable);
}

TEST_F(CallFailureCauseTest, LostPoolIsNotBlamedOnTheCallee) {
  network.filter = [this](const Packet& packet) {
    return packet.source != bob->host.address || cluster.is_replica(packet.destination.address);
  };
  network.run_for(presence_lag_max);
  EXPECT_EQ(dial_ann(), CallFailureCause::no_supernode);
}

}  // namespace
}  // namespace cedarline::test
