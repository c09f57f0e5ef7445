#include <ranges>

#include <gtest/gtest.h>

#include "directory/core/login_times.hpp"
#include "roster_world.hpp"

namespace cedarline::test {
namespace {

constexpr std::uint32_t first_history = 1000;
/// Covers the retirement, and a new era of the log clock.
constexpr Duration handover_timeout = 15s;

class RosterHandoverTest : public testing::Test, public RosterWorld {
 protected:
  RosterHandoverTest() : RosterWorld(0) { old_device = &add_signed_in_device("ann"); }

  void add_roster() {
    add_witnesses(witness::roster_size);
    ASSERT_TRUE(wait_for_coverage());
  }

  /// Waits until new peers have replaced all members, and stops the earlier ones.
  void replace_roster() {
    const std::vector<ScriptedWitness*> members = list_latest_members();
    const std::uint64_t position = load_table().get_last_roster_position();
    for (ScriptedWitness* member : members) {
      member->role = Role::supernode;
    }
    add_witnesses(witness::roster_size);
    ASSERT_TRUE(wait_until([&] { return !load_table().get_rosters().contains(position); }, 2min));
    for (ScriptedWitness* member : members) {
      member->set_running(false);
    }
  }

  /// Returns once a successor has leases, while its predecessor lacks a quorum to retire.
  void lose_twelve_members() {
    add_witnesses(witness::roster_size);
    network.run_for(10s);
    stop_members(12);
    network.run_for(1min);
    ASSERT_EQ(load_table().get_rosters().size(), 2U);
  }

  void keep_records() {
    for (DirectoryCluster::Replica& replica : cluster.replicas) {
      replica.roster_record = replica.directory->take_roster_record();
    }
  }

  bool try_sign_in(const std::string& user, Duration timeout) {
    SessionDevice& device = add_device();
    device.start_command(make_sign_in(user));
    const bool is_signed_in = device.wait_until_signed_in(timeout);
    device.host.node = nullptr;
    return is_signed_in;
  }

  /// Counts the witnesses that have a lease for a roster of history 0 that they have not retired.
  std::size_t count_earlier_vouchers() const {
    return std::ranges::count_if(witnesses, [this](const ScriptedWitness& witness) {
      return std::ranges::any_of(witness.memberships, [this](const auto& entry) {
        return entry.first.history == 0 && entry.second.retirement_mark == 0 &&
               entry.second.lease_expiry > network.now;
      });
    });
  }

  SessionDevice* old_device = nullptr;
};

TEST_F(RosterHandoverTest, NetworkThatNeverHadARosterDoesNotWait) {
  keep_records();
  cluster.restore_backup(cluster.create_backup());
  EXPECT_TRUE(try_sign_in("ann", reply_deadline));
}

TEST_F(RosterHandoverTest, LastRosterIsRetiredAndReplaced) {
  add_roster();
  const TimePoint ready_time = network.now + witness::witness_wait;
  for (ScriptedWitness& witness : witnesses) {
    witness.ready_time = ready_time;
  }
  cluster.restore_backup(cluster.create_backup());
  EXPECT_FALSE(try_sign_in("bob", witness::witness_wait));
  EXPECT_TRUE(can_ring(*old_device));
  EXPECT_TRUE(try_sign_in("ann", handover_timeout));
  EXPECT_EQ(count_earlier_vouchers(), 0U);
  ASSERT_TRUE(wait_for_coverage());
  EXPECT_EQ(load_table().get_rosters().begin()->second.history_number(), first_history);
}

TEST_F(RosterHandoverTest, UnknownSuccessorCostsALeaseWait) {
  add_roster();
  const auto backup = cluster.create_backup();
  const std::vector<ScriptedWitness*> old_members = list_latest_members();
  replace_roster();
  for (ScriptedWitness* member : old_members) {
    member->set_running(true);
  }
  cluster.restore_backup(backup);
  EXPECT_FALSE(try_sign_in("ann", 1min));
  EXPECT_EQ(get_status().blocked_ppm, directory::WitnessStatus::whole_ppm);
  EXPECT_TRUE(load_table().get_rosters().empty());
  network.run_for(witness::lease_wait - 2min);
  EXPECT_FALSE(try_sign_in("bob", 50s));
  EXPECT_TRUE(try_sign_in("ann", 30s));
  EXPECT_EQ(count_earlier_vouchers(), 0U);
}

TEST_F(RosterHandoverTest,
       ExpectedFailureUsersSignInWithinTenMinutesWithoutARecordOfTheLastRoster) {
  add_roster();
  const auto backup = cluster.create_backup();
  replace_roster();
  cluster.restore_backup(backup);
  EXPECT_TRUE(try_sign_in("ann", 10min));
}

// journal/decisions/witness-limits.md
TEST_F(RosterHandoverTest, ExpectedFailureRestoreWithoutAnyTraceWaitsForTheWitnesses) {
  const auto backup = cluster.create_backup();
  add_roster();
  cluster.restore_backup(backup);
  EXPECT_FALSE(try_sign_in("ann", 1min) && count_earlier_vouchers() > 0);
}

TEST_F(RosterHandoverTest, OneReplicasRecordNamesTheSuccessor) {
  add_roster();
  const auto backup = cluster.create_backup();
  replace_roster();
  keep_records();
  cluster.replicas[0].roster_record.reset();
  cluster.replicas[1].roster_record.reset();
  cluster.restore_backup(backup);
  EXPECT_TRUE(try_sign_in("ann", handover_timeout));
  EXPECT_EQ(count_earlier_vouchers(), 0U);
}

TEST_F(RosterHandoverTest, OutdatedRecordProvesNothing) {
  add_roster();
  const auto backup = cluster.create_backup();
  replace_roster();
  keep_records();
  const std::vector<ScriptedWitness*> recorded_members = list_latest_members();
  replace_roster();
  for (ScriptedWitness* member : recorded_members) {
    member->set_running(true);
  }
  cluster.restore_backup(backup);
  EXPECT_FALSE(try_sign_in("ann", 2min));
}

TEST_F(RosterHandoverTest, RecordStartsTheWaitForABackupFromBeforeTheFirstRoster) {
  const auto backup = cluster.create_backup();
  add_roster();
  keep_records();
  for (ScriptedWitness& witness : witnesses) {
    witness.set_running(false);
  }
  cluster.restore_backup(backup);
  EXPECT_FALSE(try_sign_in("bob", 1min));
  EXPECT_FALSE(try_sign_in("ann", 1min));
  for (ScriptedWitness& witness : witnesses) {
    witness.set_running(true);
  }
  EXPECT_TRUE(try_sign_in("ann", 2 * handover_timeout));
  EXPECT_EQ(count_earlier_vouchers(), 0U);
}

TEST_F(RosterHandoverTest, RosterWithoutVouchersProvesNothing) {
  add_roster();
  for (ScriptedWitness& witness : witnesses | std::views::drop(witness::voucher_quorum - 1)) {
    witness.memberships.begin()->second.lease_expiry = TimePoint::min();
  }
  cluster.restore_backup(cluster.create_backup());
  EXPECT_FALSE(try_sign_in("ann", 2min));
}

TEST_F(RosterHandoverTest, RosterThatAnotherHistoryHasRetiredProvesNothing) {
  add_roster();
  const auto backup = cluster.create_backup();
  cluster.restore_backup(backup);
  ASSERT_TRUE(wait_for_coverage(1min));
  cluster.restore_backup(backup, 2 * first_history);
  EXPECT_FALSE(try_sign_in("ann", 2min));
}

TEST_F(RosterHandoverTest, SecondRestoreDuringTheHandoverProvesTheSameRoster) {
  add_roster();
  const auto backup = cluster.create_backup();
  for (ScriptedWitness& witness : witnesses) {
    witness.ready_time = network.now + 10s;
  }
  cluster.restore_backup(backup);
  network.run_for(5s);
  cluster.restore_backup(backup, 2 * first_history);
  EXPECT_TRUE(try_sign_in("ann", handover_timeout));
}

TEST_F(RosterHandoverTest, SecondRestoreBeforeTheFirstLeaseProvesTheSameRoster) {
  add_roster();
  const auto backup = cluster.create_backup();
  stop_members(1);
  network.run_for(2min);
  cluster.restore_backup(backup);
  ASSERT_TRUE(try_sign_in("ann", handover_timeout));
  network.run_for(1min);
  keep_records();
  cluster.restore_backup(backup, 2 * first_history);
  EXPECT_TRUE(try_sign_in("ann", handover_timeout));
  directory::proto::RosterCommand late_end;
  late_end.set_history_number(2 * first_history);
  late_end.set_position(load_table().get_rosters().begin()->first);
  late_end.set_end_roster(true);
  append_commands(directory::encode_roster_command(late_end));
  network.run_for(1s);
  EXPECT_EQ(load_table().get_rosters().size(), 1U);
  network.run_for(witness::lease_wait);
  EXPECT_TRUE(load_table().get_rosters().empty());
}

TEST_F(RosterHandoverTest, SessionWithoutACertificateResumesDuringTheWaitButItsCopyDoesNot) {
  add_roster();
  stop_members(witness::roster_size);
  for (DirectoryCluster::Replica& replica : cluster.replicas) {
    directory::LoginTimes(replica.store).record_login(crypto::derive_user_id("ann"), {}, 0);
  }
  network.run_for(2s);
  cluster.restore_backup(cluster.create_backup());
  const auto try_resume_without_certificate = [&] {
    ++old_device->identity.instance;
    old_device->restart_process();
    return old_device->wait_until_signed_in(handover_timeout);
  };
  EXPECT_TRUE(try_resume_without_certificate());
  network.run_for(1s);
  EXPECT_FALSE(try_resume_without_certificate());
}

TEST_F(RosterHandoverTest, PredecessorWithoutAQuorumEndsAfterTheShortLeases) {
  add_roster();
  const auto backup = cluster.create_backup();
  lose_twelve_members();
  keep_records();
  cluster.restore_backup(backup);
  EXPECT_FALSE(try_sign_in("ann", witness::short_lease_lifetime + witness::permit_lifetime));
  EXPECT_TRUE(try_sign_in("ann", 1min));
}

TEST_F(RosterHandoverTest, StatusNamesTheShortWaitForAPredecessorWithoutAQuorum) {
  add_roster();
  lose_twelve_members();
  cluster.restore_backup(cluster.create_backup());
  network.run_for(1min);
  const Duration stated_wait = std::chrono::seconds(get_status().blocked_remaining_s);
  ASSERT_LT(stated_wait, 8min);
  EXPECT_FALSE(try_sign_in("ann", stated_wait - 30s));
  EXPECT_TRUE(try_sign_in("ann", 1min));
}

// The lost log may have granted that member a lease of version 0.3.
TEST_F(RosterHandoverTest, PredecessorsMemberThatHasNeverAnsweredMustRetire) {
  add_witnesses(witness::roster_size);
  network.filter = [this](const Packet& packet) {
    return packet.destination.address != witnesses.front().host.address;
  };
  ASSERT_TRUE(wait_for_coverage());
  lose_twelve_members();
  cluster.restore_backup(cluster.create_backup());
  EXPECT_FALSE(try_sign_in("ann", 15min));
}

TEST_F(RosterHandoverTest, OperatorOfOneReplicaEndsTheWait) {
  add_roster();
  stop_members(witness::roster_size);
  keep_records();
  cluster.replicas[1].roster_record->set_waived_history_number(first_history);
  const auto backup = cluster.create_backup();
  cluster.restore_backup(backup);
  EXPECT_TRUE(try_sign_in("ann", handover_timeout));
  cluster.restore_backup(backup, 2 * first_history);
  EXPECT_FALSE(try_sign_in("ann", 1min));
}

}  // namespace
}  // namespace cedarline::test
