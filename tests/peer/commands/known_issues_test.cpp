// Open bugs of whole peers. Each comment names the bug's journal entry.
#include <gtest/gtest.h>

#include "command_world.hpp"
#include "protocol/directory/datagram_type.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;

/// Steps of the set-up use CEDARLINE_CHECK, because ctest accepts no crash as the expected failure.
struct PeerKnownIssueTest : testing::Test, CommandWorld {
  static constexpr int roster_pool_size = 36;

  void start_network(int pool_size, SupernodeMode mode = SupernodeMode::always) {
    add_pool_peers(pool_size, mode);
    ann = &add_user("ann");
    bob = &add_user("bob");
    network.run_for(2min);
  }

  void add_pool_peers(int peer_count, SupernodeMode mode) {
    for (int index = 0; index < peer_count; ++index) {
      const std::string name = "supernode" + std::to_string(peers.size());
      cluster.import_account({.name = name}, password);
      add_user(name, mode);
    }
  }

  void kill_replicas() {
    for (std::uint32_t index = 0; index < cluster.replicas.size(); ++index) {
      cluster.kill_replica(index);
    }
  }

  static Reply run_successfully(WholePeer& peer, const Command& command) {
    Reply reply = peer.run_command(command);
    CEDARLINE_CHECK(!reply.error);
    return reply;
  }

  static Command make_choice(Presence presence) {
    return {.kind = set_presence, .presence = presence};
  }
  static Command make_call_to_ann(CallId id = CallId{1}) {
    return {.kind = call, .user = "ann", .call_id = id};
  }

  std::size_t count_contact_requests() {
    return run_successfully(*ann, {list_contact_requests}).requests.size();
  }

  WholePeer* ann = nullptr;
  WholePeer* bob = nullptr;
};

// journal/bugs/confirmed-session-loses-invisible.md
TEST_F(PeerKnownIssueTest, ExpectedFailureExitSoonAfterAnOutageStoresInvisible) {
  start_network(roster_pool_size);
  kill_replicas();
  restart_peer(*ann);
  CEDARLINE_CHECK(wait_until_signed_in(*ann));
  network.run_for(45s);
  // The directory returns early in the back-off of the resume.
  const auto is_resume_attempt = [this](const Packet& packet) {
    return packet.source == ann->host.address &&
           directory::has_type(packet.datagram, directory::DatagramType::resume_request);
  };
  TimePoint attempt_time = network.now;
  network.filter = [&](const Packet& packet) {
    attempt_time = is_resume_attempt(packet) ? network.now : attempt_time;
    return true;
  };
  const TimePoint start_time = network.now;
  CEDARLINE_CHECK(network.run_until(
      [&] { return attempt_time > start_time && network.now > attempt_time + 5s; }, 5min));
  network.filter = nullptr;
  cluster.restart_replicas();
  network.run_for(1s);
  run_successfully(*bob, make_update("Bob"));

  run_successfully(*ann, make_choice(Presence::invisible));
  ann->request_shutdown();
  network.run_for(2s);
  ann->kill_process();
  EXPECT_EQ(get_account("ann").attributes.chosen_presence(), to_underlying(Presence::invisible));
}

// journal/bugs/repeated-invisible-loses-to-older-choice.md
TEST_F(PeerKnownIssueTest, ExpectedFailureRepeatedInvisibleOverridesAnOlderChoice) {
  start_network(4);
  run_successfully(*ann, make_choice(Presence::invisible));
  network.run_for(2s);
  WholePeer& laptop = add_user("ann");
  network.run_for(2s);
  laptop.has_route = false;
  run_successfully(laptop, make_choice(Presence::online));
  laptop.kill_process();

  run_successfully(*ann, make_sign_in("ann"));
  run_successfully(*ann, make_choice(Presence::invisible));
  network.run_for(15s);
  laptop.has_route = true;
  laptop.start_process();
  network.run_for(10s);
  run_successfully(laptop, make_sign_in("ann"));
  EXPECT_EQ(laptop.get_status().presence, Presence::invisible);
}

// journal/bugs/invisible-during-setup-rings-for-stranger.md
TEST_F(PeerKnownIssueTest, ExpectedFailureInvisibleEndsTheSetupOfAStrangersCall) {
  start_network(4);
  network.filter = [this](Packet& packet) {
    if (cluster.is_replica(packet.source) && packet.destination.address == ann->host.address) {
      packet.extra_delay = 1500ms;
    }
    return true;
  };
  bob->submit_command(make_call_to_ann());
  network.run_for(500ms);
  run_successfully(*ann, make_choice(Presence::invisible));
  CEDARLINE_CHECK(ann->count_events(EventKind::ringing) == 0);
  network.run_for(reply_deadline);
  EXPECT_EQ(ann->count_events(EventKind::ringing), 0);
}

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
