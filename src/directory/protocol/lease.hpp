// A session lease lets its holder ring and dial without asking the directory.
#pragma once

#include "base/constants.hpp"

namespace cedarline::directory {

/// On the holder's clock, from when it sent the request.
inline constexpr Duration lease_lifetime = 60s;
inline constexpr Duration lease_renewal_interval = lease_lifetime / 3;
/// On a replica's clock, from when it applied the lease. It covers the drift of both clocks.
inline constexpr Duration lease_wait = lease_lifetime * 21 / 20;
/// A sign-in that would wait longer is refused with a retry-after, to meet its deadline.
inline constexpr Duration sign_in_wait_max = 3500ms;
static_assert(permit_wait < sign_in_wait_max && sign_in_wait_max < command_timeout);
/// Without the wait, two copies of one state directory can both ring.
inline constexpr bool resume_waits_for_lease = true;

}  // namespace cedarline::directory
