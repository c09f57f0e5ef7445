#pragma once

#include <atomic>
#include <cstdlib>
#include <memory>
#include <new>

#include "base/ids.hpp"
#include "base/random.hpp"

namespace cedarline::directory {

/// The IPs from which accounts have signed in at this replica: a direct-mapped cache of
/// fingerprints. A later sign-in may displace any entry. Thread-safe.
class KnownSources {
 public:
  /// `seed` is secret, so that nobody can choose what a sign-in displaces.
  explicit KnownSources(std::uint64_t seed) : seed_(seed) {
    if (!fingerprints_) {
      throw std::bad_alloc();
    }
  }

  void add_source(UserId user, std::uint32_t ip) {
    const std::uint64_t hash = hash_integers(seed_, user, ip);
    get_slot(hash).store(get_fingerprint(hash), std::memory_order_relaxed);
  }

  bool contains_source(UserId user, std::uint32_t ip) const {
    const std::uint64_t hash = hash_integers(seed_, user, ip);
    return get_slot(hash).load(std::memory_order_relaxed) == get_fingerprint(hash);
  }

 private:
  /// 64 MiB. An entry outlasts 2 million later sources with a probability of 89%.
  static constexpr std::size_t slot_count = std::size_t{1} << 24;

  static std::uint32_t get_fingerprint(std::uint64_t hash) {
    return static_cast<std::uint32_t>(hash >> 32) | 1;
  }
  std::atomic_ref<std::uint32_t> get_slot(std::uint64_t hash) const {
    return std::atomic_ref(fingerprints_.get()[hash % slot_count]);
  }

  std::uint64_t seed_;
  /// With calloc, a page takes memory only once it is written.
  std::unique_ptr<std::uint32_t, decltype(&std::free)> fingerprints_{
      static_cast<std::uint32_t*>(std::calloc(slot_count, sizeof(std::uint32_t))), &std::free};
};

}  // namespace cedarline::directory
