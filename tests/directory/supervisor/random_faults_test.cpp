#include <fmt/format.h>
#include <gtest/gtest.h>

#include "directory/supervisor/fault_injector.hpp"
#include "directory/supervisor/seed_range.hpp"

namespace cedarline::directory::simulation {
namespace {

#ifdef __SANITIZE_ADDRESS__
/// Sanitized context switches are much slower.
constexpr std::uint64_t default_seed_count = 10;
#else
constexpr std::uint64_t default_seed_count = 200;
#endif
constexpr int round_count = 3;
constexpr int faults_per_round_max = 12;
/// Covers a checkpoint request to a dead source (10 s) and a lost start-up proposal (5.6 s). It is
/// far below member_stall_timeout, on which no simulated recovery may depend.
constexpr Duration recovery_timeout = 20s;

/// Returns the property that was violated, if any.
std::optional<std::string> run_faults(SimulatedTier& tier, bool has_absences,
                                      std::vector<Duration>& recovery_times) {
  tier.network_latency_max = tier.random.draw_bernoulli(0.5) ? 2ms : 40ms;
  FaultInjector injector(tier, has_absences);
  tier.clear_faults();
  for (int round = 0; round < round_count; ++round) {
    injector.inject_faults(1 + static_cast<int>(tier.random.draw_below(faults_per_round_max)));
    tier.clear_faults();
    const TimePoint start_time = tier.scheduler.get_time();
    const bool is_serving = tier.run_until_serving(recovery_timeout);
    recovery_times.push_back(tier.scheduler.get_time() - start_time);
    if (tier.violation || !is_serving) {
      return tier.violation.value_or("not serving within recovery_timeout");
    }
    if (!tier.scheduler.run_until([&] { return tier.is_fully_redundant(); }, recovery_timeout)) {
      return "not one member for each replica within recovery_timeout";
    }
  }
  return tier.violation;
}

void run_seeds(std::uint32_t replica_count, bool has_absences) {
  std::vector<Duration> recovery_times;
  for (const std::uint64_t seed :
       list_seeds(default_seed_count / (has_absences ? 4 : 1) / (replica_count % 2 == 0 ? 2 : 1))) {
    SimulatedTier tier(replica_count, seed);
    if (const auto violation = run_faults(tier, has_absences, recovery_times)) {
      ADD_FAILURE() << "seed " << seed << ": " << *violation << tier.describe_replicas();
    }
  }
  std::ranges::sort(recovery_times);
  fmt::print("{} recoveries: median {:.2f} s, maximum {:.2f} s\n", recovery_times.size(),
             to_seconds(recovery_times.at(recovery_times.size() / 2)),
             to_seconds(recovery_times.back()));
}

class RandomFaultsTest : public testing::TestWithParam<std::uint32_t> {};

TEST_P(RandomFaultsTest, LosesNoEntryAndServesAfterTheFaultsEnd) { run_seeds(GetParam(), false); }

TEST_P(RandomFaultsTest, LosesNoEntryWhileAbsentReplicasAreRemoved) { run_seeds(GetParam(), true); }

TEST_P(RandomFaultsTest, IsDeterministic) {
  const auto record_history = [] {
    SimulatedTier tier(GetParam(), 0);
    std::vector<Duration> recovery_times;
    run_faults(tier, false, recovery_times);
    return std::pair(tier.applied_hashes, recovery_times);
  };
  EXPECT_EQ(record_history(), record_history());
}

INSTANTIATE_TEST_SUITE_P(Replicas, RandomFaultsTest, testing::Values(3, 4, 5, 6),
                         testing::PrintToStringParamName());

class LostHostTest : public testing::TestWithParam<std::uint32_t> {};

// Stops that are further apart than absence_timeout are preceded by removals.
TEST_P(LostHostTest, OthersServeWithinTenSecondsOfTheirStartAndLoseNoEntry) {
  Duration longest_time{};
  for (const std::uint64_t seed : list_seeds(default_seed_count / 10)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    SimulatedTier tier(GetParam(), seed);
    tier.network_latency_max = tier.random.draw_bernoulli(0.5) ? 2ms : 40ms;
    FaultInjector injector(tier, false);
    for (const Duration interval_max : {0s, 4s, 16s}) {
      tier.clear_faults();
      ASSERT_TRUE(
          tier.scheduler.run_until([&] { return tier.is_fully_redundant(); }, recovery_timeout))
          << tier.describe_replicas();
      tier.run_for(tier.random.draw_duration(1s, 3s));
      injector.reboot_all_but_one(interval_max);
      const TimePoint start_time = tier.scheduler.get_time();
      EXPECT_TRUE(tier.run_until_serving(10s)) << tier.describe_replicas();
      longest_time = std::max(longest_time, tier.scheduler.get_time() - start_time);
    }
    EXPECT_EQ(tier.violation, std::nullopt);
  }
  fmt::print("all served within {:.2f} s\n", to_seconds(longest_time));
}

INSTANTIATE_TEST_SUITE_P(Replicas, LostHostTest, testing::Values(4, 6),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace cedarline::directory::simulation
