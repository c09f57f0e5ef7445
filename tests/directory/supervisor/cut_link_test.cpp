// Formations in which two participants reach each other only through a third.
#include <gtest/gtest.h>

#include "directory/supervisor/simulated_tier.hpp"

namespace cedarline::directory::simulation {
namespace {

constexpr Duration service_timeout = 20s;

/// The parameter is the index of the only replica that reaches both others.
class CutLinkTest : public testing::TestWithParam<std::uint32_t> {
 protected:
  void SetUp() override {
    tier.clear_faults();
    ASSERT_TRUE(tier.run_until_serving(service_timeout));
    tier.disconnect_pair((connected_index + 1) % 3, (connected_index + 2) % 3);
    expect_service();
  }

  void TearDown() override {
    tier.clear_faults();
    EXPECT_TRUE(tier.run_until_serving(service_timeout)) << tier.describe_replicas();
    EXPECT_EQ(tier.violation, std::nullopt);
  }

  void expect_service() {
    const TimePoint start_time = tier.scheduler.get_time();
    EXPECT_TRUE(tier.scheduler.run_until(
        [&] { return tier.machines[connected_index].acknowledged_proposal_time > start_time; },
        service_timeout))
        << tier.describe_replicas();
    tier.run_for(2s);
  }

  const std::uint32_t connected_index = GetParam();
  SimulatedTier tier{3, 1};
};

TEST_P(CutLinkTest, ConnectedReplicaRestartsRepeatedly) {
  for (int count = 0; count < 5; ++count) {
    tier.restart_replica(connected_index);
    expect_service();
  }
}

TEST_P(CutLinkTest, AllRestartAndTheConnectedReplicaHasLostItsDisk) {
  for (std::uint32_t index = 0; index < 3; ++index) {
    tier.kill_replica(index);
  }
  tier.machines[connected_index].disk = {};
  for (std::uint32_t index = 0; index < 3; ++index) {
    tier.start_replica(index);
  }
  expect_service();
}

INSTANTIATE_TEST_SUITE_P(Connected, CutLinkTest, testing::Values(0, 1, 2),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace cedarline::directory::simulation
