// Hints that let independent cache misses overlap.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstring>
#include <span>

namespace cedarline {

inline constexpr std::size_t cache_line_size = 64;

/// Starts to load `size` bytes, unless `address` is null.
[[gnu::always_inline]] inline void prefetch_bytes(const void* address, std::size_t size) {
  if (address == nullptr || size == 0) {
    return;
  }
  const auto* bytes = static_cast<const char*>(address);
  for (std::size_t offset = 0; offset < size; offset += cache_line_size) {
    __builtin_prefetch(bytes + offset);
  }
  __builtin_prefetch(bytes + size - 1);
  // GCC removes the calls of a function whose only effect is a prefetch.
  asm volatile("");
}

template <typename Object>
[[gnu::always_inline]] inline void prefetch_object(const Object* object) {
  prefetch_bytes(object, sizeof(Object));
}

/// Starts to load the first cache lines of `elements`. The processor detects a longer scan.
template <typename Element>
[[gnu::always_inline]] inline void prefetch_start(std::span<Element> elements) {
  prefetch_bytes(elements.data(), std::min(elements.size_bytes(), 8 * cache_line_size));
}

/// Starts to load the root node of an Abseil B-tree, whose address is the tree's first word: every
/// public function that yields a node also reads it. With another layout this is only ineffective.
template <typename Tree>
[[gnu::always_inline]] inline void prefetch_root(const Tree& tree) {
  const void* root = nullptr;
  std::memcpy(static_cast<void*>(&root), static_cast<const void*>(&tree), sizeof(root));
  prefetch_bytes(root, (tree.size() > 1 ? 3 : 1) * cache_line_size);
}

/// A key for a hash table of pointers. Finding it starts to load the
/// probable element, and does not wait for it.
template <typename Key>
struct PrefetchKey {
  Key key;
};

}  // namespace cedarline
