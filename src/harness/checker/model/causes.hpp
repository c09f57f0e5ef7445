// Groups failures and slow samples by what was happening to the devices involved.
#pragma once

#include <map>
#include <optional>
#include <string>

#include <absl/functional/function_ref.h>

#include "harness/checker/model/run_state.hpp"
#include "harness/checker/model/statistics.hpp"

namespace cedarline::harness::checker {

/// A set of circumstances, one bit each; sets combine with `|`.
using Conditions = std::uint32_t;

/// Those of get_device_conditions that concern the machine, not its session or supernode.
Conditions get_link_conditions(const RunState& state, const Device& device);
Conditions get_device_conditions(const RunState& state, const Device& device);
Conditions get_directory_conditions(const RunState& state);

/// Appends the name of each condition, after `prefix`, to the comma-separated list `text`.
void append_condition_names(std::string& text, std::string_view prefix, Conditions conditions);

class CauseTable {
 public:
  /// `describe_case` is called only for the cases that become examples.
  void add_case(std::string outcome, std::string conditions, const Device& device, Duration time,
                absl::FunctionRef<std::string()> describe_case);

  /// The largest first.
  std::vector<CauseGroup> get_groups() const;

 private:
  std::map<std::pair<std::string, std::string>, CauseGroup> groups_;
};

/// A distribution of durations whose slowest 1% can be classified.
class SlowSamples {
 public:
  struct Sample {
    double seconds = 0;
    const Device* device = nullptr;
    Duration start_time{};
    /// A string literal.
    const char* outcome = "";
    Conditions conditions = 0;
    std::optional<UserIndex> contact;
    std::optional<CallId> call;
  };

  void add_sample(const Sample& sample);
  Metric compute_quantile(std::uint32_t permille) { return durations_.compute_quantile(permille); }
  std::vector<CauseGroup> classify_slowest();

 private:
  /// Keeps the slowest `count` of candidates_, the slowest first.
  void trim_candidates(std::size_t count);

  Distribution durations_;
  std::size_t sample_count_ = 0;
  std::vector<Sample> candidates_;
};

}  // namespace cedarline::harness::checker
