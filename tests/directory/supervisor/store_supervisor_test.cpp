#include <gtest/gtest.h>

#include "directory/recovery/trimming.hpp"
#include "directory/rpc/channel.hpp"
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

/// Replica 0 of five is wiped, and each of its downloads takes 20 s.
class DownloadSourceTest : public testing::Test {
 protected:
  void SetUp() override {
    tier.clear_faults();
    ASSERT_TRUE(tier.run_until_serving(1min));
    tier.kill_replica(0);
    machine.disk = {};
    machine.download_duration = 20s;
  }

  /// `fault` is applied to the first three downloads. Returns the number of different sources.
  std::size_t count_sources(const std::function<bool(std::uint32_t source_index)>& fault) {
    machine.check_download = [this, fault](std::uint32_t source_index) {
      source_indexes.push_back(source_index);
      return source_indexes.size() > 3 || fault(source_index);
    };
    tier.start_replica(0);
    EXPECT_TRUE(tier.run_until_serving(5min));
    EXPECT_EQ(source_indexes.size(), 4U);
    return std::set(source_indexes.begin(), source_indexes.end()).size();
  }

  [[noreturn]] static void lose_connection() { throw rpc::RpcError({grpc::UNAVAILABLE, "reset"}); }

  static constexpr std::uint64_t table_file_size = 64 << 20;
  std::vector<std::uint32_t> source_indexes;
  SimulatedTier tier{5, 0};
  Machine& machine = tier.machines[0];
};

TEST_F(DownloadSourceTest, IsKeptForANewerCheckpoint) {
  EXPECT_EQ(count_sources([](std::uint32_t) { return false; }), 1U);
}

TEST_F(DownloadSourceTest, IsKeptWhileFailedDownloadsMakeProgress) {
  const auto fail_after_progress = [&](std::uint32_t) -> bool {
    machine.downloaded_size += table_file_size;
    lose_connection();
  };
  EXPECT_EQ(count_sources(fail_after_progress), 1U);
}

TEST_F(DownloadSourceTest, ChangesAfterAFailureWithoutProgress) {
  EXPECT_EQ(count_sources([](std::uint32_t) -> bool { lose_connection(); }), 4U);
}

TEST_F(DownloadSourceTest, IsWaitedForAsLongAsItsFilesTook) {
  machine.check_download = [&](std::uint32_t source_index) {
    source_indexes.push_back(source_index);
    machine.downloaded_size += table_file_size;
    return source_indexes.size() > 1;
  };
  tier.start_replica(0);
  tier.run_for(10s);
  machine.download_duration = {};
  // The first source follows from the replica's index.
  tier.kill_replica(1);
  tier.run_for(25s);
  EXPECT_EQ(source_indexes, std::vector{1U});
  EXPECT_TRUE(tier.run_until_serving(20s));
}

TEST(SlowStoreTest, DownloadStartsSoonAfterTheLogIsTrimmedPastIt) {
  SimulatedTier tier(3, 0);
  tier.entry_size = recovery::catch_up_log_size_max / 2000;
  tier.clear_faults();
  ASSERT_TRUE(tier.run_until_serving(1min));
  Machine& machine = tier.machines[0];
  // One slow entry makes the next batch a long one.
  machine.apply_duration = 60s;
  tier.run_for(1s);
  machine.apply_duration = 500ms;
  const auto is_overtaken = [&] {
    return tier.get_member_status(1).trimmed_revision() >
           machine.disk.store.value().written.position.revision();
  };
  for (int second = 0; second < 1000 && !is_overtaken(); ++second) {
    tier.run_for(1s);
  }
  ASSERT_TRUE(is_overtaken());
  tier.run_for(40s);
  EXPECT_EQ(machine.download_count, 1U);
}

}  // namespace
}  // namespace cedarline::directory::simulation
