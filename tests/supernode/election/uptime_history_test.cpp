#include "supernode/election/uptime_history.hpp"

#include <gtest/gtest.h>

namespace cedarline::supernode {
namespace {

TEST(UptimeHistoryTest, RoundTripsAndKeepsTheNewestRuns) {
  UptimeHistory history{.initial_uptime = 7h,
                        .flap_count = 2,
                        .uplink_kbps = 4800,
                        .public_address = {9, 7},
                        .is_unreachable = true};
  for (int index = 0; index < 20; ++index) {
    history.runs.push_back({index * 1h, index % 2 == 0});
  }
  const auto decoded = decode_uptime_history(encode_uptime_history(history));
  history.runs.erase(history.runs.begin(), history.runs.end() - past_runs_max);
  EXPECT_EQ(decoded, history);
}

TEST(UptimeHistoryTest, ReadsVersion1AsAnUnmeasuredUplink) {
  const Bytes record{1, 0, 0, 0, 0, 2, 9, 0, 0, 0, 7, 0, 1, 60, 0, 0, 0, 1};
  EXPECT_EQ(decode_uptime_history(record),
            (UptimeHistory{.runs = {{60s, true}}, .flap_count = 2, .reachable_address = {9, 7}}));
}

TEST(UptimeHistoryTest, ReadsVersion2WithoutAPublicAddress) {
  const Bytes record{2, 0, 0, 0, 0, 2, 9, 0, 0, 0, 7, 0, 1, 60, 0, 0, 0, 1, 200, 0, 0, 0};
  EXPECT_EQ(decode_uptime_history(record), (UptimeHistory{.runs = {{60s, true}},
                                                          .flap_count = 2,
                                                          .reachable_address = {9, 7},
                                                          .uplink_kbps = 200}));
}

TEST(UptimeHistoryTest, RejectsTruncatedRecordsAndUnknownVersions) {
  Bytes record = encode_uptime_history({{{1h, true}}});
  for (std::size_t size = 0; size < record.size(); ++size) {
    EXPECT_FALSE(decode_uptime_history(ByteView(record).first(size)));
  }
  ++record[0];
  EXPECT_FALSE(decode_uptime_history(record));
}

TEST(UptimeHistoryTest, ReliabilityFollowsHistoryMoreThanCurrentUptime) {
  std::vector<PastRun> stable(8, {5h, true});
  const std::vector<PastRun> flaky(8, {3min, true});
  EXPECT_DOUBLE_EQ(compute_reliability({}, 0s), 0.5);
  EXPECT_GT(compute_reliability(stable, 0s), 0.9);
  EXPECT_LT(compute_reliability(flaky, 10min), 0.3);
  EXPECT_LT(compute_reliability(flaky, 100h), 0.45);

  // A patch that reboots the machine three times does not cost it its reputation.
  stable.insert(stable.end(), 3, {30s, true});
  EXPECT_GT(compute_reliability(stable, 0s), 0.8);
}

}  // namespace
}  // namespace cedarline::supernode
