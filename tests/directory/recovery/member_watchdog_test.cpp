#include "directory/recovery/member_watchdog.hpp"

#include <gtest/gtest.h>

#include "directory/recovery/test_views.hpp"

namespace cedarline::directory::recovery {
namespace {

class MemberWatchdogTest : public testing::Test {
 protected:
  MemberWatchdogTest() {
    for (std::uint32_t index = 0; index < 3; ++index) {
      get_member(view, index).set_has_leader(false);
    }
  }

  bool should_stop_after(Duration duration) {
    watchdog.find_stop_reason(now, view, operator_override);
    now += duration;
    return watchdog.find_stop_reason(now, view, operator_override).has_value();
  }

  ClusterView view = make_healthy_view(3);
  Override operator_override;
  MemberWatchdog watchdog;
  TimePoint now;
};

TEST_F(MemberWatchdogTest, KeepsRunningWhileAReplicaIsUnreachable) {
  get_member(view, 1).Clear();
  view.statuses[2].reset();
  EXPECT_FALSE(should_stop_after(24h));
  operator_override.add_excluded_replicas(2);
  EXPECT_TRUE(should_stop_after(0s));
}

TEST_F(MemberWatchdogTest, StopsOnceAMajorityCannotVote) {
  get_member(view, 1).Clear();
  EXPECT_FALSE(should_stop_after(1s));
  get_member(view, 2).set_role(ROLE_LEARNER);
  EXPECT_TRUE(should_stop_after(0s));
}

TEST_F(MemberWatchdogTest, StopsALearnerThatStillNamesItsDeadLeader) {
  get_member(view, 0).set_role(ROLE_LEARNER);
  get_member(view, 0).set_has_leader(true);
  get_member(view, 1).set_has_leader(true);
  EXPECT_FALSE(should_stop_after(1h));
  get_member(view, 1).Clear();
  get_member(view, 2).Clear();
  EXPECT_TRUE(should_stop_after(0s));
}

TEST_F(MemberWatchdogTest, WaitsForSlowInitialVoters) {
  for (const std::uint32_t index : {1, 2}) {
    get_member(view, index).set_role(ROLE_FORMING);
    get_member(view, index).set_plan_id(generation_id);
  }
  EXPECT_FALSE(should_stop_after(1h));
}

TEST_F(MemberWatchdogTest, StopsAfterAnUnexplainedStall) {
  EXPECT_FALSE(should_stop_after(member_stall_timeout - 1s));
  EXPECT_TRUE(should_stop_after(1s));
}

TEST_F(MemberWatchdogTest, KeepsItsVoteWhileItsLinkToTheLeaderIsCut) {
  get_member(view, 1).set_has_leader(true);
  view.statuses[2].reset();
  EXPECT_FALSE(should_stop_after(24h));
}

TEST_F(MemberWatchdogTest, KeepsItsVoteWhileABrokenLinkWouldBlockAFormation) {
  get_member(view, 1).set_reachable_replicas(0b011);
  EXPECT_FALSE(should_stop_after(24h));
}

TEST_F(MemberWatchdogTest, StopsBesideALeaderOnlyIfItsEtcdDoesNotAnswer) {
  get_member(view, 1).set_has_leader(true);
  get_member(view, 1).set_is_leader(true);
  get_member(view, 0).set_voter_count(3);
  EXPECT_FALSE(should_stop_after(24h));
  get_member(view, 0).clear_voter_count();
  EXPECT_TRUE(should_stop_after(member_stall_timeout));
}

TEST_F(MemberWatchdogTest, StopsForANewerGenerationEvenWithALeader) {
  view = make_healthy_view(3);
  get_member(view, 1).mutable_generation()->set_id(generation_id + 1);
  get_member(view, 1).mutable_generation()->set_number(generation_number - 1);
  EXPECT_FALSE(should_stop_after(1h));
  get_member(view, 1).mutable_generation()->set_number(generation_number + 1);
  EXPECT_TRUE(should_stop_after(0s));
}

TEST_F(MemberWatchdogTest, KeepsALearnerWhileItsSnapshotGrows) {
  get_member(view, 0).set_role(ROLE_LEARNER);
  get_member(view, 1).set_has_leader(true);
  for (std::uint64_t size = 1; size < 10; ++size) {
    get_member(view, 0).set_incoming_snapshot_size(size);
    EXPECT_FALSE(should_stop_after(member_stall_timeout - 1s));
  }
  EXPECT_TRUE(should_stop_after(1s));
}

TEST(MemberWatchdogOfFourTest, StopsAMemberOfAFailedFormationBesideAQuorumWithALowerNumber) {
  ClusterView view = make_healthy_view(4);
  get_member(view, 0).set_has_leader(false);
  get_member(view, 0).mutable_generation()->set_id(generation_id + 1);
  get_member(view, 0).mutable_generation()->set_number(generation_number + 1);
  EXPECT_TRUE(MemberWatchdog().find_stop_reason({}, view, {}));
  view.statuses[3].reset();
  EXPECT_FALSE(MemberWatchdog().find_stop_reason({}, view, {}));
}

}  // namespace
}  // namespace cedarline::directory::recovery
