// Known issues: a guess cannot be told from a user's sign-in before its password is checked.
#include <gtest/gtest.h>

#include "directory/core/rate_limits.hpp"

namespace cedarline::directory {
namespace {

constexpr TimePoint now{1h};
constexpr UserId user{1};
constexpr std::uint32_t ip = 1;

TEST(PasswordGuessingTest, ExpectedFailureOneAddressCannotGuessAtAnyNumberOfAccounts) {
  GuessLimiter limiter;
  for (std::uint64_t other_user = 2; other_user < 10'000; ++other_user) {
    limiter.count_wrong_guess(now, UserId{other_user}, ip);
  }
  EXPECT_TRUE(limiter.find_retry_after(now, user, ip));
}

TEST(PasswordGuessingTest, ExpectedFailureGuessesFromOtherAddressesDelayNoUser) {
  GuessLimiter limiter;
  for (std::uint32_t other_ip = 2; other_ip < 100; ++other_ip) {
    limiter.count_wrong_guess(now, user, other_ip);
  }
  EXPECT_FALSE(limiter.find_retry_after(now, user, ip));
}

}  // namespace
}  // namespace cedarline::directory
