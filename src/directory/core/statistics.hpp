#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <functional>

#include "base/node.hpp"

namespace cedarline::directory {

/// Counters since the replica started. A retransmitted request counts again. ReplicaStatus has the
/// gauges.
struct DirectoryStatistics {
  std::uint64_t datagram_count = 0;
  DropCounters drops;
  std::uint64_t resume_count = 0;
  std::uint64_t password_sign_in_count = 0;
  std::uint64_t renewal_count = 0;
  std::uint64_t wrong_password_count = 0;
  std::uint64_t superseded_count = 0;
  std::uint64_t rate_limited_count = 0;
  std::uint64_t permit_count = 0;
  /// Sign-ins whose acknowledgement waited for a ring permit to expire.
  std::uint64_t permit_wait_count = 0;
  /// Sign-ins that were refused because witnesses had not acknowledged, or could not.
  std::uint64_t fence_refusal_count = 0;
  std::uint64_t takeover_notice_count = 0;
  std::uint64_t location_hint_count = 0;
  std::uint64_t write_count = 0;
  std::uint64_t cookie_count = 0;
  std::uint64_t overload_refusal_count = 0;
  /// Requests dropped because a queue was too old or too long.
  std::uint64_t expired_request_count = 0;
  std::uint64_t dropped_report_count = 0;
  std::uint64_t proposed_entry_count = 0;
  std::uint64_t repeated_entry_count = 0;
  std::uint64_t applied_entry_count = 0;
  /// Committed commands, or rests of an entry, that are malformed or cannot be applied.
  std::uint64_t ignored_command_count = 0;
  /// From proposing to applying, summed over the proposed entries.
  std::uint64_t commit_latency_us = 0;
  /// Of the thread that applies the log, its waits for the state lock and the store included.
  std::uint64_t apply_duration_us = 0;
};

inline DirectoryStatistics operator+(const DirectoryStatistics& left,
                                     const DirectoryStatistics& right) {
  using Counters = std::array<std::uint64_t, sizeof(DirectoryStatistics) / sizeof(std::uint64_t)>;
  auto sums = std::bit_cast<Counters>(left);
  std::ranges::transform(sums, std::bit_cast<Counters>(right), sums.begin(), std::plus());
  return std::bit_cast<DirectoryStatistics>(sums);
}

}  // namespace cedarline::directory
