#pragma once

#include "base/backoff.hpp"
#include "peer/session/session.hpp"

namespace cedarline::peer {

/// Returns the delay before a deferrable request is repeated. It grows to 16 s, or in a large
/// network to the time over which all clients spread their retries.
inline Duration draw_retry_delay(Random& random, const Session& session, const Error& error,
                                 std::uint32_t failure_count) {
  const Backoff backoff{.initial = 1s,
                        .maximum = std::max<Duration>(16s, session.get_background_backoff_max())};
  return error.retry_after + backoff.draw_delay(random, failure_count, 0.5);
}

}  // namespace cedarline::peer
