// Hints that let independent cache misses overlap.
#pragma once

#include <cstddef>

namespace cedarline {

inline constexpr std::size_t cache_line_size = 64;

/// Starts to load all of `*object`, unless `object` is null.
template <typename Object>
[[gnu::always_inline]] inline void prefetch_object(const Object* object) {
  if (object == nullptr) {
    return;
  }
  const auto* bytes = reinterpret_cast<const char*>(object);
  for (std::size_t offset = 0; offset < sizeof(Object); offset += cache_line_size) {
    __builtin_prefetch(bytes + offset);
  }
  __builtin_prefetch(bytes + sizeof(Object) - 1);
  // GCC removes the calls of a function whose only effect is a prefetch.
  asm volatile("");
}

}  // namespace cedarline
