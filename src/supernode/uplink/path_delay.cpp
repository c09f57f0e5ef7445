#include "supernode/uplink/path_delay.hpp"

#include <algorithm>
#include <utility>

namespace cedarline::uplink {
namespace {

/// The minimum rises by 3 ms a minute, so that a longer route is not a queue for ever.
constexpr double minimum_rise_rate = 50e-6;
constexpr double clock_drift_max = 2e-6 * clock_drift_ppm_max;
constexpr Duration drift_averaging_time_max = 60s;
/// A larger error of the predicted timestamp means that the reflector has restarted.
constexpr Duration correction_max = 1s;

}  // namespace

std::optional<ExcessDelay> PathDelay::add_sample(TimePoint send_time, Timestamp timestamp,
                                                 TimePoint arrival_time,
                                                 Duration known_queue_delay) {
  const Duration rtt = arrival_time - send_time;
  const Duration elapsed = send_time - std::exchange(send_time_, send_time);
  const Duration remote_elapsed = timestamp - std::exchange(timestamp_, timestamp);
  if (first_send_time_) {
    rtt_min_ = std::min(rtt_min_ + from_seconds(minimum_rise_rate * to_seconds(elapsed)), rtt);
    const Duration measured_excess =
        forward_excess_ + remote_elapsed - from_seconds((1 + clock_drift_) * to_seconds(elapsed));
    forward_excess_ = std::clamp(measured_excess, Duration{}, rtt - rtt_min_);
    const Duration correction = measured_excess - forward_excess_;
    if (std::chrono::abs(correction) < correction_max) {
      // A larger correction comes from a change of the route.
      const Duration drift_limit =
          from_seconds(clock_drift_max * std::abs(to_seconds(elapsed))) + 5ms;
      const Duration averaging_time =
          std::clamp<Duration>(send_time - *first_send_time_, 2s, drift_averaging_time_max);
      clock_drift_ =
          std::clamp(clock_drift_ + to_seconds(std::clamp(correction, -drift_limit, drift_limit)) /
                                        to_seconds(averaging_time),
                     -clock_drift_max, clock_drift_max);
      return ExcessDelay{forward_excess_, rtt - rtt_min_ - forward_excess_};
    }
  }
  first_send_time_ = send_time;
  restart_minimum(rtt, known_queue_delay);
  clock_drift_ = 0;
  return std::nullopt;
}

void PathDelay::restart_minimum(Duration rtt, Duration known_queue_delay) {
  forward_excess_ = std::min(known_queue_delay, rtt);
  rtt_min_ = rtt - forward_excess_;
}

}  // namespace cedarline::uplink
