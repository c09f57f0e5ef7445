// The constants of docs/witnesses.md, on which witnesses, callees and the directory must agree.
#pragma once

#include "base/constants.hpp"

namespace cedarline::witness {

inline constexpr std::size_t roster_size = 31;
/// The signatures that a permit needs from each roster.
inline constexpr std::size_t permit_quorum = 13;
/// The acknowledgements that a fence or a retirement needs from each roster.
inline constexpr std::size_t fence_quorum = 21;
/// The members of one roster that may lie, be rolled back or have a paused clock.
inline constexpr std::size_t faulty_members_max = 2;
/// The signers of a permit that must hold a lease.
inline constexpr std::size_t voucher_quorum = 3;
static_assert(permit_quorum + fence_quorum > roster_size + faulty_members_max);
/// Replaces permit_quorum if fewer than voucher_quorum signers hold a short lease.
inline constexpr std::size_t extended_permit_quorum = 19;
/// Replaces fence_quorum for a retirement, once the short leases have expired.
inline constexpr std::size_t late_retirement_quorum = 15;
static_assert(extended_permit_quorum + late_retirement_quorum > roster_size + faulty_members_max);
static_assert(voucher_quorum > faulty_members_max && voucher_quorum <= permit_quorum);

/// Returns whether `wait` on the fastest clock outlasts `lifetime` on the slowest.
constexpr bool outlasts_with_drift(Duration wait, Duration lifetime) {
  return to_milliseconds(wait) * (1'000'000 - clock_drift_ppm_max) >
         to_milliseconds(lifetime) * (1'000'000 + clock_drift_ppm_max);
}

/// On the callee's clock, from when it first sent the nonce.
inline constexpr Duration permit_lifetime = 15s;
/// The age from which a ringing callee renews its permit.
inline constexpr Duration permit_renewal_age = 11s;
/// How late a client's timer may be.
inline constexpr Duration timer_slack = reply_deadline - command_timeout;
/// On a witness's clock, from its last signature for a user, or from its start.
inline constexpr Duration witness_wait = 15900ms;
static_assert(outlasts_with_drift(witness_wait, permit_lifetime + timer_slack));

/// On a witness's clock, from when it first sent the nonce.
inline constexpr Duration lease_lifetime = 3h + 30min;
inline constexpr Duration lease_renewal_interval = 1min;
/// On a replica's clock, from when it applied the latest renewal.
inline constexpr Duration lease_wait = 3h + 35min;
static_assert(outlasts_with_drift(lease_wait, lease_lifetime + permit_lifetime + timer_slack));

/// The first part of each lease. It covers an outage of 5 minutes, and its wait ends within the 10
/// minutes that a restarted client has to sign in.
inline constexpr Duration short_lease_lifetime = 7min;
inline constexpr Duration short_lease_wait = 7min + 30s;
static_assert(outlasts_with_drift(short_lease_wait,
                                  short_lease_lifetime + permit_lifetime + timer_slack));

/// Returns whether a lease with `remaining_time` is still in its short part.
constexpr bool is_short_lease(Duration remaining_time) {
  return remaining_time > lease_lifetime - short_lease_lifetime;
}

}  // namespace cedarline::witness
