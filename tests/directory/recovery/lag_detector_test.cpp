#include "directory/recovery/lag_detector.hpp"

#include <gtest/gtest.h>

#include "directory/recovery/test_views.hpp"

namespace cedarline::directory::recovery {
namespace {

constexpr std::uint32_t replica_count = 5;

class LagTest : public testing::Test {
 protected:
  LagTest() {
    for (std::uint32_t index = 0; index < replica_count; ++index) {
      get_store(view, index).set_is_caught_up(true);
    }
  }

  /// Advances the time by lag_max, and the first replicas to `revisions`.
  bool detect_lag(const std::vector<std::uint64_t>& revisions) {
    for (std::uint32_t index = 0; index < revisions.size(); ++index) {
      get_store(view, index).set_applied_revision(revisions[index]);
    }
    return detector.detect_lag(now += LagDetector::lag_max, view);
  }

  ClusterView view = make_healthy_view(replica_count);
  LagDetector detector;
  TimePoint now;
};

TEST_F(LagTest, ReplicaLagsOnlyIfItMissesAMajoritysRevisionForLagMax) {
  EXPECT_FALSE(detect_lag({1, 5, 5, 5, 5}));
  EXPECT_FALSE(detect_lag({5, 9, 9, 5, 5}));
  EXPECT_FALSE(detect_lag({5, 9, 9, 9, 5}));
  EXPECT_TRUE(detect_lag({8}));
  const TimePoint end_time = now + LagDetector::hold_duration;
  while (now + LagDetector::lag_max < end_time) {
    EXPECT_TRUE(detect_lag({9}));
  }
  EXPECT_FALSE(detect_lag({9}));
}

TEST_F(LagTest, StoppedLogIsNoLag) {
  for (int step = 0; step < 20; ++step) {
    EXPECT_FALSE(detect_lag({5, 5, 5, 5, 5}));
  }
}

TEST_F(LagTest, LagEndsWhenTheUpToDateReplicasAreAMinority) {
  detect_lag({1, 5, 5, 5, 5});
  get_store(view, 1).set_is_lagging(true);
  EXPECT_TRUE(detect_lag({}));
  view.statuses[2].reset();
  EXPECT_FALSE(detect_lag({}));
}

TEST_F(LagTest, RevisionsOfAnotherGenerationAreIgnored) {
  get_store(view, 0).mutable_position()->set_generation_id(generation_id + 1);
  detect_lag({1, 5, 5, 5, 5});
  EXPECT_FALSE(detect_lag({}));
}

}  // namespace
}  // namespace cedarline::directory::recovery
