#pragma once

#include <filesystem>
#include <optional>

#include "harness/history/record.hpp"

namespace cedarline::harness {

/// The hidden subcommand that runs run_worker.
inline constexpr const char* worker_command_name = "swarm-worker";

struct WorkerArguments {
  std::filesystem::path plan_file;
  /// In the WorkerTable. For a shard it is also the shard's number.
  std::uint32_t worker_index = 0;
  std::optional<DeviceIndex> standalone_host;
};

/// Runs one shard or standalone host until the run has finished. Standard input is the descriptor
/// of the WorkerTable.
void run_worker(const WorkerArguments& arguments);

}  // namespace cedarline::harness
