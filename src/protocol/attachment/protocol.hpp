// What both ends of the attachment protocol agree on.
#pragma once

#include "base/constants.hpp"
#include "protocol/attachment/attachment.pb.h"
#include "wire/protobuf.hpp"

namespace cedarline::attachment {

inline constexpr Duration primary_keepalive_interval = 8s;
/// A multiple of the primary's, so that an idle client wakes once for several keepalives.
inline constexpr Duration standby_keepalive_interval = 2 * primary_keepalive_interval;
/// Between the heartbeats of a primary. A client allows for 1.5 s and a retransmission timeout.
inline constexpr Duration heartbeat_interval = primary_keepalive_interval / 5;
/// A request is retransmitted for this long before its supernode counts as dead.
inline constexpr Duration request_timeout = 4s;
/// For detaches, probes and notices, whose loss only delays something.
inline constexpr Duration notice_timeout = 1500ms;
static_assert(standby_keepalive_interval + request_timeout < nat_timeout_min);

/// How long a supernode keeps a silent client.
inline constexpr Duration primary_client_timeout = 14s;
inline constexpr Duration standby_client_timeout = 22s;
static_assert(primary_keepalive_interval + request_timeout < primary_client_timeout);
static_assert(standby_keepalive_interval + request_timeout < standby_client_timeout);

/// Up to this many clients, the directory can afford what keeps the deadline of a takeover when it
/// reaches no supernode: a report from each at every tick, and polls from all their clients.
inline constexpr std::uint64_t polled_client_count_max = 3000;
/// Stands in for a count that is not known, and bounds one that is.
inline constexpr std::uint32_t typical_primary_client_count = 200;

/// Estimates the clients of the network from those of one supernode. If each client polls at a rate
/// that is inverse to it, uneven loads do not raise the sum.
constexpr std::uint64_t estimate_client_count(std::uint32_t supernode_count,
                                              std::uint32_t primary_client_count) {
  return std::uint64_t{supernode_count} *
         (primary_client_count == 0 ? typical_primary_client_count
                                    : std::min(primary_client_count, typical_primary_client_count));
}

inline constexpr int referrals_max = 6;
inline constexpr int candidates_max = 4;
/// Bounds the demand that one request can report.
inline constexpr Duration waiting_time_max = 8s;
inline constexpr Duration retry_after_max = 60s;

}  // namespace cedarline::attachment
