// The commands `storm`, `prepare-swarm` and `swarm`. Each throws InputError for bad input, and
// std::runtime_error for a run that could not be completed.
#pragma once

#include <chrono>
#include <filesystem>
#include <optional>
#include <ostream>

#include "harness/report/evaluation.hpp"
#include "harness/workload/workload.hpp"

namespace cedarline::harness {

struct RunOptions {
  WorkloadOptions workload;
  std::filesystem::path output_directory;
  /// Where the disks of replicas and peers are; by default, in the output directory.
  std::optional<std::filesystem::path> work_directory;
  std::optional<std::uint32_t> shard_count;
  bool packs_eligible_peers = false;
  bool shares_verifications = false;
  std::uint32_t directory_core_count = 0;
  bool keeps_state = false;
};

/// Runs `scenario` on this machine, prints the verdict to `output` and returns the exit status.
/// `comparison` is EvaluationOptions::comparison.
int run_storm(const Scenario& scenario, const RunOptions& options,
              const std::optional<std::filesystem::path>& comparison, std::ostream& output);

struct SwarmPreparation {
  std::filesystem::path directory;
  /// The host name or IP address of each machine. Replica I runs on machine I.
  std::vector<std::string> machines;
  std::uint16_t base_port = 7000;
  std::uint32_t replica_count = 3;
  /// The machines of the replicas run no clients.
  bool has_dedicated_replicas = false;
  /// The network.toml of a directory that the operator runs. All `machines` then run only clients.
  std::optional<std::filesystem::path> external_network_file;
};

/// Writes the addresses and keys that the machines of a run share. They serve any number of runs.
void prepare_swarm(const SwarmPreparation& preparation);

struct SwarmShare {
  /// A copy of SwarmPreparation::directory.
  std::filesystem::path directory;
  std::uint32_t machine_index = 0;
  std::uint32_t machine_count = 0;
  /// When the warm-up begins, on the wall clock of machine 0.
  std::chrono::system_clock::time_point start_time;
  Duration clock_error_bound = 50ms;
  /// The machine lost power during this run, and continues from its output and work directories.
  bool is_rejoining = false;
};

/// Runs one machine's share of `scenario`, and writes its history for `check`.
void run_swarm(const Scenario& scenario, const RunOptions& options, const SwarmShare& share);

}  // namespace cedarline::harness
