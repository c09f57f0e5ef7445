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
inline constexpr Duration lease_renewal_interval = 5min;
/// On a replica's clock, from when it applied the latest renewal.
inline constexpr Duration lease_wait = 3h + 35min;
static_assert(outlasts_with_drift(lease_wait, lease_lifetime + permit_lifetime + timer_slack));

}  // namespace cedarline::witness
