#pragma once

#include <algorithm>
#include <optional>

#include "base/time.hpp"

namespace cedarline {

/// The smallest delay of the last 10 to 20 s: a path's delay without queueing and stalls.
class WindowedMinimum {
 public:
  void add_sample(TimePoint now, Duration delay) {
    if (now >= window_end_time_) {
      window_end_time_ = now + window_duration;
      previous_ = current_.value_or(delay);
      current_ = delay;
    }
    current_ = std::min(current_.value_or(delay), delay);
  }

  /// Returns 0 before the first sample.
  Duration get_minimum() const { return std::min(previous_, current_.value_or(Duration{})); }

 private:
  static constexpr Duration window_duration = 10s;

  TimePoint window_end_time_ = TimePoint::min();
  Duration previous_{};
  std::optional<Duration> current_;
};

}  // namespace cedarline
