#include "directory/core/telemetry_collector.hpp"

#include "protocol/directory/telemetry.hpp"

namespace cedarline::directory {
namespace {

constexpr Duration interval_duration = telemetry_window / 12;
/// A version without a call for this long gives up its label to another.
constexpr Duration version_idle_timeout = 1h;

/// One false report must not dominate the histogram's sum.
void add_clamped_value(BucketHistogram& histogram, double value) {
  histogram.add_value(std::min(value, 2 * histogram.upper_bounds.back()));
}

}  // namespace

void TelemetryCollector::add_report(TimePoint now, const proto::TelemetryReport& report) {
  const std::scoped_lock lock(mutex_);
  RecentTelemetry& sums = get_current_sums(now);
  ++totals_.report_count;
  for (const proto::CallSample& call : report.calls()) {
    add_call(call, select_call_counts(now, ApplicationVersion{report.application_version()}), sums);
  }
  if (report.has_time_to_callable_ms()) {
    add_clamped_value(totals_.time_to_callable, report.time_to_callable_ms() / 1e3);
  }
  if (report.uplink_kbps() != 0) {
    add_clamped_value(totals_.supernode_uplink, report.uplink_kbps() * 1e3 / 8);
  }

  const auto period_ms =
      std::min<std::uint64_t>(report.period_ms(), to_milliseconds(telemetry_interval_max).count());
  const auto unattached_ms = std::min<std::uint64_t>(report.unattached_ms(), period_ms);
  auto& versions = totals_.client_time_ms_by_version;
  const bool is_tracked =
      versions.size() < TelemetryTotals::version_count_max || versions.contains(report.version());
  versions[is_tracked ? report.version() : 0] += period_ms;
  totals_.unattached_time_ms += unattached_ms;
  sums += {.client_time_ms = period_ms, .unattached_time_ms = unattached_ms};
}

CallCounts& TelemetryCollector::select_call_counts(TimePoint now, ApplicationVersion version) {
  auto& counts = totals_.call_counts;
  const auto is_full = [&] {
    return counts.size() >= TelemetryTotals::version_count_max && !counts.contains(version);
  };
  if (is_full()) {
    std::erase_if(counts, [&](const auto& entry) {
      return entry.first != ApplicationVersion::unspecified &&
             entry.second.update_time + version_idle_timeout <= now;
    });
  }
  CallCounts& selected = is_full() ? totals_.other_call_counts : counts[version];
  selected.update_time = now;
  return selected;
}

void TelemetryCollector::add_call(const proto::CallSample& call, CallCounts& counts,
                                  RecentTelemetry& sums) {
  // A newer client may know more outcomes.
  if (call.outcome() >= call_outcome_count) {
    return;
  }
  const auto outcome = static_cast<CallOutcome>(call.outcome());
  const CallResult result = get_call_result(outcome);
  ++counts.by_outcome.at(call.outcome());
  sums.success_count += result == CallResult::success ? 1 : 0;
  sums.failure_count += result == CallResult::failure ? 1 : 0;
  sums.unanswered_count += result == CallResult::unanswered ? 1 : 0;
  if (result == CallResult::success || outcome == CallOutcome::late) {
    add_clamped_value(totals_.ring_latency, call.duration_ms() / 1e3);
  }
}

RecentTelemetry& TelemetryCollector::get_current_sums(TimePoint now) {
  while (!intervals_.empty() && intervals_.front().start_time + telemetry_window <= now) {
    intervals_.pop_front();
  }
  if (intervals_.empty() || intervals_.back().start_time + interval_duration <= now) {
    intervals_.push_back({now});
  }
  return intervals_.back().sums;
}

TelemetryTotals TelemetryCollector::get_totals() const {
  const std::scoped_lock lock(mutex_);
  return totals_;
}

RecentTelemetry TelemetryCollector::sum_recent_reports(TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  RecentTelemetry sums;
  for (const Interval& interval : intervals_) {
    if (now < interval.start_time + telemetry_window) {
      sums += interval.sums;
    }
  }
  return sums;
}

}  // namespace cedarline::directory
