// Standard output or error. The parent shares their file status flags, so O_NONBLOCK cannot be set.
#pragma once

#include <sys/types.h>

#include <string_view>

namespace cedarline::runtime {

/// Returns the result of write(2). A write to a pipe, socket or terminal that blocks is interrupted
/// by SIGURG after a few milliseconds, and fails with EINTR if it has written nothing.
ssize_t write_prefix(int descriptor, std::string_view text);

}  // namespace cedarline::runtime
