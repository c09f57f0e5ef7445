// Formations of four and six replicas, which may lack one participant.
#include <gmock/gmock.h>

#include "directory/recovery/reconfiguration.hpp"
#include "directory/replica/recovery_assessment.hpp"
#include "directory/supervisor/operator_commands.hpp"
#include "directory/supervisor/supervisor_state.hpp"

namespace cedarline::directory::simulation {
namespace {

using recovery::ReplicaSet;

constexpr Duration service_timeout = 10s;
constexpr Duration removal_duration = recovery::absence_timeout + 4s;

template <std::uint32_t ReplicaCount, std::uint32_t MachineCount = ReplicaCount>
class EvenCountTest : public testing::Test {
 protected:
  void TearDown() override { EXPECT_EQ(tier.violation, std::nullopt); }

  void run_only(const Indexes& indexes) {
    for (std::uint32_t index = 0; index < MachineCount; ++index) {
      std::ranges::count(indexes, index) > 0 ? tier.start_replica(index) : tier.kill_replica(index);
    }
  }

  void expect_service(const Indexes& indexes) {
    run_only(indexes);
    EXPECT_TRUE(tier.run_until_serving(service_timeout)) << tier.describe_replicas();
    tier.run_for(2s);
  }

  void expect_wait(const Indexes& indexes, ReplicaSet expected_missing) {
    run_only(indexes);
    EXPECT_FALSE(tier.run_until_serving(2 * service_timeout));
    EXPECT_EQ(recovery::find_blocked_formation(tier.machines[indexes[0]].supervisor->get_view()),
              expected_missing)
        << tier.describe_replicas();
  }

  const recovery::Configuration& get_configuration(std::uint32_t index) const {
    return tier.machines[index].disk.generation->configuration();
  }

  SimulatedTier tier{ReplicaCount, 1, MachineCount};
  OperatorCommands commands{tier};
};

using FourReplicasTest = EvenCountTest<4>;
using SixReplicasTest = EvenCountTest<6>;
using GrowthFromFourTest = EvenCountTest<4, 5>;

TEST_F(FourReplicasTest, AnyThreeFormAfterAnotherHasBeenAbsentForLong) {
  expect_service({0, 1, 2, 3});
  expect_service({1, 2, 3});
  tier.run_for(removal_duration);
  run_only({});
  expect_service({0, 2, 3});
  run_only({});
  expect_wait({0, 1}, 0b1100);
}

TEST_F(FourReplicasTest, FirstFormationWaitsForTheReplicaWithTheImport) {
  const StoreState imported = commands.import_accounts({3});
  expect_wait({0, 1, 2}, 0b1000);
  expect_service({0, 1, 2, 3});
  EXPECT_TRUE(tier.has_prefix(commands.create_backup(0).hash, imported.hash));
}

TEST_F(FourReplicasTest, MissingReplicaCountsAsAFaultyDisk) {
  expect_service({0, 1, 2, 3});
  expect_service({1, 2, 3});
  run_only({});
  tier.machines[1].disk = tier.machines[2].disk = {};
  expect_wait({0, 1, 2}, 0b1000);
  expect_service({0, 1, 2, 3});
}

TEST_F(FourReplicasTest, ThreeWaitWhileOneOfThemCannotVote) {
  expect_service({0, 1, 2, 3});
  run_only({});
  tier.machines[1].is_disk_full = true;
  expect_wait({0, 1, 2}, 0b1000);
}

TEST_F(FourReplicasTest, NoPlanIsAcceptedAgainAfterAnother) {
  expect_service({0, 1, 2, 3});
  run_only({});
  // Replica 0 is the source. The others wait for its log summary, so no plan becomes unanimous.
  tier.log_summary_duration = 1h;
  for (const std::uint32_t index : {1, 2, 3}) {
    tier.machines[index].disk = tier.machines[0].disk;
  }
  run_only({0, 1, 2, 3});
  std::set<std::uint64_t> plan_ids;
  for (int count = 0; count < 4; ++count) {
    count % 2 == 0 ? tier.scheduler.resume_group(3) : tier.scheduler.pause_group(3);
    tier.run_for(3s);
    plan_ids.insert(tier.get_member_status(0).plan_id());
  }
  EXPECT_THAT(plan_ids, testing::AllOf(testing::SizeIs(4), testing::Not(testing::Contains(0))));
}

TEST_F(FourReplicasTest, RecoveredMinorityNeedsAllUntilAMajorityVotes) {
  expect_service({0, 1, 2, 3});
  run_only({});
  expect_wait({0, 1}, 0b1100);
  commands.force_recovery();
  expect_service({0, 1});
  run_only({});
  expect_wait({1, 2, 3}, 0b0001);
  expect_service({0, 1, 2, 3});
  run_only({});
  expect_service({1, 2, 3});
}

TEST_F(FourReplicasTest, LearnerThatAlwaysExitsIsAdmittedAtMostOnceASecond) {
  expect_service({0, 1, 2, 3});
  const auto count_starts = [&](Duration duration) {
    int start_count = 0;
    for (const TimePoint end_time = tier.scheduler.get_time() + duration;
         tier.scheduler.get_time() < end_time; tier.run_for(1ms)) {
      if (const auto& member = tier.machines[3].member; !member->has_exited()) {
        member->kill_process();
        ++start_count;
      }
    }
    return start_count;
  };
  count_starts(5s);
  EXPECT_THAT(count_starts(10s), testing::AllOf(testing::Gt(2), testing::Le(10)));
  expect_service({0, 1, 2, 3});
}

TEST_F(SixReplicasTest, FourServeAndRestartWithoutASite) {
  expect_service({0, 1, 2, 3, 4, 5});
  expect_service({0, 1, 2, 3});
  tier.run_for(removal_duration);
  tier.restart_replica(1);
  expect_service({0, 1, 2, 3});
  // The last four commit only on all four.
  expect_wait({0, 1, 2}, 0b11000);
  // And the site's return replaces any one of them.
  expect_service({0, 1, 2, 4, 5});
  tier.clear_faults();
  EXPECT_TRUE(tier.scheduler.run_until([&] { return tier.is_fully_redundant(); }, service_timeout));
}

TEST_F(SixReplicasTest, ThreeThatWereRecoveredCommitOnAllThreeAndShrinkToThree) {
  expect_service({0, 1, 2, 3, 4, 5});
  run_only({});
  expect_wait({0, 1, 2}, 0b111000);
  commands.force_recovery();
  expect_service({0, 1, 2});
  tier.scheduler.pause_group(2);
  tier.run_for(1s);
  const TimePoint pause_time = tier.scheduler.get_time();
  tier.run_for(2s);
  EXPECT_LT(tier.machines[0].acknowledged_proposal_time, pause_time);
  tier.scheduler.resume_group(2);
  EXPECT_TRUE(commands.resize_tier(3, 3 * service_timeout)) << tier.describe_replicas();
}

TEST_F(SixReplicasTest, CountFallsOnlyAfterEachRemainingDiskNeedsAllParticipants) {
  expect_service({0, 1, 2, 3, 4, 5});
  commands.resize_tier(5, {});
  ASSERT_TRUE(tier.scheduler.run_until(
      [&] {
        return std::ranges::any_of(Indexes{0, 1, 2, 3, 4}, [&](std::uint32_t index) {
          return get_configuration(index).replica_count() == 5;
        });
      },
      service_timeout));
  for (const std::uint32_t index : {0, 1, 2, 3, 4}) {
    EXPECT_TRUE(get_configuration(index).replica_count() == 5 ||
                get_configuration(index).needs_all_participants());
  }
}

TEST_F(GrowthFromFourTest, NoParticipantMayBeMissingOnceTheAddedReplicaIsOne) {
  expect_service({0, 1, 2, 3});
  commands.resize_tier(5, {});
  tier.start_replica(4);
  ASSERT_TRUE(tier.scheduler.run_until(
      [&] { return get_configuration(0).participants() == 0b11111; }, service_timeout));
  run_only({});
  expect_wait({0, 1, 2, 4}, 0b1000);
}

}  // namespace
}  // namespace cedarline::directory::simulation
