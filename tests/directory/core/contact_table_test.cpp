#include "directory/core/contact_table.hpp"

#include <gtest/gtest.h>

#include "base/constants.hpp"
#include "base/random.hpp"
#include "support/memory_key_value_store.hpp"

namespace cedarline::directory {
namespace {

constexpr std::uint64_t account_count = 300;
/// Imported lists may name users that have no account.
constexpr std::uint64_t listed_user_count = account_count + 20;
constexpr std::size_t ample_size = std::size_t{1} << 20;

UserId get_user(std::uint64_t index) { return UserId{mix_bits(index + 1)}; }

std::vector<UserId> draw_list(Random& random, std::uint64_t percent_max) {
  const std::uint64_t percent = random.draw_below(percent_max + 1);
  std::vector<UserId> list;
  for (std::uint64_t index = 0; index < listed_user_count; ++index) {
    if (random.draw_below(100) < percent) {
      list.push_back(get_user(index));
    }
  }
  std::ranges::sort(list);
  return list;
}

Account draw_account(Random& random) {
  return {.name = std::string(1 + random.draw_below(user_name_size_max),
                              static_cast<char>('a' + random.draw_below(26))),
          .list_version = static_cast<std::uint32_t>(random()),
          .presence_key_version = static_cast<std::uint32_t>(random()),
          .version_offset = static_cast<std::uint32_t>(random()),
          .contacts = draw_list(random, 100),
          .blocked = draw_list(random, 10)};
}

class ContactTableSizeTest : public testing::TestWithParam<std::size_t> {};

TEST_P(ContactTableSizeTest, AnswersEqualThoseOfTheStore) {
  SeededRandom random(1);
  test::MemoryKeyValueStore store;
  AccountStore reference(store);
  for (std::uint64_t index = 0; index < account_count; ++index) {
    reference.put_account(get_user(index), draw_account(random));
  }
  store.commit_revision(Revision{1});
  AccountStore accounts(store, GetParam());
  for (int step = 0; step < 3000; ++step) {
    if (step == 50) {
      EXPECT_EQ(accounts.load_contact_table({}), GetParam() == ample_size);
    }
    accounts.put_account(get_user(random.draw_below(account_count + 10)), draw_account(random));
    const UserId user = get_user(random.draw_below(account_count));
    const ListRange range{step % 4 == 0, random.draw_below(step % 4 == 0 ? 20 : 200), 16};
    ASSERT_EQ(accounts.find_page(user, range).value(), reference.find_page(user, range).value())
        << step;
    const UserId caller = get_user(random.draw_below(2 * listed_user_count));
    ASSERT_EQ(accounts.has_blocked(user, caller), reference.has_blocked(user, caller)) << step;
  }
}

INSTANTIATE_TEST_SUITE_P(Sizes, ContactTableSizeTest,
                         testing::Values(1, 30'000, 120'000, ample_size));

TEST(ContactTableTest, LoadDoesNotReplaceNewerWrite) {
  ContactTable table(ample_size);
  table.put_account(get_user(0), {.name = "alice", .blocked = {get_user(1)}});
  table.load_account(get_user(0), {.name = "alice"});
  EXPECT_EQ(table.find_is_blocked(get_user(0), get_user(1)), true);
}

TEST(ContactTableTest, LoadDoesNotAddAccountWhoseWriteWasSkipped) {
  ContactTable table(150);
  table.put_account(get_user(1), {.name = "bob", .contacts = {get_user(2), get_user(3)}});
  ASSERT_TRUE(table.is_full());
  table.put_account(get_user(0), {.name = "alice", .blocked = {get_user(1)}});
  table.put_account(get_user(1), {.name = "bob"});
  table.load_account(get_user(0), {.name = "alice"});
  EXPECT_EQ(table.find_is_blocked(get_user(0), get_user(1)), std::nullopt);
}

}  // namespace
}  // namespace cedarline::directory
