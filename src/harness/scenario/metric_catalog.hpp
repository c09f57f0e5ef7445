// The metrics that a report holds and that `[expect]` can bound. docs/scenarios.md defines them.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>

namespace cedarline::harness {

enum class MetricUnit : std::uint8_t { share, seconds, number };

struct MetricDefinition {
  std::string_view name;
  MetricUnit unit{};
};

inline constexpr auto metric_catalog = std::to_array<MetricDefinition>({
    {"call_failure_rate", MetricUnit::share},
    {"call_failure_rate_worst_window", MetricUnit::share},
    {"call_failure_rate_worst_nat", MetricUnit::share},
    {"call_failure_rate_idle_callee", MetricUnit::share},
    {"call_setup_success", MetricUnit::share},
    {"ring_latency_p50", MetricUnit::seconds},
    {"ring_latency_p99", MetricUnit::seconds},
    {"time_to_callable_p50", MetricUnit::seconds},
    {"time_to_callable_p95", MetricUnit::seconds},
    {"time_to_callable_p99", MetricUnit::seconds},
    {"time_to_callable_p999", MetricUnit::seconds},
    {"orphan_recovery_p99", MetricUnit::seconds},
    {"dropped_calls", MetricUnit::number},
    {"audio_gap_p99", MetricUnit::seconds},
    {"audio_impaired_rate", MetricUnit::share},
    {"presence_lag_p99", MetricUnit::seconds},
    {"presence_lag_max", MetricUnit::seconds},
    {"directory_amplification", MetricUnit::number},
    {"directory_datagrams_per_start", MetricUnit::number},
    {"overload_exits", MetricUnit::number},
    {"failed_promotions_rate", MetricUnit::share},
    {"supernode_load_mean", MetricUnit::number},
    {"supernode_load_max", MetricUnit::number},
    {"supernode_count_min", MetricUnit::number},
    {"recovery_time", MetricUnit::seconds},
    {"surge_recovery_time", MetricUnit::seconds},
    {"time_to_sign_in_p95", MetricUnit::seconds},
    {"resume_wait_p50", MetricUnit::seconds},
    {"resume_wait_max", MetricUnit::seconds},
    {"takeover_wait_p50", MetricUnit::seconds},
    {"takeover_wait_p99", MetricUnit::seconds},
    {"takeover_wait_max", MetricUnit::seconds},
    {"takeover_delayed_rate", MetricUnit::share},
    {"missed_call_lag_p99", MetricUnit::seconds},
    {"missed_call_lag_max", MetricUnit::seconds},
    {"directory_attempts_per_second_max", MetricUnit::number},
    {"directory_datagrams_per_second", MetricUnit::number},
    {"supernode_control_kbps_mean", MetricUnit::number},
    {"supernode_control_kbps_max", MetricUnit::number},
    {"witness_kbps_mean", MetricUnit::number},
    {"witness_kbps_max", MetricUnit::number},
    {"idle_client_kbps", MetricUnit::number},
});

/// Returns nullptr if no metric has this name.
constexpr const MetricDefinition* find_metric(std::string_view name) {
  const auto* match = std::ranges::find(metric_catalog, name, &MetricDefinition::name);
  return match == metric_catalog.end() ? nullptr : match;
}

}  // namespace cedarline::harness
