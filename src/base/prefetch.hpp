// Hints that let independent cache misses overlap.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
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

/// Collects prefetches and issues them in one short loop, when it is full or destroyed. A prefetch
/// that misses the TLB retires only after its page walk, so only neighboring instructions overlap.
class PrefetchBatch {
 public:
  PrefetchBatch() = default;
  PrefetchBatch(const PrefetchBatch&) = delete;
  PrefetchBatch& operator=(const PrefetchBatch&) = delete;
  ~PrefetchBatch() { issue_prefetches(); }

  /// `address` may be null.
  void add_bytes(const void* address, std::size_t size) {
    if (address == nullptr || size == 0) {
      return;
    }
    if (range_count_ == ranges_.size()) {
      issue_prefetches();
    }
    ranges_[range_count_++] = {address, size};
    ++added_count_;
  }

  template <typename Object>
  void add_object(const Object* object) {
    add_bytes(object, sizeof(Object));
  }

  /// Adds the start of a contiguous range. The processor detects a longer scan.
  void add_elements(const auto& elements) {
    const std::span view(elements);
    add_bytes(view.data(), std::min(view.size_bytes(), 16 * cache_line_size));
  }

  /// Adds the root node of an Abseil B-tree, whose address is the tree's first word: every public
  /// function that yields a node also reads it. With another layout this is only ineffective.
  void add_root_node(const auto& tree) {
    const void* root = nullptr;
    std::memcpy(static_cast<void*>(&root), static_cast<const void*>(&tree), sizeof(root));
    add_bytes(root, std::min<std::size_t>(tree.size(), 4) * cache_line_size);
  }

  /// Adds the slot of a 64-bit key in an Abseil hash table, which outlives the batch.
  template <typename Table, typename Key>
  void add_slot(const Table& table, Key key) {
    if (slot_count_ == slots_.size()) {
      issue_prefetches();
    }
    ++added_count_;
    slots_[slot_count_++] = {&table, static_cast<std::uint64_t>(key), [](const Slot& slot) {
                               static_cast<const Table*>(slot.table)->prefetch(Key{slot.key});
                             }};
  }

  void issue_prefetches() {
    for (const Slot& slot : std::span(slots_).first(slot_count_)) {
      slot.prefetch_slot(slot);
    }
    for (const auto& [address, size] : std::span(ranges_).first(range_count_)) {
      prefetch_bytes(address, size);
    }
    range_count_ = slot_count_ = 0;
  }

  /// Includes those that have been issued.
  std::uint32_t get_added_count() const { return added_count_; }

 private:
  struct Range {
    const void* address;
    std::size_t size;
  };
  struct Slot {
    const void* table;
    std::uint64_t key;
    void (*prefetch_slot)(const Slot& slot);
  };

  std::uint32_t added_count_ = 0;
  std::uint32_t range_count_ = 0;
  std::uint32_t slot_count_ = 0;
  // Not initialized, because a batch often stays almost empty.
  std::array<Range, 128> ranges_;
  std::array<Slot, 32> slots_;
};

/// A key for a hash set of pointers. Finding it adds the probable element to `batch`, unread.
template <typename Key>
struct PrefetchKey {
  Key key;
  PrefetchBatch& batch;
};

}  // namespace cedarline
