// A lost part of the log may have used or revoked any token.
#include "directory/admin/admin_world.hpp"
#include "directory/admin/identity_service.hpp"

namespace cedarline::test {
namespace {

struct RestoredTokenTest : AdminWorld {
  RestoredTokenTest() {
    cluster.verify_identity_token = directory::verify_identity_token;
    Operation operation;
    *operation.mutable_add_identity_key() = service.describe_key();
    EXPECT_TRUE(admin.run_operation(operation));
  }

  std::string sign_token(const std::string& user) {
    return service.sign_token(service.make_claims(user, cluster.get_unix_time()));
  }

  IdentityService service;
};

TEST_F(RestoredTokenTest, IssuedTokenThatALostEntryHasUsedIsRefused) {
  for (const std::uint32_t history_number : {1000, 2000}) {
    const std::string token = issue_token("ann");
    const DirectoryCluster::Backup backup = cluster.create_backup();
    ASSERT_EQ(run_command(make_reset("ann", token)), std::nullopt);
    cluster.restore_backup(backup, history_number);
    network.run_for(5s);
    EXPECT_EQ(run_command(make_reset("ann", token)), ErrorCode::invalid_token);
  }
  EXPECT_EQ(run_command(make_reset("ann", issue_token("ann"))), std::nullopt);
}

TEST_F(RestoredTokenTest, IdentityTokenThatALostEntryHasUsedIsRefused) {
  const DirectoryCluster::Backup backup = cluster.create_backup();
  // The backup has an account of only the first name.
  const std::map<std::string, std::string> tokens{{"ann", sign_token("ann")},
                                                  {"newcomer", sign_token("newcomer")}};
  for (const auto& [user, token] : tokens) {
    ASSERT_EQ(run_command(make_token_sign_in(user, token)), std::nullopt);
  }
  cluster.restore_backup(backup);
  network.run_for(directory::identity_clock_skew_max + 1s);
  for (const auto& [user, token] : tokens) {
    EXPECT_EQ(run_command(make_token_sign_in(user, token)), ErrorCode::invalid_token);
    EXPECT_EQ(run_command(make_token_sign_in(user, sign_token(user))), std::nullopt);
  }
}

// journal/bugs/token-without-iat-after-restore.md
TEST_F(RestoredTokenTest, ExpectedFailureNewTokenWithoutIssueTimeIsAccepted) {
  cluster.restore_backup(cluster.create_backup());
  network.run_for(directory::identity_clock_skew_max + 5s);
  nlohmann::json claims = service.make_claims("ann", cluster.get_unix_time());
  claims.erase("iat");
  EXPECT_EQ(run_command(make_token_sign_in("ann", service.sign_token(claims))), std::nullopt);
}

TEST_F(RestoredTokenTest, StartFromAClockThatWasFarAheadRefusesNoToken) {
  for (DirectoryCluster::Replica& replica : cluster.replicas) {
    directory::record_history_start(replica.store, cluster.get_unix_time() + 86'400);
  }
  cluster.restart_replicas();
  network.run_for(5s);
  EXPECT_EQ(run_command(make_token_sign_in("ann", sign_token("ann"))), std::nullopt);
}

}  // namespace
}  // namespace cedarline::test
