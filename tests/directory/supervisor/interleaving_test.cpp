// Each test forces one interleaving that a random run reaches only for some seeds.
#include <gtest/gtest.h>

#include "directory/supervisor/membership_changes.hpp"
#include "directory/supervisor/simulated_tier.hpp"

namespace cedarline::directory::simulation {
namespace {

constexpr Duration step_timeout = 10s;

template <std::uint32_t ReplicaCount>
class InterleavingTest : public testing::Test {
 protected:
  void run_until(const Scheduler::Predicate& predicate) {
    EXPECT_TRUE(tier.scheduler.run_until(predicate, step_timeout)) << tier.describe_replicas();
  }

  void run_until_role(std::uint32_t index, recovery::Role role) {
    run_until([&] { return tier.get_member_status(index).role() == role; });
  }

  void expect_recovery() {
    tier.clear_faults();
    EXPECT_TRUE(tier.run_until_serving(step_timeout)) << tier.describe_replicas();
    run_until([&] { return tier.is_fully_redundant(); });
    EXPECT_EQ(tier.violation, std::nullopt);
  }

  std::uint32_t find_leader() {
    std::uint32_t index = 0;
    run_until([&] { return tier.get_member_status(++index % ReplicaCount).is_leader(); });
    return index % ReplicaCount;
  }

  /// Replicas 0 and 1 accept a plan, but only `informed_index` sees that replica 2 has too.
  void start_formation_on_one_replica(std::uint32_t informed_index) {
    const std::uint32_t uninformed_index = 1 - informed_index;
    tier.clear_faults();
    tier.disconnected_pairs = {{informed_index, 2}};
    tier.run_for(500ms);
    // Replica 2 needs the source's log summary before it accepts.
    tier.disconnected_pairs = {};
    run_until([&] { return tier.get_member_status(2).plan_id() != 0; });
    tier.disconnected_pairs = {{uninformed_index, 2}};
    run_until_role(informed_index, recovery::ROLE_FORMING);
    EXPECT_TRUE(tier.get_member_status(uninformed_index).has_offer());
  }

  SimulatedTier tier{ReplicaCount, 1};
};

using ThreeReplicaTest = InterleavingTest<3>;

class FiveReplicaTest : public InterleavingTest<5> {
 protected:
  /// Returns the leader's index. The next replica is missing, and the one after that is joining.
  std::uint32_t start_successor_in_second_slot() {
    expect_recovery();
    const std::uint32_t leader = find_leader();
    const std::uint32_t missing = (leader + 1) % 5;
    const std::uint32_t joining = (leader + 2) % 5;
    tier.restart_replica(missing);
    run_until_role(missing, recovery::ROLE_LEARNER);
    tier.kill_replica(missing);
    tier.restart_replica(joining);
    return leader;
  }
};

TEST_F(ThreeReplicaTest, LogThatSilentlyLostARecordSeedsNoGeneration) {
  const auto restart_all = [&](const auto& damage_disk) {
    for (std::uint32_t index = 0; index < 3; ++index) {
      tier.kill_replica(index);
      StoreFiles& store = tier.machines[index].disk.store.value();
      store.written = store.synced;
    }
    damage_disk();
    expect_recovery();
    tier.run_for(500ms);
  };
  expect_recovery();
  restart_all([] {});
  // Replica 0 is the source if the logs are equally long.
  for (const std::uint32_t index : {0, 2, 0, 1, 0}) {
    restart_all([&] {
      MemberFiles& files = tier.machines[index].disk.member.value();
      files.seed.values.pop_back();
      files.has_lost_record = true;
    });
    for (std::uint32_t other = 0; other < 3; ++other) {
      EXPECT_EQ(tier.machines[other].supervisor->integrity_counters.log_damage_count,
                other == index ? 1 : 0);
    }
  }
}

TEST_F(ThreeReplicaTest, LearnerOutlivesEveryVoter) {
  expect_recovery();
  tier.restart_replica(2);
  run_until([&] { return tier.get_member_status(2).has_leader(); });
  ASSERT_EQ(tier.get_member_status(2).role(), recovery::ROLE_LEARNER);
  tier.restart_replica(0);
  tier.restart_replica(1);
  expect_recovery();
}

TEST_F(ThreeReplicaTest, ParticipantRestartsBeforeTheSourceSeesUnanimity) {
  start_formation_on_one_replica(1);
  tier.restart_replica(2);
  expect_recovery();
}

TEST_F(ThreeReplicaTest, ParticipantRestartsAfterOnlyTheSourceSawUnanimity) {
  start_formation_on_one_replica(0);
  tier.restart_replica(2);
  expect_recovery();
}

TEST_F(ThreeReplicaTest, OnlyCopyOfTheFirstSeedIsCorrupted) {
  start_formation_on_one_replica(0);
  tier.kill_replica(1);
  tier.kill_replica(2);
  run_until_role(0, recovery::ROLE_VOTER);
  tier.kill_replica(0);
  tier.machines[0].disk.member->is_corrupt = true;
  expect_recovery();
}

TEST_F(ThreeReplicaTest, DelayedAdmissionReplacesALearnerBeforeItsEtcdStarts) {
  expect_recovery();
  tier.machines[0].disk_latency_max = 1s;
  tier.restart_replica(0);
  run_until_role(0, recovery::ROLE_LEARNER);
  // The voter admits only on a status with an offer, so it must have an outdated one.
  auto& member_status = tier.machines[0].supervisor->member_status;
  member_status.modify([](auto& status) { status.mutable_offer(); });
  tier.scheduler.start_task(1, [&] {
    const SupervisorState& voter = *tier.machines[1].supervisor;
    tier.scheduler.wait_until([&] { return voter.get_view().statuses[0]->member().has_offer(); },
                              1s);
    member_status.modify([](auto& status) { status.clear_offer(); });
    admit_learner(voter, rpc::AdmitRequest(), [] { return false; });
  });
  tier.run_for(1s);
  expect_recovery();
}

TEST_F(ThreeReplicaTest, AdmissionTakesLongerThanItsFirstTimeout) {
  expect_recovery();
  for (const Machine& machine : tier.machines) {
    // The timeout falls within the last of the six calls, which adds the learner.
    machine.member->request_delay = 490ms;
  }
  tier.restart_replica((find_leader() + 1) % 3);
  EXPECT_TRUE(tier.run_until_serving(30s)) << tier.describe_replicas();
}

TEST_F(ThreeReplicaTest, StatusTimeoutIsNotReportedAsALostLeaderAtFirst) {
  expect_recovery();
  tier.machines[0].member->is_status_blocked = true;
  EXPECT_FALSE(tier.scheduler.run_until([&] { return !tier.is_serving(0); }, 2s));
  run_until([&] { return !tier.is_serving(0); });
}

TEST_F(FiveReplicaTest, LeaderIsIsolatedBetweenPromotionAndRemovalOfThePredecessor) {
  const std::uint32_t leader = start_successor_in_second_slot();
  const auto has_promotion = [&](std::uint32_t index) {
    return std::ranges::count(tier.machines[index % 5].disk.member->entries,
                              RaftEntry::Type::promote, &RaftEntry::type) > 0;
  };
  run_until([&] { return has_promotion(leader + 3) && has_promotion(leader + 4); });
  tier.isolate_replica(leader);
  tier.run_for(5s);
  expect_recovery();
}

TEST_F(FiveReplicaTest, ThreeOfSixVotersRemain) {
  const std::uint32_t leader = start_successor_in_second_slot();
  ASSERT_TRUE(tier.run_until_serving(step_timeout));
  tier.run_for(1s);
  // Stands for a successor that stopped before it had removed its predecessor.
  tier.scheduler.start_task(leader, [&] {
    const auto client = tier.machines[leader].supervisor->voting_member.load()->client;
    for (const std::uint32_t slot : {0, 1}) {
      client->promote_learner(client->add_member({(leader + 1) % 5, slot}, true).back().id);
    }
  });
  tier.run_for(1s);
  tier.kill_replica((leader + 2) % 5);
  expect_recovery();
}

TEST_F(FiveReplicaTest, TwoReplicasWithSlowDisksDoNotEvictEachOther) {
  expect_recovery();
  for (const std::uint32_t index : {0, 1}) {
    tier.machines[index].disk_latency_max = 4s;
    tier.restart_replica(index);
  }
  EXPECT_TRUE(tier.run_until_serving(60s)) << tier.describe_replicas();
  EXPECT_EQ(tier.machines[2].member->get_database().removed_ids.size(), 2);
}

}  // namespace
}  // namespace cedarline::directory::simulation
