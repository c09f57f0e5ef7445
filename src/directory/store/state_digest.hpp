#pragma once

#include <cstdint>
#include <string_view>

namespace cedarline::directory {

/// Sums of hash_stored_pair over a store's replicated keys, modulo 2^64. A write updates a sum in
/// constant time, and a scan recomputes it. Stores at the same position have the same digest.
struct StateDigest {
  /// Of the default column family.
  std::uint64_t table_sum = 0;
  std::uint64_t queue_sum = 0;
};

/// Whether the value of `key` is a function of the log alone.
bool is_replicated_key(std::string_view key);

/// Digests are stored, so this function cannot change.
std::uint64_t hash_stored_pair(std::string_view key, std::string_view value);

}  // namespace cedarline::directory
