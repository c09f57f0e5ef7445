#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace cedarline::presence {

/// The IP, UDP and link headers of one datagram.
inline constexpr std::size_t datagram_overhead = 70;

/// Paces the index at the rate that clears its backlog within queue_deadline, and measures how far
/// behind a scarce uplink leaves it.
class UplinkBudget {
 public:
  /// Call it once in each maintenance_interval. `backlog_size` is in bytes, and its oldest part
  /// has waited for `wait_duration`.
  void update_rate(TimePoint now, std::uint32_t uplink_kbps, std::size_t backlog_size,
                   Duration wait_duration = {});
  /// In bytes a second.
  double get_rate_max() const { return rate_max_; }
  /// Returns how long a new subscriber would wait for its records.
  Duration get_delay() const { return queue_delay_ + transfer_delay_; }
  /// The same without the backlog.
  Duration get_transfer_delay() const { return transfer_delay_; }

  /// Returns the rate that clears a lasting backlog within a quarter of presence_lag_max, or 0.
  double get_demand_kbps() const { return demand_ * 8 / 1000; }

  void charge_datagram(TimePoint now, std::size_t payload_size) {
    charge_at_rate(now, payload_size, rate_);
  }
  /// A response is no part of the backlog, so it is limited only by the uplink.
  void charge_response(TimePoint now, std::size_t payload_size) {
    charge_at_rate(now, payload_size, rate_max_);
  }
  /// Returns whether bulk traffic may be sent. Pings, lookups and responses do not wait.
  bool is_available(TimePoint now) const { return paid_time_ <= now + burst_duration_; }
  /// Returns when half of the burst is available again.
  TimePoint get_refill_time() const { return paid_time_ - burst_duration_ / 2; }
  /// Records that nothing is waiting to be sent.
  void record_idle(TimePoint now) { idle_time_ = now; }

 private:
  void charge_at_rate(TimePoint now, std::size_t payload_size, double rate);

  /// In bytes a second: the highest rate, the current one, and the mean of the achieved one.
  double rate_max_ = 1;
  double rate_ = 1;
  double sent_rate_ = 0;
  double demand_ = 0;
  Duration burst_duration_{};
  Duration queue_delay_{};
  Duration transfer_delay_{};
  /// When everything sent so far has been paid for.
  TimePoint paid_time_ = TimePoint::min();
  TimePoint idle_time_ = no_deadline;
};

}  // namespace cedarline::presence
