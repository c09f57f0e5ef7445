#pragma once

#include <cstdint>
#include <functional>

#include "runtime/files.hpp"

namespace cedarline::runtime {

/// Identifies the origin of CLOCK_BOOTTIME, which depends on the boot and on the time namespace.
inline std::uint64_t read_boot_clock_id() {
  return std::hash<std::string>()(read_file("/proc/sys/kernel/random/boot_id").value_or("") +
                                  read_file("/proc/self/timens_offsets").value_or(""));
}

}  // namespace cedarline::runtime
