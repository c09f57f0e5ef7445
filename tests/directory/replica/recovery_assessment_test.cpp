#include "directory/replica/recovery_assessment.hpp"

#include <gtest/gtest.h>

#include "directory/recovery/configuration.hpp"
#include "directory/recovery/test_views.hpp"

namespace cedarline::directory::recovery {
namespace {

ClusterView make_view(std::uint32_t address_count, std::uint32_t replica_count,
                      ReplicaSet participants) {
  Configuration configuration = make_full_configuration(generation_number, replica_count);
  configuration.set_participants(participants.to_ulong());
  ClusterView view = make_healthy_view(address_count);
  for (std::uint32_t index = 0; index < address_count; ++index) {
    *get_member(view, index).mutable_generation()->mutable_configuration() = configuration;
  }
  return view;
}

TEST(LossBoundTest, EachMissingParticipantTakesOneCopy) {
  ClusterView view = make_view(5, 5, 0b01111);
  for (const std::uint32_t index : {4, 3, 2, 1}) {
    view.statuses[index].reset();
    EXPECT_EQ(count_guaranteed_copies(view), index - 1);
  }
}

TEST(LossBoundTest, RemovedReplicasHoldNoCopy) {
  ClusterView view = make_view(3, 1, 0b111);
  view.statuses[0].reset();
  EXPECT_EQ(count_guaranteed_copies(view), 0);
}

TEST(LossBoundTest, PendingAdditionHasTheCopiesOfThePreviousCount) {
  ClusterView view = make_view(5, 3, 0b11111);
  view.statuses[3].reset();
  view.statuses[4].reset();
  EXPECT_EQ(count_guaranteed_copies(view), 0);
}

TEST(LossBoundTest, RunningReplicaWithoutALogHoldsNoCopy) {
  ClusterView view = make_view(3, 3, 0b111);
  view.statuses[2].reset();
  get_member(view, 1).set_role(ROLE_STOPPED);
  EXPECT_EQ(count_guaranteed_copies(view), 0);
  get_member(view, 1).mutable_offer()->mutable_log();
  EXPECT_EQ(count_guaranteed_copies(view), 1);
}

TEST(PreviousReplicaCountTest, IsAValidCountDuringAnAddition) {
  ClusterView view = make_healthy_view(5);
  for (const auto& [used_count, expected_count] : {std::pair{2U, 1U}, {3U, 3U}, {4U, 4U}}) {
    view.statuses[0]->set_used_address_count(used_count);
    EXPECT_EQ(find_previous_replica_count(view), expected_count);
  }
}

}  // namespace
}  // namespace cedarline::directory::recovery
