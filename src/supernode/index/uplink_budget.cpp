#include "supernode/index/uplink_budget.hpp"

#include <algorithm>

#include "protocol/presence/constants.hpp"

namespace cedarline::presence {
namespace {

/// A short backlog is sent at this rate, without waiting for its deadline.
constexpr double rate_kbps_min = 600;
/// The most that the index uses of an otherwise idle uplink, less a reserve for keepalives and call
/// signals. On a busy one, the uplink scheduler decides.
constexpr double uplink_share = 0.8;
constexpr double reserved_kbps = 30;
/// The most that a burst adds to the delay of media in the uplink queue.
constexpr Duration burst_delay_max = 10ms;
/// About the bytes of one subscription in a small pool, or of one broadcast in a large pool.
constexpr double transfer_size = 48'000;
constexpr Duration clearing_time = presence_lag_max / 4;

constexpr double to_bytes_per_second(double kbps) { return kbps * 1000 / 8; }

}  // namespace

void UplinkBudget::update_rate(TimePoint now, std::uint32_t uplink_kbps, std::size_t backlog_size,
                               Duration wait_duration) {
  const double uplink = to_bytes_per_second(std::max(uplink_kbps, 1U));
  rate_max_ = std::max(uplink_share * uplink - to_bytes_per_second(reserved_kbps), uplink / 4);
  const auto backlog = static_cast<double>(backlog_size);
  const Duration remaining_time = std::max(queue_deadline - wait_duration, maintenance_interval);
  rate_ =
      std::min(std::max(backlog / to_seconds(remaining_time), to_bytes_per_second(rate_kbps_min)),
               rate_max_);
  burst_duration_ =
      std::min(from_seconds(to_seconds(burst_delay_max) * uplink / rate_), maintenance_interval);
  transfer_delay_ = from_seconds(transfer_size / rate_max_);
  sent_rate_ *= 1 - to_seconds(maintenance_interval) / to_seconds(queue_deadline);
  // Little's law. The achieved rate means little until the backlog has lasted.
  idle_time_ = std::min(idle_time_, now);
  queue_delay_ = std::min(now - idle_time_, from_seconds(backlog / std::max(sent_rate_, 1.0)));
  // The slow decay keeps calls from changing their rate with each burst.
  demand_ = std::max(
      demand_ * (1 - to_seconds(maintenance_interval) / to_seconds(clearing_time)),
      queue_delay_ > service_delay_max ? sent_rate_ + backlog / to_seconds(clearing_time) : 0);
}

void UplinkBudget::charge_at_rate(TimePoint now, std::size_t payload_size, double rate) {
  const auto size = static_cast<double>(payload_size + datagram_overhead);
  sent_rate_ += size / to_seconds(queue_deadline);
  // The limit bounds how long a flood of requests, whose responses do not wait, suspends the rest.
  paid_time_ =
      std::min(std::max(paid_time_, now) + from_seconds(size / rate), now + queue_deadline / 2);
}

}  // namespace cedarline::presence
