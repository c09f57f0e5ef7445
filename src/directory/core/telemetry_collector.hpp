#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "base/application_version.hpp"
#include "base/bucket_histogram.hpp"
#include "base/call_outcome.hpp"
#include "protocol/directory/messages.pb.h"
#include "protocol/directory/status.hpp"

namespace cedarline::directory {

/// In bytes per second: 256 kbit/s to 1 Gbit/s.
inline constexpr auto uplink_bucket_bounds =
    std::to_array<double>({32e3, 64e3, 125e3, 250e3, 625e3, 1250e3, 2500e3, 12.5e6, 125e6});

struct CallCounts {
  std::array<std::uint64_t, call_outcome_count> by_outcome{};
  TimePoint update_time = TimePoint::min();
};

/// Sums of the accepted reports since the replica started. They identify no user.
struct TelemetryTotals {
  /// Bounds the values of a metric label. Further versions are counted as 0.
  static constexpr std::size_t version_count_max = 64;

  std::uint64_t report_count = 0;
  /// At most version_count_max. The calls of further versions are in `other_call_counts`.
  std::map<ApplicationVersion, CallCounts> call_counts{{ApplicationVersion::unspecified, {}}};
  CallCounts other_call_counts;
  BucketHistogram ring_latency;
  BucketHistogram time_to_callable;
  BucketHistogram supernode_uplink{uplink_bucket_bounds};
  std::map<std::uint32_t, std::uint64_t> client_time_ms_by_version{{0, 0}};
  std::uint64_t unattached_time_ms = 0;
};

/// Aggregates clients' reports in bounded memory, outside the replicated state. Thread-safe.
class TelemetryCollector {
 public:
  void add_report(TimePoint now, const proto::TelemetryReport& report);

  TelemetryTotals get_totals() const;
  RecentTelemetry sum_recent_reports(TimePoint now) const;

 private:
  struct Interval {
    TimePoint start_time;
    RecentTelemetry sums;
  };

  RecentTelemetry& get_current_sums(TimePoint now);
  CallCounts& select_call_counts(TimePoint now, ApplicationVersion version);
  void add_call(const proto::CallSample& call, CallCounts& counts, RecentTelemetry& sums);

  mutable std::mutex mutex_;
  TelemetryTotals totals_;
  /// Oldest first.
  std::deque<Interval> intervals_;
};

}  // namespace cedarline::directory
