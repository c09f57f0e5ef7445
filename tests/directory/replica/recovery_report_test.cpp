#include "directory/replica/recovery_report.hpp"

#include <gtest/gtest.h>

#include "directory/recovery/test_views.hpp"

namespace cedarline::directory::recovery {
namespace {

ClusterView make_serving_view(std::uint32_t replica_count) {
  ClusterView view = make_healthy_view(replica_count);
  for (std::uint32_t index = 0; index < replica_count; ++index) {
    get_store(view, index).set_is_caught_up(true);
  }
  return view;
}

TEST(SpareReplicasTest, LeaveAMajorityThatServes) {
  EXPECT_EQ(find_spare_replicas(make_serving_view(1)), 0);
  ClusterView view = make_serving_view(6);
  view.statuses[5].reset();
  EXPECT_EQ(find_spare_replicas(view), 0b111111);
  get_member(view, 4).set_role(ROLE_LEARNER);
  EXPECT_EQ(find_spare_replicas(view), 0b110000);
}

TEST(SpareReplicasTest, ExcludeTheOnlyReplicaThatLinksTheOthers) {
  ClusterView view = make_serving_view(3);
  get_member(view, 1).set_reachable_replicas(0b011);
  EXPECT_EQ(find_spare_replicas(view), 0b110);
}

TEST(SpareReplicasTest, ExcludeTheOnlyReplicaWithRaftLinksToTheOthers) {
  ClusterView view = make_serving_view(3);
  view.statuses[1]->set_silent_raft_links(0b111100);
  EXPECT_EQ(find_spare_replicas(view), 0b110);
}

TEST(SpareReplicasTest, CountTheAddressesOfAPendingAddition) {
  ClusterView view = make_serving_view(3);
  view.statuses.resize(4);
  EXPECT_EQ(find_spare_replicas(view), 0b1000);
}

}  // namespace
}  // namespace cedarline::directory::recovery
