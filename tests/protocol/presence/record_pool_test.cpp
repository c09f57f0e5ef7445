#include "protocol/presence/record_pool.hpp"

#include <gtest/gtest.h>

namespace cedarline::presence {
namespace {

Record make_record(std::uint64_t user) {
  return {.version = {Epoch{1}, 2}, .ticket = {.claims = {.user = UserId{user}}}};
}

TEST(RecordPool, StoresEqualRecordsOnce) {
  RecordPool pool;
  const SharedRecord first = share_record(&pool, make_record(1));
  EXPECT_EQ(share_record(&pool, make_record(1)).get(), first.get());
}

TEST(RecordPool, DistinguishesDifferentRecordsOfOneVersion) {
  RecordPool pool;
  Record forged = make_record(1);
  forged.signature[0] = 1;
  const SharedRecord genuine = share_record(&pool, make_record(1));
  EXPECT_EQ(*share_record(&pool, forged), forged);
  EXPECT_EQ(*genuine, make_record(1));
}

TEST(InternPool, ErasesUnusedValues) {
  InternPool<std::shared_ptr<int>> pool;
  const auto unused = std::make_shared<int>();
  pool.intern_value(0, unused);
  EXPECT_EQ(unused.use_count(), 2);
  for (std::uint64_t hash = 1; hash < 20'000; ++hash) {
    pool.intern_value(hash, nullptr);
  }
  EXPECT_EQ(unused.use_count(), 1);
}

}  // namespace
}  // namespace cedarline::presence
