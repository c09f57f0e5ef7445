#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace cedarline {

struct Rate {
  double units_per_second = 0;
  double burst_units = 0;
};

/// A token bucket in eight bytes (the generic cell rate algorithm). It starts full.
class RateLimiter {
 public:
  bool try_consume(TimePoint now, const Rate& rate, double units = 1) {
    const TimePoint next_full_time =
        std::max(full_time_, now) + from_seconds(units / rate.units_per_second);
    // The tolerance absorbs the rounding of each consumption to nanoseconds.
    if (next_full_time > now + from_seconds(rate.burst_units / rate.units_per_second) + 1us) {
      return false;
    }
    full_time_ = next_full_time;
    return true;
  }

  /// A full bucket equals a new one, so a table of limiters may erase it.
  bool is_full(TimePoint now) const { return full_time_ <= now; }

 private:
  TimePoint full_time_ = TimePoint::min();
};

}  // namespace cedarline
