#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace cedarline::presence {

/// The most that the index uses of an otherwise idle uplink. On a busy one, the uplink scheduler
/// decides.
inline constexpr double uplink_share = 0.8;

/// Paces the index. It runs at a low normal rate, which spreads out the work of replacing one
/// supernode, and faster the sharper a storm is, or for as long as a backlog lasts.
class UplinkBudget {
 public:
  explicit UplinkBudget(std::uint32_t uplink_kbps);

  /// A `churn_level` above 1 raises the rate.
  void update_rate(TimePoint now, double churn_level);
  bool is_raised() const { return is_raised_; }
  double get_rate_kbps() const { return rate_kbps_; }

  void charge_datagram(TimePoint now, std::size_t payload_size);
  std::uint64_t get_charged_size() const { return charged_size_; }
  /// Returns whether bulk traffic may be sent. Pings, lookups and responses do not wait.
  bool is_available(TimePoint now) const { return paid_time_ <= now + get_burst_duration(); }
  /// Records that bulk traffic has to wait.
  void record_backlog(TimePoint now);
  /// Records that nothing urgent is waiting. At a raised rate that may hold only for a moment.
  void record_idle() { backlog_end_time_ = is_raised_ ? backlog_end_time_ : TimePoint::min(); }
  /// Returns when half of the burst is available again.
  TimePoint get_refill_time() const { return paid_time_ - get_burst_duration() / 2; }

 private:
  Duration get_burst_duration() const;

  double uplink_kbps_;
  double rate_kbps_;
  bool is_raised_ = false;
  /// Of all datagrams so far, in bytes.
  std::uint64_t charged_size_ = 0;
  /// When everything sent so far has been paid for.
  TimePoint paid_time_ = TimePoint::min();
  TimePoint backlog_start_time_ = TimePoint::min();
  TimePoint backlog_end_time_ = TimePoint::min();
};

}  // namespace cedarline::presence
