#include "directory/recovery/admission.hpp"

#include <gtest/gtest.h>

#include "directory/recovery/configuration.hpp"
#include "directory/recovery/test_views.hpp"

namespace cedarline::directory::recovery {
namespace {

class MemberAdmissionTest : public testing::Test {
 protected:
  MembershipStep plan_step(std::uint32_t replica_index, bool may_evict_learner = false) const {
    return plan_admission_step(membership, view, replica_index, may_evict_learner).value();
  }

  ClusterView view = make_healthy_view(5);
  Membership membership{{{10, {0}}, {11, {1}}, {12, {2}}, {13, {3}}, {14, {4}}},
                        make_full_configuration(1, 5)};
};

TEST_F(MemberAdmissionTest, ClaimsAndRemovesTheStoppedMemberFirst) {
  EXPECT_EQ(std::get<WriteConfiguration>(plan_step(4)).configuration.removed_member_id(), 14);
  membership.configuration.set_removed_member_id(14);
  EXPECT_EQ(std::get<RemoveMember>(plan_step(4)).member_id, 14);
  membership.members.pop_back();
  EXPECT_EQ(std::get<AddLearner>(plan_step(4)).address, (MemberAddress{4, 0}));
}

TEST_F(MemberAdmissionTest, FinishesAnotherReplicasRemoval) {
  membership.configuration.set_removed_member_id(14);
  EXPECT_EQ(std::get<RemoveMember>(plan_step(3)).member_id, 14);
}

TEST_F(MemberAdmissionTest, KeepsFourOfFiveVoters) {
  membership.members.pop_back();
  EXPECT_EQ(std::get<AddLearner>(plan_step(3)).address, (MemberAddress{3, 1}));
  membership.members.push_back({23, {3, 1}, true});
  EXPECT_FALSE(plan_removal_step(membership, view, 3, 23));
  membership.members.back().is_learner = false;
  EXPECT_EQ(std::get<WriteConfiguration>(*plan_removal_step(membership, view, 3, 23))
                .configuration.removed_member_id(),
            13);
}

TEST_F(MemberAdmissionTest, PlaceholderFreesAnAddressIfNoVoterIsSpare) {
  membership.configuration = make_full_configuration(1, 6);
  membership.members.push_back({24, {4, 1}});
  const MemberAddress address = std::get<AddPlaceholder>(plan_step(4)).address;
  membership.members.push_back({30, address});
  EXPECT_EQ(std::get<WriteConfiguration>(plan_step(4)).configuration.removed_member_id(), 14);
}

TEST_F(MemberAdmissionTest, EvictsOnlyALearnerThatIsNotRunning) {
  membership.members.back().is_learner = true;
  EXPECT_FALSE(plan_admission_step(membership, view, 3, false));
  EXPECT_EQ(std::get<WriteConfiguration>(plan_step(3, true)).configuration.removed_member_id(), 14);
  get_member(view, 4).set_member_id(14);
  EXPECT_FALSE(plan_admission_step(membership, view, 3, true));
}

}  // namespace
}  // namespace cedarline::directory::recovery
