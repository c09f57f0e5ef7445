#include "directory/core/account.hpp"

#include <gtest/gtest.h>

#include "directory/core/store_format.hpp"
#include "support/memory_key_value_store.hpp"

namespace cedarline::directory {
namespace {

constexpr UserId user{7};

/// The layout of release 0.2, up to the end of the lists.
Bytes build_released_row() {
  Bytes row{1, 3, 'a', 'n', 'n', 1, 'A'};
  append_values(row, PasswordVerifier{9}, std::uint64_t{11}, std::uint32_t{4}, std::uint32_t{2},
                std::uint16_t{1}, std::uint16_t{1}, UserId{21}, UserId{22});
  return row;
}

Account decode_row(const Bytes& row) {
  test::MemoryKeyValueStore store;
  store.put_value(encode_store_key(KeyPrefix::account, to_underlying(user)), row);
  return AccountStore(store).find_account(user).value();
}

TEST(AccountTest, RowsOfEarlierReleasesKeepTheirBytes) {
  Bytes row = build_released_row();
  const auto expect_same_bytes = [&] {
    const Account account = decode_row(row);
    EXPECT_EQ(account.contacts, std::vector{UserId{21}});
    EXPECT_EQ(account.attributes.ByteSizeLong(), 0U);
    EXPECT_EQ(encode_account(account), row);
  };
  expect_same_bytes();
  append_values(row, std::uint64_t{31});
  expect_same_bytes();
  append_values(row, std::uint64_t{32});
  expect_same_bytes();
  append_values(row, std::uint32_t{33});
  expect_same_bytes();
}

TEST(AccountTest, AttributesFollowOmittedFields) {
  Account account = decode_row(build_released_row());
  account.attributes.set_chosen_presence(4);
  Account decoded = decode_row(encode_account(account));
  EXPECT_EQ(decoded.attributes.chosen_presence(), 4U);
  EXPECT_EQ(decoded.password_salt, 0U);
  decoded.attributes.set_chosen_presence(0);
  EXPECT_EQ(encode_account(decoded), build_released_row());
}

TEST(AccountTest, MalformedAttributeIsRefusedAndUnknownOneIsKept) {
  Bytes row = build_released_row();
  append_values(row, std::uint64_t{0}, std::uint64_t{0}, std::uint32_t{0});
  append_elements(row, Bytes{0xf8, 0x7f});  // The tag of varint field 2047.
  EXPECT_THROW(decode_row(row), CorruptStoreError);
  row.push_back(1);
  EXPECT_EQ(encode_account(decode_row(row)), row);
}

}  // namespace
}  // namespace cedarline::directory
