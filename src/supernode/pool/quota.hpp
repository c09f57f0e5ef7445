// How many clients a supernode aims at, and how many it admits.
#pragma once

#include <algorithm>

#include "overlay/component.hpp"

namespace cedarline::supernode {

/// Returns the owner's configuration with the estimated uplink in place of its cap.
inline SupernodeConfig get_current_limits(const overlay::Context& context) {
  SupernodeConfig limits = context.config.supernode;
  limits.uplink_kbps = context.get_uplink_kbps();
  return limits;
}

/// Returns the most primary clients that the host and its uplink can hold. Each needs about
/// 0.5 kbit/s when idle, its standbys' share included.
constexpr std::uint32_t compute_capacity(const SupernodeConfig& limits) {
  constexpr std::uint32_t client_kbps_min = 2;
  return std::min(limits.capacity, std::max(limits.uplink_kbps / client_kbps_min, 1U));
}

/// Returns the most clients whose cold standby a candidate is: those that it admits in one burst.
constexpr std::uint32_t compute_cold_capacity(const SupernodeConfig& limits) {
  constexpr std::uint32_t cold_client_kbps = 20;
  return std::min(limits.capacity, limits.uplink_kbps / cold_client_kbps);
}

/// Returns the primary client count above which the pool is short: 200, 80% of a smaller capacity,
/// or what the uplink carries through a restart storm.
constexpr double compute_shortage_count(const SupernodeConfig& limits) {
  constexpr double storm_client_kbps = 7;
  return std::clamp(std::min(0.8 * limits.capacity, limits.uplink_kbps / storm_client_kbps), 0.8,
                    200.0);
}

/// Each supernode adds to the index's traffic, so the reserve at most triples the pool.
inline constexpr double reserve_count_min = 64;

/// Returns the count above which the pool grows while it has good candidates: what leaves the
/// survivors enough uplink when most of the pool fails at once.
constexpr double compute_target_count(const SupernodeConfig& limits) {
  constexpr double mass_failure_client_kbps = 25;
  return std::min(compute_shortage_count(limits),
                  std::max(limits.uplink_kbps / mass_failure_client_kbps, reserve_count_min));
}

}  // namespace cedarline::supernode
