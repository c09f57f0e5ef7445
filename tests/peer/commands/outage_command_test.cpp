// Call commands while the directory is away.
#include "pool_fixture.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;
using OutageCommandTest = PoolFixture;

TEST_F(OutageCommandTest, CallRingsInAnOutageAfterAnUnblockOfAnUnblockedUser) {
  start_network(roster_pool_size);
  kill_replicas();
  run_successfully(*bob, make_call_to_ann());
  run_successfully(*bob, {.kind = hang_up, .call_id = CallId{1}});
  CEDARLINE_CHECK(get_outcome(ann->run_command({unblock_user, "bob"})) != ok);
  EXPECT_EQ(get_outcome(bob->run_command(make_call_to_ann(CallId{2}))), ok);
  run_successfully(*bob, {.kind = hang_up, .call_id = CallId{2}});
  ASSERT_NE(
      get_outcome(ann->run_command({.kind = set_call_policy, .call_policy = CallPolicy::anyone})),
      ok);
  EXPECT_EQ(get_outcome(bob->run_command(make_call_to_ann(CallId{3}))), ok);
}

TEST_F(OutageCommandTest, AnswerUnderAWitnessPermitMeetsTheReplyDeadline) {
  start_network(roster_pool_size);
  kill_replicas();
  run_successfully(*bob, make_call_to_ann());
  cut_off_peer(*ann);
  const CommandId id = ann->submit_command({.kind = answer, .call_id = CallId{1}});
  EXPECT_TRUE(network.run_until([&] { return ann->replies.contains(id); }, reply_deadline));
}

TEST_F(OutageCommandTest, CallBehindARetryingSignInFailsWithACause) {
  kill_replicas();
  WholePeer& device = add_peer();
  CEDARLINE_CHECK(get_outcome(device.run_command(make_sign_in("bob"))) == ErrorCode::unavailable);
  const Reply reply = device.run_command(make_call_to_ann());
  CEDARLINE_CHECK(get_outcome(reply) == ErrorCode::unavailable);
  EXPECT_TRUE(reply.error.value().cause.has_value());
}

}  // namespace
}  // namespace cedarline::test
