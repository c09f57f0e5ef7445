#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <mutex>

namespace cedarline::harness {

/// A segregated best-fit allocator on huge pages, which merges adjacent free blocks. A block takes
/// 8 to 23 bytes more than its size, where mimalloc's size classes add up to 25%. Thread-safe. It
/// never returns memory to the kernel.
class BestFitArena {
 public:
  static constexpr std::size_t size_max = std::size_t{240} * 1024;

  /// Returns null if `size` exceeds size_max or the kernel refuses the memory.
  void* allocate_block(std::size_t size);

  /// Returns whether `pointer` is from any arena, as the next two require.
  static bool owns_block(const void* pointer);
  static void free_block(void* pointer);
  /// Includes the header.
  static std::size_t get_block_size(void* pointer);

 private:
  struct Block;
  static constexpr std::size_t bin_count = 640;

  static std::size_t get_bin_index(std::size_t block_size);
  Block* find_free_block(std::size_t block_size) const;
  Block* add_chunk();
  void insert_free_block(Block* block, std::uint32_t block_size);
  void remove_free_block(Block* block);

  std::mutex mutex_;
  /// One bit for each bin that is not empty.
  std::array<std::uint64_t, bin_count / 64> bin_masks_{};
  std::array<Block*, bin_count> bins_{};
};

}  // namespace cedarline::harness
