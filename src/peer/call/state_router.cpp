#include "peer/call/state_router.hpp"

namespace cedarline::peer {
namespace {

/// A signal is twice the size of an audio packet, and goes to each of three routers.
constexpr Duration paced_signal_interval = 3s;

}  // namespace

// An end without attachments can be reached only by replies, so an isolated end sends even a state
// that is acknowledged.
void StateRouter::route_state(Schedule& schedule, bool is_isolated) {
  const RttEstimator& rtt = paths_.get_typical_rtt();
  const bool is_needed =
      state_.is_acknowledged()
          ? is_isolated && !state_.is_closing()
          : is_isolated || schedule.is_due(state_.get_unacknowledged_time() +
                                           rtt.get_retransmit_timeout() + get_hedge_interval(rtt));
  if (!is_needed) {
    start_time_.reset();
    return;
  }
  const TimePoint now = schedule.now;
  // Behind a full uplink, some supernode soon answers over UDP, which ends the suspicion.
  const bool is_moving_to_tcp =
      is_isolated && !context_.uses_tcp() &&
      context_.peer.links.get_protocol_selector().is_udp_block_suspected();
  if (paths_.is_paced(now) && !state_.is_closing() && !is_moving_to_tcp &&
      !schedule.is_due(
          std::max(send_time_, is_isolated ? never : state_.get_unacknowledged_time()) +
          paced_signal_interval)) {
    return;
  }
  if (std::exchange(routed_version_, state_.get_version()) != state_.get_version()) {
    signals_.restart_signal();
  }
  const TimePoint start_time = start_time_.emplace(start_time_.value_or(now));
  const bool is_reachable =
      state_.is_acknowledged() && !context_.attachments.get_attachments().empty();
  const Duration interval_min = is_reachable ? heartbeat_interval : Duration{};
  const TimePoint reply_time = paths_.find_path(PathId::router)->receive_time;
  const Duration timeout = get_loss_timeout(rtt);
  if (!state_.is_closing() &&
      schedule.is_due(std::max(start_time, reply_time + interval_min) + timeout)) {
    signals_.locate_user(schedule, start_time + timeout);
  }
  signals_.send_signal(schedule, interval_min, [&] {
    send_time_ = now;
    return sender_.encode_routed_state(now, true);
  });
}

}  // namespace cedarline::peer
