#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace cedarline::supernode {

/// Detects that this process was paused, or had no CPU time. Its timeouts, and the waiting times
/// that its clients report, are then no evidence that the pool lacks supernodes.
class StallDetector {
 public:
  /// A timer has fired, or a datagram has been read, `delay` late.
  void add_delay(TimePoint now, Duration delay) {
    if (delay >= stall_duration_min) {
      recovery_end_time_ = std::max(recovery_end_time_,
                                    now + std::min(recovery_factor * delay, recovery_duration_max));
    }
  }

  /// Returns whether peers that shared the stall may still have a backlog.
  bool is_recovering(TimePoint now) const { return now < recovery_end_time_; }

 private:
  /// Twice the queue delay that load shedding maintains.
  static constexpr Duration stall_duration_min = 500ms;
  /// At a utilization of 75%, the missed work takes this many times the stall's duration.
  static constexpr int recovery_factor = 3;
  static constexpr Duration recovery_duration_max = 30s;

  TimePoint recovery_end_time_ = TimePoint::min();
};

}  // namespace cedarline::supernode
