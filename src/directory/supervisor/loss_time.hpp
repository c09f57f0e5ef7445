#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

namespace cedarline::directory {

inline constexpr std::uint32_t loss_time_max = INT32_MAX;

/// Returns the wall clock in seconds since 2025. Only the wall clock can order a history after one
/// of which no disk is left, as when one backup is restored twice. The upper bound leaves half of
/// the epochs unused, whatever the clock says.
inline std::uint32_t read_loss_time() {
  constexpr std::chrono::sys_days origin{std::chrono::year{2025} / 1 / 1};
  const auto elapsed =
      std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now() - origin);
  return static_cast<std::uint32_t>(std::clamp<std::int64_t>(elapsed.count(), 0, loss_time_max));
}

}  // namespace cedarline::directory
