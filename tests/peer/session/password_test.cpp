#include <gtest/gtest.h>

#include "directory/core/account.hpp"
#include "support/directory_world.hpp"

namespace cedarline::test {
namespace {

constexpr std::uint64_t network_salt = 0x1234;
constexpr const char* composed = "caf\u00e9 \ud55c";
constexpr const char* decomposed = "cafe\u0301\u00a0\u1112\u1161\u11ab";

class PasswordTest : public testing::Test, public DirectoryWorld {
 protected:
  PasswordTest() { cluster.config.network.password_salt = network_salt; }

  directory::Account get_account(std::string_view user) {
    return directory::AccountStore(cluster.replicas[0].store).find_account(user).value();
  }

  std::optional<ErrorCode> try_sign_in(const std::string& user, const std::string& guess) {
    return get_error_code(add_device().run_command(make_sign_in(user, guess)));
  }
};

TEST_F(PasswordTest, CanonicallyEquivalentPasswordsAreEqualAndOthersAreNot) {
  ASSERT_FALSE(add_device().run_command({CommandKind::create_account, "zoe", composed}).error);
  EXPECT_EQ(try_sign_in("zoe", decomposed), std::nullopt);
  for (const char* other : {"CAF\u00c9 \ud55c", "\uff43af\u00e9 \ud55c", "caf\xe9 \ud55c"}) {
    EXPECT_EQ(try_sign_in("zoe", other), ErrorCode::wrong_password);
  }
}

TEST_F(PasswordTest, AccountMigratesAtItsNextCorrectPasswordSignIn) {
  cluster.import_account({.name = "zoe"}, decomposed);
  EXPECT_EQ(try_sign_in("zoe", "wrong"), ErrorCode::wrong_password);
  EXPECT_EQ(get_account("zoe").password_salt, 0);
  cluster.log_faults.duplicate_probability = 0.7;
  EXPECT_EQ(try_sign_in("zoe", decomposed), std::nullopt);
  EXPECT_EQ(get_account("zoe").password_salt, network_salt);
  EXPECT_EQ(try_sign_in("zoe", composed), std::nullopt);
}

TEST_F(PasswordTest, VerifierDiffersBetweenNetworksAndWorksAfterAMoveToAnother) {
  ASSERT_EQ(try_sign_in("ann", password), std::nullopt);
  const directory::PasswordVerifier verifier = get_account("ann").password_verifier;
  ++cluster.config.network.password_salt;
  ASSERT_EQ(try_sign_in("ann", password), std::nullopt);
  EXPECT_NE(get_account("ann").password_verifier, verifier);
}

TEST_F(PasswordTest, PasswordOfAnAccountThatHasNotMigratedCanBeChanged) {
  cluster.config.network.password_salt = 0;
  SessionDevice& device = add_signed_in_device("ann");
  cluster.config.network.password_salt = network_salt;
  EXPECT_EQ(
      get_error_code(device.run_command({CommandKind::change_password, "", "wrong", composed})),
      ErrorCode::wrong_password);
  EXPECT_FALSE(device.run_command({CommandKind::change_password, "", password, composed}).error);
  EXPECT_EQ(try_sign_in("ann", password), ErrorCode::wrong_password);
  EXPECT_EQ(try_sign_in("ann", decomposed), std::nullopt);
}

}  // namespace
}  // namespace cedarline::test
