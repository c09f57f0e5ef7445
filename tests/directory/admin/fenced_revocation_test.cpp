// No revocation succeeds while the session can ring through witnesses.
#include "directory/admin/admin_world.hpp"
#include "directory/core/roster_world.hpp"

namespace cedarline::test {
namespace {

struct FencedRevocationTest : testing::Test, RosterWorld {
  void SetUp() override {
    ann = &add_signed_in_device("ann");
    ASSERT_TRUE(wait_for_coverage());
  }

  void stop_quorum() { stop_members(witness::roster_size - witness::fence_quorum + 1); }

  AdminDevice admin{cluster};
  SessionDevice* ann = nullptr;
  const Command deletion{.kind = CommandKind::delete_account, .password = password};
};

TEST_F(FencedRevocationTest, OperatorsCommandWaitsForTheWitnesses) {
  const Operation suspension =
      AdminDevice::make_operation(&Operation::mutable_suspend_account, "ann");
  stop_quorum();
  EXPECT_EQ(get_error_code(admin.run_operation(suspension)), ErrorCode::outcome_unknown);
  EXPECT_FALSE(can_ring(*ann));

  list_latest_members().front()->set_running(true);
  const proto::AdminResponse response = admin.run_operation(suspension).value();
  EXPECT_GE(count_floors("ann", response.records(0).login_epoch()), witness::fence_quorum);
}

TEST_F(FencedRevocationTest, UsersDeletionSucceedsOnceTheWitnessesHaveTheFloor) {
  EXPECT_EQ(get_error_code(ann->run_command(deletion)), std::nullopt);
  EXPECT_GE(count_floors("ann", 3), witness::fence_quorum);
}

TEST_F(FencedRevocationTest, UsersDeletionIsNotAcknowledgedWithoutThem) {
  stop_quorum();
  EXPECT_EQ(get_error_code(ann->run_command(deletion)), ErrorCode::outcome_unknown);
}

TEST_F(FencedRevocationTest, ResetIsNotAcknowledgedWithoutThem) {
  Operation issue;
  issue.set_user_name("ann");
  *issue.mutable_issue_token()->mutable_token_hash() =
      as_string_view(directory::hash_token(cluster.suite, "token"));
  issue.mutable_issue_token()->set_lifetime_seconds(60);
  ASSERT_TRUE(admin.run_operation(issue));
  stop_quorum();
  EXPECT_EQ(get_error_code(add_device().run_command(AdminWorld::make_reset("ann", "token"))),
            ErrorCode::outcome_unknown);
}

}  // namespace
}  // namespace cedarline::test
