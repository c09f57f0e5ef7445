#include "harness/swarm/verification_cache.hpp"

#include <unistd.h>

#include <gtest/gtest.h>

namespace cedarline::harness {
namespace {

class VerificationCacheTest : public ::testing::Test {
 protected:
  bool verify_original() const {
    return suite_.verify_signature(keys_.public_key, message_, signature_);
  }

  VerificationCache cache_;
  std::uint32_t reuse_count_ = 0;
  CachingSuite suite_{cache_, reuse_count_};
  crypto::SigningKeyPair keys_ = suite_.derive_signing_keys({1});
  ByteView message_ = as_byte_view("message");
  crypto::Signature signature_ = suite_.sign_message(keys_, message_);
};

TEST_F(VerificationCacheTest, ReusesTheResultOfAForkedProcess) {
  EXPECT_EXIT(_exit(verify_original() && reuse_count_ == 0 ? 0 : 1), ::testing::ExitedWithCode(0),
              "");
  EXPECT_TRUE(verify_original());
  EXPECT_EQ(reuse_count_, 1);
}

TEST_F(VerificationCacheTest, RejectsAnotherKeyMessageOrSignatureEachTime) {
  ASSERT_TRUE(verify_original());
  const crypto::SigningKeyPair other_keys = suite_.derive_signing_keys({2});
  const crypto::Signature other_signature = suite_.sign_message(other_keys, message_);
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_FALSE(suite_.verify_signature(other_keys.public_key, message_, signature_));
    EXPECT_FALSE(suite_.verify_signature(keys_.public_key, as_byte_view("other"), signature_));
    EXPECT_FALSE(suite_.verify_signature(keys_.public_key, message_, other_signature));
  }
  EXPECT_EQ(reuse_count_, 0);
}

}  // namespace
}  // namespace cedarline::harness
