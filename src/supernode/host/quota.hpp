// How many clients a supernode aims at, and how many it admits.
#pragma once

#include <algorithm>
#include <cmath>

#include "base/time.hpp"
#include "cedarline/types.hpp"

namespace cedarline::supernode {

/// Returns the most primary clients that the host and its uplink can hold. Each needs about
/// 0.5 kbit/s when idle, its standbys' share included.
constexpr std::uint32_t compute_capacity(const SupernodeConfig& config) {
  constexpr std::uint32_t client_kbps_min = 2;
  return std::min(config.capacity, std::max(config.uplink_kbps / client_kbps_min, 1U));
}

/// Returns the primary client count above which the pool grows: 200, 80% of a smaller capacity, or
/// what the uplink carries through a storm.
constexpr double compute_target_count(const SupernodeConfig& config) {
  constexpr double storm_client_kbps = 7;
  return std::clamp(std::min(0.8 * config.capacity, config.uplink_kbps / storm_client_kbps), 0.8,
                    200.0);
}

/// Returns how many primary clients a supernode admits after serving for `service_time`. A failure
/// of an unproven one then orphans few clients, while a proven one is useful at once.
inline std::uint32_t compute_primary_quota(std::uint32_t capacity, double reliability,
                                           Duration service_time) {
  constexpr double initial_share_min = 0.1;
  /// At reliability 0. It is 2 min without any history, and 12 s at reliability 0.95.
  constexpr Duration ramp_duration_max = 4min;
  const double initial_share = std::max(initial_share_min, 0.75 * reliability * reliability);
  const double ramp_seconds = std::max(1.0, to_seconds(ramp_duration_max) * (1 - reliability));
  const double progress = std::min(1.0, to_seconds(service_time) / ramp_seconds);
  return static_cast<std::uint32_t>(std::ceil(capacity * std::lerp(initial_share, 1.0, progress)));
}

}  // namespace cedarline::supernode
