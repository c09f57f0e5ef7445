// Witnesses that run, but no longer answer one replica, or at their address, or with their key.
#include <ranges>

#include <gtest/gtest.h>

#include "witness_chain.hpp"

namespace cedarline::test {
namespace {

using overlay::StateKey;

/// More than any quorum can do without.
constexpr std::size_t affected_count = 20;

class AbsentMemberTest : public WitnessChainTest {
 protected:
  std::span<WholePeer*> get_affected_members() { return std::span(members).first(affected_count); }

  bool try_takeover(Duration timeout) {
    WholePeer& device = add_peer();
    device.submit_command(make_sign_in("ann"));
    const bool is_signed_in = wait_for_event(device, EventKind::signed_in, timeout);
    device.kill_process();
    return is_signed_in;
  }

  /// Stops the affected members, applies `change_state`, and starts them.
  void restart_members(const std::function<void(WholePeer&)>& change_state) {
    for (WholePeer* member : get_affected_members()) {
      member->kill_process();
    }
    network.run_for(10s);
    for (WholePeer* member : get_affected_members()) {
      change_state(*member);
      member->start_process();
    }
  }

  void move_members(bool keeps_session) {
    for (WholePeer*& member : get_affected_members()) {
      member->kill_process();
      WholePeer& moved = add_peer(SupernodeMode::automatic);
      moved.kill_process();
      moved.records = member->records;
      moved.identity = member->identity;
      if (!keeps_session) {
        moved.records.erase(StateKey::session);
      }
      moved.start_process();
      member = &moved;
    }
    network.run_for(10s);
  }
};

TEST_F(AbsentMemberTest, MembersThatRestartAsClientsAtNewAddressesAcknowledge) {
  move_members(/*keeps_session=*/true);
  EXPECT_TRUE(try_takeover(30s));
}

TEST_F(AbsentMemberTest, MembersWithoutASessionAcknowledgeFromNewAddresses) {
  move_members(/*keeps_session=*/false);
  EXPECT_TRUE(try_takeover(30s));
  cluster.restart_replicas();
  EXPECT_TRUE(try_takeover(45s));
}

TEST_F(AbsentMemberTest, MembersThatAreRestoredFromABackupAreErasedWithoutAPassword) {
  restart_members([](WholePeer& member) { ++member.identity.instance; });
  EXPECT_TRUE(try_takeover(45s));
  for (WholePeer* member : get_affected_members()) {
    EXPECT_TRUE(network.run_until([&] { return member->get_status().is_signed_in; }, 30s));
  }
}

TEST_F(AbsentMemberTest, RestoredMembersThatRestartBeforeTheDirectoryReturnsAreErased) {
  kill_directory();
  restart_members([](WholePeer& member) { ++member.identity.instance; });
  network.run_for(5s);
  restart_members([](WholePeer& /*member*/) {});
  cluster.restart_replicas();
  EXPECT_TRUE(try_takeover(1min));
}

TEST_F(AbsentMemberTest, CopiesAtOtherLocationsEraseNothing) {
  restart_members([](WholePeer& member) {
    ++member.identity.instance;
    member.identity.location += 1000;
  });
  EXPECT_FALSE(try_takeover(2min));
  EXPECT_EQ(load_table().get_rosters().begin()->second.erased_members(), 0U);
}

TEST_F(AbsentMemberTest, MembersThatLoseOnlyTheirWitnessFilesAreErasedByTheirRoleReports) {
  restart_members([](WholePeer& member) { member.records.erase(StateKey::witness); });
  EXPECT_TRUE(try_takeover(45s));
}

}  // namespace
}  // namespace cedarline::test
