#include "directory/recovery/trimming.hpp"

#include <gmock/gmock.h>

#include "directory/recovery/checkpoint_sources.hpp"
#include "directory/recovery/test_views.hpp"

namespace cedarline::directory::recovery {
namespace {

constexpr std::uint64_t retention_size = 1000;

class TrimmingTest : public testing::Test {
 protected:
  std::uint64_t choose_at_size(std::uint64_t log_size) {
    get_member(view, 0).set_log_size(log_size);
    return choose_trim_revision(view, view.get_replica_count(), retention_size);
  }

  void start_download(std::uint32_t index, std::uint64_t revision) {
    get_store(view, index).Clear();
    get_store(view, index).set_is_downloading(true);
    get_store(view, index).set_download_revision(revision);
  }

  ClusterView view = make_healthy_view(3);
};

TEST_F(TrimmingTest, WaitsForASlowReplicaUpToALimitAndAlwaysForAMajority) {
  get_store(view, 1).mutable_position()->set_revision(80);
  get_store(view, 2).mutable_position()->set_revision(60);
  EXPECT_EQ(choose_at_size(catch_up_log_size_max - 1), 60);
  EXPECT_EQ(choose_at_size(catch_up_log_size_max), 80);
}

TEST_F(TrimmingTest, IgnoresUnverifiedAndForeignCheckpoints) {
  get_store(view, 1).set_is_verified(false);
  get_store(view, 2).mutable_position()->set_generation_id(generation_id + 1);
  EXPECT_EQ(choose_at_size(catch_up_log_size_max), 0);
}

TEST_F(TrimmingTest, RetainsMoreForADownloadThanForAnAbsentReplica) {
  view.statuses[2].reset();
  EXPECT_EQ(choose_at_size(retention_size - 1), 0);
  EXPECT_EQ(choose_at_size(retention_size), store_revision);
  view.statuses[2].emplace().mutable_store()->set_is_downloading(true);
  EXPECT_EQ(choose_at_size(retention_size), 0);
  EXPECT_EQ(choose_at_size(catch_up_log_size_max), store_revision);
}

TEST_F(TrimmingTest, RetainsOnlyTheEntriesAfterADownloadedCheckpoint) {
  start_download(2, 70);
  EXPECT_EQ(choose_at_size(catch_up_log_size_max - 1), 70);
  get_member(view, 0).set_trimmed_revision(71);
  EXPECT_EQ(choose_at_size(catch_up_log_size_max - 1), store_revision);
}

TEST_F(TrimmingTest, GivesUpOnlyTheReplicaThatIsFurthestBehind) {
  view = make_healthy_view(5);
  get_store(view, 3).mutable_position()->set_revision(10);
  start_download(4, 90);
  EXPECT_EQ(choose_at_size(catch_up_log_size_max - 1), 10);
  EXPECT_EQ(choose_at_size(catch_up_log_size_max), 90);
  EXPECT_EQ(choose_at_size(unverified_log_size_max), store_revision);
  // A download whose revision is not known must not shield the lagging replica.
  start_download(4, 0);
  EXPECT_EQ(choose_at_size(catch_up_log_size_max), store_revision);
}

TEST_F(TrimmingTest, RetainsALimitedEntryCountForADownload) {
  constexpr std::uint64_t revision = 1'000'000;
  get_member(view, 0).set_trimmed_revision(1);
  get_store(view, 0).mutable_position()->set_revision(revision);
  get_store(view, 1).mutable_position()->set_revision(revision);
  for (const std::uint64_t download_revision : {0, 800'000}) {
    start_download(2, download_revision);
    EXPECT_EQ(choose_at_size(retention_size), revision);
  }
  start_download(2, 800'001);
  EXPECT_EQ(choose_at_size(retention_size), 800'001);
}

TEST_F(TrimmingTest, UnverifiedStoresDoNotStopTheLog) {
  for (const std::uint32_t index : {0, 1, 2}) {
    get_store(view, index).set_is_verified(false);
    get_store(view, index).mutable_position()->set_revision(store_revision - index);
  }
  EXPECT_EQ(choose_at_size(unverified_log_size_max - 1), 0);
  EXPECT_EQ(choose_at_size(unverified_log_size_max), store_revision - 1);
  get_store(view, 2).set_is_verified(true);
  EXPECT_EQ(choose_at_size(unverified_log_size_max), store_revision - 2);
  view.statuses[1].reset();
  view.statuses[2].reset();
  EXPECT_EQ(choose_at_size(unverified_log_size_max), 0);
}

TEST_F(TrimmingTest, RetainsALimitedEntryCountForAnAbsentReplica) {
  constexpr std::uint64_t revision = 1'000'000;
  get_member(view, 0).set_trimmed_revision(1);
  view.statuses[2].reset();
  get_store(view, 0).mutable_position()->set_revision(revision);
  get_store(view, 1).mutable_position()->set_revision(revision);
  EXPECT_EQ(choose_at_size(retention_size - 1), revision);
}

TEST_F(TrimmingTest, RetainsMoreForAnAbsentReplicaWhileAStoreLacksConfirmation) {
  view.statuses[2].reset();
  get_store(view, 1).set_lacks_confirmation(true);
  EXPECT_EQ(choose_at_size(catch_up_log_size_max - 1), 0);
  EXPECT_EQ(choose_at_size(catch_up_log_size_max), store_revision);
}

TEST_F(TrimmingTest, RetainsTheEntriesAfterTheNewestCertificateUpToALimit) {
  view.statuses[2].reset();
  get_store(view, 0).set_certified_revision(30);
  get_store(view, 1).set_certified_revision(40);
  EXPECT_EQ(choose_at_size(catch_up_log_size_max - 1), 40);
  EXPECT_EQ(choose_at_size(catch_up_log_size_max), store_revision);
}

TEST_F(TrimmingTest, StoreBehindTheLogNeedsAVerifiedCheckpoint) {
  for (auto& status : view.statuses) {
    status->set_target_replica_count(view.get_replica_count());
  }
  get_member(view, 0).set_trimmed_revision(store_revision);
  EXPECT_THAT(find_checkpoint_sources(view).indexes, testing::IsEmpty());
  get_store(view, 0).mutable_position()->set_revision(store_revision - 1);
  get_store(view, 1).set_is_verified(false);
  EXPECT_THAT(find_checkpoint_sources(view).indexes, testing::ElementsAre(2));
}

}  // namespace
}  // namespace cedarline::directory::recovery
