#include "harness/scenario/topology.hpp"

#include <gtest/gtest.h>

#include "base/result.hpp"
#include "harness/scenario/parser.hpp"

namespace cedarline::harness {
namespace {

TEST(TopologyTest, EachHostDrawsItsAccessLink) {
  const Scenario scenario = load_scenario(SCENARIO_DIRECTORY "/real-morning.toml");
  int slow_uplink_count = 0;
  int slow_link_count = 0;
  int shallow_buffer_count = 0;
  for (std::uint32_t host = 0; host < 10'000; ++host) {
    const AccessLink access = draw_access_link(scenario, host);
    slow_uplink_count += access.uplink_kbps <= 1500 ? 1 : 0;
    slow_link_count += access.extra_delay >= 50ms ? 1 : 0;
    shallow_buffer_count += access.queue_delay_max < 400ms ? 1 : 0;
  }
  EXPECT_NEAR(slow_uplink_count, 5000, 200);
  EXPECT_NEAR(slow_link_count, 800, 100);
  EXPECT_NEAR(shallow_buffer_count, 3333, 200);
}

TEST(TopologyTest, EachPairOfReplicasDrawsItsRoundTrip) {
  const Scenario scenario = load_scenario(SCENARIO_DIRECTORY "/real-morning.toml");
  EXPECT_EQ(draw_replica_rtt(scenario, 1, 1), 0s);
  EXPECT_GE(draw_replica_rtt(scenario, 0, 1), 30ms);
  EXPECT_EQ(draw_replica_rtt(scenario, 0, 1), draw_replica_rtt(scenario, 1, 0));
  EXPECT_NE(draw_replica_rtt(scenario, 0, 1), draw_replica_rtt(scenario, 0, 2));
}

TEST(TopologyTest, SlowFractionNeedsASlowUplink) {
  EXPECT_THROW(parse_scenario("supernode.slow_fraction = 0.5", "test"), InputError);
}

}  // namespace
}  // namespace cedarline::harness
