// Standard output and standard error, whether they block or not. Each function is thread-safe, and
// waits while the reader is behind. After a termination signal it waits only briefly, and then
// drops all further output.
#pragma once

#include <string>
#include <string_view>
#include <system_error>

namespace cedarline::console {

/// Writes one whole line to standard output. Warns of the first error of a series, except EPIPE.
void print_line(std::string line);
/// The same, and returns the error.
std::error_code write_line(std::string line);

void print_to_standard_error(std::string_view text);
void print_warning(const std::string& message);

}  // namespace cedarline::console
