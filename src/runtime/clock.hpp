#pragma once

#include <ctime>

#include "base/time.hpp"

namespace cedarline::runtime {

constexpr Duration to_duration(const timespec& value) {
  return std::chrono::seconds(value.tv_sec) + Duration(value.tv_nsec);
}

constexpr timespec to_timespec(Duration duration) {
  return {.tv_sec = duration / 1s, .tv_nsec = (duration % 1s).count()};
}

/// CLOCK_BOOTTIME: monotonic, and it advances while the machine is suspended.
inline TimePoint read_boot_clock() {
  timespec value{};
  clock_gettime(CLOCK_BOOTTIME, &value);
  return TimePoint(to_duration(value));
}

/// Returns the wall clock minus the boot clock. It rises when a virtual machine that was paused
/// with its clocks is given the time.
inline Duration read_wall_clock_offset() {
  return std::chrono::system_clock::now().time_since_epoch() - read_boot_clock().time_since_epoch();
}

}  // namespace cedarline::runtime
