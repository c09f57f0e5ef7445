#include "directory/replica/telemetry_metrics.hpp"

#include <fmt/format.h>

#include "protocol/directory/telemetry.hpp"

namespace cedarline::directory {
namespace {

std::string format_version(std::uint32_t version) {
  if (version == 0) {
    return "other";
  }
  return fmt::format("{}.{}.{}", version / version_radix / version_radix,
                     version / version_radix % version_radix, version % version_radix);
}

std::string format_version_label(ApplicationVersion version) {
  if (version == ApplicationVersion::infrastructure) {
    return "infrastructure";
  }
  return version == ApplicationVersion::unspecified ? "unspecified"
                                                    : format_application_version(version);
}

void add_call_counts(monitoring::MetricList& list, const std::string& version,
                     const CallCounts& counts) {
  for (std::size_t index = 0; index < call_outcome_count; ++index) {
    const auto outcome = static_cast<CallOutcome>(index);
    list.add_counter("calls", "Calls that sampled clients dialled.", counts.by_outcome.at(index));
    list.add_label("application_version", version);
    list.add_label("outcome", get_enum_name(outcome));
    list.add_label("result", get_enum_name(get_call_result(outcome)));
  }
}

}  // namespace

std::string format_telemetry_metrics(const ServiceReport& report) {
  const TelemetryTotals& totals = report.telemetry;
  monitoring::MetricList list("cedarline_client_");
  list.add_counter("reports", "Accepted reports.", totals.report_count);
  list.add_counter("dropped_reports", "Reports that were shed or over a rate limit.",
                   report.statistics.dropped_report_count);
  for (const auto& [version, counts] : totals.call_counts) {
    add_call_counts(list, format_version_label(version), counts);
  }
  add_call_counts(list, "other", totals.other_call_counts);
  list.add_histogram("ring_seconds",
                     "From a dial until the caller learns of the ring or busy reply.",
                     totals.ring_latency);
  list.add_histogram("time_to_callable_seconds",
                     "From a start or a sign_in command to the first attachment.",
                     totals.time_to_callable);
  list.add_histogram("supernode_uplink_bytes_per_second",
                     "The usable uplink in each report of a serving supernode.",
                     totals.supernode_uplink);
  for (const auto& [version, time_ms] : totals.client_time_ms_by_version) {
    list.add_counter("signed_in_seconds", "Time that the reports cover.",
                     1e-3 * static_cast<double>(time_ms));
    list.add_label("version", format_version(version));
  }
  list.add_counter("unattached_seconds", "Time in which a client reached no supernode.",
                   1e-3 * static_cast<double>(totals.unattached_time_ms));
  return list.format_text();
}

}  // namespace cedarline::directory
