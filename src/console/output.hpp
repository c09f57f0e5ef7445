// Standard output and standard error, whether they block or not. Each function is thread-safe, and
// waits while the reader is behind. After a termination signal it waits only briefly, and then
// drops all further output. A closed pipe is ignored.
#pragma once

#include <string>
#include <string_view>

namespace cedarline::console {

/// Writes one whole line to standard output.
void print_line(std::string line);

void print_to_standard_error(std::string_view text);
void print_warning(const std::string& message);

}  // namespace cedarline::console
