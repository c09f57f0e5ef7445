// Drops a share of the new sign-ins in the kernel. Reading a flood only to drop it would take all
// of a front end's time, and the overflowing socket would lose permits and booked sign-ins too.
#pragma once

#include <linux/filter.h>

#include <vector>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace cedarline::directory {

/// Returns whether `datagram` is a sign-in or a probe with neither a cookie nor a token.
bool is_filterable(ByteView datagram);

/// Returns a UDP socket filter that passes `pass_share` of the filterable datagrams, and all
/// others. Below a share of one half, it passes no filterable probe.
std::vector<sock_filter> build_sign_in_filter(double pass_share);

/// Finds the share of filterable datagrams at which the front end sheds only a few by itself.
class PassShareController {
 public:
  double get_pass_share() const { return pass_share_; }
  /// Returns whether the flood is too large to be refused. See AdmissionRequest.
  bool is_heavily_filtered() const;
  /// The time per answered datagram while the filter is on, and otherwise 0.
  Duration get_service_duration() const;

  /// For each filterable datagram that passed the filter.
  void record_datagram(TimePoint now, TimePoint arrival_time, bool was_shed);
  /// A full socket hides the rate of arrivals.
  void record_overflow(TimePoint now);
  /// Called periodically, because too few datagrams pass after a flood to raise the share.
  void relax_filter(TimePoint now);

 private:
  struct SurgeWindow {
    TimePoint first_read_time;
    TimePoint first_arrival_time;
    std::uint32_t count = 0;
    double work = 0;
    Duration longest_gap{};
  };

  void detect_surge(TimePoint now, TimePoint arrival_time, Duration gap, double work);
  void detect_flood(TimePoint now, bool was_shed);
  void scale_pass_share(TimePoint now, double factor);
  void reset_windows();

  double pass_share_ = 1;
  bool is_surge_unconfirmed_ = false;
  /// In answered datagrams.
  double recent_work_ = 0;
  Duration recent_duration_{};
  SurgeWindow surge_window_;
  /// Earlier arrivals passed the previous filter, so they are not counted.
  TimePoint period_start_;
  TimePoint next_overflow_time_;
  TimePoint first_read_time_;
  TimePoint last_datagram_time_;
  std::uint32_t passed_count_ = 0;
  std::uint32_t shed_count_ = 0;
};

}  // namespace cedarline::directory
