// The timers of a call, as functions of a measured round trip.
#pragma once

#include "base/backoff.hpp"
#include "base/rtt_estimator.hpp"

namespace cedarline::peer {

/// The time of an event that has not happened. Add to it and compare; subtracting overflows.
inline constexpr TimePoint never = TimePoint::min();

/// Covers the scheduling delay of a busy host, which a short round trip does not predict.
inline constexpr Duration hedge_interval_min = 100ms;

/// Users expect two-way audio this long after the answer.
inline constexpr Duration audio_delay_max = 1s;

/// The answer and the caller's first frame take one round trip, and a loss may cost another.
inline constexpr Duration prompt_rtt_max = 400ms;

/// Up to this round trip, the same holds for a loss that is repaired only after its timeout.
inline constexpr Duration retransmit_rtt_max = 300ms;

/// Returns the interval at which an urgent packet is repeated. It is shorter than a wide-area round
/// trip, because the deadlines of the ring and the first audio do not grow with the round trip.
inline Duration get_hedge_interval(const RttEstimator& rtt) {
  constexpr Duration hedge_interval_max = 250ms;
  return std::clamp(rtt.get_rtt() / 2, hedge_interval_min, hedge_interval_max);
}

/// Returns the interval at which a packet is repeated if its deadline leaves time for a round trip.
inline Duration get_retransmit_interval(const RttEstimator& rtt) {
  return std::max(rtt.get_retransmit_timeout(), hedge_interval_min);
}

/// Copies of a packet that are sent before their interval doubles.
inline constexpr int copies_per_interval = 4;

/// Returns the time by which a working path has answered one of the first copies of a packet.
inline Duration get_loss_timeout(const RttEstimator& rtt) {
  return rtt.get_retransmit_timeout() + (copies_per_interval - 1) * get_hedge_interval(rtt);
}

/// Schedules the copies of an unanswered packet.
class RetryTimer {
 public:
  void record_send(TimePoint now) {
    first_send_time_ = unanswered_count_++ == 0 ? now : first_send_time_;
    send_time_ = now;
  }
  void record_answer() { unanswered_count_ = 0; }

  TimePoint get_retry_time(Duration initial_interval) const {
    constexpr Duration interval_max = 1s;
    return send_time_ +
           Backoff{initial_interval, std::max(initial_interval, interval_max)}.get_limit(
               unanswered_count_ / copies_per_interval);
  }
  int get_unanswered_count() const { return unanswered_count_; }
  bool is_unanswered() const { return unanswered_count_ > 0; }
  TimePoint get_send_time() const { return send_time_; }
  /// Returns when the first of the latest unanswered copies was sent.
  TimePoint get_first_send_time() const { return first_send_time_; }

 private:
  TimePoint first_send_time_ = never;
  TimePoint send_time_ = never;
  int unanswered_count_ = 0;
};

}  // namespace cedarline::peer
