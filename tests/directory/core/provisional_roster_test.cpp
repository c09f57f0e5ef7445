// Rosters with members that are not yet candidates.
#include <ranges>

#include <gtest/gtest.h>

#include "roster_world.hpp"

namespace cedarline::test {
namespace {

class ProvisionalRosterTest : public testing::Test, public RosterWorld {
 protected:
  ProvisionalRosterTest() : RosterWorld(0) {
    add_signed_in_device("ann");
    backup_without_rosters = cluster.create_backup();
    add_witnesses(witness::roster_size);
    for (ScriptedWitness& witness : witnesses | std::views::drop(4)) {
      witness.role = Role::client;
    }
  }

  Duration get_remaining_lease() { return std::chrono::seconds(get_status().lease_remaining_s); }

  void prove_members() {
    for (ScriptedWitness& witness : witnesses) {
      witness.role = Role::candidate;
    }
    ASSERT_TRUE(wait_until([&] { return get_remaining_lease() > 3h; }, 2min));
  }

  /// Returns when the last permit that a lease can back expires.
  TimePoint compute_last_permit_expiry() const {
    TimePoint expiry = TimePoint::min();
    for (const ScriptedWitness& witness : witnesses) {
      for (const auto& membership : witness.memberships | std::views::values) {
        expiry = std::max(expiry, membership.lease_expiry);
      }
    }
    return expiry + witness::permit_lifetime;
  }

  void keep_records() {
    for (DirectoryCluster::Replica& replica : cluster.replicas) {
      replica.roster_record = replica.directory->take_roster_record();
    }
  }

  void expect_takeover_only_after_the_leases(Duration timeout) {
    const TimePoint deadline = network.now + timeout;
    SessionDevice& device = add_device();
    device.start_command(make_sign_in("ann"));
    EXPECT_FALSE(device.wait_until_signed_in(compute_last_permit_expiry() - network.now));
    EXPECT_TRUE(device.wait_until_signed_in(deadline - network.now));
  }

  decltype(cluster.create_backup()) backup_without_rosters;
};

TEST_F(ProvisionalRosterTest, LeasesAreShortAndRenewedUntilTheMembersAreProven) {
  ASSERT_TRUE(wait_for_coverage(1min));
  network.run_for(15min);
  EXPECT_GT(get_remaining_lease(), 5min);
  EXPECT_LE(get_remaining_lease(), witness::short_lease_lifetime);
  EXPECT_LT(load_table().get_rosters().begin()->second.renewal_count(), 40U);
  prove_members();
}

TEST_F(ProvisionalRosterTest, UsersSignInWithinTenMinutesAfterAllMembersVanish) {
  ASSERT_TRUE(wait_for_coverage(1min));
  stop_members(witness::roster_size);
  network.run_for(10s);
  EXPECT_LT(std::chrono::seconds(get_status().blocked_remaining_s), 8min);
  expect_takeover_only_after_the_leases(8min);
}

TEST_F(ProvisionalRosterTest, MemberWithoutShortLeasesGetsNone) {
  witnesses.back().has_short_leases = false;
  ASSERT_TRUE(wait_for_coverage(1min));
  EXPECT_EQ(witnesses.back().memberships.begin()->second.lease_expiry, TimePoint::min());
}

TEST_F(ProvisionalRosterTest, UnprovenPeerReplacesNoMemberOfAnotherRoster) {
  prove_members();
  add_witnesses(1);
  witnesses.back().role = Role::client;
  witnesses.front().set_running(false);
  network.run_for(12min);
  EXPECT_TRUE(witnesses.back().memberships.empty());
}

TEST_F(ProvisionalRosterTest, RestoreWaitsOnlyForShortLeases) {
  ASSERT_TRUE(wait_for_coverage(1min));
  stop_members(witness::roster_size);
  cluster.restore_backup(cluster.create_backup());
  expect_takeover_only_after_the_leases(8min);
}

TEST_F(ProvisionalRosterTest, RestoreOfAnEarlierBackupWaitsOnlyForShortLeases) {
  ASSERT_TRUE(wait_for_coverage(1min));
  stop_members(witness::roster_size);
  keep_records();
  cluster.restore_backup(backup_without_rosters);
  expect_takeover_only_after_the_leases(8min);
}

TEST_F(ProvisionalRosterTest, RestoreWaitsForTheExtendedLeasesOfARecord) {
  ASSERT_TRUE(wait_for_coverage(1min));
  const auto backup = cluster.create_backup();
  prove_members();
  stop_members(witness::roster_size);
  keep_records();
  cluster.restore_backup(backup);
  SessionDevice& device = add_device();
  device.start_command(make_sign_in("ann"));
  EXPECT_FALSE(device.wait_until_signed_in(15min));
}

}  // namespace
}  // namespace cedarline::test
