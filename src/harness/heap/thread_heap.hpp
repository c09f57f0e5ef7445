// Two optional layers, for one thread each, between operator new and the allocator: the slab heap
// if it is enabled, or malloc. A program that links this library gets its operator new and delete.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include <absl/base/config.h>

namespace cedarline::harness {

/// AddressSanitizer keeps its own operator new, so neither layer then has an effect.
#ifdef ABSL_HAVE_ADDRESS_SANITIZER
inline constexpr bool has_thread_heap = false;
#else
inline constexpr bool has_thread_heap = true;
#endif

/// While it exists, the thread reuses the small blocks that it freed last, which are still in its
/// cache. mimalloc reuses a page's oldest free blocks first, each a cache miss in a large heap.
class BlockCache {
 public:
  BlockCache();
  ~BlockCache();
  BlockCache(const BlockCache&) = delete;
  BlockCache& operator=(const BlockCache&) = delete;

  /// Returns null if no block of `size` is cached.
  void* take_block(std::size_t size);
  bool try_add_block(void* block, std::size_t size);

 private:
  /// The usable size of every block of either allocator is a multiple of this.
  static constexpr std::size_t size_step = 8;
  static constexpr std::size_t size_max = 1280;

  /// Two cache lines.
  struct Stack {
    std::size_t count = 0;
    std::array<void*, 15> blocks{};
  };

  Stack* find_stack(std::size_t size);

  std::array<Stack, size_max / size_step> stacks_;
};

/// While it exists, adds the bytes that the thread allocates to `*byte_count`, and subtracts those
/// that it frees. A null `byte_count` suspends an enclosing scope.
class HeapAccountingScope {
 public:
  explicit HeapAccountingScope(std::int64_t* byte_count);
  ~HeapAccountingScope();
  HeapAccountingScope(const HeapAccountingScope&) = delete;
  HeapAccountingScope& operator=(const HeapAccountingScope&) = delete;

 private:
  std::int64_t* enclosing_byte_count_;
};

}  // namespace cedarline::harness
