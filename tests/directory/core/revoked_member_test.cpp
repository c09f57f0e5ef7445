// Members whose account or login has been revoked, while their processes go on answering.
#include <gtest/gtest.h>

#include "directory/core/session_table.hpp"
#include "roster_world.hpp"
#include "support/admin_device.hpp"

namespace cedarline::test {
namespace {

using Operation = AdminDevice::Operation;

class RevokedMemberTest : public testing::Test, public RosterWorld {
 protected:
  RevokedMemberTest() : RosterWorld(0) {}

  void SetUp() override {
    SessionDevice& device = add_signed_in_device("ann");
    member =
        &witnesses.emplace_back(cluster, Address{0x15000001, 6000}, device.get_session_id().user);
    member->session_id =
        directory::SessionTable(cluster.replicas[0].store).find_row(member->user)->session_id;
    device.host.node = nullptr;
    add_witnesses(witness::roster_size - 1);
    ASSERT_TRUE(wait_for_coverage());
  }

  bool wait_until_member_has_retired(Duration timeout) {
    return wait_until(
        [&] {
          return std::ranges::all_of(member->memberships, [](const auto& entry) {
            return entry.second.retirement_mark != 0;
          });
        },
        timeout);
  }

  void expect_replacement() {
    add_witnesses(1);
    EXPECT_TRUE(wait_until_member_has_retired(80s));
    EXPECT_EQ(get_status().get_coverage(), 1);
  }

  AdminDevice admin{cluster};
  ScriptedWitness* member = nullptr;
};

TEST_F(RevokedMemberTest, MemberOfASuspendedAccountIsReplaced) {
  ASSERT_TRUE(admin.run_operation(&Operation::mutable_suspend_account, "ann"));
  expect_replacement();
}

TEST_F(RevokedMemberTest, MemberOfADeletedAccountIsReplaced) {
  ASSERT_TRUE(admin.run_operation(&Operation::mutable_delete_account, "ann"));
  expect_replacement();
}

TEST_F(RevokedMemberTest, MemberThatAnOperatorHasSignedOutIsReplacedAfterANewLoginAndARestart) {
  ASSERT_TRUE(admin.run_operation(&Operation::mutable_sign_out, "ann"));
  add_signed_in_device("ann");
  cluster.restart_replicas();
  expect_replacement();
}

TEST_F(RevokedMemberTest, RosterRetiresIfNoPeerCanReplaceASuspendedMember) {
  ASSERT_TRUE(admin.run_operation(&Operation::mutable_suspend_account, "ann"));
  EXPECT_TRUE(wait_until_member_has_retired(2min));
}

TEST_F(RevokedMemberTest, SignedOutMemberStaysIfNoPeerCanReplaceIt) {
  ASSERT_TRUE(admin.run_operation(&Operation::mutable_sign_out, "ann"));
  EXPECT_FALSE(wait_until_member_has_retired(5min));
}

}  // namespace
}  // namespace cedarline::test
