#include "harness/heap/slab_heap.hpp"

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <new>
#include <utility>

#include <sys/mman.h>
#include <sys/queue.h>

namespace cedarline::harness {
namespace {

constexpr std::size_t size_step = __STDCPP_DEFAULT_NEW_ALIGNMENT__;
constexpr std::size_t slab_size = std::size_t{64} << 10;
static_assert(slab_size % slab_block_size_max == 0);
/// Address space only: a page takes memory from its first use.
constexpr std::size_t heap_size_max = std::size_t{1} << 40;
/// Further threads share arenas.
constexpr std::size_t arena_count = 64;

struct FreeBlock {
  FreeBlock* next;
};

struct SizeClass;

/// Describes slab_size bytes that hold blocks of one size.
struct Slab {
  bool is_full() const { return free_blocks == nullptr && unused_offset + block_size > slab_size; }
  std::size_t get_capacity() const { return slab_size - slab_size % block_size; }

  LIST_ENTRY(Slab) list_entry {};
  SizeClass* size_class = nullptr;
  FreeBlock* free_blocks = nullptr;
  /// No block at or above this offset has been allocated.
  std::uint32_t unused_offset = 0;
  std::uint16_t block_size = 0;
  std::uint16_t live_block_count = 0;
};

LIST_HEAD(SlabList, Slab);

struct alignas(64) SizeClass {
  bool is_fragmented() const { return free_size > std::max(2 * slab_size, live_size / 16); }

  /// Contended only when a thread frees a block of another thread's arena.
  std::mutex mutex;
  /// Those that are not full. One that was full lately comes first, so that sparse ones empty.
  SlabList slabs{};
  std::size_t live_size = 0;
  std::size_t free_size = 0;
};

using Arena = std::array<SizeClass, slab_block_size_max / size_step>;

constinit std::byte* heap_start = nullptr;
constinit std::size_t heap_size = 0;
constinit Slab* slab_table = nullptr;
constinit std::array<Arena, arena_count> arenas;
[[gnu::tls_model("initial-exec")]] thread_local Arena* thread_arena = nullptr;

/// The slabs that belong to no size class.
class alignas(64) SlabPool {
 public:
  /// Returns null if the heap is full.
  Slab* take_slab() {
    const std::scoped_lock lock(mutex_);
    if (Slab* slab = LIST_FIRST(&slabs_)) {
      LIST_REMOVE(slab, list_entry);
      return slab;
    }
    return used_slab_count_ < heap_size / slab_size ? &slab_table[used_slab_count_++] : nullptr;
  }

  void add_slab(Slab& slab) {
    const std::scoped_lock lock(mutex_);
    LIST_INSERT_HEAD(&slabs_, &slab, list_entry);
  }

 private:
  std::mutex mutex_;
  SlabList slabs_{};
  std::size_t used_slab_count_ = 0;
};

constinit SlabPool slab_pool;

void* reserve_memory(std::size_t size) {
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) {
    throw std::bad_alloc();
  }
  madvise(memory, size, MADV_HUGEPAGE);
  return memory;
}

/// Returns the class in this thread's arena.
SizeClass& get_size_class(std::size_t block_size) {
  if (thread_arena == nullptr) {
    static constinit std::atomic<std::size_t> thread_count = 0;
    thread_arena = &arenas[thread_count++ % arena_count];
  }
  return (*thread_arena)[block_size / size_step - 1];
}

std::size_t get_heap_offset(const void* block) {
  return reinterpret_cast<std::uintptr_t>(block) - reinterpret_cast<std::uintptr_t>(heap_start);
}

Slab& get_slab(const void* block) { return slab_table[get_heap_offset(block) / slab_size]; }

/// Sizes of which a slab holds equally many blocks share a class.
std::uint16_t round_block_size(std::uint32_t size) {
  constexpr std::uint32_t steps_per_slab = slab_size / size_step;
  const std::uint32_t step_count = (size + size_step - 1) / size_step;
  return steps_per_slab / (steps_per_slab / step_count) * size_step;
}

void* pop_free_block(Slab& slab) {
  if (slab.free_blocks != nullptr) {
    __builtin_prefetch(slab.free_blocks->next);
    return std::exchange(slab.free_blocks, slab.free_blocks->next);
  }
  return heap_start + (&slab - slab_table) * slab_size +
         std::exchange(slab.unused_offset, slab.unused_offset + slab.block_size);
}

void* take_block(Slab& slab) {
  void* block = pop_free_block(slab);
  ++slab.live_block_count;
  slab.size_class->live_size += slab.block_size;
  slab.size_class->free_size -= slab.block_size;
  if (slab.is_full()) {
    LIST_REMOVE(&slab, list_entry);
  }
  return block;
}

/// Returns a block of about 1.5 times `block_size` at most from a fragmented class, or null. The
/// caller may hold the lock of its class, because classes are locked in ascending order.
void* take_larger_block(std::size_t block_size) {
  for (std::size_t size = block_size; size < std::min(block_size * 3 / 2, slab_block_size_max);) {
    size = round_block_size(size + 1);
    SizeClass& size_class = get_size_class(size);
    const std::scoped_lock lock(size_class.mutex);
    if (size_class.is_fragmented()) {
      return take_block(*LIST_FIRST(&size_class.slabs));
    }
  }
  return nullptr;
}

}  // namespace

void enable_slab_heap() {
  if (heap_size == 0) {
    slab_table = static_cast<Slab*>(reserve_memory(heap_size_max / slab_size * sizeof(Slab)));
    heap_start = static_cast<std::byte*>(reserve_memory(heap_size_max));
    heap_size = heap_size_max;
  }
}

void* allocate_slab_block(std::size_t size) {
  if (heap_size == 0 || size == 0 || size > slab_block_size_max) {
    return nullptr;
  }
  const std::uint16_t block_size = round_block_size(size);
  SizeClass& size_class = get_size_class(block_size);
  const std::scoped_lock lock(size_class.mutex);
  Slab* slab = LIST_FIRST(&size_class.slabs);
  if (slab == nullptr) {
    if (void* block = take_larger_block(block_size)) {
      return block;
    }
    slab = slab_pool.take_slab();
    if (slab == nullptr) {
      return nullptr;
    }
    *slab = {.size_class = &size_class, .block_size = block_size};
    LIST_INSERT_HEAD(&size_class.slabs, slab, list_entry);
    size_class.free_size += slab->get_capacity();
  }
  return take_block(*slab);
}

bool is_slab_block(const void* block) { return get_heap_offset(block) < heap_size; }

void free_slab_block(void* block) {
  Slab& slab = get_slab(block);
  const std::scoped_lock lock(slab.size_class->mutex);
  SlabList& slabs = slab.size_class->slabs;
  if (slab.is_full()) {
    LIST_INSERT_HEAD(&slabs, &slab, list_entry);
  }
  slab.free_blocks = new (block) FreeBlock{slab.free_blocks};
  slab.size_class->live_size -= slab.block_size;
  slab.size_class->free_size += slab.block_size;
  const bool is_only_slab = LIST_NEXT(LIST_FIRST(&slabs), list_entry) == nullptr;
  // The only slab stays, so that a short-lived block does not lock the pool twice.
  if (--slab.live_block_count == 0 && !is_only_slab) {
    LIST_REMOVE(&slab, list_entry);
    slab.size_class->free_size -= slab.get_capacity();
    slab_pool.add_slab(slab);
  }
}

std::size_t get_slab_block_size(const void* block) { return get_slab(block).block_size; }

}  // namespace cedarline::harness
