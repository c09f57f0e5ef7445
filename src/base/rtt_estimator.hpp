#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace cedarline {

/// Smoothed round-trip time with the gains of RFC 6298. Its timeouts are shorter than TCP's,
/// because a spurious retransmission costs one datagram and a late one can fail a call.
class RttEstimator {
 public:
  void add_sample(Duration rtt) {
    const ShortDuration sample = std::clamp<Duration>(rtt, 1us, sample_max);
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

 private:
  static constexpr Duration initial_rtt = 220ms;
  static constexpr Duration margin_min = 30ms;
  /// Bounds the effect of a sample taken across a suspend.
  static constexpr Duration sample_max = 2s;

  using ShortDuration = std::chrono::duration<std::int32_t, Duration::period>;
  static_assert(sample_max <= ShortDuration::max());

  ShortDuration smoothed_{};
  ShortDuration deviation_{};
};

}  // namespace cedarline
