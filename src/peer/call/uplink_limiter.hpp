#pragma once

#include <optional>

#include "peer/call/backlog_detector.hpp"

namespace cedarline::peer {

/// Turns the receiver's reports of a backlog into the rate at which this end sends. A report starts
/// the low rate, and a limit on the wire that then rises. The limit drops packets only if the
/// application's frames stay large, or if the uplink is slower than the low rate.
class UplinkLimiter {
 public:
  /// Takes the size of each frame that is sent at the full rate.
  void add_frame(std::size_t size);
  void handle_backlog(TimePoint now, std::uint32_t delivered_kbps);

  bool is_low_rate(TimePoint now) const { return now < low_rate_expiry_; }
  /// Returns nothing once the limit has reached the full rate.
  std::optional<double> get_limit_kbps(TimePoint now) const;
  /// Returns whether the reports span more time than one stall or one overloaded relay explains.
  bool is_backlog_persistent() const;

 private:
  /// Returns the time after a report in which the limit would rise from 0 to the full rate.
  Duration get_ramp_duration() const;

  /// Of the latest series of reports.
  TimePoint first_report_time_ = never;
  TimePoint report_time_ = never;
  /// Of the latest report, even of a queue that needs no limit.
  TimePoint queue_time_ = never;
  TimePoint low_rate_expiry_ = never;
  /// The returns to the full rate that have caused a backlog again, in this series.
  int failed_return_count_ = 0;
  double initial_kbps_ = 0;
  /// A moving average, on the wire; 0 before the first frame.
  double full_rate_kbps_ = 0;
};

}  // namespace cedarline::peer
