#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.hpp"

namespace cedarline::directory {

/// Finds the sign-in rate at which the replica's queues stay short. As in CoDel, only the
/// minimum delay of a window counts, so a burst or a pause that drains is not taken for overload.
class CapacityEstimator {
 public:
  double get_rate() const { return rate_; }
  /// Returns whether a queue has lately persisted, which means that CPU or disk is the limit.
  bool is_saturated(TimePoint now) const { return now < saturation_end_time_; }
  void count_admission() { ++admission_count_; }

  void add_queue_delay(TimePoint now, Duration queue_delay) {
    min_queue_delay_ = std::min(min_queue_delay_, queue_delay);
    if (now < window_start_ + window) {
      return;
    }
    const double elapsed_seconds = to_seconds(now - window_start_);
    const double admitted_rate = admission_count_ / elapsed_seconds;
    const double queue_growth = to_seconds(queue_delay - initial_queue_delay_) / elapsed_seconds;
    if (min_queue_delay_ > queue_delay_target && queue_growth > -drain_rate_min) {
      saturation_end_time_ = now + saturation_hold_duration;
    }
    if (min_queue_delay_ <= queue_delay_target) {
      rate_ = std::min(rate_ * increase_factor, rate_max);
    } else if (admitted_rate > rate_min && queue_growth > -drain_rate_min) {
      const double service_rate = std::min(rate_, admitted_rate) / (1 + queue_growth);
      const double drain_rate = std::clamp(to_seconds(queue_delay) / to_seconds(drain_duration),
                                           1.5 * drain_rate_min, drain_rate_max);
      rate_ = std::max(service_rate * (1 - drain_rate), rate_min);
    }
    window_start_ = now;
    initial_queue_delay_ = queue_delay;
    admission_count_ = 0;
    min_queue_delay_ = queue_delay;
  }

 private:
  static constexpr Duration window = 100ms;
  static constexpr Duration queue_delay_target = 20ms;
  /// Spans the time that the rate needs to rise to the capacity again.
  static constexpr Duration saturation_hold_duration = 3s;
  static constexpr double increase_factor = 1.05;
  static constexpr Duration drain_duration = 1s;
  /// Seconds of delay per second. Lowering the rate while the queue drains faster would undershoot.
  static constexpr double drain_rate_min = 0.1;
  static constexpr double drain_rate_max = 0.5;
  /// Below this rate, sign-ins are not what fills the queue.
  static constexpr double rate_min = 1000;
  static constexpr double rate_max = 500'000;

  double rate_ = rate_max;
  TimePoint window_start_;
  TimePoint saturation_end_time_ = TimePoint::min();
  std::uint32_t admission_count_ = 0;
  Duration initial_queue_delay_{};
  Duration min_queue_delay_{};
};

}  // namespace cedarline::directory
