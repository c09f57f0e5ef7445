#pragma once

#include <cstdint>

#include "base/node.hpp"

namespace cedarline::directory {

/// Counters since the replica started. A retransmitted request counts again. ReplicaStatus has the
/// gauges.
struct DirectoryStatistics {
  std::uint64_t datagram_count = 0;
  DropCounters drops;
  std::uint64_t resume_count = 0;
  std::uint64_t password_sign_in_count = 0;
  std::uint64_t wrong_password_count = 0;
  std::uint64_t superseded_count = 0;
  std::uint64_t rate_limited_count = 0;
  std::uint64_t permit_count = 0;
  /// Sign-ins whose acknowledgement waited for a ring permit to expire.
  std::uint64_t permit_wait_count = 0;
  std::uint64_t location_hint_count = 0;
  std::uint64_t write_count = 0;
  std::uint64_t cookie_count = 0;
  std::uint64_t overload_refusal_count = 0;
  /// Requests dropped because a queue was too old or too long.
  std::uint64_t expired_request_count = 0;
  std::uint64_t proposed_entry_count = 0;
  std::uint64_t repeated_entry_count = 0;
  std::uint64_t applied_entry_count = 0;
};

}  // namespace cedarline::directory
