#include "peer/attachment/supernode_cache.hpp"

#include <gmock/gmock.h>

#include "support/attachment_network.hpp"

namespace cedarline::peer {
namespace {

constexpr TimePoint now{100s};
constexpr Address first{0x0a000001, 1};
constexpr Address same_domain{0x0a000002, 1};
constexpr Address other_domain{0x0a010001, 1};

struct SupernodeCacheTest : testing::Test {
  SupernodeCacheTest() { cache.add_supernodes(now, std::array{first, same_domain, other_domain}); }

  test::RecordMap store;
  SupernodeCache cache{store};
};

TEST_F(SupernodeCacheTest, PrefersAnotherFailureDomainWhereThereIsAChoice) {
  EXPECT_EQ(cache.select_supernode(now, std::array{first}, true), other_domain);
  EXPECT_EQ(cache.select_supernode(now, std::array{first, other_domain}, true), same_domain);
}

TEST_F(SupernodeCacheTest, LongDeferralSurvivesTurnoverAndReferrals) {
  cache.defer_supernode(first, now + 30min);
  for (std::uint16_t port = 0; port < 100; ++port) {
    cache.add_supernodes(now, std::array{Address{1, port}});
  }
  cache.add_supernodes(now, std::array{first});
  EXPECT_NE(cache.select_supernode(now, {}, false), first);
  EXPECT_EQ(cache.select_supernode(now + 30min, {}, false), first);
  SeededRandom random(1);
  EXPECT_THAT(cache.sample_supernodes(random, 100), testing::SizeIs(SupernodeCache::entries_max));
}

TEST_F(SupernodeCacheTest, RecordStartsWithTheSelectedSupernode) {
  cache.store_if_due(now, [] { return other_domain; });
  const SupernodeCache loaded(store);
  EXPECT_EQ(loaded.get_first_supernodes().front(), other_domain);
  SeededRandom random(1);
  EXPECT_THAT(loaded.sample_supernodes(random, 100),
              testing::UnorderedElementsAre(first, same_domain, other_domain));
}

TEST_F(SupernodeCacheTest, LoadsItsRecordAndIgnoresAnUnknownFormat) {
  cache.store_if_due(now, [] { return std::nullopt; });
  EXPECT_EQ(SupernodeCache(store).select_supernode(now, {}, false), first);
  ++store.records[overlay::StateKey::supernode_cache][0];
  EXPECT_EQ(SupernodeCache(store).get_next_retry_time({}), no_deadline);
}

}  // namespace
}  // namespace cedarline::peer
