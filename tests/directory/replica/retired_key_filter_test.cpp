#include "directory/replica/retired_key_filter.hpp"

#include <gtest/gtest.h>

namespace cedarline::directory {
namespace {

class RetiredKeyFilterTest : public ::testing::Test {
 protected:
  void report_keys(std::uint32_t serial, const std::vector<std::uint32_t>& generation_ids) {
    recovery::KeyStatus& status = *view_.statuses[2].emplace().mutable_store()->mutable_keys();
    status.set_network_serial(serial);
    status.mutable_generation_ids()->Add(generation_ids.begin(), generation_ids.end());
  }

  bool is_retired() {
    filter_.update_keys(keys_, view_);
    return filter_.get_status().is_retired();
  }

  const std::shared_ptr<const DirectoryKeys> keys_ = std::make_shared<DirectoryKeys>(
      DirectoryKeys{.generations = {{.id = 10}, {.id = 11}}, .network_serial = 1});
  recovery::ClusterView view_{.statuses = {recovery::ReplicaStatus(), {}, {}}};
  ReportedKeys reported_keys_;
  RetiredKeyFilter filter_{reported_keys_};
};

TEST_F(RetiredKeyFilterTest, ServesWhileItHasTheActivatedGeneration) {
  report_keys(2, {11, 10});
  EXPECT_FALSE(is_retired());
  EXPECT_TRUE(filter_.get_status().is_outdated());
  report_keys(3, {12, 10});
  EXPECT_TRUE(is_retired());
}

TEST_F(RetiredKeyFilterTest, ReportOutlastsAnAbsenceAndARestartOfTheService) {
  report_keys(3, {11});
  EXPECT_TRUE(is_retired());
  view_.statuses[2].reset();
  EXPECT_TRUE(is_retired());
  // The replica runs again, but has not reported its keys yet.
  view_.statuses[2].emplace();
  RetiredKeyFilter next_filter(reported_keys_);
  EXPECT_TRUE(next_filter.update_keys(keys_, view_));
  EXPECT_TRUE(next_filter.get_status().is_retired());
}

TEST_F(RetiredKeyFilterTest, RelayedReportCountsOnlyWhileItsSenderIsAbsentAndIsNotPassedOn) {
  report_keys(3, {11});
  EXPECT_TRUE(is_retired());
  const recovery::KeyStatus relay_status = filter_.get_status();
  report_keys(1, {10, 11});
  *view_.statuses[1].emplace().mutable_store()->mutable_keys() = relay_status;
  EXPECT_FALSE(is_retired());
  view_.statuses[2].reset();
  EXPECT_TRUE(is_retired());
  EXPECT_TRUE(filter_.get_status().newer_reports().empty());
  view_.statuses[1]->mutable_store()->mutable_keys()->clear_newer_reports();
  EXPECT_FALSE(is_retired());
}

TEST_F(RetiredKeyFilterTest, AbsentReplicasOutvoteOnlyAdminKeysThatWereLoadedBeforeTheirReports) {
  DirectoryKeys keys = *keys_;
  keys.admin_keys = {{.name = "revoked", .public_key = {1}}};
  report_keys(1, {10, 11});
  view_.statuses[1] = view_.statuses[2];
  filter_.update_keys(std::make_shared<DirectoryKeys>(keys), view_);
  EXPECT_TRUE(filter_.get_keys().admin_keys.empty());

  view_.statuses[1].reset();
  view_.statuses[2].reset();
  keys.admin_keys.push_back({.name = "new", .public_key = {2}});
  RetiredKeyFilter next_filter(reported_keys_);
  next_filter.update_keys(std::make_shared<DirectoryKeys>(keys), view_);
  ASSERT_EQ(next_filter.get_keys().admin_keys.size(), 1U);
  EXPECT_EQ(next_filter.get_keys().admin_keys.front().name, "new");

  report_keys(1, {10, 11});
  next_filter.update_keys(std::make_shared<DirectoryKeys>(keys), view_);
  EXPECT_TRUE(next_filter.get_keys().admin_keys.empty());
}

TEST_F(RetiredKeyFilterTest, IgnoresTheKeysOfAnotherNetwork) {
  view_.network_id = 1;
  report_keys(7, {20});
  view_.statuses[2]->mutable_store()->mutable_keys()->set_network_id(3);
  EXPECT_FALSE(is_retired());
}

TEST_F(RetiredKeyFilterTest, NextReportOfTheSameReplicaRestoresADroppedGeneration) {
  report_keys(7, {10});
  EXPECT_FALSE(is_retired());
  EXPECT_EQ(filter_.get_keys().generations.size(), 1U);
  report_keys(1, {10, 11});
  EXPECT_FALSE(is_retired());
  EXPECT_EQ(filter_.get_keys().generations.size(), 2U);
  EXPECT_FALSE(filter_.get_status().is_outdated());
}

}  // namespace
}  // namespace cedarline::directory
