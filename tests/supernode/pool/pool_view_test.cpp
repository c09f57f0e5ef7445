#include "supernode/pool/pool_view.hpp"

#include <gtest/gtest.h>

namespace cedarline::supernode {
namespace {

constexpr TimePoint now{100s};

TEST(PoolViewTest, DeathSuppressesOlderNewsButNotNewer) {
  PoolView view;
  view.merge_entry({{1, 1}, now, std::nullopt});
  view.merge_entry({{1, 1}, now - 1s, PoolLoad{}});
  EXPECT_EQ(view.count_live_entries(), 0U);
  view.merge_entry({{1, 1}, now + 1s, PoolLoad{}});
  EXPECT_EQ(view.count_live_entries(), 1U);
}

TEST(PoolViewTest, KeepsTheNewestEntriesUntilTheyExpire) {
  PoolView view;
  for (std::uint16_t port = 0; port < 100; ++port) {
    view.merge_entry({{1, port}, now - port * 1ms, PoolLoad{}});
  }
  EXPECT_EQ(view.count_live_entries(), PoolView::entries_max);
  EXPECT_TRUE(view.contains_address({1, 0}));
  EXPECT_FALSE(view.contains_address({1, 99}));
  view.erase_expired_entries(now + PoolView::entry_lifetime);
  EXPECT_EQ(view.count_live_entries(), 1U);
}

TEST(PoolViewTest, AveragesLiveEntriesAndRefersToFreeSlotsFirst) {
  PoolView view;
  view.merge_entry({{1, 1}, now, PoolLoad{0.1, 0.3, false}});
  view.merge_entry({{1, 2}, now, PoolLoad{0.9, 0.6, true}});
  view.merge_entry({{1, 3}, now, std::nullopt});
  const PoolLoad mean = view.compute_mean_load(PoolLoad{2.0, 0.0});
  EXPECT_DOUBLE_EQ(mean.slot_load, 1.0);
  EXPECT_DOUBLE_EQ(mean.uplink_utilization, 0.3);
  SeededRandom random(1);
  EXPECT_EQ(view.select_referrals(random, 1).at(0).address, (Address{1, 2}));
}

TEST(PoolViewTest, WeightsTheMeanAndTheChoiceOfARelayByCapacity) {
  PoolView view;
  view.merge_entry({{1, 1}, now, PoolLoad{3.0, 1.0, false, 500, 50}});
  view.merge_entry({{1, 2}, now, PoolLoad{0.5, 0.0, true, 9500, 200}});
  const PoolLoad mean = view.compute_mean_load(std::nullopt);
  EXPECT_DOUBLE_EQ(mean.slot_load, 1.0);
  EXPECT_DOUBLE_EQ(mean.uplink_utilization, 0.05);
  EXPECT_EQ(mean.uplink_kbps, 5000U);
  SeededRandom random(1);
  int full_relay_count = 0;
  for (int trial = 0; trial < 1000; ++trial) {
    full_relay_count += view.select_relay(random) == Address{1, 1} ? 1 : 0;
  }
  EXPECT_LT(full_relay_count, 20);
}

}  // namespace
}  // namespace cedarline::supernode
