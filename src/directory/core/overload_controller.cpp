#include "directory/core/overload_controller.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

namespace cedarline::directory {
namespace {

/// As in CoDel, only a delay that lasts for a whole window counts, so a burst is no overload.
constexpr Duration window_duration = 100ms;
constexpr Duration standing_delay_min = 20ms;
constexpr Duration saturation_hold_duration = 3s;
/// For each window_duration.
constexpr double history_decay = 0.5;
/// A longer time between two requests is a pause, and says nothing of the capacity.
constexpr Duration request_gap_max = 500ms;

/// The queue delay up to which a saturated replica admits a new sign-in. The client retransmits
/// after about twice as long. The other delays are multiples of this one.
constexpr Duration delay_target = 100ms;
constexpr Duration full_queue_delay = 2 * delay_target;
/// A burst or a stall is admitted up to this delay, which a limited queue does not reach.
constexpr Duration burst_delay_max = 2 * full_queue_delay;

/// Of the first attempt of a client that gets no answer.
constexpr double transmissions_per_attempt = 8;

}  // namespace

void OverloadController::set_queue_delay(TimePoint now, Priority priority, Duration delay) {
  recent_delays_.at(static_cast<std::size_t>(priority)) = {
      now + std::clamp(delay, window_duration, request_gap_max), delay};
}

void OverloadController::add_sign_in(TimePoint now, Priority priority, const QueueSample& sample) {
  if (sample.delay) {
    set_queue_delay(now, priority, *sample.delay);
  }
  advance_window(now);
  ++window_.request_count;
  window_.drop_count += sample.drop_count;
}

bool OverloadController::add_probe(TimePoint now, std::uint32_t drop_count) {
  advance_window(now);
  const bool is_dropped = is_saturated(now) && is_delay_excessive(now, Priority::background, 0s);
  window_.probe_drop_count += drop_count + (is_dropped ? 1 : 0);
  return !is_dropped;
}

void OverloadController::advance_window(TimePoint now) {
  const Duration delay = get_recent_delay(now, Priority::new_sign_in);
  window_delay_min_ = std::min(window_delay_min_, delay);
  // A gap opens a window, so the drops during a stall are weighed against the work after it.
  if (now >= window_end_time_) {
    close_window();
    window_end_time_ = now + window_duration;
    window_delay_min_ = window_delay_max_ = delay;
  }
  window_delay_max_ = std::max(window_delay_max_, delay);
  window_.seconds +=
      to_seconds(std::clamp<Duration>(now - last_request_time_, 1ns, request_gap_max));
  last_request_time_ = std::max(last_request_time_, now);
}

void OverloadController::close_window() {
  const TimePoint now = last_request_time_;
  const Totals window = std::exchange(window_, {});
  drop_share_ =
      std::max(drop_share_ - window.seconds / to_seconds(saturation_hold_duration),
               window.count_drops() / std::max(window.count_drops() + window.request_count, 1.0));
  overflow_delay_ = window.drop_count > 0 ? window_delay_max_ : Duration::max();
  if (window.count_drops() == 0 && window_delay_min_ <= standing_delay_min) {
    history_.drop_count = history_.probe_drop_count = 0;
    return;
  }
  const double decay =
      is_saturated(now) ? std::pow(history_decay, window.seconds / to_seconds(window_duration)) : 0;
  history_ = {.seconds = decay * history_.seconds + window.seconds,
              .work = decay * history_.work + window.work,
              .request_count = decay * history_.request_count + window.request_count,
              .drop_count = decay * history_.drop_count + window.drop_count,
              .probe_drop_count = decay * history_.probe_drop_count + window.probe_drop_count};
  saturation_end_time_ = now + saturation_hold_duration;
}

Duration OverloadController::get_recent_delay(TimePoint now, Priority priority) const {
  Duration delay{};
  for (const RecentDelay& recent : recent_delays_ | std::views::drop(static_cast<int>(priority))) {
    delay = now < recent.expiry ? std::max(delay, recent.delay) : delay;
  }
  return delay;
}

bool OverloadController::is_flooded(TimePoint now) const {
  return is_saturated(now) && (history_.drop_count > transmissions_per_attempt * history_.work ||
                               history_.probe_drop_count > history_.work);
}

bool OverloadController::is_delay_excessive(TimePoint now, Priority priority,
                                            Duration queue_delay) const {
  // Refusing a slot's holder books another slot, and refusing a later page wastes the earlier ones.
  const bool is_limited = is_saturated(now) && priority <= Priority::new_sign_in;
  const Duration delay_max =
      is_limited ? std::min(delay_target, overflow_delay_ / 2) : burst_delay_max;
  return std::max(queue_delay, get_recent_delay(now, priority)) >
         (priority == Priority::background ? delay_max / 2 : delay_max);
}

double OverloadController::get_capacity(TimePoint now) const {
  // The history may be of a slow log under a light load, which the current window corrects.
  return is_saturated(now) ? std::max(history_.work / history_.seconds,
                                      std::max(window_.work, 1.0) / to_seconds(full_queue_delay))
                           : capacity_max;
}

std::optional<double> OverloadController::find_queue_limit(TimePoint now) const {
  if (!is_saturated(now)) {
    return std::nullopt;
  }
  return history_.request_count / history_.seconds * to_seconds(delay_target);
}

double OverloadController::get_drop_share(TimePoint now) const {
  // This queue would be dropping if its limit had been set in time.
  if (get_recent_delay(now, Priority::new_sign_in) > full_queue_delay) {
    return 1;
  }
  return is_saturated(now) ? drop_share_ : 0;
}

}  // namespace cedarline::directory
