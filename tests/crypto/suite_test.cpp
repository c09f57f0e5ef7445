#include "crypto/suite.hpp"

#include <gtest/gtest.h>
#include <sodium.h>

namespace cedarline::crypto {
namespace {

TEST(SuiteTest, PasswordHashEqualsLibsodiumsAtEveryMemorySize) {
  const std::string_view password = "password";
  const Salt salt{1, 2, 3};
  for (const std::uint32_t memory_kib : {8, 9, 127, 128, 1024}) {
    const Key hash = get_sodium_suite().hash_password(password, salt, {2, memory_kib});
    Key expected{};
    ASSERT_EQ(
        crypto_pwhash(expected.data(), expected.size(), password.data(), password.size(),
                      salt.data(), 2, std::size_t{memory_kib} * 1024, crypto_pwhash_ALG_ARGON2ID13),
        0);
    EXPECT_EQ(hash, expected) << "memory_kib " << memory_kib;
  }
}

}  // namespace
}  // namespace cedarline::crypto
