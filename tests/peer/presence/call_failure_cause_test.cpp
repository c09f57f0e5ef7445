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

TEST_F(CallFailureCauseTest, FirstCallAfterTheLossOfThePoolNamesIt) {
  for (int index = 0; index < 8; ++index) {
    peers[index].host.node = nullptr;
  }
  EXPECT_EQ(dial_ann(), CallFailureCause::no_supernode);
}

// The permit of the ring expires during the sweep.
TEST_F(CallFailureCauseTest, CallerIsConnectedExactlyIfAnAnswerWithoutTheDirectorySucceeds) {
  for (std::uint64_t index = 1; index <= 25; ++index) {
    const CallId call_id{index};
    bob->events.clear();
    ASSERT_FALSE(bob->run_command({.kind = call, .user = "ann", .call_id = call_id}).error);
    start_outage();
    network.run_for(static_cast<int>(index) * 100ms);
    const bool has_answered = !ann->run_command({.kind = answer, .call_id = call_id}).error;
    network.run_for(1s);
    EXPECT_EQ(bob->has_event(EventKind::call_connected), has_answered) << index;
    network.filter = nullptr;
    bob->run_command({.kind = hang_up, .call_id = call_id});
    network.run_for(10s);
  }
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
