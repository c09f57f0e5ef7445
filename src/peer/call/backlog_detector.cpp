#include "peer/call/backlog_detector.hpp"

#include <cmath>
#include <utility>

#include "base/constants.hpp"

namespace cedarline::peer {
namespace {

/// A TCP stall ends in a burst whose last frame is on time, so a window's minimum ignores it.
constexpr Duration window_duration = 500ms;
constexpr Duration backlog_delay_min = 300ms;
/// A smaller step is more likely a change of the path or its route.
constexpr Duration sudden_backlog_delay_min = 600ms;
/// A constant delay is that of a longer route, unless loss shows a full buffer.
constexpr Duration delay_change_min = 40ms;
/// Routers rarely buffer more.
constexpr Duration buffer_delay_max = 2s;
constexpr Duration full_buffer_delay_min = 50ms;
constexpr double overflow_loss = 0.25;
/// Less loss shows an overflow only if it lasts, and a queue comes with it.
constexpr double lasting_overflow_loss = 0.12;
/// A search has by then left a relay that causes the loss.
constexpr Duration lasting_loss_duration = 4s;
/// Covers the longest period of the low rate, after which a slow link overflows again.
constexpr Duration overflow_memory = 60s;
constexpr double loss_decay = 0.7;
/// Per gap, so that one outage is no overflow.
constexpr std::uint32_t counted_losses_max = 6;
/// Loss that outlasts the sender's limit by this much does not depend on its rate.
constexpr Duration overflow_duration_max = 8s;
constexpr Duration search_duration = 1s;

constexpr Duration drain_trial_delay_min = 1s;
constexpr Duration drain_trial_duration = 2s;
/// Most of the full rate. On a slower link, the call's own probes can keep up a queue.
constexpr std::uint32_t carried_packet_count_min = window_duration / audio_frame_interval * 3 / 5;
/// Bounds the delay if the call's own queue drains too slowly to be recognized.
constexpr Duration foreign_delay_max = 6s;

constexpr double full_frame_rate = 1.0s / audio_frame_interval;
constexpr double deficient_frame_rate = 0.8 * full_frame_rate;

}  // namespace

void ForeignQueueDetector::add_packet(Duration delay, bool follows_pause) {
  delay_min_ = std::min(delay_min_, delay);
  is_sender_limited_ = is_sender_limited_ && follows_pause;
}

void ForeignQueueDetector::finish_window(TimePoint now, std::uint32_t packet_count) {
  const Duration delay = std::exchange(delay_min_, Duration::max());
  const TimePoint previous_time = std::exchange(window_end_, now);
  base_delay_ = previous_time == never
                    ? delay
                    : std::min(delay, base_delay_ + compute_base_delay_drift(now - previous_time));
  const Duration queue_delay = delay - base_delay_;
  if (queue_delay < backlog_delay_min || queue_delay > foreign_delay_max) {
    delay_max_ = {};
    has_carried_audio_ = false;
  } else if (packet_count >= carried_packet_count_min) {
    has_carried_audio_ = true;
  }
  if (!std::exchange(is_sender_limited_, true) || !has_carried_audio_ ||
      queue_delay < drain_trial_delay_min) {
    trial_start_time_ = no_deadline;
    return;
  }
  if (trial_start_time_ != no_deadline) {
    const Duration duration = now - trial_start_time_;
    if (duration < drain_trial_duration) {
      return;
    }
    // At 70% of the delivered rate, the call's own queue drains four times as fast as this.
    if (trial_start_delay_ - delay < duration / 10) {
      delay_max_ = std::clamp(2 * queue_delay, delay_max_, foreign_delay_max);
    }
  }
  trial_start_time_ = now;
  trial_start_delay_ = delay;
}

void BacklogDetector::add_packet(TimePoint now, const PathQuality& quality,
                                 std::span<const AudioFrame> frames) {
  window_end_ = std::min(window_end_, now + window_duration);
  foreign_queue_.add_packet(quality.get_last_delay(), frames.front().follows_pause);
  ++window_.packet_count;
  window_.frame_count += frames.size();
  window_.byte_count += call::get_audio_wire_size(0);
  for (const AudioFrame& frame : frames) {
    window_.byte_count += frame.payload.size();
  }
  delay_min_ = std::min(delay_min_, quality.get_last_queue_delay());
  if (quality.is_last_reordered()) {
    // Its gap has counted it as sent and lost.
    window_.lost_count -= std::min(window_.lost_count, 1U);
    lost_packet_sum_ = std::max(lost_packet_sum_ - 1, 0.0);
    return;
  }
  const std::uint32_t lost_count = std::min(quality.get_last_lost_count(), counted_losses_max);
  window_.lost_count += lost_count;
  lost_packet_sum_ += lost_count;
  sent_packet_sum_ += lost_count + 1;
}

void BacklogDetector::update_measurement(Schedule& schedule, const Sender& sender) {
  if (!schedule.is_due(window_end_)) {
    return;
  }
  foreign_queue_.finish_window(schedule.now, window_.packet_count);
  evaluate_window(schedule.now, sender);
  window_end_ = no_deadline;
  previous_window_end_ = schedule.now;
  window_ = {};
  previous_delay_min_ = std::exchange(delay_min_, Duration::max());
  lost_packet_sum_ *= loss_decay;
  sent_packet_sum_ *= loss_decay;
}

// A buffer that is small, or has been full since the path's first packet, shows no queue. Only a
// trial of the low rate then tells an overflow from random loss.
bool BacklogDetector::detect_overflow(TimePoint now) {
  if (lost_packet_sum_ < lasting_overflow_loss * sent_packet_sum_) {
    if (std::exchange(overflow_start_, no_deadline) != no_deadline) {
      recovery_time_ = now;
    }
    loss_start_ = no_deadline;
    return false;
  }
  loss_start_ = std::min(loss_start_, now);
  const bool has_queue = delay_min_ > full_buffer_delay_min;
  const bool is_heavy = lost_packet_sum_ > overflow_loss * sent_packet_sum_;
  const bool is_lasting =
      loss_start_ + lasting_loss_duration <= now || now < recovery_time_ + overflow_memory;
  return lost_packet_sum_ > counted_losses_max &&
         ((has_queue && is_heavy) || (is_lasting && (has_queue || is_heavy)));
}

void BacklogDetector::evaluate_window(TimePoint now, const Sender& sender) {
  const bool had_queue = previous_delay_min_ > full_buffer_delay_min;
  const bool is_changing =
      delay_min_ > (had_queue ? backlog_delay_min : sudden_backlog_delay_min) &&
      std::chrono::abs(delay_min_ - previous_delay_min_) > delay_change_min;
  const bool is_overflowing = detect_overflow(now);
  if (!is_changing && !is_overflowing) {
    backlog_start_ = no_deadline;
    return;
  }
  const TimePoint start_time = std::max(previous_window_end_, now - 4 * window_duration);
  const double seconds = to_seconds(now - start_time);
  double kbps = static_cast<double>(window_.byte_count) * 8 / 1000 / seconds;
  // A queue that loses nothing may be another program's, so it costs quality but no frame.
  if (window_.lost_count == 0 && delay_min_ < foreign_delay_max) {
    kbps = std::max(kbps, call::low_rate_kbps / delivered_rate_share);
  }
  // If the loss is random, each limit would lower the next measurement.
  delivered_kbps_ =
      is_changing || overflow_start_ == no_deadline ? kbps : std::max(delivered_kbps_, kbps);
  backlog_start_ = std::min(backlog_start_, now);
  overflow_start_ = is_overflowing ? std::min(overflow_start_, now) : overflow_start_;
  // Another program's upload fills a queue too, and takes whatever the call gives up. So a queue
  // alone limits the rate only if no buffer bounds it.
  const bool is_falling_behind =
      sender.uses_tcp &&
      static_cast<double>(window_.frame_count) < deficient_frame_rate * seconds &&
      delay_min_ - previous_delay_min_ > (now - start_time) / 5;
  // One such window is also what the retransmissions of two lost segments cause.
  const bool is_deficit_confirmed =
      (deficit_window_end_ != never && deficit_window_end_ == previous_window_end_) ||
      now < limit_time_ + overflow_memory;
  deficit_window_end_ = is_falling_behind ? now : deficit_window_end_;
  const bool is_unbounded =
      is_changing && delay_min_ > foreign_queue_.get_delay_max() &&
      (delay_min_ > buffer_delay_max || (is_falling_behind && is_deficit_confirmed));
  requires_limit_ =
      is_unbounded || (is_overflowing && now < overflow_start_ + overflow_duration_max);
  limit_time_ = requires_limit_ ? now : limit_time_;
  if ((!sender.awaits_search || backlog_start_ + search_duration <= now) &&
      (is_changing || requires_limit_)) {
    detection_time_ = now;
  }
}

std::uint32_t BacklogDetector::get_backlog_kbps(TimePoint now) const {
  if (now >= detection_time_ + window_duration) {
    return 0;
  }
  return requires_limit_ ? std::min(static_cast<std::uint32_t>(std::ceil(delivered_kbps_)),
                                    unlimited_backlog_kbps - 1)
                         : unlimited_backlog_kbps;
}

}  // namespace cedarline::peer
