#include "harness/workload/memory_state_store.hpp"

#include <gtest/gtest.h>

namespace cedarline::harness {
namespace {

TEST(MemoryStateStoreTest, ReplacingARecordKeepsTheOthers) {
  MemoryStateStore store;
  std::array<std::optional<Bytes>, overlay::state_key_count> expected_records;
  SeededRandom random(1);
  for (std::uint8_t step = 0; step < 100; ++step) {
    const std::size_t stored_index = random.draw_below(expected_records.size());
    const Bytes record(random.draw_bernoulli(0.2) ? 100'000 : random.draw_below(5), step);
    ASSERT_TRUE(store.store_record(static_cast<overlay::StateKey>(stored_index), record));
    expected_records[stored_index] = record;
    for (std::size_t index = 0; index < expected_records.size(); ++index) {
      ASSERT_EQ(store.load_record(static_cast<overlay::StateKey>(index)), expected_records[index]);
    }
  }
}

}  // namespace
}  // namespace cedarline::harness
