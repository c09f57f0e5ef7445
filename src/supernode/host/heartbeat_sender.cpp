#include "supernode/host/heartbeat_sender.hpp"

#include "protocol/attachment/protocol.hpp"

namespace cedarline::supernode {
namespace {

using attachment::heartbeat_interval;

/// The response to the next keepalive stands for one more.
constexpr int heartbeats_per_keepalive =
    attachment::primary_keepalive_interval / heartbeat_interval - 1;
/// Heartbeats are sent up to this much early, so that several share one wake-up.
constexpr Duration timer_granularity = 40ms;
static_assert(heartbeat_interval % timer_granularity == Duration{});

/// Keepalives have random phases, so a gap of this many mean intervals is no coincidence.
constexpr int missed_keepalive_count = 10;
constexpr Duration request_gap_min = 300ms;

}  // namespace

void HeartbeatSender::start_heartbeats(TimePoint now, const ClientTable::Entry& entry) {
  schedule_heartbeat(now, {.user = entry.client.session.user,
                           .expiry = entry.expiry,
                           .remaining_count = heartbeats_per_keepalive});
}

void HeartbeatSender::schedule_heartbeat(TimePoint now, Heartbeat heartbeat) {
  const Duration remainder = now.time_since_epoch() % timer_granularity;
  heartbeat.time = now + heartbeat_interval - (remainder + timer_granularity) % timer_granularity;
  queue_.push_back(heartbeat);
}

// Unlike the answer to a ping, a heartbeat would hide that this supernode receives nothing.
bool HeartbeatSender::is_receiving(TimePoint now) const {
  const auto rate_factor =
      static_cast<int>(clients_.get_client_count() + clients_.get_primary_count());
  const Duration mean_gap = attachment::standby_keepalive_interval / std::max(rate_factor, 1);
  return request_time_ >= now - std::max(request_gap_min, missed_keepalive_count * mean_gap);
}

void HeartbeatSender::handle_timeout(TimePoint now) {
  while (poll_timeout() <= now) {
    Heartbeat heartbeat = queue_.front();
    queue_.pop_front();
    const ClientTable::Entry* entry = clients_.find_entry(heartbeat.user);
    if (entry == nullptr || entry->expiry != heartbeat.expiry) {
      continue;
    }
    if (is_receiving(now)) {
      port_.send_ping(entry->client.link);
    }
    if (--heartbeat.remaining_count > 0) {
      schedule_heartbeat(now, heartbeat);
    }
  }
}

}  // namespace cedarline::supernode
