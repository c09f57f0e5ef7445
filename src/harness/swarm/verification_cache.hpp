#pragma once

#include <span>

#include "crypto/sodium_suite.hpp"

namespace cedarline::harness {

/// Remembers valid signatures in memory that is shared with the processes forked afterwards. A new
/// entry replaces the one in its slot.
class VerificationCache {
 public:
  /// Throws std::system_error.
  VerificationCache();
  VerificationCache(const VerificationCache&) = delete;
  VerificationCache& operator=(const VerificationCache&) = delete;
  ~VerificationCache();

  bool has_entry(const crypto::Digest& digest) const;
  void add_entry(const crypto::Digest& digest);

 private:
  std::span<std::uint64_t> tags_;
};

/// The product's cryptography, with the same results, but a signature that `cache` holds is not
/// verified again. It increments `reuse_count` for each.
class CachingSuite final : public crypto::SodiumSuite {
 public:
  CachingSuite(VerificationCache& cache, std::uint32_t& reuse_count)
      : cache_(cache), reuse_count_(reuse_count) {}

  bool verify_signature(const crypto::PublicKey& key, ByteView message,
                        const crypto::Signature& signature) const override;

 private:
  VerificationCache& cache_;
  std::uint32_t& reuse_count_;
};

}  // namespace cedarline::harness
