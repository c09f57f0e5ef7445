// When, and over which paths, a directory request is transmitted. Each step goes to the next
// replica, and the steps are the whole budget of a request.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

#include "base/time.hpp"

namespace cedarline::peer {

struct TransmissionStep {
  /// The next step follows after this or the retransmission timeout, whichever is longer.
  Duration delay_min{};
  /// link::ProtocolSelector may add the other protocol to this step.
  bool allows_fallback = false;
  /// In addition to the direct transmission.
  bool uses_tunnel = false;
  /// The nearest replica then answers first, and the next step follows after delay_min alone.
  bool uses_all_replicas = false;
  /// The other protocol goes to each replica in turn, from request to request.
  bool rotates_fallback = false;
};

using TransmissionSchedule = std::span<const TransmissionStep>;

/// The longest wait before a request's second transmission. A call cannot afford a timeout of a
/// long round trip, or of a sample that included a permit wait or an election.
inline constexpr Duration directory_hedge_delay_max = 300ms;

/// Returns the time over which a network spreads the retries of a request that nobody waits for.
/// With 200 clients for each supernode, a directory that returns gets at most 2,000 of each kind a
/// second.
constexpr Duration compute_background_backoff_max(std::uint32_t supernode_count) {
  return std::min<Duration>(supernode_count * 200ms, 4min);
}

/// Reaches three replicas, and so a live one of five, within two retransmission timeouts. The late
/// steps recover a reply that was lost after a permit wait.
inline constexpr auto urgent_schedule = std::to_array<TransmissionStep>({
    {.delay_min = 80ms},
    {.delay_min = 120ms, .allows_fallback = true},
    {.delay_min = 250ms, .allows_fallback = true},
    {.delay_min = 400ms, .uses_tunnel = true},
    {.delay_min = 700ms, .allows_fallback = true, .uses_tunnel = true, .rotates_fallback = true},
    {.delay_min = 900ms},
    {.delay_min = 1s, .uses_tunnel = true},
    {},
});

/// For a permit. The next request follows within a second, and replaces the late steps.
inline constexpr TransmissionSchedule permit_schedule = std::span(urgent_schedule).first(5);

/// For a creation or reset, which can be a device's first request: a filter may leave it one
/// replica over one protocol.
inline constexpr auto account_schedule = [] {
  auto schedule = urgent_schedule;
  schedule[4].uses_all_replicas = true;
  schedule[4].rotates_fallback = false;
  return schedule;
}();
static_assert(account_schedule[4].allows_fallback);

/// For the permit that a call's first audio waits for. Renewals follow it.
inline constexpr auto answer_schedule = std::to_array<TransmissionStep>({
    {.delay_min = 200ms, .uses_all_replicas = true},
    {.allows_fallback = true, .uses_all_replicas = true},
});

/// For the probes beside a password challenge. The later steps only find the protocol: a slow
/// directory must not get a connection at every replica.
inline constexpr auto replica_search_schedule = std::to_array<TransmissionStep>({
    {.delay_min = 140ms, .uses_all_replicas = true},
    {.allows_fallback = true},
    {.allows_fallback = true},
});

/// For requests that no call waits for. TCP gets through where large datagrams do not.
inline constexpr auto background_schedule = std::to_array<TransmissionStep>(
    {{350ms},
     {400ms, true},
     {600ms, true},
     {900ms},
     {.delay_min = 1200ms, .allows_fallback = true, .rotates_fallback = true},
     {}});

/// For a validation after a silence, when only the device's supernodes may reach the directory.
inline constexpr auto validation_schedule = std::to_array<TransmissionStep>(
    {{350ms},
     {400ms, true},
     {600ms, true, true},
     {900ms},
     {.delay_min = 1200ms, .allows_fallback = true, .uses_tunnel = true, .rotates_fallback = true},
     {}});

/// For a validation that is repeated every few seconds.
inline constexpr auto poll_schedule =
    std::to_array<TransmissionStep>({{500ms}, {500ms}, {1s, true}, {{}, true}});

/// For a request after an unanswered attempt: what is sent to a paused replica waits in its queue.
inline constexpr auto silence_schedule = std::to_array<TransmissionStep>({
    {.delay_min = 600ms},
    {.delay_min = 1s, .allows_fallback = true, .uses_tunnel = true},
    {.delay_min = 1800ms, .allows_fallback = true},
    {},
});

/// For a sign-in that an overloaded replica may have dropped. Such attempts follow each other, so
/// the replica's queue stays filled until the last client is granted.
inline constexpr auto paced_schedule = std::to_array<TransmissionStep>({{2250ms}, {}});

/// For a sign-in while nobody answers: connectivity probes then take the rest of its datagrams.
inline constexpr auto disconnected_schedule =
    std::to_array<TransmissionStep>({{.allows_fallback = true, .uses_tunnel = true}});

inline constexpr auto single_step_schedule =
    std::to_array<TransmissionStep>({{.allows_fallback = true}});

/// For every request without Policy::jittered_backoff.
inline constexpr auto fixed_schedule = std::to_array<TransmissionStep>(
    {{500ms}, {500ms, true}, {500ms}, {500ms, true}, {500ms}, {500ms, true}, {500ms}, {500ms}, {}});

}  // namespace cedarline::peer
