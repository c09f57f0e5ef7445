#include "peer/presence/contact_table.hpp"

#include <gtest/gtest.h>

#include "config/values.hpp"
#include "crypto/user_name.hpp"

namespace cedarline::presence {
namespace {

std::vector<overlay::ContactEntry> make_contacts(std::uint32_t count) {
  std::vector<overlay::ContactEntry> contacts;
  for (std::uint32_t index = 0; index < count; ++index) {
    const std::string name = "user" + std::to_string(index);
    contacts.push_back({name, {crypto::derive_user_id(name), index}});
    if (index % 2 == 0) {
      contacts.back().access.presence_key = {UINT32_MAX - index, {9}};
    }
  }
  return contacts;
}

// Among this many users, about 190 pairs share a prefix.
TEST(ContactTableTest, FindsEachContactOfTheLongestList) {
  const auto contacts = make_contacts(contacts_max);
  const ContactTable table =
      ContactTable::parse_record(nullptr, ContactTable(nullptr, {}, contacts).encode_record())
          .value();
  for (const auto& [name, expected] : contacts) {
    const auto [found_name, access] = table.find_contact(expected.user).value();
    ASSERT_EQ(found_name, name);
    ASSERT_EQ(access.list_version, expected.list_version);
    ASSERT_EQ(access.presence_key.has_value(), expected.presence_key.has_value());
    ASSERT_TRUE(!access.presence_key ||
                (access.presence_key->version == expected.presence_key->version &&
                 access.presence_key->key == expected.presence_key->key));
    ASSERT_FALSE(table.find_contact(UserId{to_underlying(expected.user) ^ 1U}));
  }
}

TEST(ContactTableTest, ErasesAndAddsAContactInACopy) {
  const auto contacts = make_contacts(3);
  const ContactTable stored(nullptr, {}, {contacts[0], contacts[1]});
  const ContactTable table =
      stored.copy_with_contact(nullptr, {.list_version = 1}, contacts[0].access.user, std::nullopt)
          .copy_with_contact(nullptr, {.list_version = 2}, contacts[2].access.user, contacts[2]);
  EXPECT_EQ(table.encode_record(),
            ContactTable(nullptr, {.list_version = 2}, {contacts[1], contacts[2]}).encode_record());
  EXPECT_TRUE(stored.find_contact(contacts[0].access.user));
}

TEST(ContactTableTest, PoolDoesNotPassAKeyToAnotherTable) {
  RecordPool pool;
  auto contacts = make_contacts(1);
  const UserId user = contacts[0].access.user;
  const ContactTable mutual_table(&pool, {}, contacts);
  contacts[0].access.presence_key.reset();
  EXPECT_FALSE(ContactTable(&pool, {}, contacts).find_contact(user)->access.presence_key);
  EXPECT_TRUE(mutual_table.find_contact(user)->access.presence_key);
}

TEST(ContactTableTest, OpensARecordThatCommitFf51f76Wrote) {
  constexpr std::string_view hex_record =
      "0394c5b539044c11c502000000400000000100000052933869afe6da364bc55f891f7b937501000000ffb3150202"
      "131bb293f70b3d662b0404d7dada2864616e6e";
  Bytes record(hex_record.size() / 2);
  ASSERT_TRUE(config::parse_hex(hex_record, record));
  const ContactTable table = ContactTable::parse_record(nullptr, record).value();
  EXPECT_EQ(table.get_header().owner, crypto::derive_user_id("watcher"));
  EXPECT_EQ(table.get_header().list_version, 2);
  EXPECT_EQ(table.get_header().own_key.version, 1);
  EXPECT_EQ(
      table.find_contact(crypto::derive_user_id("ann")).value().access.presence_key.value().version,
      1);
  EXPECT_FALSE(table.get_blocked_users());
}

TEST(ContactTableTest, RejectsATruncatedOrDamagedRecord) {
  Bytes record = ContactTable(nullptr, {}, make_contacts(3)).encode_record();
  for (std::size_t size = 0; size < record.size(); ++size) {
    EXPECT_FALSE(ContactTable::parse_record(nullptr, ByteView(record).first(size)));
  }
  record.back() ^= 1;
  EXPECT_FALSE(ContactTable::parse_record(nullptr, record));
}

}  // namespace
}  // namespace cedarline::presence
