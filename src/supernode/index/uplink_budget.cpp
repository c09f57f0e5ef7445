#include "supernode/index/uplink_budget.hpp"

#include <algorithm>
#include <cmath>

namespace cedarline::presence {
namespace {

/// Leaves keepalives and call signals room within the target of 500 kbit/s of control traffic.
constexpr double normal_rate_kbps = 380;
/// Clears the backlog of the loss of half the pool within the presence bound.
constexpr double storm_rate_kbps = 2500;
/// Reaches storm_rate_kbps at 1.6 times the churn that first raises the rate.
constexpr double churn_exponent = 4;
/// Replaces storm_rate_kbps on a large uplink.
constexpr double storm_uplink_share = 0.25;
/// The most that a burst adds to the delay of media in the uplink queue.
constexpr Duration queue_delay_max = 10ms;
constexpr Duration lasting_backlog_duration = 12s;
/// After that, each such period adds the normal rate.
constexpr Duration backlog_ramp_period = 1s;
/// A backlog has ended once nothing has had to wait for this long.
constexpr Duration backlog_gap_max = 500ms;
/// The IP, UDP and link headers of one datagram.
constexpr std::size_t datagram_overhead = 70;
/// Bounds how long a flood of requests, whose responses do not wait, suspends bulk traffic.
constexpr Duration debt_max = 1s;

}  // namespace

UplinkBudget::UplinkBudget(std::uint32_t uplink_kbps)
    : uplink_kbps_(std::max(uplink_kbps, 1U)),
      rate_kbps_(std::min(uplink_share * uplink_kbps_, normal_rate_kbps)) {}

void UplinkBudget::update_rate(TimePoint now, double churn_level) {
  const Duration backlog_duration =
      now < backlog_end_time_ ? now - backlog_start_time_ : Duration{};
  const double backlog_level =
      1 + to_seconds(backlog_duration - lasting_backlog_duration) / to_seconds(backlog_ramp_period);
  const double level = std::max({1.0, std::pow(churn_level, churn_exponent), backlog_level});
  is_raised_ = level > 1;
  rate_kbps_ = std::min({uplink_share * uplink_kbps_, level * normal_rate_kbps,
                         std::max(storm_rate_kbps, storm_uplink_share * uplink_kbps_)});
}

void UplinkBudget::charge_datagram(TimePoint now, std::size_t payload_size) {
  charged_size_ += payload_size + datagram_overhead;
  const auto bit_count = static_cast<double>(8 * (payload_size + datagram_overhead));
  paid_time_ = std::min(std::max(paid_time_, now) + from_seconds(bit_count / (1000 * rate_kbps_)),
                        now + debt_max);
}

void UplinkBudget::record_backlog(TimePoint now) {
  if (now > backlog_end_time_) {
    backlog_start_time_ = now;
  }
  backlog_end_time_ = std::max(paid_time_, now) + backlog_gap_max;
}

Duration UplinkBudget::get_burst_duration() const {
  return from_seconds(to_seconds(queue_delay_max) * uplink_kbps_ / rate_kbps_);
}

}  // namespace cedarline::presence
