// The simulator's allocator for small blocks. mimalloc has four size classes for each doubling,
// which adds 7% to a simulation's heap; this one has one for every 16 bytes up to 1 KiB, and 48
// above.
#pragma once

#include <cstddef>

namespace cedarline::harness {

inline constexpr std::size_t slab_block_size_max = 4096;

/// Reserves the address space. Call it before other threads start. Throws std::bad_alloc if the
/// kernel refuses.
void enable_slab_heap();

/// Returns null if the heap is disabled or full, or `size` is 0 or above slab_block_size_max.
void* allocate_slab_block(std::size_t size);
bool is_slab_block(const void* block);

/// Both require is_slab_block(block), and may be called on any thread.
void free_slab_block(void* block);
std::size_t get_slab_block_size(const void* block);

}  // namespace cedarline::harness
