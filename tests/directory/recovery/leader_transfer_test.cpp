#include "directory/recovery/leader_transfer.hpp"

#include <gtest/gtest.h>

#include "directory/recovery/test_views.hpp"

namespace cedarline::directory::recovery {
namespace {

class LeaderTransferTest : public testing::Test {
 protected:
  LeaderTransferTest() {
    for (std::uint32_t index = 0; index < view.get_replica_count(); ++index) {
      get_store(view, index).set_is_caught_up(true);
      get_member(view, index).set_member_id(10 + index);
    }
    get_member(view, 0).set_is_leader(true);
  }

  /// Requests the status every 100 ms, and returns the first successor.
  std::optional<std::uint64_t> run_for(Duration duration, Duration request_duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 100ms) {
      get_member(view, 0).set_stall_share(
          policy.record_status_request(now, now + request_duration));
      if (const auto successor_id = policy.choose_successor(now += request_duration, view)) {
        return successor_id;
      }
    }
    return std::nullopt;
  }

  ClusterView view = make_healthy_view(3);
  LeaderTransferPolicy policy;
  TimePoint now;
};

TEST_F(LeaderTransferTest, StalledLeaderResignsToTheLeastStalledReplicaAtIntervals) {
  get_member(view, 1).set_stall_share(0.1);
  EXPECT_EQ(run_for(4s, 100ms), 12);
  EXPECT_FALSE(run_for(1s, 100ms));
  EXPECT_EQ(run_for(2s, 100ms), 12);
}

TEST_F(LeaderTransferTest, LeaderStaysAfterASingleStall) {
  EXPECT_FALSE(run_for(1s, 1s));
  EXPECT_FALSE(run_for(10s, 10ms));
}

TEST_F(LeaderTransferTest, LeaderStaysIfAllReplicasStall) {
  get_member(view, 1).set_stall_share(0.3);
  get_member(view, 2).set_stall_share(0.3);
  EXPECT_FALSE(run_for(10s, 100ms));
}

TEST_F(LeaderTransferTest, LaggingLeaderResignsToAnUpToDateReplica) {
  get_store(view, 0).set_is_lagging(true);
  get_store(view, 1).set_is_lagging(true);
  EXPECT_FALSE(run_for(1s, 1ms));
  EXPECT_EQ(run_for(2s, 1ms), 12);
}

TEST_F(LeaderTransferTest, FollowerTransfersNothing) {
  get_member(view, 0).set_is_leader(false);
  EXPECT_FALSE(run_for(10s, 100ms));
}

}  // namespace
}  // namespace cedarline::directory::recovery
