// Users and supernode addresses hash to 64-bit positions, which are cut into 2^depth equal groups.
#pragma once

#include "protocol/presence/constants.hpp"
#include "protocol/presence/record.hpp"

namespace cedarline::presence {

using Position = std::uint64_t;

/// Suits a pool of up to 1.8 million supernodes.
inline constexpr std::uint32_t depth_max = 11;
/// In a view: six times the pool of 30 million clients, in 8 MiB.
inline constexpr std::size_t members_max = 1'000'000;
/// The leases that are copied from the roster of one group: twice its size at members_max.
inline constexpr std::size_t roster_size_max = 1024;

/// A user id is already a hash.
constexpr Position get_position(UserId user) { return to_underlying(user); }
/// That of the lease's address. Two addresses never share a position.
Position get_lease_position(Lease lease);
inline Position get_position(const Address& address) {
  return get_lease_position(make_lease(address, 0));
}

struct Range {
  Position first = 0;
  Position last = UINT64_MAX;

  bool operator==(const Range&) const = default;
  constexpr bool contains(Position position) const { return first <= position && position <= last; }
};

struct Group {
  std::uint32_t depth = 0;
  std::uint32_t index = 0;

  static constexpr Group from_position(Position position, std::uint32_t depth) {
    return {depth, depth == 0 ? 0 : static_cast<std::uint32_t>(position >> (64 - depth))};
  }

  bool operator==(const Group&) const = default;
  constexpr Position get_first() const { return depth == 0 ? 0 : Position{index} << (64 - depth); }
  constexpr Position get_last() const { return get_first() | (UINT64_MAX >> depth); }
  constexpr Range get_range() const { return {get_first(), get_last()}; }
  constexpr bool contains(Position position) const { return get_range().contains(position); }
};

/// Returns the least depth for `supernode_count`. That of twice the count is allowed too, so a pool
/// must halve before a split is undone.
std::uint32_t compute_depth_min(std::size_t supernode_count);

/// From this depth, which 116,509 supernodes reach, only some members of a group hold its records.
/// A copy at each of 162 would take a quarter of a supernode's traffic.
inline constexpr std::uint32_t partial_replication_depth = 10;

/// Returns whether `lease` is among those. Its incarnation is random, and every roster lists it.
constexpr bool is_designated_holder(Lease lease) { return get_incarnation(lease) % 3 == 0; }

/// The interval grows with the group count, so a small pool notices failures sooner.
constexpr Duration get_check_interval(std::uint32_t depth) {
  return std::clamp<Duration>(125ms * (1 << std::min(depth, depth_max)), 1s,
                              member_check_interval_max);
}

/// Returns the index of the group that a stream between supernodes covers.
constexpr std::uint32_t get_group_index(std::uint32_t stream_id) {
  return stream_id % (1U << depth_max);
}

}  // namespace cedarline::presence
