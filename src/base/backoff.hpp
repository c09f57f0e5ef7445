#pragma once

#include <algorithm>
#include <cstdint>

#include "base/random.hpp"
#include "base/time.hpp"

namespace cedarline {

/// Exponential back-off: a limit that starts at `initial` and doubles up to `maximum`.
struct Backoff {
  Duration initial;
  Duration maximum;

  /// Returns the limit after `doubling_count` doublings; a negative count is 0.
  constexpr Duration get_limit(std::int64_t doubling_count) const {
    Duration limit = initial;
    for (; doubling_count > 0 && limit < maximum && limit > Duration{}; --doubling_count) {
      limit *= 2;
    }
    return std::min(limit, maximum);
  }

  /// Returns a delay that is uniform between `share_min` of the limit and the limit. The default
  /// is full jitter.
  Duration draw_delay(Random& random, std::int64_t doubling_count, double share_min = 0) const {
    const Duration limit = get_limit(doubling_count);
    return random.draw_duration(from_seconds(share_min * to_seconds(limit)), limit);
  }
};

}  // namespace cedarline
