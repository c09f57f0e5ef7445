#include <gtest/gtest.h>

#include "support/directory_world.hpp"

namespace cedarline::test {
namespace {

class ClockEraTest : public testing::TestWithParam<int>, public DirectoryWorld {};

INSTANTIATE_TEST_SUITE_P(StartDelaysInMilliseconds, ClockEraTest, testing::Range(0, 3000, 150));

// The idle replicas start the new era, and the late one learns its exact clock from their batches.
TEST_P(ClockEraTest, FirstSignInAfterRebootOfAllHostsSucceedsAtTheLastReplicaToStart) {
  network.run_for(5s);
  for (std::uint32_t index = 0; index < 3; ++index) {
    cluster.power_off_replica(index);
  }
  network.run_for(10s);
  cluster.restart_replica(1);
  cluster.restart_replica(2);
  network.run_for(std::chrono::milliseconds(GetParam()));
  cluster.restart_replica(0);
  use_only_replica(0);
  const TimePoint start_time = network.now;
  EXPECT_FALSE(add_device().run_command(make_sign_in("ann")).error);
  // A second remains before the deadline, for a slow log.
  EXPECT_LT((network.now - start_time) / 1ms, 3500);
}

}  // namespace
}  // namespace cedarline::test
