#include "protocol/presence/record_pool.hpp"

#include <gtest/gtest.h>

namespace cedarline::presence {
namespace {

Record make_record(std::uint64_t user) {
  return {.version = {Epoch{1}, 2}, .ticket = {.claims = {.user = UserId{user}}}};
}

TEST(RecordPool, StoresEqualRecordsOnce) {
  RecordPool pool;
  const SharedRecord first = pool.intern_record(make_record(1));
  EXPECT_EQ(pool.intern_record(make_record(1)), first);
}

TEST(RecordPool, DistinguishesDifferentRecordsOfOneVersion) {
  RecordPool pool;
  Record forged = make_record(1);
  forged.signature[0] = 1;
  const SharedRecord genuine = pool.intern_record(make_record(1));
  EXPECT_EQ(*pool.intern_record(forged), forged);
  EXPECT_EQ(*genuine, make_record(1));
}

TEST(RecordPool, ErasesUnusedRecords) {
  RecordPool pool;
  const std::weak_ptr<const Record> unused = pool.intern_record(make_record(0));
  for (std::uint64_t user = 1; user < 20'000; ++user) {
    pool.intern_record(make_record(user));
  }
  EXPECT_TRUE(unused.expired());
}

}  // namespace
}  // namespace cedarline::presence
