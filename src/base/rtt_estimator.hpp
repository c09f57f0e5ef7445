#pragma once

#include <algorithm>

#include "base/backoff.hpp"
#include "base/time.hpp"

namespace cedarline {

/// Smoothed round-trip time with the gains of RFC 9002. Every liveness timer is a multiple of
/// get_retransmit_timeout(), which is that RFC's probe timeout.
class RttEstimator {
 public:
  /// Assumed before the first sample.
  static constexpr Duration initial_rtt = 220ms;

  void add_sample(Duration rtt) {
    const auto sample =
        std::chrono::duration_cast<ShortDuration>(std::clamp<Duration>(rtt, 1us, sample_max));
    if (!has_sample()) {
      smoothed_ = sample;
      deviation_ = sample / 8;
      return;
    }
    deviation_ += (std::chrono::abs(sample - smoothed_) - deviation_) / 4;
    smoothed_ += (sample - smoothed_) / 8;
  }

  bool has_sample() const { return smoothed_ != Duration{}; }
  Duration get_rtt() const { return has_sample() ? Duration(smoothed_) : initial_rtt; }
  Duration get_retransmit_timeout() const {
    return get_rtt() + std::max(4 * Duration(deviation_), margin_min);
  }

  /// Returns how long to wait for an answer after `timeout_count` consecutive timeouts. Most losses
  /// are isolated and a late retransmission can fail a call, so the first few do not back off.
  Duration get_retransmit_interval(int timeout_count) const {
    const Duration timeout = get_retransmit_timeout();
    return Backoff{timeout, std::max(timeout, backoff_max)}.get_limit(timeout_count + 1 -
                                                                      constant_interval_count);
  }

 private:
  static constexpr Duration margin_min = 30ms;
  /// Bounds the effect of a sample taken across a suspend.
  static constexpr Duration sample_max = 3s;
  static constexpr Duration backoff_max = 2s;
  static constexpr int constant_interval_count = 3;

  using ShortDuration = std::chrono::duration<std::int32_t, std::micro>;

  ShortDuration smoothed_{};
  ShortDuration deviation_{};
};

}  // namespace cedarline
