#include "crypto/memoizing_suite.hpp"

#include <gtest/gtest.h>

#include "crypto/sodium_suite.hpp"

namespace cedarline::crypto {
namespace {

struct CountingSuite final : SodiumSuite {
  bool verify_signature(const PublicKey& key, ByteView message,
                        const Signature& signature) const override {
    ++verification_count;
    return SodiumSuite::verify_signature(key, message, signature);
  }

  mutable int verification_count = 0;
};

struct MemoizingSuiteTest : testing::Test {
  CountingSuite base;
  MemoizingSuite suite{base};
  SigningKeyPair keys = suite.derive_signing_keys({1});
  ByteView message = as_byte_view("message");
  Signature signature = suite.sign_message(keys, message);
};

TEST_F(MemoizingSuiteTest, ValidSignatureIsVerifiedOnceIfThereAreSlots) {
  for (const std::size_t slot_count : {0, 0, 8, 8, 8}) {
    suite.set_slot_count(slot_count);
    EXPECT_TRUE(suite.verify_signature(keys.public_key, message, signature));
  }
  EXPECT_EQ(base.verification_count, 3);
}

TEST_F(MemoizingSuiteTest, OtherKeyMessageOrSignatureFailsEveryTime) {
  suite.set_slot_count(1);
  ASSERT_TRUE(suite.verify_signature(keys.public_key, message, signature));
  Signature changed_signature = signature;
  changed_signature[0] ^= 1;
  for (int count = 0; count < 2; ++count) {
    EXPECT_FALSE(
        suite.verify_signature(suite.derive_signing_keys({2}).public_key, message, signature));
    EXPECT_FALSE(suite.verify_signature(keys.public_key, as_byte_view("other"), signature));
    EXPECT_FALSE(suite.verify_signature(keys.public_key, message, changed_signature));
  }
}

}  // namespace
}  // namespace cedarline::crypto
