#pragma once

#include <atomic>
#include <mutex>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "protocol/presence/unaligned.hpp"

namespace cedarline::presence {

// The analyzer loses track of a pointer that is stored as bytes.
// NOLINTBEGIN(clang-analyzer-cplusplus.NewDelete*, clang-analyzer-core.StackAddressEscape)
/// A counted reference to an immutable value. It takes 8 unaligned bytes where std::shared_ptr
/// takes 16 and padding, which is most of an entry in the index's tables.
template <typename Value>
class Shared {
 public:
  Shared() = default;
  explicit Shared(const Value& value) : node_(new Node{1, value}) {}
  Shared(const Shared& other) : node_(other.node_) {
    if (Node* node = node_) {
      node->reference_count.fetch_add(1, std::memory_order_relaxed);
    }
  }
  Shared(Shared&& other) noexcept : node_(std::exchange(other.node_, nullptr)) {}
  Shared& operator=(Shared other) noexcept {
    std::swap(node_, other.node_);
    return *this;
  }
  ~Shared() {
    if (Node* node = node_; node != nullptr && --node->reference_count == 0) {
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

  const Node* get_node() const { return node_; }

  Unaligned<Node*> node_;
};
// NOLINTEND(clang-analyzer-cplusplus.NewDelete*, clang-analyzer-core.StackAddressEscape)

/// Stores equal values once. A caller gets back only the value that it supplied, so no information
/// passes between callers. Thread-safe.
template <typename Value>
class InternPool {
 public:
  /// Equal values must have an equal `hash`.
  Shared<Value> intern_value(std::uint64_t hash, const Value& value) {
    Shard& shard = shards_[hash % shard_count];
    const std::scoped_lock lock(shard.mutex);
    if (shard.values.size() >= shard.sweep_size) {
      absl::erase_if(shard.values,
                     [](const auto& entry) { return entry.second.get_reference_count() == 1; });
      shard.sweep_size = shard.values.size() * 5 / 4 + 1;
    }
    Shared<Value>& interned = shard.values[hash];
    if (!interned || *interned != value) {
      interned = Shared<Value>(value);
    }
    return interned;
  }

 private:
  /// Enough that two of 256 threads rarely need the same mutex.
  static constexpr std::size_t shard_count = 1024;

  struct alignas(64) Shard {
    std::mutex mutex;
    absl::flat_hash_map<std::uint64_t, Shared<Value>> values;
    /// At this size, the values that only the pool holds are erased.
    std::size_t sweep_size = 0;
  };

  std::vector<Shard> shards_ = std::vector<Shard>(shard_count);
};

}  // namespace cedarline::presence
