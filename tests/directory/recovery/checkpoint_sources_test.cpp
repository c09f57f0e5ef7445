#include "directory/recovery/checkpoint_sources.hpp"

#include <gtest/gtest.h>

#include "directory/recovery/test_views.hpp"

namespace cedarline::directory::recovery {
namespace {

TEST(CheckpointSourcesTest, DisputedStoreIsNoSourceEvenWithoutALeader) {
  ClusterView view = make_healthy_view(3);
  get_store(view, 0).clear_position();
  view.statuses[0]->set_target_replica_count(3);
  get_member(view, 1).set_has_leader(false);
  get_store(view, 2).clear_position();
  EXPECT_EQ(find_checkpoint_sources(view).indexes.size(), 1U);
  get_store(view, 1).set_differing_replicas(0b100);
  EXPECT_TRUE(find_checkpoint_sources(view).indexes.empty());
}

TEST(CheckpointSourcesTest, StoreIsKeptUnlessItsReplacementIsCertified) {
  ClusterView view = make_healthy_view(3);
  get_store(view, 0).Clear();
  get_store(view, 1).set_is_caught_up(true);
  EXPECT_FALSE(may_be_last_sound_store(view, 1)) << "it has no store";
  get_store(view, 0).set_has_open_failed(true);
  EXPECT_TRUE(may_be_last_sound_store(view, 1));
  get_store(view, 0).mutable_closed_position()->set_revision(store_revision);
  EXPECT_FALSE(may_be_last_sound_store(view, 1));
  get_store(view, 0).mutable_closed_position()->set_revision(store_revision + 1);
  EXPECT_TRUE(may_be_last_sound_store(view, 1));
  get_store(view, 2).set_is_caught_up(true);
  EXPECT_FALSE(may_be_last_sound_store(view, 1));
  get_store(view, 2).set_is_unconfirmed_copy(true);
  EXPECT_TRUE(may_be_last_sound_store(view, 1));
}

}  // namespace
}  // namespace cedarline::directory::recovery
