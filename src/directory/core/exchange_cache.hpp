#pragma once

#include <optional>
#include <vector>

#include "protocol/directory/envelope.hpp"

namespace cedarline::directory {

/// Saves the X25519 operation of a password sign-in's second request. Direct-mapped.
class ExchangeCache {
 public:
  std::optional<crypto::Key> find_key(const ExchangeId& id) const {
    const auto& entry = entries_[get_index(id)];
    return entry && entry->first == id ? std::optional(entry->second) : std::nullopt;
  }

  void put_key(const ExchangeId& id, const crypto::Key& key) {
    entries_[get_index(id)].emplace(id, key);
  }

 private:
  /// About one second of a thread's password requests, which covers a client's Argon2id.
  static constexpr std::size_t entry_count = 16384;

  static std::size_t get_index(const ExchangeId& id) {
    return get_key_prefix(id.ephemeral_key) % entry_count;
  }

  std::vector<std::optional<std::pair<ExchangeId, crypto::Key>>> entries_{entry_count};
};

}  // namespace cedarline::directory
