#include "harness/heap/best_fit_arena.hpp"

#include <thread>

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace cedarline::harness {
namespace {

/// Fills each block with its index, so that an overlap or a misplaced header changes a byte.
void replace_random_blocks(BestFitArena& arena, std::uint64_t seed) {
  SeededRandom random(seed);
  std::vector<MutableByteView> blocks(256);
  for (int step = 0; step < 20'000; ++step) {
    const auto index = static_cast<std::uint8_t>(random());
    if (const MutableByteView block = blocks[index]; !block.empty()) {
      ASSERT_EQ(std::ranges::count(block, index), std::ssize(block));
      BestFitArena::free_block(block.data());
    }
    const std::size_t size = 1 + random.draw_below(step % 50 == 0 ? BestFitArena::size_max : 2000);
    blocks[index] = {static_cast<std::uint8_t*>(arena.allocate_block(size)), size};
    ASSERT_EQ(reinterpret_cast<std::uintptr_t>(blocks[index].data()) % alignof(std::max_align_t),
              0U);
    std::ranges::fill(blocks[index], index);
  }
}

TEST(BestFitArenaTest, BlocksOfTwoThreadsAreAlignedAndDisjoint) {
  BestFitArena arena;
  const std::jthread thread(replace_random_blocks, std::ref(arena), 1);
  replace_random_blocks(arena, 2);
}

TEST(BestFitArenaTest, MergesAFreedBlockWithBothNeighbors) {
  BestFitArena arena;
  std::array<void*, 4> blocks{};
  std::ranges::generate(blocks, [&] { return arena.allocate_block(1000); });
  for (const int index : {0, 2, 1}) {
    BestFitArena::free_block(blocks[index]);
  }
  EXPECT_EQ(arena.allocate_block(3000), blocks[0]);
}

TEST(BestFitArenaTest, RefusesASizeAboveTheLimitAndOwnsOnlyItsBlocks) {
  BestFitArena arena;
  EXPECT_EQ(arena.allocate_block(BestFitArena::size_max + 1), nullptr);
  EXPECT_TRUE(BestFitArena::owns_block(arena.allocate_block(BestFitArena::size_max)));
  EXPECT_FALSE(BestFitArena::owns_block(&arena));
  EXPECT_FALSE(BestFitArena::owns_block(nullptr));
}

}  // namespace
}  // namespace cedarline::harness
