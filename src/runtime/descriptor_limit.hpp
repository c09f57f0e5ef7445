#pragma once

#include <sys/resource.h>

#include <algorithm>
#include <cstddef>

namespace cedarline::runtime {

/// Returns `connection_count`, or fewer if RLIMIT_NOFILE requires it. Connections leave
/// `reserved_count` descriptors to the rest of the process, and a sixth of the others to its files.
inline std::size_t fit_connection_count(std::size_t connection_count, std::size_t reserved_count) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const std::size_t shared_count = limit.rlim_cur - std::min(reserved_count, limit.rlim_cur / 2);
  return std::min(connection_count, shared_count / 6 * 5);
}

}  // namespace cedarline::runtime
