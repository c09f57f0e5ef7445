#pragma once

#include <cstdint>
#include <functional>
#include <random>
#include <system_error>

#include "runtime/files.hpp"

namespace cedarline::runtime {

/// Identifies the origin of CLOCK_BOOTTIME, which depends on the boot and on the time namespace.
/// If a sandbox hides or denies those, the result is random, and so matches no stored one.
inline std::uint64_t read_boot_clock_id(const std::filesystem::path& proc_directory = "/proc") {
  try {
    if (const auto boot_id = read_file(proc_directory / "sys/kernel/random/boot_id")) {
      return std::hash<std::string>()(
          *boot_id + read_file(proc_directory / "self/timens_offsets").value_or(""));
    }
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): as if it were missing.
  }
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>()(device);
}

}  // namespace cedarline::runtime
