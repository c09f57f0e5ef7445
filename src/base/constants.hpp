// Constants of the protocol: every implementation must agree on them. A constant that only tunes
// one module stands in that module.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.hpp"

namespace cedarline {

// Transport

inline constexpr std::uint8_t wire_version = 3;
/// Fits the path MTU of practically every network without fragmentation.
inline constexpr std::size_t datagram_size_max = 1200;
/// The shortest idle timeout of a NAT mapping that keepalives must outpace.
inline constexpr Duration nat_timeout_min = 30s;
inline constexpr Duration tcp_idle_timeout = 45s;
/// A link that has received nothing for this long is forgotten.
inline constexpr Duration link_idle_timeout = 90s;
/// The same for a link that has carried only the presence index, which polls every 10 s at most.
inline constexpr Duration index_link_idle_timeout = 31s;
/// A link cookie is accepted in the period of its issue and in the next.
inline constexpr Duration link_cookie_period = 15s;
// A replayed handshake must find either its link or an expired cookie, or it would reuse nonces.
static_assert(2 * link_cookie_period < index_link_idle_timeout);

// Accounts

inline constexpr std::size_t user_name_size_max = 32;
inline constexpr std::size_t password_size_max = 1024;
inline constexpr std::size_t display_name_size_max = 128;
inline constexpr std::size_t contacts_max = 5000;
inline constexpr std::size_t blocked_users_max = 5000;

// Sessions

/// Every command and every sign-in attempt is answered within this time.
inline constexpr Duration reply_deadline = 5s;
/// When a client stops waiting. The rest of reply_deadline is slack for a late timer.
inline constexpr Duration command_timeout = 4500ms;
static_assert(command_timeout < reply_deadline);
/// On the callee's clock, from when it sent the request.
inline constexpr Duration permit_lifetime = 3s;
/// The most that any clock runs fast or slow, in parts per million.
inline constexpr std::int64_t clock_drift_ppm_max = 10'000;
/// On a replica's clock, from when it applied the permit.
inline constexpr Duration permit_wait = 3100ms;
static_assert(permit_wait * (1'000'000 - clock_drift_ppm_max) >
              permit_lifetime * (1'000'000 + clock_drift_ppm_max));
static_assert(permit_wait < command_timeout);

// Overlay

/// One primary and two standbys.
inline constexpr std::size_t attachments_max = 3;
inline constexpr Duration presence_lag_max = 60s;

// Calls

inline constexpr Duration audio_frame_interval = 20ms;
inline constexpr std::size_t audio_frame_size_max = 400;

}  // namespace cedarline
