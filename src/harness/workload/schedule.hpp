// What happens to one host during a run, as a pure function of the workload and the host's index.
#pragma once

#include <vector>

#include "harness/workload/workload.hpp"

namespace cedarline::harness {

/// The most events whose victims depend on their role: the bits of HostState::victim_mask.
inline constexpr std::size_t role_dependent_events_max = 64;

enum class ActionKind : std::uint8_t {
  start,
  stop,
  /// Decides from the host's role whether the event hits it.
  select_victim,
  suspend,
  /// A partition, a degradation, cross traffic, or the network delay or busy period of a start
  /// begins or ends.
  update_impairment,
  rebind,
  change_policy,
  /// Copies the witness's state, for a later rollback.
  back_up_witness,
};

/// A `clock_jump` has no action, because a peer has no wall clock among its inputs.
struct Action {
  TimePoint time;
  ActionKind kind{};
  StartCause start_cause{};
  StopCause stop_cause{};
  bool is_graceful = false;         ///< stop
  bool loses_state = false;         ///< start
  bool rolls_back_witness = false;  ///< start
  bool changes_address = false;     ///< start
  std::uint32_t event_index = 0;
  /// Unless it is 0, the action happens only if this bit of HostState::victim_mask is set.
  std::uint64_t victim_bit = 0;
  Duration duration{};  ///< suspend
};

/// Returns the host's actions in order of time. A host begins stopped.
std::vector<Action> build_schedule(const Workload& workload, DeviceIndex host);

/// Combines the impairments that are in force on `host` at `time`. See HostState::victim_mask.
Impairment get_impairment(const Workload& workload, DeviceIndex host, TimePoint time,
                          std::uint64_t victim_mask = 0);

/// Returns whether background churn has the first device `host` online at `time`.
bool is_in_session(const Workload& workload, DeviceIndex host, TimePoint time);

/// Returns the `supernode_fraction` of the event, if it has one.
std::optional<double> get_supernode_fraction(const ScenarioEvent& event);
/// Returns whether the event has a `supernode_fraction`, or hits witnesses.
bool is_role_dependent(const ScenarioEvent& event);
std::uint64_t get_victim_bit(const Scenario& scenario, std::uint32_t event_index);

/// Draws whether an event that has victims hits `host`.
bool is_victim(const Workload& workload, std::uint32_t event_index, DeviceIndex host,
               bool is_supernode);

/// Returns for how long the warm-up's start rate rises: 0 up to 300,000 online, 53 s at 8 million.
Duration compute_start_ramp_duration(const Scenario& scenario);

}  // namespace cedarline::harness
