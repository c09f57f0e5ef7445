#pragma once

#include <filesystem>
#include <functional>
#include <ostream>

#include "harness/simulator/random_faults.hpp"
#include "harness/workload/workload.hpp"

namespace cedarline::harness {

struct FaultSearchOptions {
  std::uint64_t schedule_count = 1;
  std::size_t thread_count = 1;
  std::filesystem::path output_directory;
  DrawOptions draw;
  bool keeps_reports = false;
  std::function<WorkloadOptions(const Scenario&)> get_workload_options = get_default_options;
};

/// Simulates random fault schedules with consecutive seeds from `base.seed`, and judges the four
/// safety promises. Writes one line per schedule to schedules.jsonl, and keeps seed-N/ for each
/// failure, or for a single schedule. With DrawOptions::is_storm_only, it judges every promise,
/// prints each storm's metrics, and keeps each seed-N/scenario.toml. Returns the number of failed
/// schedules.
std::uint64_t search_fault_schedules(const Scenario& base, const FaultSearchOptions& options,
                                     std::ostream& output);

}  // namespace cedarline::harness
