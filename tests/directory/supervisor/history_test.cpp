// Disks and machines from another network, time or history, and the operator's commands.
#include <gmock/gmock.h>

#include "directory/recovery/configuration.hpp"
#include "directory/recovery/reconfiguration.hpp"
#include "directory/replica/recovery_assessment.hpp"
#include "directory/supervisor/operator_commands.hpp"
#include "directory/supervisor/supervisor_state.hpp"
#include "migration/directory/generation_file.hpp"

namespace cedarline::directory::simulation {
namespace {

using testing::HasSubstr;

constexpr Duration service_timeout = 20s;
constexpr Duration removal_duration = recovery::absence_timeout + 4s;

/// Makes it the disk of an earlier version.
void remove_network_id(Disk& disk, std::uint64_t generation_number) {
  disk.generation->clear_network_id();
  disk.generation->clear_history_number();
  disk.generation->set_number(generation_number);
  migration::convert_generation(*disk.generation);
  disk.store->written.position.clear_network_id();
  disk.store->synced.position.clear_network_id();
}

template <std::uint32_t ReplicaCount, std::uint32_t MachineCount = ReplicaCount>
class HistoryTest : public testing::Test {
 protected:
  void TearDown() override { EXPECT_EQ(tier.violation, std::nullopt); }

  void start_replicas(const Indexes& indexes) {
    std::ranges::for_each(indexes, [&](auto index) { tier.start_replica(index); });
  }

  void kill_replicas(const Indexes& indexes) {
    std::ranges::for_each(indexes, [&](auto index) { tier.kill_replica(index); });
  }

  /// Starts the replicas, and returns the state of the first once each has acknowledged entries.
  StoreState run_service(const Indexes& indexes) {
    start_replicas(indexes);
    const TimePoint start_time = tier.scheduler.get_time();
    const auto has_acknowledged = [&](std::uint32_t index) {
      return tier.machines[index].acknowledged_proposal_time > start_time;
    };
    EXPECT_TRUE(tier.scheduler.run_until(
        [&] { return std::ranges::all_of(indexes, has_acknowledged); }, service_timeout))
        << tier.describe_replicas();
    tier.run_for(3s);
    return get_disk(indexes[0]).store.value_or(StoreFiles()).written;
  }

  void expect_service_with(const Indexes& indexes, const StoreState& expected_prefix) {
    EXPECT_TRUE(tier.has_prefix(run_service(indexes).hash, expected_prefix.hash));
  }

  /// Checks that none of the replicas acknowledges an entry, and the state of the first.
  void expect_wait(const Indexes& indexes, const std::string& expected_activity) {
    const TimePoint start_time = tier.scheduler.get_time();
    start_replicas(indexes);
    tier.run_for(service_timeout);
    for (const std::uint32_t index : indexes) {
      EXPECT_LE(tier.machines[index].acknowledged_proposal_time, start_time) << index;
    }
    EXPECT_THAT(tier.get_member_status(indexes[0]).activity(), HasSubstr(expected_activity));
  }

  void remove_absent_replica(std::uint32_t index) {
    tier.kill_replica(index);
    tier.run_for(removal_duration);
  }

  void resize_tier(std::uint32_t replica_count) {
    tier.clear_faults();
    EXPECT_TRUE(commands.resize_tier(replica_count, service_timeout)) << tier.describe_replicas();
  }

  void grow_to_three() {
    const StoreState backup = commands.resize_by_restore(1, 3);
    expect_service_with({0, 1, 2}, backup);
  }

  void roll_back_machine(std::uint32_t index, const Disk& disk, std::uint32_t address_count) {
    tier.kill_replica(index);
    get_disk(index) = disk;
    tier.machines[index].address_count = address_count;
  }

  /// The replica has another network's key file until its next start.
  void start_with_foreign_keys(std::uint32_t index) {
    tier.start_replica(index);
    SupervisorState& state = *tier.machines[index].supervisor;
    state.network_id = network_id + 1;
    state.loaded_key_status.modify([&](auto& keys) { keys.set_network_id(state.network_id); });
  }

  bool is_blocked(std::uint32_t index) {
    return recovery::find_blocked_formation(tier.machines[index].supervisor->get_view())
        .has_value();
  }

  std::uint32_t count_guaranteed_copies(std::uint32_t index) {
    return recovery::count_guaranteed_copies(tier.machines[index].supervisor->get_view());
  }

  Disk& get_disk(std::uint32_t index) { return tier.machines[index].disk; }

  SimulatedTier tier{ReplicaCount, 1, MachineCount};
  OperatorCommands commands{tier};
};

using HistoryOfThreeTest = HistoryTest<3>;
using HistoryOfFiveTest = HistoryTest<5>;
using GrowthFromOneTest = HistoryTest<1, 3>;
using GrowthFromThreeTest = HistoryTest<3, 5>;

/// The parameter is the generation number of the foreign disk. The own directory has 1.
class ForeignDiskTest : public testing::WithParamInterface<int> {
 protected:
  Disk foreign_disk = OperatorCommands::create_foreign_disk(GetParam());
};
class ForeignDataTest : public ForeignDiskTest, public HistoryOfThreeTest {};

TEST_P(ForeignDataTest, IsKeptAndTheOthersFormWithoutIt) {
  const StoreState written = run_service({0, 1, 2});
  kill_replicas({0, 1, 2});
  get_disk(2) = foreign_disk;
  tier.start_replica(2);
  expect_service_with({0, 1}, written);
  expect_wait({2}, "another network");
  EXPECT_EQ(get_disk(2).store->written.hash, foreign_disk.store->written.hash);
  EXPECT_EQ(get_disk(2).generation->id(), foreign_disk.generation->id());
  for (const std::uint32_t index : {0, 1}) {
    EXPECT_EQ(tier.machines[index].supervisor->integrity_counters.log_damage_count, 0);
  }
}

TEST_P(ForeignDataTest, WithoutANetworkIdReplacesNothing) {
  const StoreState written = run_service({0, 1, 2});
  kill_replicas({0, 1, 2});
  get_disk(2) = foreign_disk;
  remove_network_id(get_disk(2), GetParam() == 1 ? 1 : 4001);
  tier.start_replica(2);
  expect_service_with({0, 1}, written);
  expect_wait({2}, "move that data away");
  EXPECT_EQ(get_disk(2).store->written.hash, foreign_disk.store->written.hash);
  tier.kill_replica(2);
  get_disk(2) = {};
  expect_service_with({0, 1, 2}, written);
}

TEST_P(ForeignDataTest, WithoutANetworkIdBlocksAMinorityThatHasOne) {
  const StoreState written = run_service({0, 1, 2});
  kill_replicas({0, 1, 2});
  remove_network_id(get_disk(1), 1);
  get_disk(2) = foreign_disk;
  remove_network_id(get_disk(2), GetParam() == 1 ? 1 : 4001);
  expect_wait({0, 1, 2}, "has entries that replica");
  EXPECT_EQ(count_guaranteed_copies(0), 0);
  tier.kill_replica(2);
  get_disk(2) = {};
  expect_service_with({0, 1, 2}, written);
}

// A disk from before a restore may share no generation with the restored ones either.
TEST_P(ForeignDataTest, OfAnEarlierHistoryDoesNotBlockAMajorityWithoutANetworkId) {
  const StoreState written = run_service({0, 1, 2});
  kill_replicas({0, 1, 2});
  get_disk(2) = foreign_disk;
  remove_network_id(get_disk(2), GetParam());
  remove_network_id(get_disk(0), 4001);
  remove_network_id(get_disk(1), 4001);
  tier.start_replica(2);
  expect_service_with({0, 1}, written);
}

INSTANTIATE_TEST_SUITE_P(Generation, ForeignDataTest, testing::Values(1, 3),
                         testing::PrintToStringParamName());

/// Replica 0 has the disk of a single replica of an earlier version, which was once restored.
class ForeignSingleReplicaTest : public ForeignDataTest {
 protected:
  void SetUp() override {
    written = run_service({0, 1, 2});
    kill_replicas({0, 1, 2});
    get_disk(0) = foreign_disk;
    remove_network_id(get_disk(0), 4001);
    *get_disk(0).generation->mutable_configuration() = recovery::make_full_configuration(4001, 1);
  }

  StoreState written;
};

TEST_P(ForeignSingleReplicaTest, ReplacesNoDiskWithANetworkId) {
  expect_wait({0, 1}, "replica 1 has entries that replica 0 lacks");
  expect_service_with({1, 2}, written);
  EXPECT_EQ(get_disk(0).store->written.hash, foreign_disk.store->written.hash);
}

TEST_P(ForeignSingleReplicaTest, ReplacesNoDiskOfAnEarlierVersionEvenWithAnOverride) {
  remove_network_id(get_disk(1), 1);
  remove_network_id(get_disk(2), 1);
  expect_wait({0, 1, 2}, "replica 1 has entries that replica 0 lacks");
  commands.force_recovery();
  expect_wait({0, 1, 2}, "has entries that replica");
  tier.kill_replica(0);
  get_disk(0) = {};
  expect_service_with({0, 1, 2}, written);
}

INSTANTIATE_TEST_SUITE_P(Generation, ForeignSingleReplicaTest, testing::Values(3),
                         testing::PrintToStringParamName());

/// Replica 2 has the disk of another network's only replica, and replica 0 has missed some writes.
class ForeignConfigurationTest : public HistoryOfThreeTest {
 protected:
  void SetUp() override {
    run_service({0, 1, 2});
    kill_replicas({0});
    written = run_service({1, 2});
    kill_replicas({1, 2});
    get_disk(2) = OperatorCommands::create_foreign_disk(3);
    remove_network_id(get_disk(2), 4001);
    *get_disk(2).generation->mutable_configuration() = recovery::make_full_configuration(4001, 1);
  }

  StoreState written;
};

TEST_F(ForeignConfigurationTest, LetsNoReplicaFormAlone) {
  expect_wait({0, 2}, "replica 0 has entries that replica 2 lacks");
  expect_service_with({1, 0}, written);
}

TEST_F(ForeignConfigurationTest, LetsNoReplicaOfAnEarlierVersionFormAlone) {
  remove_network_id(get_disk(0), 1);
  remove_network_id(get_disk(1), 1);
  expect_wait({0, 1, 2}, "replica 0 has entries that replica 2 lacks");
  tier.kill_replica(2);
  get_disk(2) = {};
  expect_service_with({0, 1, 2}, written);
}

TEST_F(ForeignConfigurationTest, WithItsKeysLetsNoReplicaFormAlone) {
  get_disk(2).generation->set_network_id(network_id + 1);
  start_with_foreign_keys(2);
  expect_wait({0}, "the key files of replica 2 and replica 0 belong to different networks");
  tier.kill_replica(2);
  get_disk(2) = {};
  expect_service_with({0, 1, 2}, written);
}

TEST_F(HistoryOfThreeTest, ResumedVoterOfAnEarlierGenerationMakesNoDiskCountAsEmpty) {
  run_service({0, 1, 2});
  const Disk copy = get_disk(1);
  tier.scheduler.pause_group(2);
  tier.run_for(removal_duration);
  kill_replicas({0, 1});
  const StoreState written = run_service({0, 1});
  kill_replicas({0, 1});
  expect_wait({0}, "waiting for replica 1");
  tier.scheduler.resume_group(2);
  expect_wait({0}, "waiting for replica 1");
  get_disk(1) = copy;
  expect_service_with({1, 2, 0}, written);
}

TEST_F(GrowthFromOneTest, RestoredMachineWithOneAddressDoesNotReplaceTheMajority) {
  run_service({0});
  grow_to_three();
  const StoreState backup = run_service({0, 1, 2});
  for (const Indexes& restarted : {Indexes{}, Indexes{1, 2}, Indexes{1}}) {
    const StoreState written = run_service({0, 1, 2});
    commands.restore_backup(0, backup);
    tier.machines[0].address_count = 1;
    if (!restarted.empty()) {
      kill_replicas({1, 2});
      start_replicas(restarted);
    }
    expect_wait({0}, "peer_addresses lacks replica 1");
    roll_back_machine(0, get_disk(0), 3);
    expect_service_with({0, 1, 2}, written);
  }
}

TEST_F(GrowthFromOneTest, IsolatedRestoredMachineDoesNotReplaceTheMajority) {
  run_service({0});
  grow_to_three();
  const StoreState backup = run_service({0, 1, 2});
  const StoreState written = run_service({0, 1, 2});
  commands.restore_backup(0, backup);
  tier.machines[0].address_count = 1;
  tier.isolate_replica(0);
  tier.start_replica(0);
  tier.run_for(service_timeout);
  roll_back_machine(0, get_disk(0), 3);
  tier.clear_faults();
  tier.run_for(service_timeout);
  expect_service_with({1, 2}, written);
}

/// Replica 0 has started a history alone, and is still cut off from the directory of three.
class UnconfirmedHistoryTest : public GrowthFromOneTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    const StoreState backup = run_service({0});
    const Disk copy = get_disk(0);
    grow_to_three();
    run_service({0, 1, 2});
    roll_back_machine(0, copy, 1);
    tier.isolate_replica(0);
    if (GetParam()) {
      commands.restore_backup(0, backup);
    } else {
      get_disk(0).member.reset();
      expect_wait({0}, "waiting for `cedarline recover`");
      commands.force_recovery();
    }
    unconfirmed = run_service({0});
    written = run_service({1, 2});
  }

  StoreState unconfirmed;
  StoreState written;
};

TEST_P(UnconfirmedHistoryTest, StopsOnContactAndStopsNoVoterOfTheQuorum) {
  const std::array members{tier.machines[1].member, tier.machines[2].member};
  tier.clear_faults();
  tier.run_for(2s);
  expect_wait({0}, "peer_addresses lacks replica 1");
  roll_back_machine(0, get_disk(0), 3);
  get_disk(0).generation.reset();
  expect_wait({0}, "data_dir holds entries");
  EXPECT_EQ(members, (std::array{tier.machines[1].member, tier.machines[2].member}));
  kill_replicas({1, 2});
  expect_service_with({1, 2}, written);
  EXPECT_TRUE(tier.has_prefix(get_disk(0).store->written.hash, unconfirmed.hash));
  tier.kill_replica(0);
  get_disk(0) = {};
  expect_service_with({0, 1, 2}, written);
}

TEST_P(UnconfirmedHistoryTest, ReplacesNoDiskThatItMeetsWithoutAQuorum) {
  kill_replicas({1, 2});
  roll_back_machine(0, get_disk(0), 3);
  tier.disconnected_pairs.clear();
  expect_wait({1, 0}, "replica 1 has entries that replica 0 lacks");
  expect_wait({2, 1, 0}, "replica 1 has entries that replica 0 lacks");
  EXPECT_TRUE(recovery::find_forced_conflict(tier.machines[1].supervisor->get_view()));
  commands.force_recovery();
  expect_wait({0, 1, 2}, "replica 1 has entries that replica 0 lacks");
  tier.kill_replica(0);
  get_disk(0) = {};
  expect_service_with({0, 1, 2}, written);
}

TEST_P(UnconfirmedHistoryTest, ServesOnceTheOperatorEmptiesTheOtherDisks) {
  tier.clear_faults();
  tier.run_for(2s);
  kill_replicas({0, 1, 2});
  get_disk(1) = get_disk(2) = {};
  run_service({0});
  grow_to_three();
  expect_service_with({0, 1, 2}, unconfirmed);
}

TEST_P(UnconfirmedHistoryTest, StaysUnconfirmedAfterARestoreOfItsOwnBackup) {
  commands.restore_backup(0, commands.create_backup(0));
  run_service({0});
  roll_back_machine(0, get_disk(0), 3);
  tier.clear_faults();
  tier.run_for(service_timeout);
  expect_service_with({1, 2}, written);
}

INSTANTIATE_TEST_SUITE_P(Command, UnconfirmedHistoryTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "restore" : "recover"; });

TEST_F(HistoryOfThreeTest, ReplicaThatMissedItsRemovalDoesNotStopALaterRestore) {
  run_service({0, 1, 2});
  remove_absent_replica(2);
  commands.resize_by_restore(2, 1);
  const StoreState backup = run_service({0});
  commands.restore_backup(0, backup);
  run_service({0});
  tier.start_replica(2);
  tier.restart_replica(0);
  tier.run_for(3s);
  expect_service_with({0}, backup);
}

TEST_F(GrowthFromOneTest, RolledBackMachineDoesNotFormBesideTheQuorum) {
  run_service({0});
  const Disk copy = get_disk(0);
  grow_to_three();
  const StoreState written = run_service({0, 1, 2});
  roll_back_machine(0, copy, 1);
  expect_wait({0}, "peer_addresses lacks replica 1");
  expect_service_with({1, 2}, written);
  roll_back_machine(0, get_disk(0), 3);
  expect_service_with({0, 1, 2}, written);
}

TEST_F(GrowthFromOneTest, ForkOfAnIsolatedMachineStopsOnContactAndReplacesNothing) {
  run_service({0});
  const Disk copy = get_disk(0);
  grow_to_three();
  const StoreState written = run_service({0, 1, 2});
  roll_back_machine(0, copy, 1);
  tier.isolate_replica(0);
  const StoreState forked = run_service({0});
  tier.clear_faults();
  tier.run_for(2s);
  expect_wait({0}, "peer_addresses lacks replica 1");
  expect_service_with({1, 2}, written);

  // With the present addresses, it joins the later history, and archives the fork.
  roll_back_machine(0, get_disk(0), 3);
  kill_replicas({1, 2});
  tier.start_replica(0);
  expect_service_with({1, 2}, written);
  EXPECT_TRUE(tier.has_prefix(tier.machines[0].archived_stores.back().written.hash, forked.hash));
  // The fork contradicts the directory's history, which is a stated limit.
  tier.violation.reset();
}

TEST_F(GrowthFromThreeTest, RecoveryProceedsIfTheUsedAddressCountsDiffer) {
  const StoreState written = run_service({0, 1, 2});
  commands.resize_tier(5, 1s);
  kill_replicas({0, 1, 2});
  // As on a replaced machine.
  tier.machines[1].used_address_count = 0;
  get_disk(1) = {};
  expect_wait({0, 1}, "waiting for replica 2");
  commands.force_recovery();
  expect_service_with({0, 1}, written);
}

TEST_F(GrowthFromThreeTest, RestoreDoesNotWaitForAPendingAddition) {
  const StoreState backup = run_service({0, 1, 2});
  commands.resize_tier(5, 1s);
  for (const std::uint32_t index : {0, 1, 2}) {
    commands.restore_backup(index, backup);
  }
  run_service({0, 1, 2});
}

TEST_F(GrowthFromThreeTest, RecoveryDuringAPendingAdditionKeepsTheCount) {
  run_service({0, 1, 2});
  commands.resize_tier(5, 1s);
  kill_replicas({0, 1, 2});
  expect_wait({0, 1}, "waiting for replica 2");
  commands.force_recovery();
  run_service({0, 1});
  EXPECT_EQ(get_disk(0).generation->configuration().replica_count(), 3);
}

TEST_F(GrowthFromThreeTest, RemovalUndoesTheCountOfARecoveryDuringAPendingAddition) {
  const StoreState written = run_service({0, 1, 2});
  commands.resize_tier(5, 1s);
  kill_replicas({0, 1, 2});
  get_disk(2) = {};
  expect_wait({0, 1}, "waiting for replica 2");
  commands.force_recovery();
  run_service({0, 1});
  run_service({0, 1, 2});
  EXPECT_TRUE(commands.resize_tier(3, service_timeout)) << tier.describe_replicas();
  tier.kill_replica(1);
  expect_service_with({0, 2}, written);
}

TEST_F(GrowthFromThreeTest, TwoRolledBackMachinesDoNotReplaceThreeDisks) {
  run_service({0, 1, 2});
  remove_absent_replica(2);
  const std::array copies{get_disk(0), get_disk(1)};
  resize_tier(5);
  const StoreState written = run_service({0, 1, 2, 3, 4});
  tier.kill_replica(2);
  roll_back_machine(0, copies[0], 3);
  roll_back_machine(1, copies[1], 3);
  expect_wait({0, 1}, "peer_addresses lacks replica 3");
  expect_wait({2}, "");
  roll_back_machine(0, get_disk(0), 5);
  roll_back_machine(1, get_disk(1), 5);
  expect_service_with({0, 1, 2, 3, 4}, written);
}

TEST_F(GrowthFromThreeTest, ReplicasThatWereRemovedInTwoStepsBlockNoRestore) {
  resize_tier(5);
  resize_tier(3);
  commands.resize_by_restore(3, 1);
  const StoreState backup = run_service({0});
  start_replicas({1, 2, 3, 4});
  commands.restore_backup(0, backup);
  expect_service_with({0}, backup);
}

TEST_F(GrowthFromThreeTest, RemovedReplicasDownloadNothing) {
  resize_tier(5);
  resize_tier(3);
  const std::uint32_t download_count = tier.machines[3].download_count;
  tier.run_for(30s);
  EXPECT_EQ(tier.machines[3].download_count, download_count);
}

TEST_F(HistoryOfThreeTest, MachineThatNobodyPollsDownloadsNothing) {
  run_service({0, 1, 2});
  // The others have the address of its successor.
  tier.machines[2].is_unlisted = true;
  tier.run_for(60s);
  EXPECT_EQ(tier.machines[2].download_count, 0);
}

TEST_F(HistoryOfThreeTest, ReplicasOfDifferentVersionsNeverServeTogether) {
  const auto start_earlier_version = [&] {
    tier.restart_replica(2);
    tier.machines[2].supervisor->state_machine_version = 0;
  };
  start_earlier_version();
  expect_wait({0, 1, 2}, "replica 2 runs another version");
  tier.restart_replica(2);
  run_service({0, 1, 2});
  start_earlier_version();
  expect_wait({2}, "");
  kill_replicas({0, 1});
  run_service({0, 1});
}

TEST_F(HistoryOfFiveTest, LastThreeReplicasShrinkToThree) {
  run_service({0, 1, 2, 3, 4});
  remove_absent_replica(4);
  remove_absent_replica(3);
  const StoreState written = run_service({0, 1, 2});
  EXPECT_TRUE(commands.resize_tier(3, service_timeout)) << tier.describe_replicas();
  expect_service_with({0, 1, 2}, written);
  EXPECT_EQ(get_disk(0).generation->number(), 1);
}

// A first status takes four round trips, with the handshakes of TCP and TLS.
TEST_F(HistoryOfFiveTest, ExcludedReplicasWaitForTheFirstAnswerOfADistantOne) {
  run_service({0, 1, 2, 3, 4});
  remove_absent_replica(4);
  remove_absent_replica(3);
  kill_replicas({0, 1, 2});
  expect_wait({3, 4}, "waiting for replica 0");
  commands.force_recovery();
  const StoreState recovered = run_service({3, 4});
  tier.stored_rtt = 400ms;
  for (const std::uint32_t index : {0, 1, 2}) {
    tier.disconnect_pair(index, 3);
    tier.disconnect_pair(index, 4);
    tier.start_replica(index);
  }
  EXPECT_FALSE(tier.scheduler.run_until([&] { return tier.machines[0].member != nullptr; },
                                        4 * tier.stored_rtt));
  tier.clear_faults();
  expect_service_with({3, 4, 0, 1, 2}, recovered);
}

class RecoveredMinorityTest : public HistoryOfFiveTest,
                              public testing::WithParamInterface<std::uint32_t> {};

// The fake etcd checks the number of copies at each commit.
TEST_P(RecoveredMinorityTest, CommitsOnAMajorityFromTheThirdVoterOn) {
  run_service({0, 1, 2, 3, 4});
  kill_replicas({0, 1, 2, 3, 4});
  const Indexes survivors = recovery::list_indexes(recovery::make_replica_range(GetParam()));
  expect_wait(survivors, "waiting for replica");
  commands.force_recovery();
  const StoreState written = run_service(survivors);
  expect_service_with({0, 1}, written);
  tier.start_replica(2);
  ASSERT_TRUE(tier.scheduler.run_until(
      [&] { return tier.get_member_status(2).role() == recovery::ROLE_VOTER; }, service_timeout));
  tier.isolate_replica(2);
  tier.run_for(5s);
  tier.clear_faults();
  expect_service_with({0, 1, 2, 3, 4}, written);
}

INSTANTIATE_TEST_SUITE_P(Survivors, RecoveredMinorityTest, testing::Values(1, 2),
                         testing::PrintToStringParamName());

class ExclusionTest : public HistoryOfThreeTest {
 protected:
  /// Returns what replica 2 has written after `recover` excluded the participants 0 and 1.
  StoreState recover_removed_replica() {
    run_service({0, 1, 2});
    remove_absent_replica(2);
    kill_replicas({0, 1});
    expect_wait({2}, "waiting for replica 0");
    commands.force_recovery();
    return run_service({2});
  }
};

TEST_F(ExclusionTest, RecoveredHistoryPrevailsOverTheDirectoryOfTheExcludedReplicas) {
  const StoreState recovered = recover_removed_replica();
  tier.kill_replica(2);
  const StoreState abandoned = run_service({0, 1});
  expect_service_with({2, 0, 1}, recovered);
  ASSERT_EQ(tier.machines[0].archived_stores.size(), 1);
  EXPECT_TRUE(tier.has_prefix(tier.machines[0].archived_stores[0].written.hash, abandoned.hash));
}

// Replica 1 does not know of the return, so with a rolled-back replica 0 it would form again.
TEST_F(HistoryOfThreeTest, ExpectedFailureReturnedReplicaFormsWithTheLastParticipant) {
  run_service({0, 1, 2});
  remove_absent_replica(2);
  tier.kill_replica(1);
  run_service({0, 2});
}

// A write may be only on the missing disk, and on the restarted one before a rollback.
TEST_F(HistoryOfThreeTest, ExpectedFailureMajorityFormsRightAfterTheLossOfAReplica) {
  run_service({0, 1, 2});
  kill_replicas({1, 2});
  run_service({0, 1});
}

TEST_F(HistoryOfThreeTest, RepeatedFormationUnderOneOverrideAddsOneLossMarker) {
  run_service({0, 1, 2});
  kill_replicas({0, 1, 2});
  expect_wait({0}, "waiting for replica 1");
  commands.force_recovery();
  for (int count = 0; count < 3; ++count) {
    const std::shared_ptr<FakeMember> previous = tier.machines[0].member;
    ASSERT_TRUE(tier.scheduler.run_until([&] { return tier.machines[0].member != previous; }, 10s));
    tier.machines[0].member->kill_process();
  }
  EXPECT_EQ(run_service({0}).loss_marker_count, 1);
}

TEST_F(HistoryOfThreeTest, OverrideOfAnInterruptedRecoveryExpires) {
  const StoreState written = run_service({0, 1, 2});
  kill_replicas({0, 1, 2});
  expect_wait({0, 1}, "waiting for replica 2");
  commands.force_recovery(1);
  expect_service_with({0, 1, 2}, written);
  EXPECT_EQ(get_disk(0).store->written.loss_marker_count, 0);
}

TEST_F(HistoryOfThreeTest, RepeatedRecoveryDoesNotExpireWithTheInterruptedOne) {
  const StoreState written = run_service({0, 1, 2});
  kill_replicas({0, 1, 2});
  expect_wait({0, 1}, "waiting for replica 2");
  commands.force_recovery(1);
  tier.run_for(10s);
  commands.force_recovery();
  expect_service_with({0, 1}, written);
}

TEST_F(HistoryOfThreeTest, RecoveryPassesOverALogThatNoStoreCanFollow) {
  run_service({0, 1, 2});
  tier.kill_replica(2);
  const StoreState stale = get_disk(2).store->written;
  tier.run_for(40s);
  kill_replicas({0, 1});
  get_disk(0).store.reset();
  expect_wait({0, 2}, "waiting for replica 1");
  EXPECT_EQ(count_guaranteed_copies(2), 0);
  commands.force_recovery();
  expect_service_with({0, 2}, stale);
}

TEST_F(HistoryOfThreeTest, LogThatNoStoreCanFollowWaitsForTheOperator) {
  run_service({0, 1, 2});
  kill_replicas({0, 1, 2});
  for (Machine& machine : tier.machines) {
    machine.disk.store.reset();
  }
  expect_wait({0, 1, 2}, "no store can follow the log");
  EXPECT_TRUE(is_blocked(0));
}

TEST_F(HistoryOfThreeTest, StoreThatDoesNotOpenIsNamedBeforeAnyLossyCommand) {
  run_service({0, 1, 2});
  kill_replicas({0, 1, 2});
  for (Machine& machine : tier.machines) {
    machine.disk.store.value().has_media_error = true;
  }
  expect_wait({0, 1, 2}, "first check the disk of replica 0, whose store does not open");
}

TEST_F(HistoryOfThreeTest, ImportIsOnAMajorityBeforeAnyEntryIsAcknowledged) {
  commands.import_accounts({0});
  for (Machine& machine : tier.machines) {
    machine.download_duration = 10s;
  }
  start_replicas({1, 2});
  const StoreState written = run_service({0});
  tier.kill_replica(0);
  get_disk(0) = {};
  tier.machines[0].download_duration = {};
  expect_service_with({0, 1, 2}, written);
}

TEST_F(HistoryOfThreeTest, UnreadableImportIsNotReplacedByAnEmptyStore) {
  commands.import_accounts({0});
  get_disk(0).store.reset();
  expect_wait({0, 1, 2}, "imported or restored");
}

TEST_F(HistoryOfThreeTest, DifferentImportsWaitForTheOperator) {
  commands.import_accounts({0});
  const StoreState imported = commands.import_accounts({1});
  expect_wait({0, 1, 2}, "replica 1 has entries that replica 0 lacks");
  tier.kill_replica(0);
  get_disk(0) = {};
  expect_service_with({0, 1, 2}, imported);
}

TEST_F(HistoryOfThreeTest, DifferentBackupsWaitForTheOperator) {
  const StoreState older = run_service({0, 1, 2});
  const StoreState newer = run_service({0, 1, 2});
  commands.restore_backup(0, older);
  commands.restore_backup(1, older);
  commands.restore_backup(2, newer);
  expect_wait({0, 1, 2}, "different backups");
  commands.force_recovery();
  expect_service_with({0, 1, 2}, newer);
}

TEST_F(HistoryOfThreeTest, CopiesOfInitCountAsEmptyDisks) {
  const Disk origin = get_disk(0);
  run_service({0, 1, 2});
  tier.kill_replica(2);
  run_service({0, 1});
  kill_replicas({0, 1});
  get_disk(0) = get_disk(1) = origin;
  expect_wait({0, 1, 2}, "2 of 3 disks are empty or damaged");
}

TEST_F(HistoryOfThreeTest, OriginThatMissedTheFirstFormationIsSound) {
  start_replicas({0, 1, 2});
  ASSERT_TRUE(
      tier.scheduler.run_until([&] { return tier.get_member_status(2).plan_id() != 0; }, 5s));
  tier.machines[2].disk_latency_max = 20s;
  const StoreState written = run_service({0, 1});
  kill_replicas({0, 1, 2});
  ASSERT_TRUE(get_disk(2).generation->is_origin());
  get_disk(0) = {};
  tier.clear_faults();
  expect_service_with({0, 1, 2}, written);
}

TEST_F(HistoryOfThreeTest, LogThatMissedARestoreWaitsAndRecoveryKeepsTheNewerBackup) {
  run_service({0, 1, 2});
  tier.kill_replica(2);
  const StoreState backup = run_service({0, 1});
  commands.restore_backup(0, backup);
  commands.restore_backup(1, backup);
  expect_wait({0, 1, 2}, "replica 2 missed the restore");
  EXPECT_TRUE(is_blocked(0));
  commands.force_recovery();
  expect_service_with({2, 0, 1}, backup);
  EXPECT_EQ(get_disk(2).store->written.loss_marker_count, 1);
}

TEST_F(HistoryOfThreeTest, StoreWithoutALogDoesNotUndoTheRestoreOfAMajority) {
  const StoreState backup = run_service({0, 1, 2});
  run_service({0, 1, 2});
  tier.kill_replica(2);
  get_disk(2) = {.store = get_disk(2).store};
  commands.restore_backup(0, backup);
  commands.restore_backup(1, backup);
  expect_wait({0, 1, 2}, "replica 2 missed the restore");
}

TEST_F(HistoryOfThreeTest, ResumedVoterDoesNotUndoTheRestoreOfAMajority) {
  const StoreState backup = run_service({0, 1, 2});
  run_service({0, 1, 2});
  tier.scheduler.pause_group(2);
  commands.restore_backup(0, backup);
  commands.restore_backup(1, backup);
  expect_wait({0, 1}, "waiting for replica 2");
  tier.scheduler.resume_group(2);
  expect_wait({0, 1}, "replica 2 missed the restore");
  for (const std::uint32_t index : {0, 1}) {
    EXPECT_EQ(get_disk(index).store->written.hash, backup.hash);
  }
}

// Unlike in OneRestoredDiskCountsAsEmpty, no later `restore` could have told replica 1.
TEST_F(HistoryOfThreeTest, RestoreOfAStoppedNonparticipantCounts) {
  const StoreState backup = run_service({0, 1, 2});
  remove_absent_replica(2);
  tier.kill_replica(0);
  commands.restore_backup(1, backup);
  commands.restore_backup(2, backup);
  get_disk(1).generation->set_may_miss_completion(true);
  expect_wait({0, 1}, "waiting for replica 2, because a `restore`");
  expect_wait({0, 2}, "missed the restore");
}

TEST_F(HistoryOfThreeTest, MistakenRestoreThatMayMissACompletionWaitsOnlyForTheOtherReplicas) {
  const StoreState backup = run_service({0, 1, 2});
  remove_absent_replica(2);
  const StoreState written = run_service({0, 1});
  commands.restore_backup(1, backup);
  get_disk(1).generation->set_may_miss_completion(true);
  expect_wait({1, 0}, "waiting for replica 2");
  EXPECT_TRUE(is_blocked(0));
  expect_service_with({1, 0, 2}, written);
}

TEST_F(HistoryOfThreeTest, RestoreThatLeftOnlyAStoreOnOneReplicaAddsTheLossMarker) {
  const StoreState backup = run_service({0, 1, 2});
  for (const std::uint32_t index : {0, 1, 2}) {
    commands.restore_backup(index, backup);
  }
  get_disk(0).generation.reset();
  EXPECT_EQ(run_service({0, 1, 2}).loss_marker_count, 1);
}

TEST_F(HistoryOfThreeTest, OneRestoredDiskCountsAsEmpty) {
  const StoreState backup = run_service({0, 1, 2});
  remove_absent_replica(2);
  const StoreState written = run_service({0, 1});
  commands.restore_backup(1, backup);
  expect_service_with({1, 0}, written);
  EXPECT_EQ(tier.get_member_status(0).generation().number(), 2);
}

TEST_F(HistoryOfThreeTest, RestoredDiskUnderAnotherNetworksKeysSupersedesNothing) {
  const StoreState backup = run_service({0, 1, 2});
  const StoreState written = run_service({0, 1, 2});
  kill_replicas({1, 2});
  commands.restore_backup(0, backup);
  start_with_foreign_keys(0);
  expect_service_with({1, 2}, written);
}

/// Replica 0 has another network's key file, and every disk is an origin.
class ForeignKeysTest : public HistoryOfThreeTest {
 protected:
  void SetUp() override {
    backup = run_service({0, 1, 2});
    for (const std::uint32_t index : {0, 1, 2}) {
      commands.restore_backup(index, backup);
    }
  }

  StoreState backup;
};

TEST_F(ForeignKeysTest, BlockNoFormationAfterARestoreAndAreNamed) {
  start_with_foreign_keys(0);
  expect_service_with({1, 2}, backup);
  EXPECT_THAT(tier.get_member_status(0).activity(),
              HasSubstr("copy the key file and network.toml from replica 1"));
}

TEST_F(ForeignKeysTest, BlockNoFormationWithAnEmptyDisk) {
  get_disk(0) = {};
  start_with_foreign_keys(0);
  expect_service_with({1, 2}, backup);
}

TEST_F(ForeignKeysTest, BlockNoOverride) {
  get_disk(2) = {};
  start_with_foreign_keys(0);
  expect_wait({1, 2}, "2 of 3 disks are empty or damaged");
  commands.force_recovery();
  expect_service_with({1, 2}, backup);
}

TEST_F(HistoryOfThreeTest, ForeignDiskWithItsKeysReplacesNoDiskOfAnEarlierVersion) {
  const StoreState written = run_service({0, 1, 2});
  kill_replicas({0, 1, 2});
  get_disk(0) = OperatorCommands::create_foreign_disk(3);
  get_disk(0).generation->set_history_number(5);
  start_with_foreign_keys(0);
  remove_network_id(get_disk(1), 1);
  remove_network_id(get_disk(2), 1);
  expect_wait({1, 2}, "the data of replica 0 belongs to another network");
  tier.restart_replica(0);
  expect_service_with({1, 2}, written);
}

/// The parameter is whether the disks have a network id.
class NetworkIdTest : public HistoryOfThreeTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    written = run_service({0, 1, 2});
    kill_replicas({0, 1, 2});
    if (!GetParam()) {
      for (const std::uint32_t index : {0, 1, 2}) {
        remove_network_id(get_disk(index), 1);
      }
    }
  }

  void start_foreign_single_replica() {
    get_disk(0) = OperatorCommands::create_foreign_disk(3);
    get_disk(0).generation->set_history_number(5);
    *get_disk(0).generation->mutable_configuration() = recovery::make_full_configuration(3, 1);
    start_with_foreign_keys(0);
  }

  void expect_service_without_replica_0() {
    start_with_foreign_keys(0);
    expect_service_with({1, 2}, written);
    EXPECT_EQ(tier.get_member_status(0).role(), recovery::ROLE_STOPPED);
    EXPECT_THAT(tier.get_member_status(0).activity(),
                HasSubstr("copy the key file and network.toml from replica 1"));
    for (const std::uint32_t index : {1, 2}) {
      tier.kill_replica(index);
      expect_service_with({1, 2}, written);
    }
    tier.kill_replica(0);
    expect_service_with({0, 1, 2}, written);
  }

  StoreState written;
};

TEST_P(NetworkIdTest, RunningForeignSingleReplicaReplacesNoStore) {
  start_foreign_single_replica();
  start_replicas({1});
  tier.run_for(service_timeout);
  ASSERT_TRUE(tier.get_member_status(0).has_leader()) << tier.describe_replicas();
  EXPECT_EQ(get_disk(1).store->written.position.network_id(), GetParam() ? network_id : 0);
  EXPECT_THAT(tier.get_member_status(1).activity(), HasSubstr("replica 0 serves another network"));
  expect_service_with({1, 2}, written);
  EXPECT_THAT(tier.get_member_status(0).activity(), HasSubstr("than a majority's"));
  EXPECT_EQ(get_disk(0).store->written.position.network_id(), network_id + 1);
  for (const Machine& machine : tier.machines) {
    EXPECT_THAT(machine.archived_stores, testing::IsEmpty());
  }
  tier.kill_replica(0);
  get_disk(0) = {};
  expect_service_with({0, 1, 2}, written);
}

TEST_P(NetworkIdTest, ForeignDiskWithItsKeysSuggestsNoRecovery) {
  const Disk own_disk = std::exchange(get_disk(0), OperatorCommands::create_foreign_disk(3));
  get_disk(0).generation->set_history_number(5);
  start_with_foreign_keys(0);
  expect_wait({1, 2}, "this replica and replica 0 have different ones");
  for (const std::uint32_t index : {0, 1, 2}) {
    EXPECT_THAT(tier.get_member_status(index).activity(), testing::Not(HasSubstr("cedarline")));
  }
  tier.kill_replica(0);
  get_disk(0) = own_disk;
  expect_service_with({0, 1, 2}, written);
}

TEST_P(NetworkIdTest, MajorityServesBesideAForeignSingleReplica) {
  start_foreign_single_replica();
  expect_service_with({1, 2}, written);
}

TEST_P(NetworkIdTest, ReplicaThatIsBehindKeepsEveryWriteBesideAForeignSingleReplica) {
  run_service({0, 1, 2});
  tier.kill_replica(1);
  written = run_service({0, 2});
  kill_replicas({0, 2});
  start_foreign_single_replica();
  expect_service_with({1, 2}, written);
}

TEST_P(NetworkIdTest, ReplicaWithForeignKeysAndAnEmptyDiskDoesNotVote) {
  get_disk(0) = {};
  expect_service_without_replica_0();
}

TEST_P(NetworkIdTest, ReplicaWithForeignKeysAndAnIntactDiskDoesNotVote) {
  expect_service_without_replica_0();
}

TEST_P(NetworkIdTest, WithholdingEndsOnceTheMajorityHasTheRightKeys) {
  const Disk own_disk = get_disk(1);
  for (const std::uint32_t index : {1, 2}) {
    get_disk(index) = OperatorCommands::create_foreign_disk(3);
    get_disk(index).generation->set_history_number(5);
    *get_disk(index).generation->mutable_configuration() = recovery::make_full_configuration(3, 3);
    get_disk(index).generation->mutable_configuration()->set_participants(0b110);
    get_disk(index).generation->mutable_configuration()->set_initial_voters(0b110);
    start_with_foreign_keys(index);
  }
  tier.run_for(5s);
  tier.start_replica(0);
  tier.run_for(5s);
  EXPECT_TRUE(tier.get_member_status(0).offer().is_withheld()) << tier.describe_replicas();
  EXPECT_THAT(tier.get_member_status(0).activity(), HasSubstr("than a majority's"));
  kill_replicas({1, 2});
  get_disk(1) = own_disk;
  get_disk(2) = {};
  expect_service_with({0, 1, 2}, written);
}

INSTANTIATE_TEST_SUITE_P(HasNetworkId, NetworkIdTest, testing::Bool(),
                         testing::PrintToStringParamName());

TEST_F(HistoryOfThreeTest, StateNamesAStoreThatContradictsItsOwnLog) {
  const StoreState written = run_service({0, 1, 2});
  kill_replicas({1, 2});
  tier.run_for(1s);
  tier.kill_replica(0);
  get_disk(0).store->written.position.set_generation_id(12345);
  get_disk(0).store->synced = get_disk(0).store->written;
  expect_wait({0, 1, 2}, "the store of replica 0 has entries that its log lacks");
  tier.kill_replica(0);
  get_disk(0).store.reset();
  expect_service_with({0, 1, 2}, written);
}

TEST_F(HistoryOfThreeTest, StateNamesTheReplicaThatHasNotAcceptedThePlan) {
  run_service({0, 1, 2});
  kill_replicas({0, 1, 2});
  tier.log_summary_duration = 1h;
  start_replicas({0, 1, 2});
  tier.run_for(5s);
  EXPECT_THAT(
      (std::array{tier.get_member_status(0).activity(), tier.get_member_status(1).activity(),
                  tier.get_member_status(2).activity()}),
      testing::Contains(HasSubstr("has not accepted the plan")));
}

TEST_F(HistoryOfThreeTest, FormationWaitsForASlowLogSummary) {
  const StoreState written = run_service({0, 1, 2});
  kill_replicas({0, 1, 2});
  tier.log_summary_duration = 25s;
  start_replicas({0, 1, 2});
  tier.run_for(60s);
  expect_service_with({0, 1, 2}, written);
}

TEST_F(HistoryOfThreeTest, ManyFormationsWithoutALeaderLeaveEveryStoreUsable) {
  run_service({0, 1, 2});
  remove_absent_replica(2);
  const StoreState written = run_service({0, 1});
  for (int count = 0; count < 150; ++count) {
    tier.restart_replica(1);
    ASSERT_TRUE(tier.scheduler.run_until(
        [&] { return tier.get_member_status(0).role() == recovery::ROLE_FORMING; }, 10s));
    tier.kill_replica(1);
    tier.run_for(1s);
  }
  expect_service_with({2, 0, 1}, written);
}

TEST_F(HistoryOfThreeTest, StoresThatAnEarlierVersionDroppedFromTheAncestorsAreRecovered) {
  const StoreState written = run_service({0, 1, 2});
  kill_replicas({0, 1, 2});
  for (Machine& machine : tier.machines) {
    recovery::Generation& generation = *machine.disk.generation;
    generation.set_id(100);
    generation.set_number(20);
    generation.clear_ancestors();
    for (std::uint64_t id = 1; id <= 16; ++id) {
      recovery::StorePosition& ancestor = *generation.add_ancestors();
      ancestor.set_generation_id(id);
      ancestor.set_revision(written.position.revision() + 10);
    }
  }
  expect_wait({0, 1, 2}, "waiting for `cedarline recover`");
  commands.force_recovery();
  expect_service_with({0, 1, 2}, written);
}

TEST_F(HistoryOfThreeTest, FullDiskWithTheLongestLogProvidesTheSeed) {
  run_service({0, 1, 2});
  tier.kill_replica(2);
  const StoreState written = run_service({0, 1});
  kill_replicas({0, 1});
  get_disk(1) = {};
  tier.machines[0].is_disk_full = true;
  tier.start_replica(0);
  expect_service_with({1, 2}, written);
}

}  // namespace
}  // namespace cedarline::directory::simulation
