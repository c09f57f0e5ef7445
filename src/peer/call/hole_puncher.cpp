#include "peer/call/hole_puncher.hpp"

namespace cedarline::peer {
namespace {

/// For a direct path that has worked and is now unused or silent.
constexpr Duration idle_probe_interval = 4s;
static_assert(idle_probe_interval < nat_timeout_min);
/// After this silence the address may be someone else's, and gets no more audio.
constexpr Duration confirmation_lifetime = 10s;
/// The other end chooses the addresses, so this bounds what it can aim at a third party.
constexpr Rate probe_rate{.units_per_second = 0.5, .burst_units = 40};

/// A punch that has failed is repeated at doubling delays from its start. Both ends share that time
/// to within a round trip, so each probes while its NAT is open to the other.
TimePoint get_retry_time(TimePoint start_time, TimePoint probe_time) {
  Duration delay = idle_probe_interval;
  while (start_time + delay <= probe_time) {
    delay *= 2;
  }
  return start_time + delay;
}

}  // namespace

void HolePuncher::set_advertised_address(TimePoint now, const Address& address) {
  const Address target = paths_.may_probe(address) ? address : Address{};
  if (std::exchange(advertised_address_, target) != target) {
    start_punch(now);
  }
}

void HolePuncher::set_source_address(TimePoint now, const Address& address) {
  if (std::exchange(source_address_, address) != address) {
    start_punch(now);
  }
}

HolePuncher::TargetList HolePuncher::poll_targets(Schedule& schedule, bool has_audio) {
  const TimePoint now = schedule.now;
  if (path_.receive_time + confirmation_lifetime <= now) {
    path_.confirm_time = never;
  }
  // One timeout for the other end to learn this end's address, and one for the punch itself.
  const Duration punch_duration = 2 * get_loss_timeout(relayed_rtt_);
  const bool is_punching = path_.confirm_time < start_time_ && now < start_time_ + punch_duration;
  if (!is_punching && path_.receive_time == never && !has_audio) {
    return {};
  }
  const auto get_probe_time = [&] {
    if (is_punching) {
      return probe_time_ + get_hedge_interval(relayed_rtt_);
    }
    return path_.receive_time != never
               ? std::max(probe_time_, path_.receive_time) + idle_probe_interval
               : get_retry_time(start_time_, probe_time_);
  };
  if (!(std::exchange(is_probe_urgent_, false) && is_punching) &&
      !schedule.is_due(get_probe_time())) {
    return {};
  }
  TargetList targets;
  for (const Address& address : {advertised_address_, source_address_}) {
    if (address != Address{} && (targets.empty() || targets.front() != address)) {
      targets.push_back(address);
    }
  }
  if (targets.empty()) {
    return {};
  }
  probe_time_ = now;
  schedule.add_deadline(get_probe_time());
  return limiter_.try_consume(now, probe_rate) ? targets : TargetList{};
}

}  // namespace cedarline::peer
