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

TEST(RandomFaultsTest, OutagesCoverEveryNewFaultAndRollBackAtMostTwoWitnesses) {
  const Scenario base = parse_scenario("duration = '120s'", "test");
  std::set<std::string> features;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    const Scenario scenario = draw_fault_scenario(base, seed, {.draws_outages = true});
    features.insert(std::to_string(scenario.directory.replicas) + " replicas");
    std::uint32_t rollback_count = 0;
    for (const ScenarioEvent& event : scenario.events) {
      features.emplace(event_kind_names.at(event.action.index()));
      if (const auto* rollback = std::get_if<WitnessRollbackEvent>(&event.action)) {
        rollback_count += rollback->count;
      } else if (const auto* fault = std::get_if<DirectoryFaultEvent>(&event.action)) {
        features.emplace(fault->lost_count > 0 ? "lost" : get_enum_name(fault->target));
      }
    }
    EXPECT_LE(rollback_count, 2);
  }
  EXPECT_THAT(features,
              testing::IsSupersetOf({"4 replicas", "6 replicas", "all", "majority", "lost",
                                     "region_split", "witness_rollback", "restart", "suspend"}));
}

TEST(RandomFaultsTest, StormsAreLargeAndHaveNewAddressesAndOutages) {
  const Scenario base = parse_scenario("duration = '90s'", "test");
  int outage_count = 0;
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    const Scenario scenario =
        draw_fault_scenario(base, seed, {.draws_settings = true, .is_storm_only = true});
    EXPECT_GE(scenario.population.online, 3000);
    EXPECT_GT(count_addresses_per_host(scenario), 1);
    const auto* fault = std::get_if<DirectoryFaultEvent>(&scenario.events.back().action);
    outage_count += fault != nullptr && fault->target >= DirectoryTarget::majority ? 1 : 0;
  }
  EXPECT_NEAR(outage_count, 10, 5);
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
