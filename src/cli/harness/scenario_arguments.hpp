#pragma once

#include <filesystem>

#include <CLI/CLI.hpp>

#include "harness/workload/workload.hpp"

namespace cedarline::cli {

/// The arguments that `storm`, `swarm` and `simulate` share.
class ScenarioArguments {
 public:
  /// Adds SCENARIO, --out, --seed, --set, --warm-up and the sampling options to `command`, which
  /// keeps references to this object.
  void add_options(CLI::App& command);

  /// Throws InputError.
  harness::Scenario load_scenario() const;
  harness::WorkloadOptions get_workload_options(const harness::Scenario& scenario) const;
  const std::filesystem::path& get_output_directory() const { return output_directory_; }
  const std::vector<std::string>& get_overrides() const { return overrides_; }

 private:
  std::filesystem::path scenario_file_;
  std::filesystem::path output_directory_;
  std::optional<std::string> seed_;
  std::vector<std::string> overrides_;
  std::optional<Duration> warm_up_;
  std::optional<double> media_sample_fraction_;
  std::optional<double> probe_sample_fraction_;
  std::optional<double> presence_sample_fraction_;
};

inline constexpr harness::DurationRange clock_error_range{0s, 10s};

/// Adds an option whose value, such as "90s", is within `range` and is passed to `consumer`.
CLI::Option* add_duration_option(CLI::App& command, const std::string& name,
                                 const harness::DurationRange& range,
                                 std::function<void(Duration)> consumer,
                                 const std::string& description);

}  // namespace cedarline::cli
