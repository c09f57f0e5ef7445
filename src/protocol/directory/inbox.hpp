// The limits of missed calls and contact requests (docs/contacts.md), and the call policy.
#pragma once

#include <algorithm>
#include <map>
#include <string_view>

#include "base/constants.hpp"
#include "base/ids.hpp"
#include "base/time.hpp"
#include "crypto/user_name.hpp"

namespace cedarline::directory {

inline constexpr std::size_t missed_calls_max = 100;
/// In a full list, a user with more entries than this loses its own first.
inline constexpr std::size_t missed_calls_per_user_max = 10;
inline constexpr int reports_per_request_max = 8;
/// An older report is dated this long ago.
inline constexpr std::chrono::seconds report_age_max = 365 * 24h;

inline constexpr std::size_t open_requests_max = 200;
/// A sender may send this many contact requests at once, and then one in each interval.
inline constexpr std::int64_t request_burst_max = 200;
inline constexpr std::chrono::seconds request_interval = 5min;

inline constexpr int display_names_per_query_max = 48;

/// An entry of a block list that stands for every user who is not a contact, and blocks only
/// calls. The call policy `contacts` so has the versions and the durability of a block. No account
/// can have this name.
inline constexpr std::string_view strangers_name = "*";
inline constexpr std::size_t block_list_size_max = blocked_users_max + 1;

inline UserId get_strangers_id() {
  static const UserId id = crypto::derive_user_id(strangers_name);
  return id;
}

/// Returns the entry that a full list of missed calls gives up: the oldest of the user with the
/// most entries, if those exceed missed_calls_per_user_max, and otherwise the oldest of all. So one
/// user displaces at most that many entries of others. `calls` is not empty, and oldest first.
auto select_evicted_call(const auto& calls, const auto& get_user) {
  std::map<std::uint64_t, std::size_t> counts;
  for (const auto& call : calls) {
    ++counts[get_user(call)];
  }
  return std::ranges::max_element(calls, {}, [&](const auto& call) {
    return std::max(counts[get_user(call)], missed_calls_per_user_max);
  });
}

}  // namespace cedarline::directory
