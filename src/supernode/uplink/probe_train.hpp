#pragma once

#include <vector>

#include "base/random.hpp"
#include "link/uplink_scheduler.hpp"
#include "supernode/uplink/probe.hpp"

namespace cedarline::uplink {

/// Pads the peer's traffic to one rate for a moment, and measures the rate at which it arrives.
/// The padding is spread over the reflectors, so that no single downlink limits it.
class ProbeTrain {
 public:
  static constexpr Duration duration = 160ms;

  /// `reflectors` is not empty, and each has answered a probe.
  ProbeTrain(TimePoint now, link::UplinkScheduler& uplink, Random& random,
             std::vector<Address> reflectors, double rate_kbps);

  void handle_timeout(TimePoint now);
  TimePoint poll_timeout() const;
  /// Returns false unless `echo` answers a probe of this train.
  bool handle_echo(TimePoint now, const Datagram& echo);
  void record_scheduling_delay(Duration delay);

  bool is_sending() const;
  bool is_finished(TimePoint now) const { return !is_sending() && now >= deadline_; }
  /// Returns whether this process ran so late that the result may be too low.
  bool is_disturbed() const { return is_disturbed_; }
  double get_rate_kbps() const { return rate_kbps_; }

  /// Returns nothing if too few probes were answered. `expected_echo_share` is what random loss
  /// leaves at a low rate.
  std::optional<double> compute_delivered_kbps(double expected_echo_share) const;

 private:
  struct Probe {
    std::uint64_t token = 0;
    std::size_t reflector_index = 0;
    TimePoint send_time;
    std::uint64_t sent_byte_count = 0;
    std::optional<Timestamp> timestamp;
  };

  void send_burst(TimePoint now);

  link::UplinkScheduler& uplink_;
  Random& random_;
  std::vector<Address> reflectors_;
  double rate_kbps_;
  TimePoint start_time_;
  std::uint64_t initial_byte_count_;
  /// When the missing echoes count as lost.
  TimePoint deadline_;
  Duration rtt_max_{};
  int burst_index_ = 0;
  std::vector<Probe> probes_;
  bool is_disturbed_ = false;
};

}  // namespace cedarline::uplink
