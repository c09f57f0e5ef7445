// Each function adds one subcommand. Its callback throws InputError for bad input.
#pragma once

#include <filesystem>
#include <optional>

#include <CLI/CLI.hpp>

namespace cedarline::cli {

/// Ends a subcommand's callback with `exit_status`, unless that is 0.
inline void exit_on_failure(int exit_status) {
  if (exit_status != 0) {
    throw CLI::RuntimeError(exit_status);
  }
}

/// The option of each subcommand that writes a report.
inline CLI::Option* add_compare_option(CLI::App& command,
                                       std::optional<std::filesystem::path>& comparison) {
  return command
      .add_option("--compare", comparison,
                  "Another run's report.json or output directory, to show side by side")
      ->check(CLI::ExistingPath);
}

// Users
void add_peer_command(CLI::App& app);
void add_up_command(CLI::App& app);
void add_status_command(CLI::App& app);

// Operators
void add_directory_commands(CLI::App& app);
void add_resize_commands(CLI::App& app);
void add_probe_command(CLI::App& app);

// Harness
void add_simulate_command(CLI::App& app);
void add_storm_command(CLI::App& app);
void add_prepare_swarm_command(CLI::App& app);
void add_swarm_command(CLI::App& app);
void add_swarm_worker_command(CLI::App& app);
void add_check_command(CLI::App& app);
void add_load_commands(CLI::App& app);

}  // namespace cedarline::cli
