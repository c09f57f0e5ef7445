#include "harness/heap/best_fit_arena.hpp"

#include <algorithm>
#include <atomic>
#include <bit>

#include <sys/mman.h>

namespace cedarline::harness {
namespace {

constexpr std::size_t alignment = 16;
constexpr std::size_t header_size = 8;
/// Below this, each block size has its own bin.
constexpr std::size_t exact_bin_limit = 8192;
constexpr std::size_t coarse_bin_width = 2048;
/// A chunk holds the address of its arena, its blocks, and a last header that is never free.
constexpr std::size_t chunk_size = std::size_t{2} << 20;
/// The address space from which all arenas take their chunks.
constexpr std::size_t region_size = std::size_t{1} << 40;

std::atomic<char*> region_start = nullptr;
std::atomic<std::size_t> used_region_size = 0;

template <typename Object>
Object* add_offset(void* pointer, std::ptrdiff_t offset) {
  return reinterpret_cast<Object*>(static_cast<char*>(pointer) + offset);
}

char* find_chunk(void* pointer) {
  return static_cast<char*>(pointer) - reinterpret_cast<std::uintptr_t>(pointer) % chunk_size;
}

char* map_chunk() {
  static char* const region = [] {
    void* mapping = mmap(nullptr, region_size + chunk_size, PROT_READ | PROT_WRITE,
                         MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (mapping != MAP_FAILED) {
      region_start = find_chunk(mapping) + chunk_size;
      madvise(region_start, region_size, MADV_HUGEPAGE);
    }
    return region_start.load();
  }();
  const std::size_t offset = used_region_size.fetch_add(chunk_size);
  return region != nullptr && offset < region_size ? region + offset : nullptr;
}

}  // namespace

struct BestFitArena::Block {
  static Block* from_pointer(void* pointer) {
    return add_offset<Block>(pointer, -std::ptrdiff_t{header_size});
  }
  Block* get_successor() { return add_offset<Block>(this, size); }

  /// Only the owner of an allocated block accesses it, so reading it needs no lock.
  std::uint32_t size;
  /// 0 unless the block before this one is free.
  std::uint32_t free_predecessor_size : 31;
  std::uint32_t is_free : 1;
  /// Only in a free block.
  Block* previous_in_bin;
  Block* next_in_bin;
};

std::size_t BestFitArena::get_bin_index(std::size_t block_size) {
  constexpr std::size_t exact_bin_count = exact_bin_limit / alignment;
  static_assert(exact_bin_count + size_max / coarse_bin_width < bin_count);
  return block_size < exact_bin_limit
             ? block_size / alignment
             : std::min(exact_bin_count + (block_size - exact_bin_limit) / coarse_bin_width,
                        bin_count - 1);
}

BestFitArena::Block* BestFitArena::find_free_block(std::size_t block_size) const {
  // Every block of this bin and the later ones is large enough.
  const std::size_t first_bin = get_bin_index(block_size - alignment) + 1;
  std::uint64_t filter = UINT64_MAX << (first_bin % 64);
  for (std::size_t index = first_bin / 64; index < bin_masks_.size(); ++index) {
    if (const std::uint64_t mask = bin_masks_[index] & filter; mask != 0) {
      return bins_[64 * index + std::countr_zero(mask)];
    }
    filter = UINT64_MAX;
  }
  return nullptr;
}

void BestFitArena::insert_free_block(Block* block, std::uint32_t block_size) {
  const std::size_t bin = get_bin_index(block_size);
  *block = {.size = block_size, .is_free = 1, .next_in_bin = bins_[bin]};
  block->get_successor()->free_predecessor_size = block_size;
  if (block->next_in_bin != nullptr) {
    block->next_in_bin->previous_in_bin = block;
  }
  bins_[bin] = block;
  bin_masks_[bin / 64] |= std::uint64_t{1} << (bin % 64);
}

void BestFitArena::remove_free_block(Block* block) {
  const std::size_t bin = get_bin_index(block->size);
  (block->previous_in_bin != nullptr ? block->previous_in_bin->next_in_bin : bins_[bin]) =
      block->next_in_bin;
  if (block->next_in_bin != nullptr) {
    block->next_in_bin->previous_in_bin = block->previous_in_bin;
  }
  if (bins_[bin] == nullptr) {
    bin_masks_[bin / 64] &= ~(std::uint64_t{1} << (bin % 64));
  }
  block->is_free = 0;
  block->get_successor()->free_predecessor_size = 0;
}

BestFitArena::Block* BestFitArena::add_chunk() {
  char* chunk = map_chunk();
  if (chunk == nullptr) {
    return nullptr;
  }
  *add_offset<BestFitArena*>(chunk, 0) = this;
  auto* block = add_offset<Block>(chunk, alignment - header_size);
  insert_free_block(block, chunk_size - alignment);
  return block;
}

void* BestFitArena::allocate_block(std::size_t size) {
  if (size > size_max) {
    return nullptr;
  }
  const std::uint32_t block_size =
      std::max(sizeof(Block), (header_size + size + alignment - 1) / alignment * alignment);
  const std::scoped_lock lock(mutex_);
  Block* block = find_free_block(block_size);
  block = block != nullptr ? block : add_chunk();
  if (block == nullptr) {
    return nullptr;
  }
  remove_free_block(block);
  if (const std::uint32_t remainder = block->size - block_size; remainder >= sizeof(Block)) {
    block->size = block_size;
    insert_free_block(block->get_successor(), remainder);
  }
  return add_offset<void>(block, header_size);
}

bool BestFitArena::owns_block(const void* pointer) {
  const auto start = reinterpret_cast<std::uintptr_t>(region_start.load());
  return start != 0 && reinterpret_cast<std::uintptr_t>(pointer) - start < region_size;
}

std::size_t BestFitArena::get_block_size(void* pointer) {
  return Block::from_pointer(pointer)->size;
}

void BestFitArena::free_block(void* pointer) {
  BestFitArena& arena = **add_offset<BestFitArena*>(find_chunk(pointer), 0);
  const std::scoped_lock lock(arena.mutex_);
  Block* block = Block::from_pointer(pointer);
  std::uint32_t merged_size = block->size;
  if (Block* successor = block->get_successor(); successor->is_free != 0) {
    arena.remove_free_block(successor);
    merged_size += successor->size;
  }
  if (block->free_predecessor_size != 0) {
    block = add_offset<Block>(block, -std::ptrdiff_t{block->free_predecessor_size});
    arena.remove_free_block(block);
    merged_size += block->size;
  }
  arena.insert_free_block(block, merged_size);
}

}  // namespace cedarline::harness
