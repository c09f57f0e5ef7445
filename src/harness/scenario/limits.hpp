// The limits of a scenario. Each is above the production system's size or rate.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.hpp"

namespace cedarline::harness::limits {

inline constexpr std::size_t name_size_max = 200;
/// Of the measured period, and of the times and durations of events.
inline constexpr Duration duration_max = 24h;
inline constexpr Duration mean_duration_max = 365 * 24h;
inline constexpr Duration clock_offset_max = 20 * 365 * 24h;
inline constexpr Duration link_delay_max = 60s;
inline constexpr std::int64_t accounts_max = 200'000'000;
inline constexpr std::int64_t online_max = 16'000'000;
inline constexpr std::int64_t regions_max = 64;
inline constexpr double zipf_exponent_max = 3;
inline constexpr double loss_burst_mean_max = 1000;
inline constexpr std::int64_t supernode_capacity_max = 100'000;
inline constexpr std::int64_t uplink_kbps_max = 10'000'000;
inline constexpr std::int64_t threads_max = 64;
inline constexpr std::int64_t sign_in_capacity_max = 10'000'000;
inline constexpr double rate_per_user_hour_max = 3600;
inline constexpr std::size_t events_max = 1000;
inline constexpr std::int64_t repeat_max = 100;
inline constexpr std::int64_t redial_count_max = 100;
inline constexpr double surge_multiplier_max = 1000;

}  // namespace cedarline::harness::limits
