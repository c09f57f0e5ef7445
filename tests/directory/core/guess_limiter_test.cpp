// Wrong passwords from many addresses, against a user who signs in with the right one.
#include <gtest/gtest.h>

#include "harness/engine/model_suite.hpp"
#include "support/directory_world.hpp"

namespace cedarline::test {
namespace {

struct PasswordGuessingTest : testing::Test, DirectoryWorld {
  PasswordGuessingTest() : DirectoryWorld(1, harness::get_model_suite()) {}

  void exhaust_account_limit() {
    for (int count = 0; count < 100; ++count) {
      if (get_error_code(add_device().run_command(make_sign_in("ann", "wrong"))) ==
          ErrorCode::rate_limited) {
        return;
      }
    }
    FAIL() << "100 wrong passwords did not exhaust the account's limit";
  }

  SessionDevice& add_device_at_ip_of(const SessionDevice& other) {
    return devices.emplace_back(cluster, Address{other.host.address.ip, 6000});
  }
};

TEST_F(PasswordGuessingTest, GuessesFromOtherAddressesDelayNoSignInFromAKnownOne) {
  const SessionDevice& first = add_signed_in_device("ann");
  exhaust_account_limit();
  EXPECT_FALSE(add_device_at_ip_of(first).run_command(make_sign_in("ann")).error);
}

TEST_F(PasswordGuessingTest, SignInToAnotherAccountDoesNotLiftTheLimit) {
  const SessionDevice& other = add_signed_in_device("eve");
  exhaust_account_limit();
  EXPECT_EQ(get_error_code(add_device_at_ip_of(other).run_command(make_sign_in("ann", "wrong"))),
            ErrorCode::rate_limited);
}

TEST_F(PasswordGuessingTest, KnownAddressKeepsItsOwnLimit) {
  SessionDevice& guesser = add_device_at_ip_of(add_signed_in_device("ann"));
  for (int count = 0; count < 10; ++count) {
    ASSERT_EQ(get_error_code(guesser.run_command(make_sign_in("ann", "wrong"))),
              ErrorCode::wrong_password);
  }
  EXPECT_EQ(get_error_code(guesser.run_command(make_sign_in("ann"))), ErrorCode::rate_limited);
}

}  // namespace
}  // namespace cedarline::test
