#include "harness/heap/slab_heap.hpp"

#include <algorithm>
#include <mutex>
#include <random>
#include <span>
#include <thread>
#include <vector>

#include <gtest/gtest.h>

namespace cedarline::harness {
namespace {

using Block = std::span<std::uint8_t>;

struct SlabHeapTest : testing::Test {
  SlabHeapTest() { enable_slab_heap(); }

  static Block allocate_filled_block(std::size_t size, std::uint8_t value) {
    const Block block(static_cast<std::uint8_t*>(allocate_slab_block(size)), size);
    std::ranges::fill(block, value);
    return block;
  }

  static void verify_and_free_block(Block block) {
    EXPECT_EQ(std::ranges::count(block, block.front()), std::ssize(block));
    free_slab_block(block.data());
  }

  /// Allocates `total_size` bytes, frees them, and returns their sorted addresses.
  static std::vector<void*> allocate_and_free_blocks(std::size_t block_size,
                                                     std::size_t total_size) {
    std::vector<void*> blocks(total_size / block_size);
    std::ranges::generate(blocks, [&] { return allocate_slab_block(block_size); });
    std::ranges::for_each(blocks, free_slab_block);
    std::ranges::sort(blocks);
    return blocks;
  }
};

TEST_F(SlabHeapTest, AlignsEverySizeAndRoundsItUpByLittle) {
  for (std::size_t size = 1; size <= slab_block_size_max; ++size) {
    void* block = allocate_slab_block(size);
    ASSERT_TRUE(is_slab_block(block));
    EXPECT_EQ(reinterpret_cast<std::uintptr_t>(block) % alignof(std::max_align_t), 0);
    EXPECT_GE(get_slab_block_size(block), size);
    EXPECT_LT(get_slab_block_size(block), size + size / 15 + 16);
    free_slab_block(block);
  }
}

TEST_F(SlabHeapTest, RejectsOtherSizesAndAddresses) {
  EXPECT_EQ(allocate_slab_block(0), nullptr);
  EXPECT_EQ(allocate_slab_block(slab_block_size_max + 1), nullptr);
  EXPECT_FALSE(is_slab_block(nullptr));
  EXPECT_FALSE(is_slab_block(std::vector<char>(slab_block_size_max + 1).data()));
}

TEST_F(SlabHeapTest, ReusesEmptySlabsForAnotherSize) {
  const std::vector<void*> small_blocks = allocate_and_free_blocks(64, 8 << 20);
  const std::vector<void*> large_blocks = allocate_and_free_blocks(1024, 4 << 20);
  const auto reused_count = std::ranges::count_if(
      large_blocks, [&](void* block) { return std::ranges::binary_search(small_blocks, block); });
  // The class of the large blocks may already have had one slab.
  EXPECT_GE(reused_count, std::ssize(large_blocks) - 64);
}

TEST_F(SlabHeapTest, TakesALargerBlockFromAFragmentedClassBeforeANewSlab) {
  std::vector<void*> live_blocks;
  std::vector<void*> freed_blocks;
  for (int count = 0; count < 2000; ++count) {
    live_blocks.push_back(allocate_slab_block(640));
    freed_blocks.push_back(allocate_slab_block(640));
  }
  std::ranges::for_each(freed_blocks, free_slab_block);
  for (int count = 0; count < 1000; ++count) {
    live_blocks.push_back(allocate_slab_block(512));
  }
  EXPECT_EQ(std::ranges::count(freed_blocks, live_blocks.back()), 1);
  std::ranges::for_each(live_blocks, free_slab_block);
}

TEST_F(SlabHeapTest, KeepsBlocksDisjointWhenOtherThreadsFreeThem) {
  std::vector<Block> blocks(5000);
  std::ranges::generate(blocks, [] { return allocate_filled_block(100, 0); });
  std::mutex mutex;
  const auto replace_blocks = [&](unsigned seed) {
    std::mt19937 random(seed);
    for (int count = 0; count < 50'000; ++count) {
      Block block = allocate_filled_block(std::size_t{16} << (random() % 9), random());
      {
        const std::scoped_lock lock(mutex);
        std::swap(block, blocks[random() % blocks.size()]);
      }
      verify_and_free_block(block);
    }
  };
  {
    const std::jthread first(replace_blocks, 1);
    const std::jthread second(replace_blocks, 2);
    replace_blocks(3);
  }
  std::ranges::for_each(blocks, verify_and_free_block);
}

}  // namespace
}  // namespace cedarline::harness
