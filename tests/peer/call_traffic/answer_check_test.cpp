// The answer check, which a busy replica gives without the log instead of the answer's permit.
#include <gtest/gtest.h>

#include "peer/commands/command_world.hpp"

namespace cedarline::test {
namespace {

constexpr CallId call_id{42};

/// The ring's own permit dates the replica's state, so an answer that follows it at once finds the
/// replica as current as a busy one.
class AnswerCheckTest : public testing::Test, protected CommandWorld {
 protected:
  AnswerCheckTest() {
    network.one_way_delay = 200us;
    add_supernode();
    caller = &add_user("ann");
    callee = &add_user("bob");
    network.run_for(30s);
    caller->submit_command({.kind = CommandKind::call, .user = "bob", .call_id = call_id});
    EXPECT_TRUE(network.run_until([this] { return callee->count_events(EventKind::ringing) > 0; },
                                  reply_deadline));
  }

  Outcome answer_call() {
    return get_outcome(callee->run_command({.kind = CommandKind::answer, .call_id = call_id}));
  }

  std::uint64_t count_permits() const {
    std::uint64_t count = 0;
    for (const auto& replica : cluster.replicas) {
      count += replica.directory->get_statistics().permit_count;
    }
    return count;
  }

  void isolate_replicas() {
    for (auto& replica : cluster.replicas) {
      replica.is_isolated = true;
    }
  }

  WholePeer* caller = nullptr;
  WholePeer* callee = nullptr;
};

TEST_F(AnswerCheckTest, AcceptedAnswerTakesNoLogCommand) {
  const TimePoint answer_time = network.now;
  EXPECT_EQ(answer_call(), ok);
  EXPECT_LT(network.now - answer_time, 5ms);
  network.run_for(5s);
  EXPECT_EQ(count_permits(), 1);
  EXPECT_EQ(caller->count_events(EventKind::call_connected), 1);
  EXPECT_EQ(callee->count_events(EventKind::call_ended), 0);
}

TEST_F(AnswerCheckTest, AnswerWithoutAcceptanceGetsAPermit) {
  cut_off_peer(*caller);
  const TimePoint answer_time = network.now;
  EXPECT_EQ(answer_call(), ok);
  EXPECT_LT(network.now - answer_time, 150ms);
  EXPECT_EQ(count_permits(), 2);
}

TEST_F(AnswerCheckTest, CheckAloneConfirmsNoAnswer) {
  cut_off_peer(*caller);
  isolate_replicas();
  EXPECT_EQ(answer_call(), ErrorCode::unknown_call);
  EXPECT_EQ(callee->count_events(EventKind::call_connected), 0);
}

TEST_F(AnswerCheckTest, ReplicaWithAnOldStateGivesNoCheck) {
  isolate_replicas();
  network.run_for(150ms);
  const TimePoint answer_time = network.now;
  EXPECT_EQ(answer_call(), ok);
  EXPECT_GE(network.now - answer_time, 700ms);
}

}  // namespace
}  // namespace cedarline::test
