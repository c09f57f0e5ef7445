// The model and the real suite must accept and reject the same inputs.
#include "harness/engine/model_suite.hpp"

#include <gtest/gtest.h>

namespace cedarline::harness {
namespace {

struct SuiteTest : testing::TestWithParam<bool> {
  const crypto::Suite& suite = GetParam() ? get_model_suite() : crypto::get_sodium_suite();
  Bytes message{1, 2, 3};
  Bytes other_message{1, 2, 4};
};

TEST_P(SuiteTest, OnlyTheTwoPartiesShareASecret) {
  const auto first = suite.derive_exchange_keys({0, 1});
  const auto second = suite.derive_exchange_keys({0, 2});
  const auto third = suite.derive_exchange_keys({0, 3});
  const auto secret = suite.compute_shared_secret(first, second.public_key);
  EXPECT_EQ(secret, suite.compute_shared_secret(second, first.public_key));
  EXPECT_NE(secret, suite.compute_shared_secret(third, second.public_key));
}

TEST_P(SuiteTest, SignatureBindsKeyAndMessage) {
  const auto keys = suite.derive_signing_keys({1});
  const crypto::Signature signature = suite.sign_message(keys, message);
  EXPECT_TRUE(suite.verify_signature(keys.public_key, message, signature));
  EXPECT_FALSE(suite.verify_signature(keys.public_key, other_message, signature));
  EXPECT_FALSE(
      suite.verify_signature(suite.derive_signing_keys({2}).public_key, message, signature));
}

TEST_P(SuiteTest, CiphertextBindsKeyNonceAndAssociatedData) {
  Bytes ciphertext(message.size() + crypto::aead_tag_size);
  suite.encrypt_message({1}, 7, other_message, message, ciphertext);
  Bytes plaintext(message.size());
  ASSERT_TRUE(suite.decrypt_message({1}, 7, other_message, ciphertext, plaintext));
  EXPECT_EQ(plaintext, message);
  EXPECT_FALSE(suite.decrypt_message({2}, 7, other_message, ciphertext, plaintext));
  EXPECT_FALSE(suite.decrypt_message({1}, 8, other_message, ciphertext, plaintext));
  EXPECT_FALSE(suite.decrypt_message({1}, 7, {}, ciphertext, plaintext));
  ciphertext[0] ^= 1;
  EXPECT_FALSE(suite.decrypt_message({1}, 7, other_message, ciphertext, plaintext));
}

TEST_P(SuiteTest, DerivedKeySeparatesLabelFromContext) {
  EXPECT_NE(suite.derive_key({1}, "ab", as_byte_view("c")),
            suite.derive_key({1}, "a", as_byte_view("bc")));
}

INSTANTIATE_TEST_SUITE_P(IsModel, SuiteTest, testing::Bool());

}  // namespace
}  // namespace cedarline::harness
