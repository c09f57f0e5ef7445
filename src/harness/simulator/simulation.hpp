#pragma once

#include <functional>

#include "harness/history/record.hpp"
#include "harness/workload/workload.hpp"

namespace cedarline::harness {

struct SimulationProgress {
  Phase phase{};
  /// Since the start of the measured period.
  Duration time{};
  std::uint64_t event_count = 0;
};

struct SimulationOptions {
  WorkloadOptions workload;
  /// It has no effect on the history.
  std::size_t thread_count = 1;
  /// How often the log of a healthy directory loses, repeats or delays an entry.
  double log_fault_probability = 0;
  /// Called once per simulated second, if it is set.
  std::function<void(const SimulationProgress&)> report_progress;
};

SimulationOptions get_default_simulation_options(const Scenario& scenario,
                                                 const WorkloadOptions& workload);

/// Runs the scenario in virtual time and gives its history to `sink`.
void run_simulation(const Scenario& scenario, const SimulationOptions& options, RecordSink& sink);

}  // namespace cedarline::harness
