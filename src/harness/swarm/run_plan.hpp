#pragma once

#include <filesystem>
#include <string>

#include "harness/history/header.hpp"
#include "harness/swarm/layout.hpp"
#include "harness/workload/workload.hpp"

namespace cedarline::harness {

/// One machine's share of a run. The supervisor passes it to its workers in a file.
struct RunPlan {
  std::string scenario_toml;
  WorkloadOptions options;
  Deployment deployment;
  ProcessPlan processes;
  std::uint32_t machine_index = 0;
  /// How often this machine has rejoined the run.
  std::uint32_t rejoin_count = 0;
  /// How far this machine's wall clock may be from the reference time.
  Duration clock_error_bound{};
  std::filesystem::path output_directory;
  /// Holds the replicas' and peers' disks, and is removed after the run.
  std::filesystem::path state_directory;

  std::filesystem::path get_cluster_directory() const { return state_directory / "directory"; }
  std::filesystem::path get_network_file() const {
    return get_cluster_directory() / "network.toml";
  }
  std::filesystem::path get_log_directory() const { return output_directory / "logs"; }
  std::filesystem::path get_worker_table_file() const {
    return output_directory / parts_directory_name / "worker-table";
  }
  std::filesystem::path get_part_path(const std::string& name) const;
  /// The header of a part, without the scenario.
  HistoryHeader make_header() const;
};

// The loaders throw InputError.
void write_run_plan(const std::filesystem::path& path, const RunPlan& plan);
RunPlan load_run_plan(const std::filesystem::path& path);
void write_deployment(const std::filesystem::path& path, const Deployment& deployment);
Deployment load_deployment(const std::filesystem::path& path);

}  // namespace cedarline::harness
