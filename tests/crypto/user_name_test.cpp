#include "crypto/user_name.hpp"

#include <gtest/gtest.h>

#include "base/constants.hpp"

namespace cedarline::crypto {
namespace {

TEST(UserNameTest, CaseAndSurroundingSpacesAreIgnored) {
  EXPECT_EQ(normalize_user_name("  Ann.B-1\r\n").value(), "ann.b-1");
}

TEST(UserNameTest, InvalidNamesAreRefused) {
  EXPECT_EQ(normalize_user_name(" ").error().code, ErrorCode::invalid_argument);
  EXPECT_EQ(normalize_user_name("a b").error().code, ErrorCode::invalid_argument);
  EXPECT_TRUE(normalize_user_name(std::string(user_name_size_max, 'a')));
  EXPECT_EQ(normalize_user_name(std::string(user_name_size_max + 1, 'a')).error().code,
            ErrorCode::limit_exceeded);
}

// Stored accounts are keyed by this value. The expected value is from Python's hashlib.
TEST(UserNameTest, UserIdIsThePrefixOfBlake2b256) {
  EXPECT_EQ(derive_user_id("ann"), UserId{0xb3fffdad15814962});
}

}  // namespace
}  // namespace cedarline::crypto
