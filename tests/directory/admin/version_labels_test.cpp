#include <gtest/gtest.h>

#include "directory/core/telemetry_collector.hpp"

namespace cedarline::directory {
namespace {

TEST(VersionLabels, AreBoundedAndPassFromIdleVersionsToNewOnes) {
  constexpr std::size_t limit = TelemetryTotals::version_count_max;
  TelemetryCollector collector;
  const auto report_call = [&](Duration time, std::uint64_t version) {
    proto::TelemetryReport report;
    report.set_application_version(version);
    report.add_calls();
    collector.add_report(TimePoint(time), report);
  };
  for (std::uint64_t version = 0; version < limit + 10; ++version) {
    report_call(0s, version);
  }
  EXPECT_EQ(collector.get_totals().call_counts.size(), limit);
  EXPECT_EQ(collector.get_totals().other_call_counts.by_outcome[0], 10U);

  report_call(30min, 5);
  report_call(1h, 1000);
  const TelemetryTotals totals = collector.get_totals();
  EXPECT_EQ(totals.call_counts.size(), 3U);
  EXPECT_EQ(totals.call_counts.at(ApplicationVersion{5}).by_outcome[0], 2U);
  EXPECT_EQ(totals.call_counts.at(ApplicationVersion{1000}).by_outcome[0], 1U);
}

}  // namespace
}  // namespace cedarline::directory
