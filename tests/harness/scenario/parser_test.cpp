#include "harness/scenario/parser.hpp"

#include <set>

#include <gmock/gmock.h>

#include "base/result.hpp"

namespace cedarline::harness {
namespace {

using testing::AllOf;
using testing::HasSubstr;

const std::filesystem::path scenario_directory = SCENARIO_DIRECTORY;

std::string get_error(const std::string& text, const std::vector<std::string>& overrides = {}) {
  try {
    parse_scenario(text, "test.toml", overrides);
  } catch (const InputError& error) {
    return error.what();
  }
  return "no error";
}

template <typename Action>
Action parse_event(const std::string& keys) {
  const Scenario scenario = parse_scenario("event = [{at = '1s', " + keys + "}]", "test.toml");
  return std::get<Action>(scenario.events.at(0).action);
}

TEST(ScenarioParser, ReadsLinkAndNatRangesWithOrWithoutQuotes) {
  const LinkParameters link =
      parse_scenario("link = {jitter = ['1ms', '5ms'], loss = [0.25, 0.75]}", "test.toml",
                     {"nat.mapping_timeout=[20s, 1m]"})
          .link;
  EXPECT_EQ(link.jitter, 1ms);
  EXPECT_EQ(link.jitter_spread, 4ms);
  EXPECT_EQ(link.loss, 0.25);
  EXPECT_EQ(link.loss_spread, 0.5);
  EXPECT_EQ(link.mapping_timeout, 20s);
  EXPECT_EQ(link.mapping_timeout_spread, 40s);
  EXPECT_THAT(get_error("link.loss = [0.2, 0.1]"), HasSubstr("link.loss"));
}

TEST(ScenarioParser, KeepsTheRangesOfHostsAndVictims) {
  const Scenario scenario =
      parse_scenario("supernode = {capacity = [200, 400], uplink_kbps = [1e3, 5e3]}", "test.toml");
  EXPECT_THAT(scenario.supernode.capacity, testing::FieldsAre(200, 400));
  EXPECT_THAT(scenario.supernode.uplink_kbps, testing::FieldsAre(1000, 5000));
  EXPECT_THAT(
      parse_event<RestartEvent>("kind = 'restart', fraction = 1, downtime = '1s', repeat = [1, 3]")
          .repeat,
      testing::FieldsAre(1, 3));
  EXPECT_THAT(
      parse_event<DegradeEvent>("kind = 'degrade', fraction = 1, duration = '1s', loss = [0, 0.5]")
          .loss,
      testing::FieldsAre(0, 0.5));
}

TEST(ScenarioParser, DrawsOtherRangesOnceAndRecordsTheValues) {
  const std::string text = R"(
population = {regions = [2, 3], eligible_fraction = [0.02, 0.04]}
event = [{at = '20m', kind = 'rebind', fraction = [0, 1]},
         {at = ['10s', '2m'], kind = 'rebind', fraction = [0, 1]}])";
  const auto get_values = [](const Scenario& scenario) {
    return std::tuple(scenario.population.regions, scenario.population.eligible_fraction,
                      scenario.events.at(0).at,
                      std::get<RebindEvent>(scenario.events[0].action).victims.fraction);
  };
  std::set<std::uint32_t> region_counts;
  std::set<double> fractions;
  for (int seed = 0; seed < 20; ++seed) {
    const Scenario scenario =
        parse_scenario(text, "test.toml", {"seed=" + std::to_string(seed), "duration=5m"});
    const auto [region_count, eligible_fraction, time, fraction] = get_values(scenario);
    region_counts.insert(region_count);
    fractions.insert(fraction);
    EXPECT_NEAR(eligible_fraction, 0.03, 0.01);
    EXPECT_TRUE(time >= 10s && time <= 2min);
    EXPECT_EQ(get_values(parse_scenario(scenario.resolved_toml, "resolved")), get_values(scenario));
  }
  EXPECT_THAT(region_counts, testing::ElementsAre(2, 3));
  EXPECT_EQ(fractions.size(), 20);
}

TEST(ScenarioParser, RefusesMeaninglessAndMalformedRanges) {
  for (const std::string assignment :
       {"seed=[1, 2]", "directory.replicas=[3, 5]", "expect.dropped_calls=[0, 1]",
        "population.regions=[1, 2, 3]", "population.regions=[3, 2]",
        "population.regions=[1, 65]"}) {
    EXPECT_THAT(get_error("", {assignment}), HasSubstr(assignment.substr(0, assignment.find('='))));
  }
}

TEST(ScenarioParser, ResolvedTomlOfEveryShippedScenarioParsesToItself) {
  int file_count = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(scenario_directory)) {
    if (entry.path().extension() != ".toml" || entry.path().parent_path().filename() == "batches") {
      continue;
    }
    const Scenario scenario = load_scenario(entry.path());
    const Scenario copy = parse_scenario(scenario.resolved_toml, "resolved");
    EXPECT_EQ(copy.resolved_toml, scenario.resolved_toml) << entry.path();
    EXPECT_EQ(copy.events.size(), scenario.events.size());
    EXPECT_EQ(copy.population.eligible_fraction, scenario.population.eligible_fraction);
    EXPECT_THAT(scenario.resolved_toml, HasSubstr("uplink_kbps"));
    ++file_count;
  }
  EXPECT_GE(file_count, 7);
}

TEST(ScenarioParser, DefaultsExcludeEventsAndExpectations) {
  const Scenario scenario = parse_scenario("[population]\nonline = 100", "test.toml");
  EXPECT_EQ(scenario.population.online, 100);
  EXPECT_EQ(scenario.population.accounts, 1'500'000);
  EXPECT_EQ(scenario.duration, 27min);
  EXPECT_EQ(scenario.link.rtt_min, 20ms);
  EXPECT_EQ(scenario.link.rtt_max, 200ms);
  EXPECT_EQ(scenario.directory.sign_in_capacity, 0);
  EXPECT_EQ(scenario.policy, Policy{});
  EXPECT_TRUE(scenario.events.empty());
  EXPECT_TRUE(scenario.expectations.empty());
}

TEST(ScenarioParser, ReadsEveryKindOfEvent) {
  const auto restart = parse_event<RestartEvent>(
      "kind = 'restart', fraction = 0.3, supernode_fraction = 0.5, region = 3, window = '1m', "
      "downtime = ['1s', '2s'], repeat = 2, graceful = true, lose_state = true");
  EXPECT_EQ(restart.victims.supernode_fraction, 0.5);
  EXPECT_EQ(restart.victims.region, 3);
  EXPECT_EQ(restart.downtime, (DurationRange{1s, 2s}));
  EXPECT_EQ(restart.repeat.min, 2);
  EXPECT_TRUE(restart.graceful);
  EXPECT_EQ(restart.lose_state_fraction, 1);
  const std::string common = ", fraction = 0.1, duration = '5s'";
  EXPECT_EQ(parse_event<SuspendEvent>("kind = 'suspend'" + common).duration.max, 5s);
  const auto partition = parse_event<PartitionEvent>(
      "kind = 'partition', one_way = true, from = 'directory'" + common);
  EXPECT_TRUE(partition.one_way);
  EXPECT_EQ(partition.from, PartitionScope::directory);
  EXPECT_EQ(parse_event<DegradeEvent>("kind = 'degrade', loss = 0.2, extra_delay = '1s'" + common)
                .loss.min,
            0.2);
  EXPECT_EQ(parse_event<RebindEvent>("kind = 'rebind', fraction = 1").victims.fraction, 1);
  EXPECT_EQ(
      parse_event<ClockJumpEvent>("kind = 'clock_jump', fraction = 1, offset = '-1h'").offset.min,
      -1h);
  EXPECT_EQ(parse_event<CallSurgeEvent>("kind = 'call_surge', multiplier = 9, duration = '1s'")
                .multiplier,
            9);
  const auto fault = parse_event<DirectoryFaultEvent>(
      "kind = 'directory_fault', fault = 'wipe_disk', target = 'minority', duration = '1s'");
  EXPECT_EQ(fault.fault, DirectoryFault::wipe_disk);
  EXPECT_EQ(fault.target, DirectoryTarget::minority);
  Policy expected_policy = naive_policy;
  expected_policy.draining = true;
  EXPECT_EQ(
      parse_event<PolicyChangeEvent>("kind = 'policy_change', preset = 'naive', draining = true")
          .policy,
      expected_policy);
}

TEST(ScenarioParser, BoundsLostAndIsolatedReplicasByTheirNumber) {
  const std::string fault =
      "kind = 'directory_fault', fault = 'kill', target = 'majority', duration = '1s', ";
  EXPECT_EQ(parse_event<DirectoryFaultEvent>(fault + "lost_count = 2").lost_count, 2);
  EXPECT_THROW(parse_event<DirectoryFaultEvent>(fault + "lost_count = 3"), InputError);
  const std::string split = "kind = 'region_split', region = 1, duration = '9s', ";
  EXPECT_THAT(parse_event<RegionSplitEvent>(split + "replica_count = 3"),
              testing::FieldsAre(1, 9s, 3));
  EXPECT_THROW(parse_event<RegionSplitEvent>(split + "replica_count = 4"), InputError);
}

TEST(ScenarioParser, AppliesOverrides) {
  const Scenario scenario = load_scenario(
      scenario_directory / "cascade.toml",
      {"seed=9", "population.online=500", "event.0.window=60s", "policy.preset=naive"});
  for (const Scenario& result : {scenario, parse_scenario(scenario.resolved_toml, "resolved")}) {
    EXPECT_EQ(result.seed, 9);
    EXPECT_EQ(result.population.online, 500);
    EXPECT_EQ(std::get<RestartEvent>(result.events[0].action).window, 60s);
    EXPECT_EQ(result.policy, naive_policy);
  }
}

TEST(ScenarioParser, OverriddenDurationLeavesOutLaterEvents) {
  for (const auto& [assignment, event_count] : {std::pair("duration=2m", 1), {"duration=9s", 0}}) {
    const Scenario scenario =
        load_scenario(scenario_directory / "patch-morning.toml", {assignment});
    EXPECT_EQ(scenario.events.size(), event_count);
    EXPECT_EQ(parse_scenario(scenario.resolved_toml, "resolved").events.size(), event_count);
  }
}

TEST(ScenarioParser, ReadsExpectations) {
  const auto expectations = parse_scenario(R"([expect]
presence_lag_max = "1m"
dropped_calls_max = 0
call_setup_success_min = 0.9)",
                                           "test.toml")
                                .expectations;
  EXPECT_THAT(expectations,
              testing::ElementsAre(
                  testing::FieldsAre("presence_lag_max", "presence_lag_max", 60, false),
                  testing::FieldsAre("dropped_calls_max", "dropped_calls", 0, false),
                  testing::FieldsAre("call_setup_success_min", "call_setup_success", 0.9, true)));
}

TEST(ScenarioParser, AcceptsByteOrderMarkCrlfAccentsAndSpaces) {
  const Scenario scenario =
      parse_scenario("\xEF\xBB\xBFname = \" tempête \"\r\nduration = \" 90 s\"\r\n", "test.toml");
  EXPECT_EQ(scenario.name, "tempête");
  EXPECT_EQ(scenario.duration, 90s);
}

TEST(ScenarioParser, ErrorsNameTheLineAndKey) {
  const auto expect_error = [](const std::string& text, const char* line, const char* key) {
    EXPECT_THAT(get_error(text),
                AllOf(HasSubstr(std::string("test.toml:") + line), HasSubstr(key)));
  };
  expect_error("[population]\n\nonlin = 5", "3", "population.onlin");
  expect_error("[expect]\ncall_failures = 0", "2", "expect.call_failures");
  expect_error("[expect]\nrecovery_time = 120", "2", "expect.recovery_time");
  expect_error("[link]\nrtt = ['2s', '1s']", "2", "link.rtt");
  expect_error("[nat]\ncone = 0.5", "1", "sum to 0.78");
  expect_error("[population]\naccounts = 10\nonline = 11", "3", "population.accounts");
  expect_error("[population]\neligible_fraction = 0.5", "2", "nat.public");
  expect_error("[[event]]\nat = '1s'\nkind = 'reboot'", "3", "event.0.kind");
  expect_error("[[event]]\nat = '1s'\nkind = 'rebind'", "1", "fraction");
  expect_error("[[event]]\nat = '1h'\nkind = 'rebind'\nfraction = 1", "2", "event.0.at");
  expect_error("[[event]]\nat = '1s'\nkind = 'rebind'\nfraction = 1\nloss = 1", "5",
               "event.0.loss");
}

}  // namespace
}  // namespace cedarline::harness
