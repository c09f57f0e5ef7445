// Arithmetic on the ranges of user ids that rosters cover.
#pragma once

#include <algorithm>
#include <vector>

#include "directory/core/roster.pb.h"
#include "protocol/witness/roster.hpp"

namespace cedarline::directory {

using witness::UserRange;

inline UserRange decode_range(const proto::UserRange& range) {
  return {UserId{range.first_user()}, UserId{range.last_user()}};
}

inline proto::UserRange encode_range(const UserRange& range) {
  proto::UserRange message;
  message.set_first_user(to_underlying(range.first));
  message.set_last_user(to_underlying(range.last));
  return message;
}

inline UserRange get_range(const proto::LiveRoster& roster) { return decode_range(roster.range()); }

inline witness::RosterId get_roster_id(const proto::LiveRoster& roster) {
  return {roster.history_number(),
          roster.original_position() != 0 ? roster.original_position() : roster.position()};
}

inline bool have_overlap(const UserRange& left, const UserRange& right) {
  return left.first <= right.last && right.first <= left.last;
}

/// Of all users, from 0 to 1. User ids are hashes.
inline double get_share(const UserRange& range) {
  return (static_cast<double>(to_underlying(range.last) - to_underlying(range.first)) + 1) *
         0x1p-64;
}

inline UserRange get_first_half(const UserRange& range) {
  return {range.first, UserId{to_underlying(range.first) +
                              (to_underlying(range.last) - to_underlying(range.first)) / 2}};
}

/// Returns the parts of `range` that none of `others` has, in ascending order.
inline std::vector<UserRange> subtract_ranges(UserRange range, std::vector<UserRange> others) {
  std::ranges::sort(others, {}, &UserRange::first);
  std::vector<UserRange> parts;
  for (const UserRange& other : others) {
    if (!have_overlap(other, range)) {
      continue;
    }
    if (other.first > range.first) {
      parts.push_back({range.first, UserId{to_underlying(other.first) - 1}});
    }
    if (other.last >= range.last) {
      return parts;
    }
    range.first = UserId{to_underlying(other.last) + 1};
  }
  parts.push_back(range);
  return parts;
}

/// Returns the share of the users that are in at least one of `ranges`. It is exactly 1 only if all
/// are.
inline double get_covered_share(std::vector<UserRange> ranges) {
  double share = 1;
  for (const UserRange& gap : subtract_ranges({}, std::move(ranges))) {
    share -= get_share(gap);
  }
  return std::max(share, 0.0);
}

}  // namespace cedarline::directory
