#pragma once

#include <filesystem>
#include <optional>

#include "cli/program.hpp"

namespace cedarline::cli {

/// The option of each subcommand that writes a report.
inline CLI::Option* add_compare_option(CLI::App& command,
                                       std::optional<std::filesystem::path>& comparison) {
  return command
      .add_option("--compare", comparison,
                  "Another run's report.json or output directory, to show side by side")
      ->check(CLI::ExistingPath);
}

void add_simulate_command(CLI::App& app);
void add_storm_command(CLI::App& app);
void add_prepare_swarm_command(CLI::App& app);
void add_swarm_command(CLI::App& app);
void add_swarm_worker_command(CLI::App& app);
void add_check_command(CLI::App& app);
void add_load_commands(CLI::App& app);

}  // namespace cedarline::cli
