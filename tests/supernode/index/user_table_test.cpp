#include "supernode/index/user_table.hpp"

#include <map>

#include <gtest/gtest.h>

#include "supernode/index/record_table.hpp"

namespace cedarline::presence {
namespace {

struct Entry {
  UserId user{};
  int value = 0;

  bool operator==(const Entry&) const = default;
};

TEST(UserTableTest, MatchesAMultimap) {
  SeededRandom random(1);
  UserTable<Entry> table;
  std::multimap<UserId, int> expected;
  for (int step = 1; step <= 30'000; ++step) {
    // One user has more entries than a chunk holds.
    const UserId user{mix_bits(random.draw_bernoulli(0.1) ? 1 : random.draw_below(2000))};
    if (random.draw_bernoulli(step / 5000 % 2 == 0 ? 0.8 : 0.2)) {
      table.insert_entry({user, step});
      expected.emplace(user, step);
    } else if (table.erase_entry(user)) {
      expected.erase(expected.lower_bound(user));
    }
    if (step % 4000 == 0) {
      table.erase_entries_if({}, [](const Entry& entry) { return entry.value % 3 != 0; });
      std::erase_if(expected, [](const auto& entry) { return entry.second % 3 != 0; });
    }
    ASSERT_EQ(table.find_entries(user).size(), expected.count(user));
    ASSERT_EQ(table.size(), expected.size());
  }
  const Group group{2, 1};
  std::vector<Entry> expected_entries;
  std::vector<UserId> expected_users;
  for (const auto& [user, value] : expected) {
    expected_entries.push_back({user, value});
    if (group.contains(get_position(user)) && std::ranges::count(expected_users, user) == 0) {
      expected_users.push_back(user);
    }
  }
  std::vector<Entry> entries;
  table.visit_entries({}, [&](const Entry& entry) {
    entries.push_back(entry);
    return true;
  });
  EXPECT_EQ(entries, expected_entries);
  EXPECT_EQ(table.list_users(group.get_range()), expected_users);
}

TEST(RecordTableTest, MatchesAMapWhenUsersShareSortKeys) {
  SeededRandom random(1);
  RecordTable table;
  std::map<UserId, Version> expected;
  for (std::uint32_t step = 1; step <= 30'000; ++step) {
    // Half of the users are consecutive, and the rest cover the ring.
    const std::uint64_t number = random.draw_below(3000);
    const UserId user{number % 2 == 0 ? mix_bits(number) : mix_bits(1) + number};
    ASSERT_EQ(get_state(table.find_entry(user)),
              expected.contains(user) ? expected[user] : Version{});
    if (random.draw_bernoulli(step / 7000 % 2 == 0 ? 0.9 : 0.1)) {
      expected[user] = {Epoch{1}, step};
      table.store_entry(
          {SharedRecord({.version = expected[user], .ticket = {.claims = {.user = user}}})});
    } else {
      ASSERT_EQ(table.erase_entry(user), expected.erase(user) == 1);
    }
    if (step % 4000 == 0) {
      table.erase_entries_if(
          {}, [](const RecordEntry& entry) { return entry.record->version.revision % 3 != 0; });
      std::erase_if(expected, [](const auto& entry) { return entry.second.revision % 3 != 0; });
    }
  }
  ASSERT_EQ(table.size(), expected.size());
  const Group group = Group::from_position(mix_bits(1), 2);
  std::vector<UserId> expected_users;
  for (const auto& [user, version] : expected) {
    if (group.contains(get_position(user))) {
      expected_users.push_back(user);
    }
  }
  EXPECT_EQ(table.list_users(group.get_range()), expected_users);
}

}  // namespace
}  // namespace cedarline::presence
