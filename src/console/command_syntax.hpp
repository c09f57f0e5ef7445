// The syntax of the interactive console, which follows from the command table.
#pragma once

#include "base/result.hpp"
#include "console/terminal.hpp"

namespace cedarline::console {

inline constexpr std::string_view word_separators = " \t";

/// `arguments` is the rest of the command's line. Passwords and tokens are read from `input`. No
/// error quotes a word that could be one.
Result<Command> read_command(LineReader& input, std::string_view name, const std::string& arguments,
                             CallId latest_call);

std::string format_help();

}  // namespace cedarline::console
