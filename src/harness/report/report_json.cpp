#include "harness/report/report_json.hpp"

#include <cmath>
#include <numeric>
#include <span>

#include <fmt/format.h>

#include "base/result.hpp"
#include "harness/scenario/formatter.hpp"
#include "harness/scenario/metric_catalog.hpp"
#include "runtime/files.hpp"

namespace cedarline::harness {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::string_view format_name = "cedarline-report";
constexpr int format_version = 1;
/// About one point for every two pixels of a chart.
constexpr std::size_t timeline_points_max = 400;
constexpr auto unit_names = std::to_array<std::string_view>({"share", "seconds", "number"});

Json format_value(const Metric& metric) {
  if (metric.sample_count == 0 || !std::isfinite(metric.value)) {
    return nullptr;
  }
  const bool is_integer = metric.value == std::floor(metric.value) && metric.value < 0x1p53;
  return is_integer ? Json(static_cast<std::int64_t>(metric.value)) : Json(metric.value);
}

Json format_examples(const std::vector<Evidence>& examples, const Findings& findings) {
  Json array = Json::array();
  for (const Evidence& evidence : examples) {
    array.push_back({{"time", to_seconds(evidence.time - findings.measurement_start)},
                     {"history_time_us", evidence.time / 1us},
                     {"device", evidence.device},
                     {"user", evidence.user},
                     {"description", evidence.description}});
  }
  return array;
}

Json format_promises(const Findings& findings) {
  Json promises;
  for (const PromiseResult& promise : findings.promises) {
    promises[promise.id] = {{"checked", promise.checked_count},
                            {"violations", promise.violation_count},
                            {"unordered", promise.unordered_count},
                            {"judged", promise.is_judged},
                            {"not_judged_reason", promise.not_judged_reason},
                            {"examples", format_examples(promise.examples, findings)}};
  }
  return promises;
}

Json format_expectations(const Findings& findings) {
  Json expectations = Json::object();
  for (const auto& [expectation, metric, is_met] : findings.expectations) {
    expectations[expectation.key] = {{"metric", expectation.metric},
                                     {"relation", expectation.is_lower_bound ? ">=" : "<="},
                                     {"bound", expectation.bound},
                                     {"value", format_value(metric)},
                                     {"met", is_met}};
  }
  return expectations;
}

Json format_causes(const Findings& findings) {
  Json tables;
  for (const auto& [name, groups] : findings.causes) {
    tables[name] = Json::array();
    for (const CauseGroup& group : groups) {
      Json nat_counts;
      for (std::size_t nat = 0; nat < group.nat_counts.size(); ++nat) {
        nat_counts[std::string(enum_names<NatClass>[nat])] = group.nat_counts[nat];
      }
      tables[name].push_back({{"outcome", group.outcome},
                              {"conditions", group.conditions},
                              {"count", group.count},
                              {"nat", nat_counts},
                              {"examples", format_examples(group.examples, findings)}});
    }
  }
  return tables;
}

/// Averages each `step` values. A series that ends before `second_count` continues with zeros.
std::vector<double> resample_series(std::vector<double> values, std::size_t second_count,
                                    std::size_t step) {
  values.resize(second_count);
  std::vector<double> points;
  for (std::size_t start = 0; start < second_count; start += step) {
    const auto window = std::span(values).subspan(start, std::min(step, second_count - start));
    const double mean =
        std::reduce(window.begin(), window.end()) / static_cast<double>(window.size());
    points.push_back(std::round(mean * 1000) / 1000);
  }
  return points;
}

Json format_timeline(const Scenario& scenario, const Findings& findings) {
  const auto second_count = static_cast<std::size_t>(scenario.duration / 1s);
  const std::size_t step = (second_count + timeline_points_max - 1) / timeline_points_max;
  Json timeline{{"step", step}, {"events", Json::array()}, {"charts", Json::object()}};
  for (const ScenarioEvent& event : scenario.events) {
    const EventDescription description = describe_event(event);
    timeline["events"].push_back({{"at", to_seconds(event.at)},
                                  {"duration", to_seconds(description.duration)},
                                  {"label", description.label}});
  }
  for (const Series& series : findings.timeline) {
    timeline["charts"][series.chart][series.name] =
        resample_series(series.values, second_count, step);
  }
  return timeline;
}

std::string_view get_policy_name(const Policy& policy) {
  if (policy == Policy{}) {
    return "default";
  }
  return policy == naive_policy ? "naive" : "custom";
}

}  // namespace

Json build_report_json(const Scenario& scenario, const HistoryHeader& header,
                       const Findings& findings) {
  Json report{{"format", format_name},
              {"version", format_version},
              {"verdict", get_enum_name(findings.verdict)},
              {"invalid_reasons", findings.invalid_reasons},
              {"runner", header.runner},
              {"host_count", header.host_count},
              {"scenario",
               {{"name", scenario.name},
                {"seed", scenario.seed},
                {"duration", to_seconds(scenario.duration)},
                {"online", scenario.population.online},
                {"policy", get_policy_name(scenario.policy)},
                {"toml", scenario.resolved_toml}}},
              {"promises", format_promises(findings)},
              {"expectations", format_expectations(findings)}};
  for (const MetricDefinition& definition : metric_catalog) {
    const std::string name(definition.name);
    const Metric& metric = findings.metrics.at(name);
    report["metrics"][name] = format_value(metric);
    report["samples"][name] = metric.sample_count;
    report["units"][name] = unit_names.at(static_cast<std::size_t>(definition.unit));
  }
  report["counters"] = findings.counters;
  report["causes"] = format_causes(findings);
  report["timeline"] = format_timeline(scenario, findings);
  return report;
}

Json load_report_json(const std::filesystem::path& path) {
  const auto file_path = std::filesystem::is_directory(path) ? path / report_json_file_name : path;
  const auto text = runtime::read_file(file_path);
  if (!text) {
    throw InputError(fmt::format("{} does not exist", file_path.string()));
  }
  Json report = Json::parse(*text, nullptr, /*allow_exceptions=*/false);
  if (!report.is_object() || report["format"] != Json(format_name) ||
      report["version"] != format_version) {
    throw InputError(
        fmt::format("{} is not a report.json of version {}", file_path.string(), format_version));
  }
  return report;
}

}  // namespace cedarline::harness
