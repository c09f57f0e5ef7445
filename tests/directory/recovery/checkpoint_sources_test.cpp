#include "directory/recovery/checkpoint_sources.hpp"

#include <gtest/gtest.h>

#include "directory/recovery/configuration.hpp"
#include "directory/recovery/test_views.hpp"

namespace cedarline::directory::recovery {
namespace {

TEST(CheckpointSourcesTest, CopyDecidesNoDisputeOfTwoConfirmedStores) {
  ClusterView view = make_healthy_view(3);
  EXPECT_FALSE(is_copy_confirmed(view));
  get_store(view, 0).set_is_confirmed(true);
  get_store(view, 0).set_differing_replicas(0b010);
  EXPECT_TRUE(is_copy_confirmed(view));
  get_store(view, 1).set_is_confirmed(true);
  EXPECT_FALSE(is_copy_confirmed(view));
}

TEST(CheckpointSourcesTest, ConfirmationNeedsACommittedMajorityOrAllParticipants) {
  ClusterView view = make_healthy_view(5);
  Configuration& configuration = *get_member(view, 0).mutable_generation()->mutable_configuration();
  configuration = make_full_configuration(1, 5);
  EXPECT_EQ(get_confirmation_size(view), 3);
  configuration.set_participants(0b00011);
  EXPECT_EQ(get_confirmation_size(view), 2);
  configuration = make_full_configuration(1, 1);
  EXPECT_EQ(get_confirmation_size(view), 1);
}

}  // namespace
}  // namespace cedarline::directory::recovery
