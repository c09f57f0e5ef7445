// Open bugs of whole peers. Each comment names the bug's journal entry.
#include <gtest/gtest.h>

#include "pool_fixture.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;

using PeerKnownIssueTest = PoolFixture;

// journal/bugs/reject-without-request-ignores-sender.md
TEST_F(PeerKnownIssueTest, ExpectedFailureRejectionOfAWithdrawnRequestDoesNothing) {
  start_network(4);
  run_successfully(*bob, {add_contact, "ann"});
  run_successfully(*bob, {remove_contact, "ann"});
  network.run_for(10min);
  CEDARLINE_CHECK(count_contact_requests() == 0);
  run_successfully(*ann, {reject_contact_request, "bob"});
  run_successfully(*bob, {add_contact, "ann"});
  EXPECT_EQ(count_contact_requests(), 1U);
}

// journal/bugs/pipelined-block-keeps-request.md
TEST_F(PeerKnownIssueTest, ExpectedFailurePipelinedBlockRemovesTheContactRequest) {
  start_network(4);
  run_successfully(*bob, {add_contact, "ann"});
  CEDARLINE_CHECK(count_contact_requests() == 1);
  CEDARLINE_CHECK(
      run_together(*ann, {{add_contact, "carl"}, {block_user, "bob"}, {unblock_user, "bob"}}) ==
      Outcomes(3, ok));
  EXPECT_EQ(count_contact_requests(), 0U);
}

// journal/bugs/failed-unblock-stops-calls-in-outage.md
TEST_F(PeerKnownIssueTest, ExpectedFailureCallRingsInAnOutageAfterAnUnblockOfAnUnblockedUser) {
  start_network(roster_pool_size);
  kill_replicas();
  run_successfully(*bob, make_call_to_ann());
  run_successfully(*bob, {.kind = hang_up, .call_id = CallId{1}});
  CEDARLINE_CHECK(get_outcome(ann->run_command({unblock_user, "bob"})) != ok);
  EXPECT_EQ(get_outcome(bob->run_command(make_call_to_ann(CallId{2}))), ok);
}

// journal/bugs/answer-has-no-reply-for-15-seconds.md
TEST_F(PeerKnownIssueTest, ExpectedFailureAnswerUnderAWitnessPermitMeetsTheReplyDeadline) {
  start_network(roster_pool_size);
  kill_replicas();
  run_successfully(*bob, make_call_to_ann());
  cut_off_peer(*ann);
  const CommandId id = ann->submit_command({.kind = answer, .call_id = CallId{1}});
  EXPECT_TRUE(network.run_until([&] { return ann->replies.contains(id); }, reply_deadline));
}

// journal/bugs/new-peers-form-no-roster.md
TEST_F(PeerKnownIssueTest, ExpectedFailureNewEligiblePeersServeAsWitnesses) {
  add_pool_peers(4, SupernodeMode::always);
  start_network(roster_pool_size, SupernodeMode::automatic);
  network.run_for(1min);
  kill_replicas();
  EXPECT_EQ(get_outcome(bob->run_command(make_call_to_ann())), ok);
}

// journal/bugs/queued-call-fails-without-cause.md
TEST_F(PeerKnownIssueTest, ExpectedFailureCallBehindARetryingSignInFailsWithACause) {
  kill_replicas();
  WholePeer& device = add_peer();
  CEDARLINE_CHECK(get_outcome(device.run_command(make_sign_in("bob"))) == ErrorCode::unavailable);
  const Reply reply = device.run_command(make_call_to_ann());
  CEDARLINE_CHECK(get_outcome(reply) == ErrorCode::unavailable);
  EXPECT_TRUE(reply.error.value().cause.has_value());
}

// journal/bugs/permit-retries-multiply-on-slow-log.md
TEST_F(PeerKnownIssueTest, ExpectedFailureRingOnASlowLogCausesAtMostFivePermitCommandsASecond) {
  const auto count_permits = [this] {
    std::uint64_t permit_count = 0;
    for (const auto& replica : cluster.replicas) {
      permit_count += replica.directory->get_statistics().permit_count;
    }
    return permit_count;
  };
  start_network(4);
  run_successfully(*bob, make_call_to_ann());
  cluster.log_faults.delay_max = 4s;
  const std::uint64_t initial_count = count_permits();
  const TimePoint start_time = network.now;
  network.run_until([&] { return ann->count_events(EventKind::call_ended) > 0; }, 40s);
  EXPECT_LE(count_permits() - initial_count,
            static_cast<std::uint64_t>((network.now - start_time) / 200ms));
}

}  // namespace
}  // namespace cedarline::test
