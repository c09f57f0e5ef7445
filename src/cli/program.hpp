// What the programs share.
#pragma once

#include <functional>
#include <string_view>

#include <CLI/CLI.hpp>

namespace cedarline::cli {

using CommandAdder = std::function<void(CLI::App&)>;

/// The body of `main`. The callback of a subcommand throws InputError for bad input.
[[noreturn]] void run_program(int argument_count, char** arguments,
                              const CommandAdder& add_commands);

/// Adds the subcommand `name`, which must be in `command_table`.
CLI::App& add_command(CLI::App& app, std::string_view name);

/// Ends a subcommand's callback with `exit_status`, unless that is 0.
inline void exit_on_failure(int exit_status) {
  if (exit_status != 0) {
    throw CLI::RuntimeError(exit_status);
  }
}

}  // namespace cedarline::cli
