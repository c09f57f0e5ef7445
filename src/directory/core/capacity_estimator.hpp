#pragma once

#include <algorithm>
#include <numeric>

#include "base/time.hpp"

namespace cedarline::directory {

/// Finds the rate of work at which the replica's queues stay short. The unit of work is one resume.
/// As in CoDel, only the minimum delay of a window counts, so a burst or a pause that drains is not
/// taken for overload.
class CapacityEstimator {
 public:
  double get_rate() const { return rate_; }
  /// For slots in the future. get_rate is lower while a queue drains, and slots that are booked too
  /// far apart leave the replica idle, whereas a slot too many costs only another refusal.
  double get_booking_rate() const { return std::max(rate_, overbooking_factor * saturated_rate_); }
  /// Returns whether a queue has lately persisted, which means that CPU or disk is the limit.
  bool is_saturated(TimePoint now) const { return now < saturation_end_time_; }
  /// The same, while there was enough work for sign-ins to be the cause.
  bool is_flooded(TimePoint now) const { return now < flood_end_time_; }
  void add_work(double work) { work_ += work; }
  /// Sign-ins are known to fill the queue, so even a low rate of work is the capacity.
  void confirm_flood(TimePoint now) { confirmation_end_time_ = now + confirmation_duration; }

  void add_queue_delay(TimePoint now, Duration queue_delay) {
    min_queue_delay_ = std::min(min_queue_delay_, queue_delay);
    max_queue_delay_ = std::max(max_queue_delay_, queue_delay);
    if (now < window_start_ + window) {
      return;
    }
    const double elapsed_seconds = to_seconds(now - window_start_);
    const double work_rate = work_ / elapsed_seconds;
    const double queue_growth = to_seconds(queue_delay - initial_queue_delay_) / elapsed_seconds;
    if (min_queue_delay_ > queue_delay_target && queue_growth > -drain_rate_min) {
      saturation_end_time_ = now + saturation_hold_duration;
    }
    const bool is_flood_confirmed = now < confirmation_end_time_;
    const double rate_min = is_flood_confirmed ? confirmed_rate_min : unconfirmed_rate_min;
    if (min_queue_delay_ <= queue_delay_target) {
      const double factor =
          max_queue_delay_ <= idle_queue_delay_max ? idle_increase_factor : increase_factor;
      rate_ = std::min(std::max(rate_ * factor, recovery_factor * saturated_rate_), rate_max);
    } else if (work_rate > rate_min && queue_growth > -drain_rate_min) {
      flood_end_time_ = saturation_end_time_;
      if (is_flood_confirmed) {
        confirm_flood(now);
      }
      const double service_rate = work_rate / (1 + queue_growth);
      saturated_rate_ =
          std::midpoint(saturated_rate_ > 0 ? saturated_rate_ : service_rate, service_rate);
      const double drain_rate = std::clamp(to_seconds(queue_delay) / to_seconds(drain_duration),
                                           1.5 * drain_rate_min, drain_rate_max);
      rate_ = std::max(service_rate * (1 - drain_rate), rate_min);
    }
    window_start_ = now;
    initial_queue_delay_ = queue_delay;
    work_ = 0;
    min_queue_delay_ = queue_delay;
    max_queue_delay_ = queue_delay;
  }

 private:
  static constexpr Duration window = 100ms;
  static constexpr Duration queue_delay_target = 20ms;
  /// Spans the time that the rate needs to rise to the capacity again.
  static constexpr Duration saturation_hold_duration = 3s;
  static constexpr double increase_factor = 1.05;
  /// A window without a queue shows spare capacity, as after a short loss of CPU time.
  static constexpr Duration idle_queue_delay_max = 15ms;
  static constexpr double idle_increase_factor = 1.3;
  static constexpr double overbooking_factor = 1.05;
  /// The share of the saturated rate to which the rate returns as soon as the queue has drained.
  static constexpr double recovery_factor = 0.85;
  static constexpr Duration drain_duration = 1s;
  /// Seconds of delay per second. Lowering the rate while the queue drains faster would undershoot.
  static constexpr double drain_rate_min = 0.1;
  static constexpr double drain_rate_max = 0.5;
  /// Below this rate, sign-ins are not what fills the queue.
  static constexpr double unconfirmed_rate_min = 1000;
  static constexpr double confirmed_rate_min = 50;
  /// Spans the longest back-off of a client.
  static constexpr Duration confirmation_duration = 30s;
  static constexpr double rate_max = 500'000;

  double rate_ = rate_max;
  TimePoint window_start_;
  TimePoint saturation_end_time_ = TimePoint::min();
  TimePoint flood_end_time_ = TimePoint::min();
  TimePoint confirmation_end_time_ = TimePoint::min();
  /// The rate of work while a queue persisted; 0 until one has.
  double saturated_rate_ = 0;
  double work_ = 0;
  Duration initial_queue_delay_{};
  Duration min_queue_delay_{};
  Duration max_queue_delay_{};
};

}  // namespace cedarline::directory
