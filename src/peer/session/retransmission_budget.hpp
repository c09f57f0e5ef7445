#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace cedarline::peer {

/// Bounds what one device sends to a directory that does not answer. It is a token bucket of
/// datagrams. It may be overdrawn, so that a step with several paths is not starved by the others.
class RetransmissionBudget {
 public:
  /// The refill without any answer.
  static constexpr Duration time_per_unit = 1s;
  static constexpr int units_per_answer = 4;
  /// The first second of urgent_schedule.
  static constexpr int background_burst_units = 12;
  /// For requests that a call or a command waits for: three whole schedules.
  static constexpr int burst_units = 64;
  static constexpr int overdraft_units_max = 3;
  /// First transmissions can keep the budget empty, and they all take one path. So one request in
  /// this interval may still run its whole schedule.
  static constexpr Duration exemption_interval = 10s;

  bool try_take_exemption(TimePoint now) {
    const bool is_available = now >= exemption_time_;
    exemption_time_ = is_available ? now + exemption_interval : exemption_time_;
    return is_available;
  }
  void renew_exemption() { exemption_time_ = TimePoint::min(); }

  bool has_units(TimePoint now, bool is_background) const {
    return full_time_ < get_empty_time(now, is_background);
  }

  /// What exceeds overdraft_units_max is not charged.
  void consume_unit(TimePoint now, bool is_background) {
    const TimePoint limit =
        get_empty_time(now, is_background) + overdraft_units_max * time_per_unit;
    full_time_ = std::max(full_time_, std::min(std::max(full_time_, now) + time_per_unit, limit));
  }

  void handle_answer(TimePoint now) {
    full_time_ = std::max(full_time_, now) - units_per_answer * time_per_unit;
  }

  void refill() { full_time_ = TimePoint::min(); }

 private:
  static TimePoint get_empty_time(TimePoint now, bool is_background) {
    return now + (is_background ? background_burst_units : burst_units) * time_per_unit;
  }

  TimePoint full_time_ = TimePoint::min();
  TimePoint exemption_time_ = TimePoint::min();
};

}  // namespace cedarline::peer
