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

}  // namespace
}  // namespace cedarline::directory::recovery
