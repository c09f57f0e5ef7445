#include "peer/call/path_quality.hpp"

#include <cmath>
#include <utility>

namespace cedarline::peer {
namespace {

/// The weight of one packet: the loss is an average over about one second of audio.
constexpr double loss_gain = 1.0 / 50;
/// The loss before a pause this long says nothing of the path after it.
constexpr Duration loss_lifetime = 900ms;
constexpr Duration delay_window = 400ms;

constexpr Duration cost_of_total_loss = 2s;
constexpr double degraded_loss = 0.1;
constexpr Duration degraded_queue_delay = 250ms;

}  // namespace

void PathQuality::add_packet(TimePoint now, std::uint32_t packet_number, Duration delay,
                             bool is_audio) {
  if (window_start_ == never) {
    window_start_ = now;
    base_delay_ = previous_delay_min_ = delay_min_ = delay;
  } else if (window_start_ + delay_window <= now) {
    base_delay_ += compute_base_delay_drift(now - window_start_);
    window_start_ = now;
    previous_delay_min_ = std::exchange(delay_min_, delay);
  }
  last_delay_ = delay;
  delay_min_ = std::min(delay_min_, delay);
  base_delay_ = std::min(base_delay_, delay);

  last_lost_count_ = std::max(packet_number - 1, highest_packet_number_) - highest_packet_number_;
  is_last_reordered_ = packet_number < highest_packet_number_;
  if (std::exchange(packet_time_, now) + loss_lifetime <= now) {
    loss_ = 0;
  } else if (is_last_reordered_) {
    loss_ = std::max(loss_ - loss_gain, 0.0);  // It was counted as lost.
  } else {
    if (is_audio && last_lost_count_ > 0) {
      loss_ = 1 - (1 - loss_) * std::pow(1 - loss_gain, last_lost_count_);
    }
    loss_ *= 1 - loss_gain;
  }
  highest_packet_number_ = std::max(highest_packet_number_, packet_number);
}

Duration PathQuality::get_cost() const {
  return get_delay() + from_seconds(loss_ * to_seconds(cost_of_total_loss));
}

bool PathQuality::is_degraded() const {
  return loss_ > degraded_loss || get_delay() - base_delay_ > degraded_queue_delay;
}

}  // namespace cedarline::peer
