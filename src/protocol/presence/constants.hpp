// The timing of presence, on which clients and supernodes must agree. lag_bound.hpp derives the
// worst lag from it.
#pragma once

#include "base/constants.hpp"
#include "base/ids.hpp"
#include "link/port.hpp"

namespace cedarline::presence {

/// Periodic work, and the start of each round of updates, share one wake-up at this interval.
inline constexpr Duration maintenance_interval = 250ms;
/// A member that has been silent for this long is pinged by the others of its group.
inline constexpr Duration ping_interval = 4s;
/// How often a member compares its table with that of another.
inline constexpr Duration comparison_interval = 1500ms;
/// How often a member recomputes its digests and checks the leases of its records. The digests of
/// subscriptions are recomputed at every second sweep.
inline constexpr Duration sweep_interval = 5s;
/// A record lapses at this many consecutive sweeps that find its server's lease ended.
inline constexpr int lapse_sweep_count = 4;
/// How long a server waits for a client that has moved or been replaced to publish elsewhere,
/// before it reports the session detached; twice that under a backlog. A standby repeats its report
/// after the same time.
inline constexpr Duration handover_duration = 15s;
/// How often a member sends each poller a Check, and a server each client.
inline constexpr Duration member_check_interval_max = 9500ms;
inline constexpr Duration client_check_interval = 15s;
/// A subscriber polls once a Check is this late.
inline constexpr Duration check_delay_max = 1500ms;
/// A supernode sends at the rate that clears its backlog in this time, if its uplink allows.
inline constexpr Duration queue_deadline = 2s;
/// A subscriber looks for another supernode when its own reports a longer delay.
inline constexpr Duration service_delay_max = 5s;
/// A server whose uplink is too slow for any subscriber replaces its lease once the report of a
/// detached record has been unanswered for this long.
inline constexpr Duration report_timeout = 1s;
/// A presence that no Check has confirmed for this long is shown as `unknown`.
inline constexpr Duration unconfirmed_duration_max = 45s;
/// A client coalesces faster changes of its record.
inline constexpr Duration publication_interval_min = 500ms;

/// Allows five transmissions.
constexpr Duration compute_request_timeout(Duration retransmit_timeout,
                                           Duration timeout_max = 10s) {
  return std::clamp<Duration>(5 * retransmit_timeout, 3s, timeout_max);
}

/// Returns the bit of `user` in Check.unconfirmed_ranges.
constexpr std::uint64_t get_range_bit(UserId user) {
  return std::uint64_t{1} << (to_underlying(user) >> 58);
}

/// The contacts and the call party, with room for removals in transit.
inline constexpr std::size_t client_subscriptions_max = contacts_max + 1000;
/// The most bytes of updates or versions in one message. The rest is for the enclosing fields.
inline constexpr std::size_t batch_size_max = link::payload_size_max - 48;

}  // namespace cedarline::presence
