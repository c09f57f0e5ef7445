#include "directory/recovery/reconfiguration.hpp"

#include <gtest/gtest.h>

#include "directory/recovery/configuration.hpp"
#include "directory/recovery/test_views.hpp"

namespace cedarline::directory::recovery {
namespace {

TEST(MissingAddressTest, AreTakenOnlyFromAConfigurationThatIsNewerThanTheOwnDisk) {
  ClusterView view;
  view.statuses.resize(3);
  MemberStatus& own = *view.statuses[0].emplace().mutable_member();
  ReplicaStatus& other = view.statuses[2].emplace();
  for (const char* address : {"a", "b", "c", "d", "e"}) {
    other.add_peer_addresses(address);
  }
  *other.mutable_member()->mutable_generation()->mutable_configuration() =
      make_full_configuration(2, 5);
  EXPECT_TRUE(list_missing_peer_addresses(view).empty());
  *own.mutable_generation()->mutable_configuration() = make_full_configuration(3, 3);
  EXPECT_TRUE(list_missing_peer_addresses(view).empty());
  *own.mutable_generation()->mutable_configuration() = make_full_configuration(1, 3);
  EXPECT_EQ(list_missing_peer_addresses(view), (std::vector<std::string>{"d", "e"}));
}

class ReconfigurationRulesTest : public testing::Test {
 protected:
  ReconfigurationRulesTest() {
    for (std::uint32_t index = 0; index < 5; ++index) {
      membership.members.push_back({10 + index, {index}});
      get_member(view, index).set_member_id(10 + index);
      view.statuses[index]->set_target_replica_count(5);
    }
  }

  std::optional<MembershipStep> plan_step() const {
    return plan_reconfiguration_step(membership, view, absent_replicas);
  }

  void commit_write(const std::optional<MembershipStep>& step) {
    const std::uint64_t revision = configuration.revision() + 1;
    configuration = std::get<WriteConfiguration>(step.value()).configuration;
    configuration.set_revision(revision);
  }

  void store_configuration(ReplicaSet replicas) {
    for (const std::uint32_t index : list_indexes(replicas)) {
      *get_member(view, index).mutable_generation()->mutable_configuration() = configuration;
    }
  }

  ClusterView view = make_healthy_view(5);
  Membership membership{.configuration = make_full_configuration(generation_number, 5)};
  Configuration& configuration = membership.configuration;
  ReplicaSet absent_replicas;
};

TEST_F(ReconfigurationRulesTest, ReplicaParticipatesUntilEveryVoterHasAppliedItsRemoval) {
  absent_replicas.set(4);
  commit_write(plan_step());
  EXPECT_EQ(std::get<RemoveMember>(plan_step().value()).member_id, 14);
  membership.members.pop_back();
  store_configuration(0b01111);
  commit_write(plan_step());
  EXPECT_EQ(configuration.initial_voters(), 0b01111);
  EXPECT_EQ(configuration.participants(), 0b11111);
  store_configuration(0b00111);
  EXPECT_FALSE(plan_step());
  store_configuration(0b01000);
  commit_write(plan_step());
  EXPECT_EQ(configuration.participants(), 0b01111);
}

TEST_F(ReconfigurationRulesTest, InheritedConfigurationIsRewrittenBeforeItShrinks) {
  membership.members.pop_back();
  configuration.set_initial_voters(0b01111);
  configuration.set_generation_number(generation_number - 1);
  store_configuration(0b01111);
  commit_write(plan_step());
  EXPECT_EQ(configuration.participants(), 0b11111);
}

TEST_F(ReconfigurationRulesTest, LearnerVotesOnceAQuorumHasStoredItsReturn) {
  configuration.set_participants(0b01111);
  configuration.set_initial_voters(0b01111);
  Member& learner = membership.members.back();
  learner.is_learner = true;
  commit_write(plan_promotion_step(membership, view, learner));
  EXPECT_EQ(configuration.participants(), 0b11111);
  store_configuration(0b10011);
  EXPECT_FALSE(plan_promotion_step(membership, view, learner));
  store_configuration(0b00100);
  EXPECT_TRUE(std::holds_alternative<PromoteLearner>(
      plan_promotion_step(membership, view, learner).value()));
}

TEST_F(ReconfigurationRulesTest, LearnerWhoseEvictionIsClaimedIsNotPromoted) {
  Member& learner = membership.members.back();
  learner.is_learner = true;
  configuration.set_promoted_member_id(learner.id);
  configuration.set_removed_member_id(learner.id);
  EXPECT_EQ(
      std::get<RemoveMember>(plan_promotion_step(membership, view, learner).value()).member_id,
      learner.id);
}

TEST_F(ReconfigurationRulesTest, CountChangesOnceAllRemainingReplicasAskAndServe) {
  store_configuration(0b11111);
  for (std::uint32_t index = 0; index < 3; ++index) {
    view.statuses[index]->set_target_replica_count(3);
    EXPECT_FALSE(plan_step());
    get_store(view, index).set_is_caught_up(true);
  }
  commit_write(plan_step());
  EXPECT_EQ(configuration.replica_count(), 3);
}

TEST_F(ReconfigurationRulesTest, ReductionKeepsNoReplicaThatRedirectsOrHasOutdatedKeys) {
  store_configuration(0b11111);
  for (std::uint32_t index = 0; index < 3; ++index) {
    view.statuses[index]->set_target_replica_count(3);
    get_store(view, index).set_is_caught_up(true);
  }
  StoreStatus& store = get_store(view, 0);
  for (const auto set_flag :
       {&StoreStatus::set_is_lagging, &StoreStatus::set_is_comparison_pending}) {
    (store.*set_flag)(true);
    EXPECT_FALSE(plan_step());
    (store.*set_flag)(false);
  }
  for (const std::uint32_t index : {1, 2, 4}) {
    get_store(view, index).mutable_keys()->set_network_serial(1);
  }
  EXPECT_FALSE(plan_step());
  store.mutable_keys()->set_network_serial(1);
  commit_write(plan_step());
  EXPECT_EQ(configuration.replica_count(), 3);
  EXPECT_EQ(configuration.resize_count(), 1);
}

TEST_F(ReconfigurationRulesTest, QuorumShrinksOnlyOnceAMajorityHasStoredTheLowerCount) {
  store_configuration(0b11111);
  for (std::uint32_t index = 0; index < 5; ++index) {
    view.statuses[index]->set_target_replica_count(3);
    get_store(view, index).set_is_caught_up(true);
  }
  commit_write(plan_step());
  store_configuration(0b00011);
  EXPECT_FALSE(plan_step());
  store_configuration(0b00100);
  commit_write(plan_step());
  EXPECT_EQ(configuration.removed_member_id(), 13);
}

TEST_F(ReconfigurationRulesTest, LeaderFinishesAnotherVotersRemovalOnlyAfterATimeout) {
  configuration.set_removed_member_id(14);
  RemovalArbiter arbiter;
  const TimePoint now{1min};
  EXPECT_TRUE(arbiter.is_left_to_claimant(now, membership, view, {}));
  EXPECT_FALSE(arbiter.is_left_to_claimant(now, membership, view, 0b10000));
  EXPECT_FALSE(
      arbiter.is_left_to_claimant(now + RemovalArbiter::claim_timeout, membership, view, {}));
}

}  // namespace
}  // namespace cedarline::directory::recovery
