#pragma once

#include <chrono>

namespace cedarline {

using namespace std::chrono_literals;

/// CLOCK_BOOTTIME, or its simulated equivalent. It has no now(): state machines are given the time.
/// Its origin differs between machines and between boots, so a TimePoint has meaning only locally.
struct BootClock {
  using duration = std::chrono::nanoseconds;
};

using Duration = BootClock::duration;
using TimePoint = std::chrono::time_point<BootClock>;

/// The deadline of a timer that is not set.
inline constexpr TimePoint no_deadline = TimePoint::max();

constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

constexpr Duration from_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

constexpr std::chrono::milliseconds to_milliseconds(Duration duration) {
  return std::chrono::ceil<std::chrono::milliseconds>(duration);
}

}  // namespace cedarline
