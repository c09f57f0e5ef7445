#include "directory/recovery/election_timeout.hpp"

#include <gtest/gtest.h>

#include "directory/recovery/configuration.hpp"
#include "directory/recovery/test_views.hpp"

namespace cedarline::directory::recovery {
namespace {

using Action = ElectionTimeoutPolicy::Action;

class ElectionTimeoutTest : public testing::Test {
 protected:
  static ClusterView make_distant_view(std::uint32_t replica_count) {
    ClusterView distant = make_healthy_view(replica_count);
    for (std::uint32_t index = 0; index < replica_count; ++index) {
      get_store(distant, index).set_is_caught_up(true);
      get_member(distant, index).set_has_short_election_timeout(true);
      distant.rtts[index] = index == 0 ? 0ms : 500ms;
    }
    return distant;
  }

  Action choose_action_after(Duration duration) {
    policy.choose_action(now, view);
    return policy.choose_action(now += duration, view);
  }

  /// Stores `replica_count` on every replica, and keeps all of them as participants.
  void reduce_replica_count(std::uint32_t replica_count) {
    Configuration configuration =
        make_full_configuration(generation_number, view.get_replica_count());
    configuration.set_replica_count(replica_count);
    for (std::uint32_t index = 0; index < view.get_replica_count(); ++index) {
      view.statuses[index]->set_target_replica_count(replica_count);
      *get_member(view, index).mutable_generation()->mutable_configuration() = configuration;
    }
  }

  ClusterView view = make_distant_view(3);
  ElectionTimeoutPolicy policy{0ms};
  TimePoint now;
};

TEST_F(ElectionTimeoutTest, OneMemberIsReplacedAtATimeAndTheLeaderLast) {
  get_member(view, 0).set_is_leader(true);
  EXPECT_EQ(choose_action_after(1h), Action::none);
  get_member(view, 1).set_has_short_election_timeout(false);
  get_member(view, 2).Clear();
  EXPECT_EQ(choose_action_after(1h), Action::none);
  view.statuses[2] = view.statuses[1];
  EXPECT_EQ(policy.choose_action(now, view), Action::transfer_leadership);
  get_member(view, 0).set_is_leader(false);
  EXPECT_EQ(choose_action_after(ElectionTimeoutPolicy::confirmation_duration), Action::stop_member);
}

TEST_F(ElectionTimeoutTest, AllowsForTheDisksOfAMajorityOnlyWhileTheyAreSlow) {
  view.rtts = {};
  view.statuses[1]->set_sync_duration_ms(900);
  EXPECT_EQ(find_sync_delay(view), 0s);
  view.statuses[2]->set_sync_duration_ms(500);
  EXPECT_EQ(find_sync_delay(view), 500ms);
  policy = ElectionTimeoutPolicy(0ms, find_sync_delay(view));
  EXPECT_EQ(choose_action_after(1h), Action::none);
  view.statuses[2]->set_sync_duration_ms(20);
  EXPECT_EQ(choose_action_after(ElectionTimeoutPolicy::confirmation_duration), Action::stop_member);
}

TEST_F(ElectionTimeoutTest, MemberKeepsItsVoteWhileAnotherOfFiveRejoins) {
  view = make_distant_view(5);
  get_member(view, 4).set_role(ROLE_LEARNER);
  EXPECT_EQ(choose_action_after(1h), Action::none);
  get_member(view, 4).set_role(ROLE_VOTER);
  get_store(view, 4).set_is_caught_up(false);
  EXPECT_EQ(choose_action_after(1h), Action::none);
  get_store(view, 4).set_is_caught_up(true);
  EXPECT_EQ(choose_action_after(1s), Action::none);
  EXPECT_EQ(choose_action_after(ElectionTimeoutPolicy::confirmation_duration), Action::stop_member);
}

TEST_F(ElectionTimeoutTest, MemberKeepsItsVoteWhileAnotherOfFiveIsRemovedAsAbsent) {
  view = make_distant_view(5);
  Configuration configuration = make_full_configuration(generation_number, 5);
  configuration.set_participants(make_replica_range(4).to_ulong());
  view.statuses[4].reset();
  for (std::uint32_t index = 0; index < 4; ++index) {
    *get_member(view, index).mutable_generation()->mutable_configuration() = configuration;
  }
  EXPECT_EQ(choose_action_after(1h), Action::none);
}

TEST_F(ElectionTimeoutTest, MemberKeepsItsVoteDuringAnAddition) {
  view.statuses[0]->set_target_replica_count(5);
  EXPECT_EQ(choose_action_after(1h), Action::none);
}

TEST_F(ElectionTimeoutTest, MemberThatAloneLacksTheLeaderKeepsItsVoteWhileAnotherRejoins) {
  view = make_distant_view(5);
  get_member(view, 0).set_has_leader(false);
  get_member(view, 1).set_is_leader(true);
  get_member(view, 4).set_role(ROLE_LEARNER);
  EXPECT_EQ(choose_action_after(1h), Action::none);
  get_member(view, 4).set_role(ROLE_VOTER);
  EXPECT_EQ(choose_action_after(1h), Action::stop_member);
}

TEST_F(ElectionTimeoutTest, MemberStopsIfNoLeaderLastsWhileAnotherRejoins) {
  get_member(view, 0).set_has_leader(false);
  get_member(view, 2).set_role(ROLE_LEARNER);
  EXPECT_EQ(choose_action_after(ElectionTimeoutPolicy::election_duration_max), Action::stop_member);
}

TEST_F(ElectionTimeoutTest, VotersAtACountOfOneArePausedButNotReplaced) {
  view.rtt_max = 500ms;
  Configuration configuration = make_full_configuration(generation_number, 3);
  configuration.set_replica_count(1);
  for (std::uint32_t index = 0; index < 3; ++index) {
    *get_member(view, index).mutable_generation()->mutable_configuration() = configuration;
  }
  EXPECT_TRUE(policy.is_timeout_short(view));
  EXPECT_EQ(choose_action_after(1h), Action::none);
  for (std::uint32_t index = 0; index < 3; ++index) {
    get_member(view, index).set_has_leader(false);
    get_member(view, index).set_voter_count(3);
  }
  EXPECT_GT(policy.choose_pause(now, view), 0s);
  EXPECT_EQ(choose_action_after(ElectionTimeoutPolicy::election_duration_max), Action::stop_member);
}

TEST_F(ElectionTimeoutTest, DistantLeaderIsPausedUntilItsTransferEnds) {
  get_member(view, 0).set_is_leader(true);
  EXPECT_FALSE(policy.begin_paused_transfer(now, view));
  view.rtt_max = 500ms;
  EXPECT_TRUE(policy.begin_paused_transfer(now, view));
  EXPECT_GT(policy.choose_pause(now + 1s, view), 0s);
  EXPECT_EQ(policy.choose_pause(now + compute_election_timeout(view.rtt_max), view), 0s);
  get_member(view, 0).set_is_leader(false);
  EXPECT_EQ(policy.choose_pause(now + 1s, view), 0s);
}

TEST_F(ElectionTimeoutTest, LeavingMajorityIsPausedInTheElectionOfADistantSuccessor) {
  view.own_index = 1;
  view.rtts = {800ms, 0ms, 0ms};
  get_member(view, 1).set_has_leader(false);
  get_member(view, 1).set_voter_count(3);
  EXPECT_EQ(policy.choose_pause(now, view), 0s);
  reduce_replica_count(1);
  EXPECT_GT(policy.choose_pause(now, view), 0s);
  EXPECT_FALSE(policy.is_timeout_short(view));
  get_member(view, 1).set_has_leader(true);
  get_member(view, 1).set_voter_count(0);
  EXPECT_GT(policy.choose_pause(now + 1s, view), 0s);
  EXPECT_EQ(policy.choose_pause(now + compute_election_timeout(800ms), view), 0s);
}

TEST_F(ElectionTimeoutTest, LeavingMemberIsNotPausedUnlessEverySuccessorIsDistant) {
  view = make_distant_view(5);
  view.own_index = 4;
  view.rtts = {800ms, 0ms, 0ms, 0ms, 0ms};
  get_member(view, 4).set_has_leader(false);
  get_member(view, 4).set_voter_count(5);
  reduce_replica_count(3);
  EXPECT_EQ(policy.choose_pause(now, view), 0s);
  reduce_replica_count(1);
  get_member(view, 0).set_role(ROLE_LEARNER);
  EXPECT_EQ(policy.choose_pause(now, view), 0s);
}

TEST_F(ElectionTimeoutTest, DistantSuccessorIsPausedWhileStatusesShowThePreviousLeader) {
  get_member(view, 2).set_is_leader(true);
  get_member(view, 0).set_has_leader(false);
  get_member(view, 0).set_voter_count(3);
  EXPECT_EQ(policy.choose_pause(now, view), 0s);
  reduce_replica_count(1);
  EXPECT_GT(policy.choose_pause(now, view), 0s);
}

TEST_F(ElectionTimeoutTest, LeaderStopsAfterAFailedTransfer) {
  get_member(view, 0).set_is_leader(true);
  get_member(view, 1).set_has_short_election_timeout(false);
  get_member(view, 2).set_has_short_election_timeout(false);
  EXPECT_EQ(choose_action_after(1h), Action::transfer_leadership);
  EXPECT_EQ(choose_action_after(ElectionTimeoutPolicy::confirmation_duration), Action::stop_member);
}

TEST_F(ElectionTimeoutTest, MemberIsPausedFromTheLossOfTheLeaderUntilANewOneHasLasted) {
  view.rtt_max = 500ms;
  EXPECT_EQ(policy.choose_pause(now, view), 0s);
  ClusterView leaderless = view;
  for (std::uint32_t index = 0; index < 3; ++index) {
    get_member(leaderless, index).set_has_leader(false);
    get_member(leaderless, index).set_voter_count(3);
  }
  EXPECT_GT(policy.choose_pause(now, leaderless), 0s);
  EXPECT_GT(policy.choose_pause(now + 1s, view), 0s);
  EXPECT_EQ(policy.choose_pause(now + compute_election_timeout(view.rtt_max), view), 0s);
  leaderless.rtts[1] = 1ms;
  EXPECT_EQ(policy.choose_pause(now, leaderless), 0s);
}

TEST_F(ElectionTimeoutTest, MemberIsPausedButNotReplacedForRecentRoundTrips) {
  view.recent_rtts = std::exchange(view.rtts, {});
  EXPECT_EQ(policy.choose_pause(now, view), 0s);
  for (std::uint32_t index = 0; index < 3; ++index) {
    get_member(view, index).set_has_leader(false);
    get_member(view, index).set_voter_count(3);
  }
  EXPECT_GT(policy.choose_pause(now, view), 0s);
  EXPECT_EQ(choose_action_after(1h), Action::none);
}

TEST_F(ElectionTimeoutTest, NearReplicaWithoutAVoteEndsNoPause) {
  view.rtt_max = 500ms;
  view.rtts[1] = 1ms;
  for (std::uint32_t index = 0; index < 3; ++index) {
    get_member(view, index).set_has_leader(false);
    get_member(view, index).set_voter_count(3);
  }
  for (const Role role : {ROLE_STOPPED, ROLE_LEARNER}) {
    get_member(view, 1).set_role(role);
    EXPECT_GT(policy.choose_pause(now, view), 0s);
    EXPECT_FALSE(policy.is_timeout_short(view));
  }
}

TEST_F(ElectionTimeoutTest, MemberKeepsItsVoteWhileAMajorityIsNear) {
  view.rtts[1] = 1ms;
  EXPECT_FALSE(policy.is_timeout_short(view));
  EXPECT_EQ(choose_action_after(1h), Action::none);
}

TEST_F(ElectionTimeoutTest, MemberKeepsItsVoteWhileAParticipantIsMissing) {
  view.statuses[2].reset();
  EXPECT_EQ(choose_action_after(1h), Action::none);
  get_member(view, 0).set_has_leader(false);
  EXPECT_EQ(choose_action_after(1h), Action::none);
}

}  // namespace
}  // namespace cedarline::directory::recovery
