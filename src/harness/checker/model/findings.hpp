// The result of checking a history.
#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <map>
#include <string>
#include <vector>

#include "harness/history/record.hpp"

namespace cedarline::harness {

inline constexpr double infinity = std::numeric_limits<double>::infinity();

/// Where to look in the history.
struct Evidence {
  Duration time{};
  DeviceIndex device = no_device;
  UserIndex user = 0;
  std::string description;
};

struct PromiseResult {
  static constexpr std::size_t examples_max = 20;

  std::string id;
  std::uint64_t checked_count = 0;
  std::uint64_t violation_count = 0;
  /// Cases that the clock error between hosts left undecided.
  std::uint64_t unordered_count = 0;
  /// False if the run's faults are outside the promise's scope: violations are only reported.
  bool is_judged = true;
  /// The event or condition that put it out of scope.
  std::string not_judged_reason;
  std::vector<Evidence> examples;
  /// The violations that are only a missed deadline, and by how much the worst one missed it.
  std::uint64_t missed_deadline_count = 0;
  Duration deadline_excess_max{};

  /// Classifies the violation that was added last.
  void mark_missed_deadline(Duration excess) {
    ++missed_deadline_count;
    deadline_excess_max = std::max(deadline_excess_max, excess);
  }
};

struct Metric {
  /// Meaningless without a sample.
  double value = 0;
  std::uint64_t sample_count = 0;
};

struct ExpectationResult {
  Expectation expectation;
  Metric metric;
  bool is_met = false;
};

/// Failed calls or slow recoveries with the same outcome under the same conditions.
struct CauseGroup {
  static constexpr std::size_t examples_max = 3;

  std::string outcome;
  std::string conditions;
  std::uint64_t count = 0;
  /// By the class of the callee, or of the recovering client.
  std::array<std::uint64_t, enum_names<NatClass>.size()> nat_counts{};
  std::vector<Evidence> examples;
};

/// One value for each second from the start of the measured period.
struct Series {
  std::string chart;
  std::string name;
  std::vector<double> values;
};

/// The values are the exit statuses.
enum class Verdict : std::uint8_t { pass, fail, invalid };

struct Findings {
  Verdict verdict = Verdict::invalid;
  std::vector<std::string> invalid_reasons;
  /// The time in the history at which the measured period starts.
  Duration measurement_start{};
  std::vector<PromiseResult> promises;
  std::vector<ExpectationResult> expectations;
  /// Keyed by the names in metric_catalog.
  std::map<std::string, Metric> metrics;
  /// Figures that explain the metrics, such as how many calls were excluded.
  std::map<std::string, std::uint64_t> counters;
  /// Each table has its largest group first.
  std::map<std::string, std::vector<CauseGroup>> causes;
  std::vector<Series> timeline;
};

}  // namespace cedarline::harness

template <>
inline constexpr auto cedarline::enum_names<cedarline::harness::Verdict> =
    std::to_array<std::string_view>({"pass", "fail", "invalid"});
