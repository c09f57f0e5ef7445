#pragma once

#include <atomic>
#include <mutex>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "base/check.hpp"
#include "protocol/presence/unaligned.hpp"

namespace cedarline::presence {

// The analyzer loses track of a pointer that is stored as integers.
// NOLINTBEGIN(clang-analyzer-*, performance-no-int-to-ptr)
/// A counted reference to an immutable value. It takes 6 unaligned bytes where std::shared_ptr
/// takes 16 and padding, which is most of an entry in the index's tables.
template <typename Value>
class Shared {
 public:
  Shared() = default;
  explicit Shared(const Value& value) {
    // Linux maps an address above 48 bits only for a program that requests one.
    const auto address = reinterpret_cast<std::uint64_t>(new Node{1, value});
    CEDARLINE_CHECK(address >> 48 == 0);
    address_ = {static_cast<std::uint32_t>(address), static_cast<std::uint16_t>(address >> 32)};
  }
  Shared(const Shared& other) : address_(other.address_) {
    if (Node* node = get_node()) {
      node->reference_count.fetch_add(1, std::memory_order_relaxed);
    }
  }
  Shared(Shared&& other) noexcept : address_(std::exchange(other.address_, {})) {}
  Shared& operator=(Shared other) noexcept {
    std::swap(address_, other.address_);
    return *this;
  }
  ~Shared() {
    if (Node* node = get_node(); node != nullptr && --node->reference_count == 0) {
      delete node;
    }
  }

  explicit operator bool() const { return get_node() != nullptr; }
  const Value* get() const { return *this ? &get_node()->value : nullptr; }
  const Value& operator*() const { return get_node()->value; }
  const Value* operator->() const { return &get_node()->value; }
  std::uint32_t get_reference_count() const { return get_node()->reference_count; }

 private:
  struct Node {
    std::atomic<std::uint32_t> reference_count;
    Value value;
  };

  struct NodeAddress {
    Unaligned<std::uint32_t> low_bits;
    Unaligned<std::uint16_t> high_bits;
  };

  Node* get_node() const {
    return reinterpret_cast<Node*>((std::uint64_t{address_.high_bits} << 32) | address_.low_bits);
  }

  NodeAddress address_;
};
// NOLINTEND(clang-analyzer-*, performance-no-int-to-ptr)

/// Stores equal values once. A caller gets back only the value that it supplied, so no information
/// passes between callers. Thread-safe.
template <typename Value>
class InternPool {
 public:
  /// Equal values must have an equal `hash`.
  Shared<Value> intern_value(std::uint64_t hash, const Value& value) {
    Shard& shard = shards_[hash % shard_count];
    const std::scoped_lock lock(shard.mutex);
    if (shard.entries.size() >= shard.sweep_size) {
      absl::erase_if(shard.entries,
                     [](const Entry& entry) { return entry.value.get_reference_count() == 1; });
      shard.sweep_size = shard.entries.size() * 9 / 8 + 1;
    }
    const Key key{static_cast<std::uint32_t>(hash / shard_count), &value};
    const auto construct_entry = [&](const auto& construct) {
      construct(Entry{key.hash, Shared<Value>(value)});
    };
    return shard.entries.lazy_emplace(key, construct_entry)->value;
  }

 private:
  /// Enough that two of 256 threads rarely need the same mutex.
  static constexpr std::size_t shard_count = 1024;

  template <typename Pointer>
  struct HashedPointer {
    Unaligned<std::uint32_t> hash;
    Pointer value;
  };
  using Entry = HashedPointer<Shared<Value>>;
  using Key = HashedPointer<const Value*>;

  /// The hash function and the equality of entries and keys.
  struct EntryTraits {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    std::size_t operator()(const auto& key) const { return absl::HashOf(std::uint32_t{key.hash}); }
    bool operator()(const auto& left, const auto& right) const {
      return left.hash == right.hash && *left.value == *right.value;
    }
  };
  struct EntryEquality : EntryTraits {};

  struct alignas(64) Shard {
    std::mutex mutex;
    absl::flat_hash_set<Entry, EntryTraits, EntryEquality> entries;
    /// At this size, the values that only the pool holds are erased.
    std::size_t sweep_size = 0;
  };

  std::vector<Shard> shards_ = std::vector<Shard>(shard_count);
};

}  // namespace cedarline::presence
