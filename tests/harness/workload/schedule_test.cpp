#include "harness/workload/schedule.hpp"

#include <gmock/gmock.h>

#include "harness/workload/directory_faults.hpp"
#include "harness/workload/sessions.hpp"
#include "harness/workload/test_workload.hpp"

namespace cedarline::harness {
namespace {

using testing::ElementsAre;

TEST(ScheduleTest, RestartHitsTheExactFractionWithinItsWindow) {
  const Workload workload = make_test_workload(R"([[event]]
    at = "10s"
    kind = "restart"
    fraction = 0.3
    window = "20s"
    downtime = ["5s", "8s"]
    repeat = 2)");
  int victim_count = 0;
  for (DeviceIndex host = 0; host < 2000; ++host) {
    const std::vector<Action> actions = build_schedule(workload, host);
    ASSERT_LE(actions[0].time, workload.measurement_start - workload.options.warm_up / 2);
    if (actions.size() == 1) {
      continue;
    }
    ++victim_count;
    ASSERT_EQ(actions.size(), 5);
    EXPECT_NEAR(to_seconds(actions[1].time - workload.measurement_start), 20, 10);
    EXPECT_NEAR(to_seconds(actions[2].time - actions[1].time), 6.5, 1.5);
    EXPECT_LE(actions[3].time - actions[2].time, 30s);
    EXPECT_EQ(actions[4].kind, ActionKind::start);
  }
  EXPECT_EQ(victim_count, 600);
}

TEST(ScheduleTest, ShapedStartRateRisesThenFallsAndEndsBeforeTheMeasurement) {
  const Workload workload(make_test_workload().scenario,
                          {.warm_up = 175s, .shapes_start_rate = true}, {}, TimePoint{});
  std::array<int, 10> start_counts{};
  for (DeviceIndex host = 0; host < 2000; ++host) {
    const Duration time = build_schedule(workload, host)[0].time.time_since_epoch();
    ASSERT_LT(time, 150s);
    ++start_counts.at(time / 15s);
  }
  EXPECT_GT(start_counts[2], 2 * start_counts.front());
  EXPECT_GT(2 * start_counts[2], 3 * start_counts.back());
  EXPECT_GT(start_counts.back(), 80);
}

TEST(ScheduleTest, StartRateOfALargePopulationRisesGraduallyToAConstant) {
  const Workload workload =
      make_test_workload("", {"population.online=8000000", "population.accounts=40000000"});
  ASSERT_EQ(workload.options.warm_up, 213s);
  std::array<int, 12> start_counts{};
  for (DeviceIndex host = 0; host < 20'000; ++host) {
    ++start_counts.at((build_schedule(workload, host)[0].time - TimePoint(1h)) / 14s);
  }
  EXPECT_GT(start_counts[2], 4 * start_counts[0]);
  EXPECT_LT(start_counts[2], 8 * start_counts[0]);
  EXPECT_NEAR(start_counts[4], start_counts.back(), 250);
}

TEST(ScheduleTest, EventsDrawTheirVictimsIndependentlyAndByRegion) {
  const std::string event = "[[event]]\nat = \"1s\"\nkind = \"rebind\"\n";
  const Workload workload =
      make_test_workload(event + "fraction = 0.5\n" + event + "fraction = 0.5\n" + event +
                         "fraction = 1.0\nregion = 2\n");
  int double_victim_count = 0;
  for (DeviceIndex host = 0; host < 2000; ++host) {
    double_victim_count +=
        is_victim(workload, 0, host, false) && is_victim(workload, 1, host, false) ? 1 : 0;
    EXPECT_EQ(is_victim(workload, 2, host, false),
              workload.population.get_profile(host).region == 2);
  }
  EXPECT_NEAR(double_victim_count, 500, 50);
}

TEST(ScheduleTest, ChurnKeepsTheOnlineCountAndTheMeanSession) {
  const Workload workload = make_test_workload("", {"population.mean_session=20m"});
  int online_count = 0;
  std::size_t departure_count = 0;
  for (DeviceIndex host = 0; host < workload.population.get_host_count(); ++host) {
    online_count += is_in_session(workload, host, workload.measurement_end) ? 1 : 0;
    departure_count +=
        std::ranges::count(build_schedule(workload, host), ActionKind::stop, &Action::kind);
  }
  EXPECT_NEAR(online_count, 2000, 100);
  EXPECT_NEAR(static_cast<double>(departure_count), 1000, 120);
}

TEST(ScheduleTest, FlakyPeersCrashAndHaveThatHistory) {
  const Workload workload = make_test_workload("", {"population.flaky_eligible_fraction=0.5"});
  for (DeviceIndex host = 0; host < 2000; ++host) {
    const HostProfile profile = workload.population.get_profile(host);
    EXPECT_EQ(build_schedule(workload, host).size() > 1, profile.is_flaky);
    if (profile.is_eligible) {
      const auto history = draw_uptime_history(workload, host);
      EXPECT_EQ(supernode::compute_reliability(history.runs, {}) < 0.5, profile.is_flaky);
    }
  }
}

TEST(ScheduleTest, OldSessionsLastAsLongAsTheModelOfChurnSays) {
  const Workload workload = make_test_workload(
      "", {"population.online=20000", "population.accounts=100000", "population.mean_session=1h",
           "population.flaky_eligible_fraction=0"});
  double old_count = 0;
  double surviving_count = 0;
  for (DeviceIndex host = 0; host < 20'000; ++host) {
    if (draw_session_age(workload, host) > 6h) {
      ++old_count;
      SeededRandom random = make_churn_random(workload, host);
      surviving_count += draw_session_remainder(random, 1h) > 1h ? 1 : 0;
    }
  }
  // The share that is older than t is (1 + t / 1.5 h)^-1.5.
  EXPECT_NEAR(old_count / 20'000, std::pow(1.5 / 7.5, 1.5), 0.01);
  EXPECT_NEAR(surviving_count / old_count, std::pow(7.5 / 8.5, 1.5), 0.03);
}

TEST(ScheduleTest, OverlappingImpairmentsCombine) {
  const Workload workload = make_test_workload(R"([[event]]
    at = "10s"
    kind = "partition"
    fraction = 1.0
    duration = "20s"
    from = "directory"
    [[event]]
    at = "15s"
    kind = "partition"
    fraction = 1.0
    duration = "5s"
    one_way = true
    [[event]]
    at = "15s"
    kind = "degrade"
    fraction = 1.0
    duration = "30s"
    loss = 0.25
    extra_delay = "40ms")");
  using enum Impairment::Partition;
  const Impairment overlap = get_impairment(workload, 0, workload.measurement_start + 15s);
  EXPECT_EQ(overlap.outbound_partition, from_all);
  EXPECT_EQ(overlap.inbound_partition, from_directory);
  EXPECT_EQ(overlap.extra_delay, 40ms);
  const Impairment later = get_impairment(workload, 0, workload.measurement_start + 30s);
  EXPECT_EQ(later.outbound_partition, none);
  EXPECT_EQ(later.extra_loss, 0.25);
}

TEST(ScheduleTest, WarmUpRunsUnderTheDefaultPolicy) {
  const Workload workload = make_test_workload("", {"policy.preset=naive"});
  EXPECT_EQ(workload.default_config.policy, Policy{});
  const Action change = build_schedule(workload, 0).back();
  ASSERT_EQ(change.kind, ActionKind::change_policy);
  EXPECT_LT(change.time, workload.measurement_start);
  EXPECT_EQ(std::get<PolicyChangeEvent>(workload.scenario.events[change.event_index].action).policy,
            naive_policy);
}

TEST(DirectoryFaultsTest, TargetsFollowTheRoles) {
  using enum ReplicaRole;
  const auto select_targets = [](DirectoryTarget target, const std::vector<ReplicaRole>& roles) {
    return select_fault_targets({.events = {{.action = DirectoryFaultEvent{.target = target}}}}, 0,
                                roles);
  };
  EXPECT_THAT(select_targets(DirectoryTarget::leader, {down, leader, follower}), ElementsAre(1));
  EXPECT_THAT(select_targets(DirectoryTarget::follower, {down, leader, follower}), ElementsAre(2));
  EXPECT_THAT(select_targets(DirectoryTarget::leader, {down, down, follower}), ElementsAre(2));
  EXPECT_EQ(select_targets(DirectoryTarget::minority, std::vector(5, follower)).size(), 2);
  EXPECT_EQ(select_targets(DirectoryTarget::all, std::vector(5, follower)).size(), 5);
  EXPECT_EQ(select_targets(DirectoryTarget::majority, std::vector(5, follower)).size(), 3);
  EXPECT_EQ(select_targets(DirectoryTarget::majority, std::vector(6, follower)).size(), 4);
  EXPECT_EQ(select_targets(DirectoryTarget::minority, std::vector(4, follower)).size(), 1);
}

TEST(DirectoryFaultsTest, SplitStopsEachSideWithoutAMajority) {
  const auto list_minority = [](std::uint32_t replica_count, std::uint32_t island_size) {
    return list_split_minority({.directory = {.replicas = replica_count}},
                               {.replica_count = island_size});
  };
  EXPECT_THAT(list_minority(5, 0), ElementsAre());
  EXPECT_THAT(list_minority(5, 2), ElementsAre(0, 1));
  EXPECT_THAT(list_minority(5, 3), ElementsAre(3, 4));
  EXPECT_THAT(list_minority(4, 2), ElementsAre(0, 1, 2, 3));
}

TEST(ScheduleTest, SplitIsolatesItsRegionAndDividesTheReplicas) {
  const Workload workload = make_test_workload(
      "[[event]]\nat = '10s'\nkind = 'region_split'\nregion = 1\nduration = '9s'\nreplica_count = "
      "1",
      {"directory.replicas=3"});
  for (DeviceIndex host = 0; host < 20; ++host) {
    const bool is_isolated = workload.population.get_profile(host).region == 1;
    const Impairment impairment = get_impairment(workload, host, workload.measurement_start + 15s);
    EXPECT_EQ(impairment.is_isolated, is_isolated);
    EXPECT_EQ(impairment.unreachable_replica_mask, is_isolated ? 0b110 : 0b001);
    EXPECT_EQ(get_impairment(workload, host, workload.measurement_start + 19s), Impairment{});
  }
}

}  // namespace
}  // namespace cedarline::harness
