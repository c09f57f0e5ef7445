#include "peer/attachment/keepalive_schedule.hpp"

#include "protocol/attachment/protocol.hpp"

namespace cedarline::peer {
namespace {

using attachment::primary_keepalive_interval;

/// Keepalives are at least 4 s apart.
constexpr std::uint8_t halving_count_max = 2;
/// A supernode sends the test message up to this late.
constexpr Duration mapping_test_tick = 1s;
/// For the test message's transit and a few retransmissions.
constexpr Duration mapping_test_transit_min = 1s;

}  // namespace

void KeepaliveSchedule::start_session(TimePoint now, Random& random) {
  *this = {};
  // A random phase spreads the keepalives of clients that start together.
  origin_ = now - random.draw_duration({}, attachment::standby_keepalive_interval);
}

Duration KeepaliveSchedule::get_standby_interval() const {
  return attachment::standby_keepalive_interval / (1 << halving_count_);
}

TimePoint KeepaliveSchedule::get_next_time(TimePoint now, Duration interval, Duration phase) const {
  return now - (now - origin_ + phase) % interval + interval;
}

TimePoint KeepaliveSchedule::get_primary_time(TimePoint now) const {
  return get_next_time(now, std::min(primary_keepalive_interval, get_standby_interval()), {});
}

TimePoint KeepaliveSchedule::get_standby_time(TimePoint now, int standby_index) const {
  return get_next_time(now, get_standby_interval(),
                       primary_keepalive_interval * (2 * standby_index + 1) / 2);
}

Duration KeepaliveSchedule::start_mapping_test(TimePoint now, const Address& standby,
                                               TimePoint next_keepalive_time,
                                               Duration retransmit_timeout) {
  const Duration margin =
      mapping_test_tick + std::max(mapping_test_transit_min, 2 * retransmit_timeout);
  const Duration delay = get_standby_interval() - margin;
  if (is_mapping_verified_ || halving_count_ == halving_count_max || delay <= Duration{} ||
      now < test_deadline_ + attachment::request_timeout ||
      next_keepalive_time - now < get_standby_interval() - margin / 10) {
    return {};
  }
  tested_standby_ = standby;
  test_start_time_ = now;
  test_deadline_ = next_keepalive_time;
  return delay;
}

void KeepaliveSchedule::handle_mapping_test(TimePoint now, const Address& standby,
                                            TimePoint send_time) {
  if (standby == tested_standby_ && now < test_deadline_) {
    tested_standby_ = {};
    // Other traffic on the link refreshes the mapping, and the test is then repeated.
    is_mapping_verified_ = send_time <= test_start_time_ + mapping_test_tick;
  }
}

void KeepaliveSchedule::handle_response(TimePoint now, const Address& supernode) {
  if (supernode == tested_standby_ && now >= test_deadline_) {
    tested_standby_ = {};
    // A later response follows a suspend.
    halving_count_ += now < test_deadline_ + attachment::request_timeout ? 1 : 0;
  }
}

}  // namespace cedarline::peer
