#include "harness/simulator/random_faults.hpp"

#include <set>

#include <gmock/gmock.h>

#include "harness/scenario/parser.hpp"

namespace cedarline::harness {
namespace {

TEST(RandomFaultsTest, SchedulesDuplicateAndReorder) {
  const Scenario scenario = draw_fault_scenario(parse_scenario("duration = '90s'", "test"), 1);
  EXPECT_GT(scenario.link.duplicate, 0);
  EXPECT_GT(scenario.link.reorder, 0);
}

TEST(RandomFaultsTest, StormsCoverTheirLimitsAndKeepOverrides) {
  const Scenario base = parse_scenario("duration = '90s'", "test");
  const DrawOptions options{
      .draws_settings = true, .is_storm_only = true, .overrides = {"population.online=700"}};
  std::set<std::string_view> kinds;
  Duration rtt_max{};
  std::int64_t uplink_kbps_min = INT64_MAX;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    const Scenario scenario = draw_fault_scenario(base, seed, options);
    EXPECT_EQ(scenario.population.online, 700);
    rtt_max = std::max(rtt_max, scenario.link.rtt_max);
    uplink_kbps_min = std::min(uplink_kbps_min, scenario.supernode.slow_uplink_kbps.min);
    for (const ScenarioEvent& event : scenario.events) {
      kinds.insert(event_kind_names.at(event.action.index()));
    }
  }
  EXPECT_NEAR(to_seconds(rtt_max), 0.75, 0.05);
  EXPECT_NEAR(static_cast<double>(uplink_kbps_min), 525, 25);
  EXPECT_THAT(kinds,
              testing::ElementsAre("call_surge", "cross_traffic", "directory_fault", "restart"));
}

}  // namespace
}  // namespace cedarline::harness
