#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <span>

#include <sodium.h>

#include "crypto/suite.hpp"

namespace cedarline::runtime {

/// Password hashes by the digest of their input. A hash signs in, and the digest makes guessing the
/// password cheap, so both are zeroed when they are dropped.
class LateHashCache {
 public:
  static constexpr std::size_t entries_max = 16;

  LateHashCache() = default;
  LateHashCache(const LateHashCache&) = delete;
  LateHashCache& operator=(const LateHashCache&) = delete;
  ~LateHashCache() { erase_hashes(); }

  std::optional<crypto::Key> find_hash(const crypto::Digest& digest) const {
    const auto entries = std::span(entries_).first(entry_count_);
    const auto match = std::ranges::find(entries, digest, &Entry::digest);
    return match != entries.end() ? std::optional(match->hash) : std::nullopt;
  }

  /// Returns false if the cache is full.
  bool try_add_hash(const crypto::Digest& digest, const crypto::Key& hash) {
    if (entry_count_ == entries_max) {
      return false;
    }
    entries_.at(entry_count_++) = {digest, hash};
    return true;
  }

  void erase_hashes() {
    sodium_memzero(entries_.data(), sizeof(entries_));
    entry_count_ = 0;
  }

 private:
  struct Entry {
    crypto::Digest digest{};
    crypto::Key hash{};
  };

  std::array<Entry, entries_max> entries_{};
  std::size_t entry_count_ = 0;
};

}  // namespace cedarline::runtime
