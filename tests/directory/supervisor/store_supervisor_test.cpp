#include <gtest/gtest.h>

#include "directory/supervisor/simulated_tier.hpp"

namespace cedarline::directory::simulation {
namespace {

/// Replica 0 restarts, fails to open its intact store, and downloads an unconfirmed one.
class StoreOpenFailureTest : public testing::Test {
 protected:
  void SetUp() override {
    tier.clear_faults();
    ASSERT_TRUE(tier.run_until_serving(1min));
    tier.run_for(5s);
    tier.kill_replica(0);
    for (const std::uint32_t index : {1U, 2U}) {
      tier.machines[index].supervisor->store_status.modify(
          [](auto& status) { status.set_lacks_confirmation(true); });
    }
    machine.disk.store.value().has_media_error = true;
    machine.download_duration = 5s;
    tier.start_replica(0);
  }

  SimulatedTier tier{3, 0};
  Machine& machine = tier.machines[0];
};

TEST_F(StoreOpenFailureTest, IsReportedUntilTheStoreIsReplaced) {
  tier.run_for(2s);
  EXPECT_TRUE(machine.supervisor->store_status.load().has_open_failed());
  ASSERT_TRUE(tier.run_until_serving(1min));
  EXPECT_FALSE(machine.supervisor->store_status.load().has_open_failed());
}

TEST_F(StoreOpenFailureTest, StoreThatAnUnconfirmedOneReplacesIsArchived) {
  ASSERT_TRUE(tier.run_until_serving(1min));
  EXPECT_EQ(machine.archived_stores.size(), 1U);
}

}  // namespace
}  // namespace cedarline::directory::simulation
