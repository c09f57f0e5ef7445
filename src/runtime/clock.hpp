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

}  // namespace cedarline::runtime
