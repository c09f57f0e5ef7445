#include "directory/core/session_table.hpp"

#include <gtest/gtest.h>

#include "directory/core/corrupt_store_error.hpp"
#include "support/memory_key_value_store.hpp"

namespace cedarline::directory {
namespace {

TEST(SessionTableTest, StoreHoldsTheWholeTableAtEveryRevisionInBoundedSpace) {
  constexpr std::size_t user_count = 2000;
  SeededRandom random(1);
  test::MemoryKeyValueStore store;
  auto table = std::make_unique<SessionTable>(store);
  std::map<UserId, SessionRow> expected_rows;
  for (std::uint32_t revision = 1; revision <= 600; ++revision) {
    const std::size_t change_count = random.draw_below(revision % 20 == 0 ? 1000 : 40);
    for (std::size_t index = 0; index < change_count; ++index) {
      const UserId user{mix_bits(random.draw_below(user_count))};
      table->put_row(expected_rows[user] = {.user = user, .epoch = revision});
    }
    table->persist_changes();

    auto loaded = std::make_unique<SessionTable>(store);
    ASSERT_EQ(loaded->size(), expected_rows.size());
    for (const auto& [user, expected_row] : expected_rows) {
      ASSERT_TRUE(*loaded->find_row(user) == expected_row) << "revision " << revision;
    }
    if (revision % 7 == 0) {
      table = std::move(loaded);
    }
    std::size_t stored_size = 0;
    for (const auto& [key, value] : store.values) {
      stored_size += value.size();
    }
    ASSERT_LT(stored_size, 5 * user_count * sizeof(SessionRow));
  }
}

TEST(SessionTableTest, MissingRecordMeansACorruptStore) {
  test::MemoryKeyValueStore store;
  SessionTable table(store);
  for (std::uint32_t epoch = 1; epoch <= 3; ++epoch) {
    table.put_row({.user = UserId{epoch}, .epoch = epoch});
    table.persist_changes();
  }
  ASSERT_EQ(store.values.size(), 3);
  store.values.erase(std::next(store.values.begin()));
  EXPECT_THROW(SessionTable{store}, CorruptStoreError);
}

}  // namespace
}  // namespace cedarline::directory
