// Each function adds one subcommand. Its callback throws CLI::RuntimeError(status) for a nonzero
// exit status, and InputError for bad input.
#pragma once

#include <CLI/CLI.hpp>

namespace cedarline::cli {

// Users
void add_peer_command(CLI::App& app);
void add_up_command(CLI::App& app);
void add_status_command(CLI::App& app);

// Operators
void add_directory_commands(CLI::App& app);

// Harness
void add_simulate_command(CLI::App& app);
void add_storm_command(CLI::App& app);
void add_prepare_swarm_command(CLI::App& app);
void add_swarm_command(CLI::App& app);
void add_swarm_worker_command(CLI::App& app);
void add_check_command(CLI::App& app);
void add_load_commands(CLI::App& app);

}  // namespace cedarline::cli
