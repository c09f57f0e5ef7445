#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.hpp"

namespace cedarline::directory {

/// Finds the sign-in rate at which the socket's receive queue stays short. As in CoDel, only the
/// minimum delay of a window counts, so a burst or a pause that drains is not taken for overload.
class CapacityEstimator {
 public:
  double get_rate() const { return rate_; }
  void count_admission() { ++admission_count_; }

  void add_queue_delay(TimePoint now, Duration queue_delay) {
    min_queue_delay_ = std::min(min_queue_delay_, queue_delay);
    if (now < window_start_ + window) {
      return;
    }
    const double admitted_rate = admission_count_ / to_seconds(now - window_start_);
    if (min_queue_delay_ <= queue_delay_target) {
      rate_ = std::min(rate_ * increase_factor, rate_max);
    } else if (admitted_rate > rate_min) {
      rate_ = std::max(std::min(rate_, admitted_rate) * decrease_factor, rate_min);
    }
    window_start_ = now;
    admission_count_ = 0;
    min_queue_delay_ = queue_delay;
  }

 private:
  static constexpr Duration window = 100ms;
  static constexpr Duration queue_delay_target = 20ms;
  static constexpr double increase_factor = 1.05;
  static constexpr double decrease_factor = 0.9;
  /// Below this rate, sign-ins are not what fills the queue.
  static constexpr double rate_min = 1000;
  static constexpr double rate_max = 500'000;

  double rate_ = rate_max;
  TimePoint window_start_;
  std::uint32_t admission_count_ = 0;
  Duration min_queue_delay_{};
};

}  // namespace cedarline::directory
