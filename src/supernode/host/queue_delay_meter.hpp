#pragma once

#include <algorithm>
#include <utility>

#include "base/time.hpp"

namespace cedarline::supernode {

/// Measures a shortage of CPU time by how long datagrams wait in the socket. The thresholds shed
/// work in reverse order of priority, and keep the delay below that of an overdue keepalive.
class QueueDelayMeter {
 public:
  /// Above this delay, the presence index defers its bulk work.
  static constexpr Duration presence_delay_max = 100ms;
  /// Above this delay, handshakes are dropped before their public-key work.
  static constexpr Duration handshake_delay_max = 200ms;

  void add_sample(TimePoint now, Duration delay) {
    delay_ = delay;
    expiry_ = now + std::min(delay, handshake_delay_max);
    late_sample_excess_ += delay > presence_delay_max ? 1 : -1;
  }

  Duration get_delay(TimePoint now) const { return now < expiry_ ? delay_ : Duration{}; }

  bool should_defer_presence(TimePoint now) const { return get_delay(now) > presence_delay_max; }
  bool should_drop_handshake(TimePoint now) const { return get_delay(now) > handshake_delay_max; }

  /// Call about once a second.
  void handle_tick() {
    const bool is_late = std::exchange(late_sample_excess_, 0) > 0;
    late_tick_count_ = std::clamp(late_tick_count_ + (is_late ? 1 : -1), 0, late_ticks_max);
  }

  bool is_recently_late() const { return late_tick_count_ > 0 || late_sample_excess_ > 0; }

  /// Returns whether most datagrams have been late for several ticks. One stall is not overload.
  bool is_overloaded() const { return late_tick_count_ >= overload_tick_count; }

 private:
  static constexpr int overload_tick_count = 3;
  static constexpr int late_ticks_max = 2 * overload_tick_count;

  Duration delay_{};
  TimePoint expiry_ = TimePoint::min();
  /// Late samples less timely ones, since the last tick.
  std::int64_t late_sample_excess_ = 0;
  int late_tick_count_ = 0;
};

}  // namespace cedarline::supernode
