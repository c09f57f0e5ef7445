#pragma once

#include <array>
#include <optional>

#include "audio/pcm.hpp"

namespace cedarline::audio {

/// Finds the delay of an echo, to one frame, by correlating the changes of the captured signal's
/// level with those of the played one. Frames last audio_frame_interval.
class EchoDelayEstimator {
 public:
  static constexpr std::size_t lag_count = 26;

  void add_played_frame(PcmView frame);
  void add_captured_frame(PcmView frame);
  /// Returns how many frames were played after the one whose echo is captured now. Returns nothing
  /// unless the correlation has shown that lag for a second.
  std::optional<std::size_t> get_lag() const;
  /// Returns whether a lag from `first_lag` to `last_lag` correlates nearly as well as the best.
  /// For a periodic signal, several do.
  bool has_plausible_lag(std::size_t first_lag, std::size_t last_lag) const;

 private:
  /// Returns the highest sum of the products at one of those lags and the next.
  double find_pair_sum_max(std::size_t first_lag, std::size_t last_lag) const;

  double played_level_ = 0;
  double captured_level_ = 0;
  /// By lag. The sums forget their terms exponentially.
  std::array<double, lag_count> played_changes_{};
  std::array<double, lag_count> product_sums_{};
  double played_square_sum_ = 0;
  double captured_square_sum_ = 0;
  std::size_t best_lag_ = 0;
  int confirmed_frame_count_ = 0;
};

}  // namespace cedarline::audio
