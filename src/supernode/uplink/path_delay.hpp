#pragma once

#include <optional>

#include "supernode/uplink/probe.hpp"

namespace cedarline::uplink {

/// The delay of one probe in excess of its path's minimum.
struct ExcessDelay {
  Duration forward{};
  Duration reverse{};
};

/// Splits the excess round-trip time to one reflector into its two directions. That excess bounds
/// both, which corrects the offset and the drift between the two clocks.
class PathDelay {
 public:
  /// Returns nothing for the first sample. `known_queue_delay` is what the other paths show, and
  /// keeps a standing queue out of the new path's minimum.
  std::optional<ExcessDelay> add_sample(TimePoint send_time, Timestamp timestamp,
                                        TimePoint arrival_time, Duration known_queue_delay);
  /// Takes the last sample, whose round-trip time was `rtt`, for that of a new route.
  void restart_minimum(Duration rtt, Duration known_queue_delay);

  bool has_sample() const { return first_send_time_.has_value(); }

 private:
  std::optional<TimePoint> first_send_time_;
  /// Of the last sample.
  TimePoint send_time_;
  Timestamp timestamp_{};
  Duration forward_excess_{};
  Duration rtt_min_{};
  /// The rate of the reflector's clock over this peer's, minus 1.
  double clock_drift_ = 0;
};

}  // namespace cedarline::uplink
