#include "harness/workload/workload.hpp"

#include <cmath>

#include "base/result.hpp"
#include "harness/workload/schedule.hpp"

namespace cedarline::harness {
namespace {

constexpr double warm_up_seconds_min = 25;
/// With the start of the processes, a warm-up without a start ramp stays under 3 minutes.
constexpr double warm_up_seconds_max = 160;
/// What a supernode sends, for each contact of the mean list, until the presence backlog of the
/// warm-up's cold start has cleared. It lengthens the warm-up only for small uplinks or long lists.
constexpr double cold_start_kbits_per_contact = 2400;
/// Each costs 100 packets a second, and twice that through a relay.
constexpr double concurrent_sampled_calls_max = 1000;
/// Probe calls add to the load, so their share falls as the population grows.
constexpr double probed_hosts_min = 500;
constexpr double probed_hosts_max = 30'000;
constexpr double presence_watchers_max = 5000;

/// Lets clients drop their surplus standbys before the measured period.
constexpr Duration policy_lead_max = 10s;

// A network without its defences collapses in the warm-up's own cold start, and the scenario would
// then measure nothing.
Scenario defer_policy(Scenario scenario, Duration warm_up) {
  if (scenario.policy != Policy{}) {
    scenario.events.push_back({.at = -std::min(policy_lead_max, warm_up / 5),
                               .action = PolicyChangeEvent{std::exchange(scenario.policy, {})}});
  }
  return scenario;
}

overlay::PeerConfig make_peer_config(const Scenario& scenario,
                                     const overlay::NetworkConfig& network,
                                     overlay::SupernodeMode mode) {
  return {.network = network,
          .supernode = {.mode = mode,
                        .capacity = static_cast<std::uint32_t>(scenario.supernode.capacity.min)},
          .policy = scenario.policy};
}

}  // namespace

WorkloadOptions get_default_options(const Scenario& scenario) {
  const double online = scenario.population.online;
  const double concurrent_call_count = online * scenario.traffic.calls_per_user_hour *
                                       to_seconds(scenario.traffic.call_duration_mean) /
                                       to_seconds(1h);
  const SupernodeSettings& supernode = scenario.supernode;
  const double uplink_kbps =
      std::lerp(static_cast<double>(supernode.uplink_kbps.min),
                static_cast<double>(supernode.slow_uplink_kbps.min), supernode.slow_fraction);
  const double warm_up_seconds = std::round(
      std::max(0.7 * std::sqrt(online),
               cold_start_kbits_per_contact * scenario.population.contacts_mean / uplink_kbps));
  return {.warm_up =
              from_seconds(std::clamp(warm_up_seconds, warm_up_seconds_min, warm_up_seconds_max)) +
              compute_start_ramp_duration(scenario),
          .media_sample_fraction = concurrent_sampled_calls_max /
                                   std::max(concurrent_call_count, concurrent_sampled_calls_max),
          .probe_sample_fraction =
              std::min(std::clamp(probed_hosts_min / online, 0.1, 0.25), probed_hosts_max / online),
          .presence_sample_fraction = std::min(0.25, presence_watchers_max / online)};
}

Workload::Workload(Scenario run_scenario, const WorkloadOptions& run_options,
                   const overlay::NetworkConfig& network, TimePoint warm_up_start)
    : scenario(defer_policy(std::move(run_scenario), run_options.warm_up)),
      options(run_options),
      population(scenario),
      measurement_start(warm_up_start + options.warm_up),
      measurement_end(measurement_start + scenario.duration),
      link_environment{scenario.link, scenario.seed, network.replicas, scenario.population.regions},
      default_config(make_peer_config(scenario, network, overlay::SupernodeMode::automatic)),
      opted_out_config(make_peer_config(scenario, network, overlay::SupernodeMode::never)) {
  const std::size_t event_count = std::ranges::count_if(scenario.events, is_role_dependent);
  if (event_count > role_dependent_events_max) {
    throw InputError(std::to_string(event_count) +
                     " events have a supernode_fraction or are a witness_rollback; the limit is " +
                     std::to_string(role_dependent_events_max));
  }
}

}  // namespace cedarline::harness
