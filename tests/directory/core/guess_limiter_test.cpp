// Wrong passwords from many addresses, against a user who signs in with the right one.
#include <gtest/gtest.h>

#include "directory/core/rate_limits.hpp"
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

// journal/bugs/K30.md
TEST(PasswordSprayingTest, ExpectedFailureOneAddressCannotGuessAtAnyNumberOfAccounts) {
  constexpr TimePoint now{1h};
  constexpr std::uint32_t ip = 1;
  directory::GuessLimiter limiter;
  for (std::uint64_t other_user = 2; other_user < 10'000; ++other_user) {
    limiter.count_wrong_guess(now, UserId{other_user}, ip);
  }
  EXPECT_TRUE(limiter.find_retry_after(now, UserId{1}, ip));
}

TEST_F(PasswordGuessingTest, ExpectedFailureGuessesFromOtherAddressesDelayNoSignInFromANewOne) {
  add_signed_in_device("ann");
  exhaust_account_limit();
  EXPECT_FALSE(add_device().run_command(make_sign_in("ann")).error);
}

}  // namespace
}  // namespace cedarline::test
