#pragma once

#include <algorithm>

#include "link/uplink_scheduler.hpp"
#include "overlay/component.hpp"

namespace cedarline::supernode {

/// The uplink that control traffic leaves to the relay, in kbit/s.
struct RelayBudget {
  /// For calls in progress, which displace all control traffic but call setup and keepalives.
  double ceiling_kbps = 0;
  /// For calls at the full rate. The rest take the low one, so that presence clears its backlog.
  double full_rate_kbps = 0;
  /// For new calls and standbys, which displace only a short backlog of presence.
  double admission_kbps = 0;
};

/// `pool_utilization` is the mean reserved share of the other relays' budgets.
inline RelayBudget compute_relay_budget(const overlay::Context& context, double pool_utilization) {
  /// What control traffic needs in a storm. New calls leave it free while other relays have room.
  constexpr double storm_control_kbps = 500;
  /// Presence takes any idle uplink while it has a backlog, so only this much counts as needed.
  constexpr double presence_share_max = 0.15;
  constexpr double signalling_share_min = 0.1;
  const double paced_kbps = link::UplinkScheduler::paced_share * context.get_uplink_kbps();
  const link::SentRates sent =
      context.uplink != nullptr ? context.uplink->get_sent_rates() : link::SentRates{};
  const double ceiling_kbps = paced_kbps * (1 - link::UplinkScheduler::queued_share_min);
  const double control_kbps = std::max(sent.signalling_kbps, signalling_share_min * paced_kbps) +
                              std::min(sent.presence_kbps, presence_share_max * paced_kbps);
  const double storm_reserve_kbps =
      (1 - pool_utilization) * std::min(storm_control_kbps, paced_kbps / 2);
  const double demand_kbps =
      context.uplink != nullptr ? context.uplink->get_presence_demand_kbps() : 0;
  // Without a backlog, signalling alone lowers no call's rate.
  const double full_rate_kbps = std::clamp(
      paced_kbps - demand_kbps - std::min(sent.signalling_kbps, demand_kbps), 0.0, ceiling_kbps);
  return {ceiling_kbps, full_rate_kbps,
          std::min(full_rate_kbps, paced_kbps - std::max(control_kbps, storm_reserve_kbps))};
}

}  // namespace cedarline::supernode
