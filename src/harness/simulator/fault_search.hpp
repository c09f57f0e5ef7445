#pragma once

#include <filesystem>
#include <ostream>

#include "harness/simulator/random_faults.hpp"

namespace cedarline::harness {

struct FaultSearchOptions {
  std::uint64_t schedule_count = 1;
  std::size_t thread_count = 1;
  std::filesystem::path output_directory;
  DrawOptions draw;
  bool keeps_reports = false;
};

/// Simulates random fault schedules with consecutive seeds from `base.seed`, and judges the four
/// safety promises. Writes one line per schedule to schedules.jsonl, and keeps seed-N/ for each
/// failure, or for a single schedule. Returns the number of failed schedules.
std::uint64_t search_fault_schedules(const Scenario& base, const FaultSearchOptions& options,
                                     std::ostream& output);

}  // namespace cedarline::harness
