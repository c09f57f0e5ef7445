// Users and supernodes hash to positions on a 64-bit ring, which is cut into 2^depth equal groups.
#pragma once

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/address.hpp"
#include "base/ids.hpp"
#include "base/random.hpp"
#include "protocol/presence/constants.hpp"

namespace cedarline::presence {

using Position = std::uint64_t;

/// Suits a pool of up to 1.8 million supernodes.
inline constexpr std::uint32_t depth_max = 11;
/// The mean size at which the groups of a small pool split.
inline constexpr std::size_t small_group_size = 16;

inline constexpr Duration maintenance_interval = 250ms;
inline constexpr Duration expiry_interval = 5s;
inline constexpr Duration garbage_collection_interval = 30s;

/// Periodic work that is due at such times shares one wake-up.
constexpr TimePoint round_down_to_maintenance(TimePoint time) {
  return time - (time.time_since_epoch() % maintenance_interval + maintenance_interval) %
                    maintenance_interval;
}

/// A user id is already a hash.
constexpr Position get_position(UserId user) { return to_underlying(user); }
/// A bijection, so two addresses never share a position.
constexpr Position get_position(const Address& address) { return mix_bits(address.to_integer()); }

struct Group {
  std::uint32_t depth = 0;
  std::uint32_t index = 0;

  static constexpr Group from_position(Position position, std::uint32_t depth) {
    return {depth, depth == 0 ? 0 : static_cast<std::uint32_t>(position >> (64 - depth))};
  }

  bool operator==(const Group&) const = default;
  constexpr Position get_first() const { return depth == 0 ? 0 : Position{index} << (64 - depth); }
  constexpr Position get_last() const { return get_first() | (UINT64_MAX >> depth); }
  constexpr bool contains(Position position) const {
    return from_position(position, depth).index == index;
  }
};

/// Returns the least depth for `supernode_count`. That of twice the count is allowed too, so a pool
/// must halve before a split is undone. Groups of a small pool split at 16 members, and a large
/// pool has 1.5 to 3 times sqrt(supernode_count) groups, which balances gossip against polling.
inline std::uint32_t compute_depth_min(std::size_t supernode_count) {
  const auto count = static_cast<double>(std::max<std::size_t>(supernode_count, 1));
  const auto group_count = static_cast<std::uint32_t>(
      std::ceil(std::min(count / small_group_size, 1.5 * std::sqrt(count))));
  return std::min<std::uint32_t>(std::bit_width(group_count - 1), depth_max);
}

/// The cycle grows with the group count, so a small network shows changes sooner.
constexpr Duration get_poll_cycle(std::uint32_t depth) {
  return std::clamp<Duration>(125ms * (1 << depth), 500ms, poll_cycle_max);
}

}  // namespace cedarline::presence
