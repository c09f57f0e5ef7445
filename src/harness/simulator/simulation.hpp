#pragma once

#include <functional>

#include "harness/engine/engine.hpp"
#include "harness/history/record.hpp"
#include "harness/workload/workload.hpp"

namespace cedarline::harness {

struct SimulationProgress {
  Phase phase{};
  /// Since the start of the measured period.
  Duration time{};
  EngineStatistics engine;
};

struct SimulationOptions {
  WorkloadOptions workload;
  /// It has no effect on the history.
  std::size_t thread_count = 1;
  /// How often the log of a healthy directory loses, repeats or delays an entry.
  double log_fault_probability = 0;
  /// The share of one core that each supernode has after the warm-up; at 0 its CPU time is free.
  double supernode_core_share = 0;
  /// Called once per simulated second, if it is set.
  std::function<void(const SimulationProgress&)> report_progress;
  /// Called after each window, if it is set. True ends the history there, which makes it invalid.
  std::function<bool()> is_stop_requested;
};

/// Sizes in bytes.
struct HeapSamples {
  void add_samples(const HeapSamples& samples) {
    count += samples.count;
    sum += samples.sum;
    max = std::max(max, samples.max);
  }

  std::uint64_t count = 0;
  double sum = 0;
  std::int64_t max = 0;
};

/// What a run measures outside its history, because it varies between runs of one seed.
struct SimulationResources {
  EngineStatistics engine;
  HeapSamples supernode_heap;
  /// False if SimulationOptions::is_stop_requested ended the run.
  bool is_complete = false;
};

SimulationOptions get_default_simulation_options(const Scenario& scenario,
                                                 const WorkloadOptions& workload);

/// Runs the scenario in virtual time and gives its history to `sink`.
SimulationResources run_simulation(const Scenario& scenario, const SimulationOptions& options,
                                   RecordSink& sink);

}  // namespace cedarline::harness
