#pragma once

#include <functional>
#include <memory>

#include <absl/hash/hash.h>

#include "base/prefetch.hpp"

namespace cedarline {

/// Hashes and compares pointers by `Projection` of their pointee, so that a hash set's slot holds
/// only the pointer. The set can be searched by key.
template <typename Value, auto Projection>
struct PointeeKey {
  using is_transparent = void;
  using Key = std::decay_t<std::invoke_result_t<decltype(Projection), const Value&>>;

  static Key get_key(const Value* value) { return std::invoke(Projection, *value); }
  static Key get_key(const std::unique_ptr<Value>& value) { return get_key(value.get()); }
  static Key get_key(const Key& key) { return key; }
  static Key get_key(const PrefetchKey<Key>& key) { return key.key; }

  std::size_t operator()(const auto& value) const { return absl::Hash<Key>()(get_key(value)); }
  bool operator()(const auto& first, const auto& second) const {
    return get_key(first) == get_key(second);
  }
  bool operator()(const auto& pointer, const PrefetchKey<Key>& key) const {
    key.batch.add_object(std::to_address(pointer));
    return true;
  }
};

}  // namespace cedarline
