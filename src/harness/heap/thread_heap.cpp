#include "harness/heap/thread_heap.hpp"

#include <cstdlib>
#include <new>
#include <span>
#include <utility>

#include <malloc.h>

#include "harness/heap/slab_heap.hpp"

namespace cedarline::harness {
namespace {

[[gnu::tls_model("initial-exec")]] thread_local BlockCache* thread_cache = nullptr;
[[gnu::tls_model("initial-exec")]] thread_local std::int64_t* thread_byte_count = nullptr;

[[maybe_unused]] void* allocate_block(std::size_t size) {
  void* block = allocate_slab_block(size);
  return block != nullptr ? block : std::malloc(size);
}

void free_block(void* block) {
  if (is_slab_block(block)) {
    free_slab_block(block);
  } else {
    std::free(block);
  }
}

[[maybe_unused]] std::int64_t get_block_size(void* block) {
  return static_cast<std::int64_t>(is_slab_block(block) ? get_slab_block_size(block)
                                                        : malloc_usable_size(block));
}

}  // namespace

BlockCache::BlockCache() { thread_cache = this; }

BlockCache::~BlockCache() {
  thread_cache = nullptr;
  for (const Stack& stack : stacks_) {
    for (void* block : std::span(stack.blocks).first(stack.count)) {
      free_block(block);
    }
  }
}

BlockCache::Stack* BlockCache::find_stack(std::size_t size) {
  return size == 0 || size > size_max ? nullptr : &stacks_[(size - 1) / size_step];
}

void* BlockCache::take_block(std::size_t size) {
  Stack* stack = find_stack(size);
  return stack == nullptr || stack->count == 0 ? nullptr : stack->blocks[--stack->count];
}

bool BlockCache::try_add_block(void* block, std::size_t size) {
  Stack* stack = find_stack(size);
  if (stack == nullptr || stack->count == stack->blocks.size()) {
    return false;
  }
  stack->blocks[stack->count++] = block;
  return true;
}

HeapAccountingScope::HeapAccountingScope(std::int64_t* byte_count)
    : enclosing_byte_count_(std::exchange(thread_byte_count, byte_count)) {}

HeapAccountingScope::~HeapAccountingScope() { thread_byte_count = enclosing_byte_count_; }

}  // namespace cedarline::harness

#ifndef ABSL_HAVE_ADDRESS_SANITIZER

using namespace cedarline::harness;

void* operator new(std::size_t size, const std::nothrow_t& /*tag*/) noexcept {
  void* block = thread_cache == nullptr ? nullptr : thread_cache->take_block(size);
  if (block == nullptr) {
    block = allocate_block(size);
  }
  if (thread_byte_count != nullptr) {
    *thread_byte_count += get_block_size(block);
  }
  return block;
}

[[gnu::flatten]] void* operator new(std::size_t size) {
  if (void* block = operator new(size, std::nothrow)) {
    return block;
  }
  throw std::bad_alloc();
}

// `size` is 0 if the caller does not know it.
void operator delete(void* block, std::size_t size) noexcept {
  if (thread_byte_count != nullptr) {
    *thread_byte_count -= get_block_size(block);
  }
  if (thread_cache == nullptr || !thread_cache->try_add_block(block, size)) {
    free_block(block);
  }
}

void operator delete(void* block) noexcept { operator delete(block, std::size_t{0}); }
void* operator new[](std::size_t size) { return operator new(size); }
void operator delete[](void* block) noexcept { operator delete(block); }
void operator delete[](void* block, std::size_t size) noexcept { operator delete(block, size); }

#endif
