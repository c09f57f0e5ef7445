#pragma once

#include "cli/program.hpp"

namespace cedarline::cli {

void add_up_command(CLI::App& app);
void add_directory_commands(CLI::App& app);
void add_resize_commands(CLI::App& app);
void add_admin_commands(CLI::App& app);

}  // namespace cedarline::cli
