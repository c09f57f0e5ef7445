#pragma once

#include <filesystem>

namespace cedarline::harness {

/// The hidden subcommand that runs run_launcher.
inline constexpr const char* worker_command_name = "swarm-worker";

/// Forks the workers of one machine, and replaces each that the scenario kills, until the run has
/// finished. Any other death of a worker throws std::runtime_error. Standard input is the
/// descriptor of the WorkerTable.
///
/// Loading the program's libraries costs more time and memory than a peer does, so it happens once,
/// here (journal/results/swarm-cost.md). The launcher has one thread, and neither peer state nor
/// keys.
void run_launcher(const std::filesystem::path& plan_file);

}  // namespace cedarline::harness
