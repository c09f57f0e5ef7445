#include "harness/report/summary.hpp"

#include <cmath>
#include <ranges>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "harness/scenario/metric_catalog.hpp"

namespace cedarline::harness {
namespace {

constexpr std::size_t examples_max = 3;
constexpr std::size_t cause_groups_max = 5;
/// Shown even without an expectation.
constexpr auto headline_metrics = std::to_array<std::string_view>(
    {"call_failure_rate", "ring_latency_p99", "time_to_callable_p95", "time_to_callable_p99",
     "orphan_recovery_p99", "dropped_calls", "audio_impaired_rate", "presence_lag_p99",
     "directory_amplification", "supernode_load_mean", "supernode_count_min"});

std::string format_quantity(double value, MetricUnit unit) {
  if (std::isinf(value)) {
    return "infinite";
  }
  if (unit == MetricUnit::share) {
    return fmt::format("{:.4g}%", 100 * value);
  }
  const std::string number =
      value < 1000 ? fmt::format("{:.4g}", value) : fmt::format("{:.0f}", value);
  return unit == MetricUnit::seconds ? number + " s" : number;
}

std::string format_evidence(const Evidence& evidence, const Findings& findings) {
  return fmt::format("         {:.3f} s, device {}, user {}: {}\n",
                     to_seconds(evidence.time - findings.measurement_start), evidence.device,
                     evidence.user, evidence.description);
}

/// `counter` counts the cases of `table`, and `counter`_forced those that no protocol could avoid.
std::string format_causes(std::string_view title, const std::string& table,
                          const std::string& counter, const Findings& findings) {
  const std::vector<CauseGroup>& groups = findings.causes.at(table);
  if (groups.empty()) {
    return "";
  }
  std::string text =
      fmt::format("Main causes of {} ({}, of which the links forced {})\n", title,
                  findings.counters.at(counter), findings.counters.at(counter + "_forced"));
  for (const CauseGroup& group : groups | std::views::take(cause_groups_max)) {
    text += fmt::format("  {:>6} {}{}{}\n", group.count, group.outcome,
                        group.conditions.empty() ? "" : ": ", group.conditions);
    text += format_evidence(group.examples.front(), findings);
  }
  return text;
}

std::string format_promise(const PromiseResult& promise, const Findings& findings) {
  std::string_view status = promise.violation_count == 0 ? "ok" : "FAIL";
  if (!promise.is_judged) {
    status = "-";
  }
  std::string text = fmt::format("  {:<4} {:<18} {} checked, {} violations", status, promise.id,
                                 promise.checked_count, promise.violation_count);
  if (promise.unordered_count > 0) {
    text += fmt::format(", {} could not be ordered", promise.unordered_count);
  }
  text += promise.is_judged ? "\n" : fmt::format(" (not judged: {})\n", promise.not_judged_reason);
  for (const Evidence& evidence : promise.examples | std::views::take(examples_max)) {
    text += format_evidence(evidence, findings);
  }
  return text;
}

std::string format_metric(const MetricDefinition& definition, const Findings& findings) {
  std::string bounds;
  std::string_view status;
  for (const auto& [expectation, metric, is_met] : findings.expectations) {
    if (expectation.metric == definition.name) {
      bounds += fmt::format("{} {} ", expectation.is_lower_bound ? ">=" : "<=",
                            format_quantity(expectation.bound, definition.unit));
      status = is_met && status != "FAIL" ? "ok" : "FAIL";
    }
  }
  if (bounds.empty() && std::ranges::count(headline_metrics, definition.name) == 0) {
    return "";
  }
  const Metric& metric = findings.metrics.at(std::string(definition.name));
  const std::string value =
      metric.sample_count == 0 ? "no sample" : format_quantity(metric.value, definition.unit);
  return fmt::format("  {:<4} {:<31} {:>10}  {:<12} {} samples\n", status, definition.name, value,
                     bounds, metric.sample_count);
}

}  // namespace

std::string format_summary(const Scenario& scenario, const Findings& findings) {
  std::string text = fmt::format("Scenario {}: seed {}, {} clients, {:g} s\nPromises\n",
                                 absl::Utf8SafeCEscape(scenario.name), scenario.seed,
                                 scenario.population.online, to_seconds(scenario.duration));
  for (const PromiseResult& promise : findings.promises) {
    text += format_promise(promise, findings);
  }
  text += "Metrics\n";
  for (const MetricDefinition& definition : metric_catalog) {
    text += format_metric(definition, findings);
  }
  text += format_causes("failed calls", "failed_calls", "calls_failed", findings);
  text += format_causes("impaired seconds of audio", "impaired_audio", "audio_seconds_impaired",
                        findings);
  const std::uint64_t sampled_count = findings.counters.at("calls_with_sampled_media");
  const std::uint64_t connected_count = findings.counters.at("calls_connected");
  if (sampled_count < connected_count) {
    text += fmt::format("Media was sampled: {} of {} connected calls carried audio throughout.\n",
                        sampled_count, connected_count);
  }
  if (const std::uint64_t count = findings.counters.at("reused_verifications"); count > 0) {
    text += fmt::format("Signature verifications were shared: peers reused {} results.\n", count);
  }
  for (const std::string& reason : findings.invalid_reasons) {
    text += fmt::format("Invalid run: {}\n", reason);
  }
  return text + fmt::format("Verdict: {}\n",
                            absl::AsciiStrToUpper(std::string(get_enum_name(findings.verdict))));
}

}  // namespace cedarline::harness
