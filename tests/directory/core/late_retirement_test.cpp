// A roster that has lost its fence quorum ends once its short leases have expired.
#include <gtest/gtest.h>

#include "roster_world.hpp"

namespace cedarline::test {
namespace {

constexpr std::size_t absent_count_max = witness::roster_size - witness::late_retirement_quorum;

class LateRetirementTest : public testing::Test, public RosterWorld {
 protected:
  LateRetirementTest() : RosterWorld(0) {
    add_signed_in_device("ann");
    add_witnesses(witness::roster_size);
  }

  SessionDevice& start_takeover() {
    SessionDevice& device = add_device();
    device.start_command(make_sign_in("ann"));
    return device;
  }

  /// Returns when the last permit that a short lease can back expires.
  TimePoint compute_last_permit_expiry() const {
    TimePoint expiry = TimePoint::min();
    for (const ScriptedWitness& witness : witnesses) {
      expiry = std::max(expiry, witness.memberships.begin()->second.lease_expiry);
    }
    return expiry - witness::lease_lifetime + witness::short_lease_lifetime +
           witness::permit_lifetime;
  }
};

TEST_F(LateRetirementTest, TakeoverWaitsForTheShortLeasesAcrossRestartsWithoutSparePeers) {
  ASSERT_TRUE(wait_for_coverage());
  network.run_for(10min);
  const TimePoint deadline = network.now + 10min;
  stop_members(absent_count_max);
  network.run_for(10s);
  EXPECT_LT(std::chrono::seconds(get_status().blocked_remaining_s), 8min);
  SessionDevice& device = start_takeover();
  network.run_for(3min);
  cluster.restart_replicas();
  EXPECT_FALSE(device.wait_until_signed_in(compute_last_permit_expiry() - network.now));
  EXPECT_TRUE(device.wait_until_signed_in(deadline - network.now));
}

TEST_F(LateRetirementTest, FirstMembersBackFromAMassRestartGetLeasesForTwoMinutes) {
  ASSERT_TRUE(wait_for_coverage());
  stop_members(witness::roster_size - 2);
  const auto has_lease_after_restart = [this](ScriptedWitness& witness) {
    witness.memberships.clear();
    witness.set_running(true);
    network.run_for(10s);
    return witness.memberships.begin()->second.lease_expiry > network.now;
  };
  const std::vector<ScriptedWitness*> members = list_latest_members();
  network.run_for(20s);
  EXPECT_TRUE(has_lease_after_restart(*members[0]));
  EXPECT_TRUE(has_lease_after_restart(*members[1]));
  network.run_for(2min);
  EXPECT_FALSE(has_lease_after_restart(*members[2]));
}

// journal/bugs/witnesses-confirm-too-few.md
TEST_F(LateRetirementTest, ExpectedFailureRestartedReplicasLeaseTheFirstMembersBack) {
  ASSERT_TRUE(wait_for_coverage());
  stop_members(witness::roster_size);
  cluster.restart_replicas();
  witnesses.front().memberships.clear();
  witnesses.front().set_running(true);
  network.run_for(30s);
  EXPECT_GT(witnesses.front().memberships.begin()->second.lease_expiry, network.now);
}

TEST_F(LateRetirementTest, SmallerQuorumEndsNoRoster) {
  ASSERT_TRUE(wait_for_coverage());
  stop_members(absent_count_max);
  list_latest_members().back()->ready_time = network.now + 1h;
  EXPECT_FALSE(start_takeover().wait_until_signed_in(30min));
}

TEST_F(LateRetirementTest, AbsentMemberWithoutShortLeasesMustRetire) {
  witnesses.front().has_short_leases = false;
  ASSERT_TRUE(wait_for_coverage());
  witnesses.front().set_running(false);
  stop_members(absent_count_max - 1);
  SessionDevice& device = start_takeover();
  EXPECT_FALSE(device.wait_until_signed_in(30min));
  witnesses.front().set_running(true);
  EXPECT_TRUE(device.wait_until_signed_in(1min));
}

TEST_F(LateRetirementTest, RenewalRecordsThatTheMembersHaveBeenUpgraded) {
  const auto set_short_leases = [&](bool has_short_leases) {
    for (ScriptedWitness& witness : witnesses) {
      witness.has_short_leases = has_short_leases;
    }
  };
  set_short_leases(false);
  ASSERT_TRUE(wait_for_coverage());
  set_short_leases(true);
  network.run_for(2min);
  stop_members(absent_count_max);
  cluster.restart_replicas();
  EXPECT_TRUE(start_takeover().wait_until_signed_in(10min));
}

TEST_F(LateRetirementTest, ReplicasThatWereCutOffFromEveryMemberKeepTheRoster) {
  ASSERT_TRUE(wait_for_coverage());
  stop_members(witness::roster_size);
  network.run_for(20min);
  for (ScriptedWitness& witness : witnesses) {
    witness.set_running(true);
    network.run_for(250ms);
  }
  network.run_for(1min);
  EXPECT_TRUE(load_table().get_rosters().contains(1));
}

}  // namespace
}  // namespace cedarline::test
