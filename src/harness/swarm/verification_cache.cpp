#include "harness/swarm/verification_cache.hpp"

#include <sys/mman.h>

#include <atomic>
#include <bit>

#include "runtime/descriptor.hpp"

namespace cedarline::harness {
namespace {

/// 32 MiB: eight for each host of the largest run, whose session has a ticket and a record.
constexpr std::size_t slot_count = std::size_t{1} << 22;

struct Entry {
  std::size_t slot;
  std::uint64_t tag;
};

Entry make_entry(const crypto::Digest& digest) {
  const auto words = std::bit_cast<std::array<std::uint64_t, 4>>(digest);
  return {words[0] % slot_count, words[1]};
}

}  // namespace

VerificationCache::VerificationCache() {
  void* memory = mmap(nullptr, slot_count * sizeof(std::uint64_t), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) {
    runtime::throw_system_error("cannot map the verification cache");
  }
  tags_ = {static_cast<std::uint64_t*>(memory), slot_count};
}

VerificationCache::~VerificationCache() { munmap(tags_.data(), tags_.size_bytes()); }

bool VerificationCache::has_entry(const crypto::Digest& digest) const {
  const auto [slot, tag] = make_entry(digest);
  return std::atomic_ref(tags_[slot]).load(std::memory_order_relaxed) == tag;
}

void VerificationCache::add_entry(const crypto::Digest& digest) {
  const auto [slot, tag] = make_entry(digest);
  std::atomic_ref(tags_[slot]).store(tag, std::memory_order_relaxed);
}

bool CachingSuite::verify_signature(const crypto::PublicKey& key, ByteView message,
                                    const crypto::Signature& signature) const {
  // derive_key hashes its three arguments without ambiguity.
  const crypto::Digest digest = derive_key(key, as_string_view(signature), message);
  if (cache_.has_entry(digest)) {
    ++reuse_count_;
    return true;
  }
  const bool is_valid = SodiumSuite::verify_signature(key, message, signature);
  if (is_valid) {
    cache_.add_entry(digest);
  }
  return is_valid;
}

}  // namespace cedarline::harness
