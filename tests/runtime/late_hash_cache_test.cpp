#include "runtime/late_hash_cache.hpp"

#include <memory>

#include <gtest/gtest.h>

namespace cedarline::runtime {
namespace {

TEST(LateHashCache, LeavesNoSecretInItsMemory) {
  constexpr std::uint8_t secret_byte = 0xa5;
  crypto::Key secret;
  secret.fill(secret_byte);
  alignas(LateHashCache) std::array<std::uint8_t, sizeof(LateHashCache)> memory{};
  auto* cache = new (memory.data()) LateHashCache;  // NOLINT(cppcoreguidelines-owning-memory)
  ASSERT_TRUE(cache->try_add_hash(secret, secret));
  EXPECT_EQ(cache->find_hash(secret), secret);
  cache->erase_hashes();
  EXPECT_EQ(cache->find_hash(secret), std::nullopt);
  EXPECT_EQ(std::ranges::count(memory, secret_byte), 0);

  ASSERT_TRUE(cache->try_add_hash(secret, secret));
  std::destroy_at(cache);
  EXPECT_EQ(std::ranges::count(memory, secret_byte), 0);
}

}  // namespace
}  // namespace cedarline::runtime
