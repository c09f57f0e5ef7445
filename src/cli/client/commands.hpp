#pragma once

#include "cli/program.hpp"

namespace cedarline::cli {

void add_peer_command(CLI::App& app);
void add_status_command(CLI::App& app);
void add_probe_command(CLI::App& app);
/// Adds the other programs' commands. Each runs its program in this process, with `arguments`.
void add_forwarded_commands(CLI::App& app, char** arguments);

}  // namespace cedarline::cli
