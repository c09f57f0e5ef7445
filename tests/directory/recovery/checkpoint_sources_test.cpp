#include "directory/recovery/checkpoint_sources.hpp"

#include <gtest/gtest.h>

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

TEST(CheckpointSourcesTest, SingleReplicaIsDisputedByAnAddedOneThatDiffers) {
  ClusterView view = make_healthy_view(3);
  Configuration& configuration = *view.statuses[view.own_index]
                                      ->mutable_member()
                                      ->mutable_generation()
                                      ->mutable_configuration();
  configuration.set_replica_count(3);
  EXPECT_FALSE(is_undisputed_single_replica(view));
  configuration.set_replica_count(1);
  view.statuses[2].reset();
  EXPECT_TRUE(is_undisputed_single_replica(view));
  get_store(view, 1).set_differing_replicas(0b001);
  EXPECT_FALSE(is_undisputed_single_replica(view));
}

}  // namespace
}  // namespace cedarline::directory::recovery
