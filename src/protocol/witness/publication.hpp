// How a new roster reaches the supernodes, on which they and the directory must agree.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace cedarline::witness {

/// Supernodes spread their fetches of a change over this time, so the directory serves at most 500
/// a second in a pool of any size. In a large pool, most get the roster by gossip before that.
constexpr Duration compute_fetch_window(std::uint32_t supernode_count) {
  return supernode_count * 2ms;
}

/// A supernode hears of a change at its next role report, and then fetches it.
inline constexpr Duration publication_time_min = 10s;
/// Gossip doubles the holders in 7 s. From the fetches of 166,000 supernodes, it reaches 99% in 80
/// s.
inline constexpr Duration publication_time_max = 90s;

/// Returns the time from a roster's first lease until nearly every supernode has it.
constexpr Duration compute_publication_time(std::uint32_t supernode_count) {
  return std::clamp(compute_fetch_window(supernode_count), publication_time_min,
                    publication_time_max);
}

}  // namespace cedarline::witness
