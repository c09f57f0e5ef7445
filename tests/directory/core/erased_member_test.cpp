#include <gtest/gtest.h>

#include "directory/core/session_table.hpp"
#include "peer/session/state_location.hpp"
#include "roster_world.hpp"

namespace cedarline::test {
namespace {

constexpr std::size_t lost_count = witness::roster_size - witness::fence_quorum + 1;

/// The first `lost_count` members have accounts, and are about to lose their state.
class ErasedMemberTest : public testing::Test, public RosterWorld {
 protected:
  ErasedMemberTest() : RosterWorld(0) {}

  void SetUp() override {
    add_signed_in_device("ann");
    for (std::uint32_t index = 0; index < lost_count; ++index) {
      cluster.import_account({.name = get_name(index)}, password);
      SessionDevice& device = start_sign_in(get_name(index), index + 1);
      ASSERT_TRUE(device.wait_until_signed_in(reply_deadline));
      ScriptedWitness& witness = witnesses.emplace_back(
          cluster, Address{0x15000001 + (index << 16), 6000}, device.get_session_id().user);
      witness.session_id =
          directory::SessionTable(cluster.replicas[0].store).find_row(witness.user)->session_id;
      witness.state_location =
          peer::hash_state_location(device.get_context().state_store, witness.user);
      device.host.node = nullptr;
    }
    add_witnesses(witness::roster_size - lost_count);
    ASSERT_TRUE(wait_for_coverage());
  }

  static std::string get_name(std::size_t index) { return "member" + std::to_string(index); }

  SessionDevice& start_sign_in(const std::string& user, std::uint64_t location,
                               const std::string& guess = password) {
    SessionDevice& device = add_device();
    device.identity.location = location;
    device.start_command(make_sign_in(user, guess));
    return device;
  }

  void stop_lost_members() {
    for (std::size_t index = 0; index < lost_count; ++index) {
      witnesses[index].set_running(false);
    }
    network.run_for(10s);
  }
};

TEST_F(ErasedMemberTest, SignInFromTheEmptyStateDirectoryUnblocksTheShardAfterOneWitnessWait) {
  stop_lost_members();
  SessionDevice& ann = start_sign_in("ann", 100);
  EXPECT_FALSE(ann.wait_until_signed_in(1min));
  SessionDevice& member = start_sign_in(get_name(0), 1);
  EXPECT_FALSE(ann.wait_until_signed_in(witness::witness_wait));
  EXPECT_FALSE(member.is_signed_in());
  EXPECT_TRUE(member.wait_until_signed_in(15s));
  EXPECT_TRUE(ann.wait_until_signed_in(15s));
  cluster.restart_replicas();
  EXPECT_TRUE(start_sign_in("ann", 101).wait_until_signed_in(1min));
}

TEST_F(ErasedMemberTest, OtherLocationUserOrPasswordErasesNothing) {
  stop_lost_members();
  start_sign_in(get_name(0), 2);
  start_sign_in(get_name(1), 0);
  start_sign_in(get_name(2), 3, "wrong password");
  EXPECT_FALSE(start_sign_in("ann", 4).wait_until_signed_in(2min));
  EXPECT_EQ(load_table().get_rosters().begin()->second.erased_members(), 0U);
}

TEST_F(ErasedMemberTest, SuccessorKeepsTheErasuresOfTheMembersThatItKeeps) {
  for (std::uint32_t index = 0; index < 9; ++index) {
    witnesses[index].set_running(false);
    ASSERT_TRUE(start_sign_in(get_name(index), index + 1).wait_until_signed_in(reply_deadline));
  }
  network.run_for(30s);
  add_witnesses(1);
  ASSERT_TRUE(wait_until([&] { return !load_table().get_rosters().contains(1); }, 2min));
  stop_members(3);
  network.run_for(10s);
  EXPECT_TRUE(start_sign_in("ann", 100).wait_until_signed_in(15s));
  network.run_for(witness::lease_renewal_interval + 2min);
  EXPECT_GT(std::chrono::seconds(get_status().lease_remaining_s),
            witness::lease_lifetime - witness::lease_renewal_interval - 30s);
}

TEST_F(ErasedMemberTest, MemberThatStillAnswersMustAcknowledge) {
  ASSERT_TRUE(start_sign_in(get_name(0), 1).wait_until_signed_in(reply_deadline));
  network.run_for(2 * witness::witness_wait);
  ASSERT_NE(load_table().get_rosters().begin()->second.erased_members(), 0U);
  for (std::size_t index = 0; index < lost_count; ++index) {
    witnesses[index].ready_time = network.now + 1min;
  }
  EXPECT_FALSE(start_sign_in("ann", 100).wait_until_signed_in(1min));
}

}  // namespace
}  // namespace cedarline::test
