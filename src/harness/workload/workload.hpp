#pragma once

#include <optional>

#include "harness/emulator/host_link.hpp"
#include "harness/workload/population.hpp"
#include "overlay/config.hpp"

namespace cedarline::harness {

/// Phase::read_back ends when no host has open work, or after this time.
inline constexpr Duration read_back_duration_max = 60s;

/// How a scenario is run and measured. All hosts of a run use the same values.
struct WorkloadOptions {
  /// Hosts start in its first half or until 45 s before its end, and calls in its last quarter.
  Duration warm_up{};
  /// The share of calls that carry audio throughout.
  double media_sample_fraction = 1;
  /// The share of hosts whose starts and lost primaries are probed.
  double probe_sample_fraction = 0;
  /// The share of hosts that record the presence of some contacts, and their own idle traffic.
  double presence_sample_fraction = 0;
  /// When it is set, each boot gives the peer a clock with a random origin, and a drift of at most
  /// this many parts per million either way.
  std::optional<std::int32_t> clock_drift_ppm;
  /// On in real-time runs, where it levels the CPU load of the warm-up
  /// (journal/results/swarm-cost.md). Off, hosts start at a constant rate, which has the lower
  /// peak.
  bool shapes_start_rate = false;
  /// Replaces the 45 s at the end of the warm-up in which no host starts.
  std::optional<Duration> settling_duration;
};

WorkloadOptions get_default_options(const Scenario& scenario);

/// Everything that the hosts of a run share. It is immutable, so threads may share it, and it
/// outlives the hosts.
struct Workload {
  /// The warm-up begins at `warm_up_start` on the runner's clock. Throws InputError if the scenario
  /// exceeds a limit of the workload.
  Workload(Scenario run_scenario, const WorkloadOptions& run_options,
           const overlay::NetworkConfig& network, TimePoint warm_up_start);

  /// It starts with the default policy, and a last event sets its own late in the warm-up.
  Scenario scenario;
  WorkloadOptions options;
  Population population;
  /// The origin of Record::time and of ScenarioEvent::at. `directory.sign_in_capacity` applies from
  /// here.
  TimePoint measurement_start;
  TimePoint measurement_end;
  LinkEnvironment link_environment;
  overlay::PeerConfig default_config;
  /// See HostProfile::is_opted_out.
  overlay::PeerConfig opted_out_config;
};

}  // namespace cedarline::harness
