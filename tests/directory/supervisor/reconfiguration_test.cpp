// Replicas that stay absent, return, and are added or removed.
#include "directory/recovery/reconfiguration.hpp"

#include <gtest/gtest.h>

#include "directory/supervisor/membership_changes.hpp"
#include "directory/supervisor/simulated_tier.hpp"

namespace cedarline::directory::simulation {
namespace {

using Indexes = std::vector<std::uint32_t>;

constexpr Duration service_timeout = 15s;
constexpr Duration removal_duration = recovery::absence_timeout + 4s;

template <std::uint32_t ReplicaCount, std::uint32_t MachineCount = ReplicaCount>
class ReconfigurationTest : public testing::Test {
 protected:
  void SetUp() override {
    start_replicas(recovery::list_indexes(recovery::make_replica_range(ReplicaCount)));
    expect_service();
  }

  void TearDown() override { EXPECT_EQ(tier.violation, std::nullopt); }

  void start_replicas(const Indexes& indexes) {
    std::ranges::for_each(indexes, [&](auto index) { tier.start_replica(index); });
  }

  void kill_replicas(const Indexes& indexes) {
    std::ranges::for_each(indexes, [&](auto index) { tier.kill_replica(index); });
  }

  void restart_replicas(const Indexes& indexes) {
    kill_replicas(indexes);
    start_replicas(indexes);
  }

  void kill_until_removed(const Indexes& indexes) {
    kill_replicas(indexes);
    tier.run_for(removal_duration);
  }

  void expect_service() {
    EXPECT_TRUE(tier.run_until_serving(service_timeout)) << tier.describe_replicas();
  }

  void expect_wait(std::uint32_t index, const std::string& missing) {
    tier.run_for(2 * service_timeout);
    EXPECT_EQ(tier.get_member_status(index).activity(), "no quorum: waiting for " + missing);
  }

  void set_target(std::uint32_t replica_count) {
    for (Machine& machine : tier.machines) {
      if (machine.supervisor != nullptr) {
        if (replica_count > machine.address_count) {
          machine.supervisor->store_used_address_count(machine.address_count);
        }
        machine.supervisor->target_replica_count = replica_count;
      }
      machine.address_count = std::max(machine.address_count, replica_count);
    }
  }

  void resize_tier(std::uint32_t replica_count) {
    set_target(replica_count);
    const auto is_resized = [&] {
      const auto configuration = tier.get_member_status(0).generation().configuration();
      return configuration.replica_count() == replica_count &&
             configuration.participants() == recovery::make_replica_range(replica_count);
    };
    EXPECT_TRUE(tier.scheduler.run_until(is_resized, service_timeout)) << tier.describe_replicas();
    for (std::uint32_t index = 0; index < replica_count; ++index) {
      tier.machines[index].address_count = replica_count;
    }
  }

  std::uint32_t find_leader() const {
    std::uint32_t leader = 0;
    while (leader + 1 < ReplicaCount && !tier.get_member_status(leader).is_leader()) {
      ++leader;
    }
    return leader;
  }

  Disk& get_disk(std::uint32_t index) { return tier.machines[index].disk; }

  SimulatedTier tier{ReplicaCount, 1, MachineCount};
};

using AbsenceOfThreeTest = ReconfigurationTest<3>;
using AbsenceOfFiveTest = ReconfigurationTest<5>;
using ResizeTest = ReconfigurationTest<3, 5>;
using ResizeOfOneTest = ReconfigurationTest<1, 3>;

TEST_F(AbsenceOfThreeTest, FollowerWithACutLinkVotesWhenTheLeaderDies) {
  const std::uint32_t leader = find_leader();
  tier.disconnect_pair(leader, (leader + 1) % 3);
  tier.run_for(70s);
  tier.kill_replica(leader);
  expect_service();
  EXPECT_EQ(tier.get_member_status((leader + 1) % 3).generation().number(), 1);
}

TEST_F(AbsenceOfThreeTest, RemainingReplicasRestartRepeatedly) {
  kill_until_removed({2});
  for (const Indexes& indexes : {Indexes{0}, Indexes{1}, Indexes{0, 1}, Indexes{2}}) {
    restart_replicas(indexes);
    expect_service();
  }
}

TEST_F(AbsenceOfThreeTest, RemainingReplicaIsRolledBackToBeforeTheRemovalOrWiped) {
  const Disk copy = get_disk(0);
  kill_until_removed({2});
  for (const Disk& disk : {copy, Disk()}) {
    tier.kill_replica(0);
    get_disk(0) = disk;
    restart_replicas({0, 1});
    expect_service();
  }
}

TEST_F(AbsenceOfThreeTest, RollbackToBeforeAReturnWaitsForTheReturnedReplica) {
  kill_until_removed({2});
  const Disk copy = get_disk(0);
  // Its etcd is not slow, so only the rule for promotions makes it store the configuration in time.
  tier.machines[1].disk_latency_max = 4s;
  tier.start_replica(2);
  ASSERT_TRUE(tier.scheduler.run_until([&] { return tier.is_serving(2); }, service_timeout));
  tier.kill_replica(1);
  expect_service();
  kill_replicas({0, 2});
  get_disk(0) = copy;
  start_replicas({0, 1});
  expect_wait(0, "replica 2");
  tier.clear_faults();
  expect_service();
}

TEST_F(AbsenceOfThreeTest, ReplicasThatStopTogetherWaitForEachOther) {
  kill_replicas({0, 1, 2});
  start_replicas({0, 1});
  expect_wait(0, "replica 2");
}

TEST_F(AbsenceOfThreeTest, PartitionedReplicaReturnsAsALearner) {
  tier.isolate_replica(2);
  tier.run_for(removal_duration);
  EXPECT_EQ(get_disk(0).generation->configuration().participants(), 0b011);
  tier.clear_faults();
  expect_service();
}

TEST_F(AbsenceOfFiveTest, OneIsGoneAndTwoRestart) {
  kill_until_removed({4});
  restart_replicas({0, 1});
  expect_service();
}

TEST_F(AbsenceOfFiveTest, LastThreeCommitOnlyOnAllThree) {
  kill_until_removed({3, 4});
  // First in the generation that removed the two, then in one that was formed without them.
  for (const std::uint32_t index : {2, 1}) {
    tier.kill_replica(index);
    EXPECT_FALSE(tier.run_until_serving(2 * removal_duration));
    tier.start_replica(index);
    expect_service();
  }
  tier.clear_faults();
  EXPECT_TRUE(tier.scheduler.run_until([&] { return tier.is_fully_redundant(); }, service_timeout));
}

TEST_F(ResizeTest, EverySizeIsReachedWithinOneGeneration) {
  tier.clear_faults();
  for (const std::uint32_t replica_count : {5, 3, 5, 3}) {
    resize_tier(replica_count);
  }
  kill_replicas({3, 4});
  expect_service();
  EXPECT_EQ(tier.get_member_status(0).generation().number(), 1);
  restart_replicas({0, 1, 2});
  expect_service();
}

TEST_F(ResizeTest, ChangeThatIsInterruptedAtAnyStepCanBeRepeated) {
  tier.clear_faults();
  for (Duration delay{}; delay < 3s && !HasFailure(); delay += 100ms) {
    for (const std::uint32_t replica_count : {5, 3}) {
      const std::uint32_t faulty_index = tier.random.draw_below(3);
      const Disk copy = get_disk(faulty_index);
      set_target(replica_count);
      tier.run_for(delay);
      kill_replicas(recovery::list_indexes(tier.random.draw_below(32) | 1U << faulty_index));
      get_disk(faulty_index) = copy;
      tier.clear_faults();
      EXPECT_TRUE(
          tier.scheduler.run_until([&] { return tier.is_serving(faulty_index); }, service_timeout))
          << tier.describe_replicas();
      resize_tier(replica_count);
    }
  }
}

TEST_F(ResizeTest, DeadReplicasAreRemoved) {
  tier.clear_faults();
  resize_tier(5);
  kill_replicas({3, 4});
  resize_tier(3);
  tier.kill_replica(0);
  expect_service();
}

TEST_F(ResizeTest, TwoOfFiveThatAreRolledBackToBeingTwoOfThreeDoNotForm) {
  kill_until_removed({2});
  const std::array copies{get_disk(0), get_disk(1)};
  tier.clear_faults();
  resize_tier(5);
  expect_service();
  kill_replicas({0, 1, 2, 3, 4});
  get_disk(0) = copies[0];
  get_disk(1) = copies[1];
  start_replicas({0, 1});
  expect_wait(0, "replica 2 and replica 3 and replica 4");
  tier.clear_faults();
  expect_service();
}

TEST_F(ResizeTest, CountRisesWhileAnOriginalReplicaIsAbsent) {
  set_target(5);
  tier.kill_replica(2);
  start_replicas({3, 4});
  expect_service();
  tier.run_for(2s);
  EXPECT_EQ(get_disk(3).generation->configuration().replica_count(), 5);
  kill_until_removed({1});
  expect_service();
  tier.kill_replica(0);
  EXPECT_FALSE(tier.run_until_serving(2 * removal_duration));
  tier.clear_faults();
  expect_service();
}

TEST_F(ResizeTest, TwoRolledBackDisksDoNotFormWithTheReplicaThatMissedTheAddition) {
  const std::array copies{get_disk(0), get_disk(1)};
  set_target(5);
  tier.kill_replica(2);
  start_replicas({3, 4});
  tier.run_for(removal_duration);
  kill_replicas({0, 1, 3, 4});
  get_disk(0) = copies[0];
  get_disk(1) = copies[1];
  start_replicas({0, 1, 2});
  expect_wait(0, "replica 3 and replica 4");
  tier.clear_faults();
  expect_service();
}

TEST_F(ResizeTest, ReplicasRestartWithoutAnAbsentOneUntilTheAddedOnesStart) {
  set_target(5);
  kill_until_removed({2});
  restart_replicas({1});
  expect_service();
}

TEST_F(ResizeTest, RemainingReplicasRestartAfterAnInterruptedRemoval) {
  tier.clear_faults();
  resize_tier(5);
  set_target(3);
  kill_until_removed({3, 4});
  restart_replicas({0, 1, 2});
  expect_service();
}

TEST_F(ResizeTest, ReplicasRestartWithAMachineThatIsRolledBackToBeforeARemoval) {
  tier.clear_faults();
  resize_tier(5);
  const Disk copy = get_disk(2);
  resize_tier(3);
  kill_replicas({3, 4});
  // The machine returns beside a running quorum, and then while the others are stopped.
  for (const Indexes& stopped : {Indexes{2}, Indexes{0, 1, 2}}) {
    kill_replicas(stopped);
    get_disk(2) = copy;
    tier.machines[2].address_count = 5;
    tier.machines[2].used_address_count = 0;
    start_replicas(stopped);
    expect_service();
    tier.run_for(removal_duration);
    restart_replicas({0, 1, 2});
    expect_service();
  }
}

TEST_F(ResizeTest, ReplicaThatSawAnAdditionBeginDoesNotFormWithTwoMachinesFromBeforeIt) {
  const std::array copies{get_disk(0), get_disk(1)};
  set_target(5);
  start_replicas({3});
  tier.run_for(removal_duration);
  kill_until_removed({3});
  kill_replicas({0, 1, 2});
  for (const std::uint32_t index : {0, 1}) {
    get_disk(index) = copies[index];
    tier.machines[index].address_count = 3;
  }
  start_replicas({0, 1, 2});
  expect_wait(2, "replica 3 and replica 4");
}

TEST_F(ResizeOfOneTest, ReplicaRestartsBeforeTheAddedOnesStart) {
  set_target(3);
  restart_replicas({0});
  expect_service();
}

TEST_F(ResizeOfOneTest, AddedReplicasAreNeverAdmitted) {
  set_target(3);
  start_replicas({1, 2});
  tier.run_for(removal_duration);
  EXPECT_EQ(tier.machines[0].member->get_database().members.size(), 1);
  EXPECT_EQ(get_disk(0).generation->configuration().participants(), 0b001);
  EXPECT_TRUE(tier.get_member_status(1).activity().starts_with("not a member"));
}

TEST_F(AbsenceOfThreeTest, CountNeverFallsToOne) {
  set_target(1);
  tier.run_for(removal_duration);
  EXPECT_EQ(get_disk(0).generation->configuration().replica_count(), 3);
  tier.kill_replica(0);
  expect_service();
}

TEST_F(AbsenceOfFiveTest, LastThreeRestartInTheMiddleOfARemoval) {
  kill_until_removed({3, 4});
  set_target(3);
  const auto has_stored_count = [&](std::uint32_t index) {
    return tier.get_member_status(index).generation().configuration().replica_count() == 3;
  };
  ASSERT_TRUE(tier.scheduler.run_until(
      [&] { return std::ranges::all_of(Indexes{0, 1, 2}, has_stored_count); }, service_timeout));
  restart_replicas({0, 1, 2});
  expect_service();
}

TEST_F(AbsenceOfThreeTest, RestartedReplicaVotesWhileAVoterCannotStoreConfigurations) {
  const std::uint32_t hung_index = (find_leader() + 1) % 3;
  const std::uint32_t restarted_index = (hung_index + 1) % 3;
  tier.machines[hung_index].disk_latency_max = 1h;
  tier.restart_replica(restarted_index);
  tier.run_for(4 * service_timeout);
  EXPECT_TRUE(tier.is_serving(restarted_index)) << tier.describe_replicas();
  tier.kill_replica(hung_index);
  expect_service();
}

TEST_F(AbsenceOfFiveTest, LastThreeRestartWithACutLinkBesideAReturningReplica) {
  kill_until_removed({0, 1});
  // Replica 0 relays, and never gets a store with which it could join.
  get_disk(0).store.reset();
  tier.machines[0].download_duration = 1h;
  for (const auto& [index, other_index] : {std::pair(2, 3), std::pair(2, 4), std::pair(3, 4)}) {
    tier.disconnected_pairs = {{index, other_index}};
    restart_replicas({0, 2, 3, 4});
    const TimePoint start_time = tier.scheduler.get_time();
    tier.run_for(2 * service_timeout);
    EXPECT_GT(tier.machines[9 - index - other_index].acknowledged_proposal_time, start_time)
        << tier.describe_replicas();
  }
}

TEST_F(AbsenceOfThreeTest, OtherProcessWithTheIndexOfAVoterIsNotAdmitted) {
  const std::uint64_t member_id = tier.get_member_status(2).member_id();
  // An earlier version sends no nonce.
  for (const std::uint64_t offer_nonce : {0, 7}) {
    tier.scheduler.start_task(2, [this, offer_nonce] {
      rpc::AdmitRequest request;
      request.set_replica_index(2);
      request.set_offer_nonce(offer_nonce);
      EXPECT_THROW(query_replica(tier, 2, 0,
                                 [=](auto& state, const auto& is_cancelled) {
                                   return admit_learner(state, request, is_cancelled);
                                 }),
                   rpc::RpcError);
    });
    tier.run_for(5s);
  }
  EXPECT_EQ(tier.get_member_status(2).member_id(), member_id);
}

TEST_F(AbsenceOfFiveTest, LeaderWhoseSupervisorIsBlockedDoesNotKeepAReplicaFromJoining) {
  while (find_leader() != 4) {
    tier.machines[find_leader()].member->resign_leadership();
    tier.run_for(2s);
  }
  // It blocks on its disk when it stores the claim to remove the restarted replica's member.
  tier.machines[4].disk_latency_max = 1h;
  restart_replicas({0});
  ASSERT_TRUE(tier.scheduler.run_until([&] { return tier.is_serving(0); }, service_timeout));
  tier.machines[4].member->kill_process();
  tier.run_for(service_timeout);
  EXPECT_FALSE(tier.machines[4].supervisor->get_own_status().member().is_leader());
  restart_replicas({1});
  EXPECT_TRUE(tier.scheduler.run_until([&] { return tier.is_serving(1); }, service_timeout));
}

TEST_F(AbsenceOfFiveTest, LastThreeRestartWithAnyOneLinkCut) {
  kill_until_removed({3, 4});
  for (const std::uint32_t index : {0, 1, 2}) {
    kill_replicas({0, 1, 2});
    tier.disconnect_pair(index, (index + 1) % 3);
    start_replicas({0, 1, 2});
    const std::uint32_t connected_index = (index + 2) % 3;
    ASSERT_TRUE(
        tier.scheduler.run_until([&] { return tier.is_serving(connected_index); }, service_timeout))
        << tier.describe_replicas();
    tier.clear_faults();
    expect_service();
    kill_until_removed({3, 4});
  }
}

TEST_F(AbsenceOfFiveTest, VoterWhoseSupervisorIsBlockedIsRemoved) {
  tier.machines[4].disk_latency_max = 1h;
  restart_replicas({0});
  tier.run_for(30s + removal_duration);
  restart_replicas({0, 1, 2, 3});
  EXPECT_TRUE(tier.scheduler.run_until([&] { return tier.is_serving(0); }, service_timeout))
      << tier.describe_replicas();
}

}  // namespace
}  // namespace cedarline::directory::simulation
