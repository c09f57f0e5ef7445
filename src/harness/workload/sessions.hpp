// How long hosts stay up. The schedule and the seeded uptime histories draw from the same models.
#pragma once

#include "harness/workload/workload.hpp"
#include "supernode/election/uptime_history.hpp"

namespace cedarline::harness {

inline constexpr DurationRange flaky_uptime{1min, 5min};
/// The other background departures are silent, like a laptop that is closed.
inline constexpr double graceful_departure_share = 0.5;
/// Of the Lomax distribution of session lengths.
inline constexpr double session_shape = 2.5;

inline Duration draw_session(Random& random, Duration mean) {
  return draw_lomax(random, session_shape, to_seconds(mean) * (session_shape - 1));
}

/// Draws the remainder, or equally the age, of a session that is observed at a random time.
inline Duration draw_session_remainder(Random& random, Duration mean) {
  return draw_lomax(random, session_shape - 1, to_seconds(mean) * (session_shape - 1));
}

/// Returns the stream of the host's churn. For a host that starts online, its first draw is the
/// remainder of its session.
inline SeededRandom make_churn_random(const Workload& workload, DeviceIndex host) {
  return SeededRandom(hash_integers(workload.scenario.seed, Stream::churn, host));
}

/// Returns how long a host that starts online had been so before the run.
Duration draw_session_age(const Workload& workload, DeviceIndex host);

/// Returns the history with which `host` first starts.
supernode::UptimeHistory draw_uptime_history(const Workload& workload, DeviceIndex host);

}  // namespace cedarline::harness
