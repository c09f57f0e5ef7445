#pragma once

#include "base/time.hpp"

namespace cedarline::peer {

/// The time since a dial on the caller's clock, which dates the callee's permits
/// (models/answers.pml). The callee has a lower bound on it, which a pause of its own machine only
/// lowers.
class DialClock {
 public:
  /// At the callee, `dial_time` is the arrival of the invite.
  DialClock(TimePoint dial_time, bool is_caller) : sample_time_(dial_time), is_caller_(is_caller) {}

  Duration get_age(TimePoint now) const {
    // The clocks of the ends may differ in rate by 2%.
    const Duration elapsed = now - sample_time_;
    return sample_age_ + (is_caller_ ? elapsed : elapsed - elapsed / 50);
  }

  /// Takes an age that the caller has stated.
  void add_sample(TimePoint now, Duration age) {
    if (!is_caller_ && age > get_age(now)) {
      sample_time_ = now;
      sample_age_ = age;
    }
  }

 private:
  TimePoint sample_time_;
  Duration sample_age_{};
  bool is_caller_;
};

}  // namespace cedarline::peer
