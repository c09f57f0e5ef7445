#include "audio/echo_delay_estimator.hpp"

#include <algorithm>
#include <cmath>

namespace cedarline::audio {
namespace {

/// For each frame, which gives a memory of 4 s.
constexpr double retention = 0.995;
/// The mean square at -50 dB of full scale. Changes below it are noise.
constexpr double power_floor = 1e4;
/// Of two adjacent lags together. Unrelated speech stays below it.
constexpr double correlation_min = 0.8;
/// Over one abrupt onset of loud speech, because one change correlates with any other.
constexpr double square_sum_min = 100;
/// Above the half that one frame of a straddling echo has.
constexpr double plausible_share_min = 0.6;
constexpr int confirmed_frame_count_min = 1s / audio_frame_interval;

/// Sets `level` to that of `frame`, and returns its change.
double update_level(double& level, PcmView frame) {
  double energy = 0;
  for (const double sample : frame) {
    energy += sample * sample;
  }
  const double previous_level = level;
  level = std::log1p(energy / static_cast<double>(frame.size()) / power_floor);
  return level - previous_level;
}

}  // namespace

void EchoDelayEstimator::add_played_frame(PcmView frame) {
  std::shift_right(played_changes_.begin(), played_changes_.end(), 1);
  played_changes_[0] = update_level(played_level_, frame);
}

void EchoDelayEstimator::add_captured_frame(PcmView frame) {
  const double change = update_level(captured_level_, frame);
  captured_square_sum_ = retention * captured_square_sum_ + change * change;
  played_square_sum_ = retention * played_square_sum_ + played_changes_[0] * played_changes_[0];
  for (std::size_t lag = 0; lag < lag_count; ++lag) {
    product_sums_[lag] = retention * product_sums_[lag] + change * played_changes_[lag];
  }
  const std::size_t lag = std::ranges::max_element(product_sums_) - product_sums_.begin();
  // An echo that straddles two frames starts in the first, and ends in the second.
  const double adjacent_sum = std::max({0.0, lag > 0 ? product_sums_[lag - 1] : 0,
                                        lag + 1 < lag_count ? product_sums_[lag + 1] : 0});
  if (played_square_sum_ < square_sum_min ||
      product_sums_[lag] + adjacent_sum <=
          correlation_min * std::sqrt(played_square_sum_ * captured_square_sum_) ||
      std::max(lag, best_lag_) - std::min(lag, best_lag_) > 1) {
    confirmed_frame_count_ = 0;
  } else if (confirmed_frame_count_ < confirmed_frame_count_min) {
    ++confirmed_frame_count_;
  }
  best_lag_ = lag;
}

std::optional<std::size_t> EchoDelayEstimator::get_lag() const {
  return confirmed_frame_count_ == confirmed_frame_count_min ? std::optional(best_lag_)
                                                             : std::nullopt;
}

bool EchoDelayEstimator::has_plausible_lag(std::size_t first_lag, std::size_t last_lag) const {
  return find_pair_sum_max(first_lag, last_lag) >=
         plausible_share_min * find_pair_sum_max(0, lag_count);
}

double EchoDelayEstimator::find_pair_sum_max(std::size_t first_lag, std::size_t last_lag) const {
  double sum_max = 0;
  for (std::size_t lag = first_lag; lag <= last_lag && lag < lag_count; ++lag) {
    const double next_sum = lag + 1 < lag_count ? std::max(product_sums_[lag + 1], 0.0) : 0;
    sum_max = std::max(sum_max, product_sums_[lag] + next_sum);
  }
  return sum_max;
}

}  // namespace cedarline::audio
