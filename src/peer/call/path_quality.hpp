#pragma once

#include <cstdint>

#include "peer/call/call_timers.hpp"

namespace cedarline::peer {

/// Returns how far the delay without a queue may have risen, by clock drift and new routes.
inline Duration compute_base_delay_drift(Duration elapsed_time) {
  return from_seconds(0.005 * to_seconds(elapsed_time));
}

/// The loss and one-way delay of the packets that arrive on one path. A delay includes the offset
/// between the two ends' clocks, which is the same for every path of a call.
class PathQuality {
 public:
  /// `packet_number` has not been added before. A gap before it counts as loss only if
  /// `is_audio`, because the first probes of a path are often lost by design.
  void add_packet(TimePoint now, std::uint32_t packet_number, Duration delay, bool is_audio);

  /// Returns the delay plus the delay that harms speech about as much as the loss does.
  Duration get_cost() const;
  /// Returns whether loss or a standing queue makes the path worth leaving.
  bool is_degraded() const;
  Duration get_last_delay() const { return last_delay_; }
  Duration get_last_queue_delay() const { return last_delay_ - base_delay_; }
  /// Returns the number of packets that are missing directly before the last one.
  std::uint32_t get_last_lost_count() const { return last_lost_count_; }
  /// Returns whether the last packet fills a gap, and so has been counted as lost.
  bool is_last_reordered() const { return is_last_reordered_; }

 private:
  Duration get_delay() const { return std::min(delay_min_, previous_delay_min_); }

  TimePoint packet_time_ = never;
  std::uint32_t highest_packet_number_ = 0;
  std::uint32_t last_lost_count_ = 0;
  bool is_last_reordered_ = false;
  double loss_ = 0;
  /// The minimum over two windows shows a standing queue, and ignores jitter and TCP stalls.
  TimePoint window_start_ = never;
  Duration delay_min_{};
  Duration previous_delay_min_{};
  Duration last_delay_{};
  /// The delay without a queue.
  Duration base_delay_{};
};

}  // namespace cedarline::peer
