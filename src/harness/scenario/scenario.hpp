// A validated scenario. docs/scenarios.md describes each key.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/enum_names.hpp"
#include "base/policy.hpp"
#include "base/time.hpp"
#include "config/range.hpp"
#include "harness/emulator/link_parameters.hpp"

namespace cedarline::harness {

using config::Range;
using DurationRange = Range<Duration>;

struct PopulationSettings {
  std::uint32_t accounts = 0;
  std::uint32_t online = 0;
  /// A share of all online peers, chosen among the public ones: at most NatShares::public_address.
  double eligible_fraction = 0;
  double contacts_mean = 0;
  std::uint32_t contacts_max = 0;
  double popularity_zipf = 0;
  /// Zero turns background churn off.
  Duration mean_session{};
  /// Both are shares of the eligible peers.
  double flaky_eligible_fraction = 0;
  double silent_drop_fraction = 0;
  std::uint32_t regions = 1;
};

/// The shares sum to 1. `nat.mapping_timeout` is in Scenario::link.
struct NatShares {
  double public_address = 0;
  double cone = 0;
  double symmetric = 0;
  double udp_blocked = 0;
};

/// The hosts with a slow access link: `link.slow_fraction` and `link.slow_extra_delay`.
struct SlowLinkSettings {
  double fraction = 0;
  DurationRange extra_delay;
};

/// All are drawn once for each host.
struct SupernodeSettings {
  Range<std::int64_t> capacity;
  Range<std::int64_t> uplink_kbps;
  /// The share of hosts whose uplink is `slow_uplink_kbps` instead.
  double slow_fraction = 0;
  Range<std::int64_t> slow_uplink_kbps;
  DurationRange queue_delay_max{default_queue_delay_max, default_queue_delay_max};
};

struct DirectorySettings {
  std::uint32_t replicas = 0;
  std::uint32_t threads = 0;
  /// Sign-ins per second for the whole tier; 0 means no cap.
  std::uint32_t sign_in_capacity = 0;
  /// Between replicas, drawn once for each pair.
  DurationRange rtt;
};

struct TrafficSettings {
  double calls_per_user_hour = 0;
  Duration call_duration_mean{};
  double activity_zipf = 0;
  double presence_changes_per_user_hour = 0;
  double contact_changes_per_user_hour = 0;
  double account_changes_per_user_hour = 0;
  double second_device_logins_per_user_hour = 0;
  /// How often a caller repeats a failed call.
  std::uint32_t redial_count = 0;
};

/// Which peers an event hits.
struct Victims {
  /// A share of the online peers, or of those in `region` when it is set.
  double fraction = 0;
  /// The share of the then-serving supernodes that is hit, within `fraction`. When it is absent,
  /// supernodes are drawn like other peers.
  std::optional<double> supernode_fraction;
  /// From 0 to population.regions - 1.
  std::optional<std::uint32_t> region;
};

// Each Range of an event is drawn once for each victim.

struct RestartEvent {
  Victims victims;
  Duration window{};
  DurationRange downtime;
  /// Total reboots of each victim, with at most 30 s up between them.
  Range<std::int64_t> repeat{1, 1};
  bool graceful = false;
  /// `lose_state = true` is parsed as 1.
  double lose_state_fraction = 0;
  /// The share of the victims that start at another address after each of their reboots.
  double new_address_fraction = 0;
  /// The link comes up this long after each start.
  DurationRange network_delay;
  /// For `busy_period` after each start, the peer handles each input up to `busy_delay` late.
  DurationRange busy_period;
  DurationRange busy_delay;
};

struct CrossTrafficEvent {
  Victims victims;
  DurationRange duration;
  /// Of the uplink, taken by the owner's other traffic.
  Range<double> share;
};

struct SuspendEvent {
  Victims victims;
  DurationRange duration;
};

enum class PartitionScope : std::uint8_t { all, directory };

struct PartitionEvent {
  Victims victims;
  DurationRange duration;
  /// Only what the victims send is lost.
  bool one_way = false;
  PartitionScope from = PartitionScope::all;
};

struct DegradeEvent {
  Victims victims;
  DurationRange duration;
  Range<double> loss;
  DurationRange extra_delay;
};

struct RebindEvent {
  Victims victims;
};

struct ClockJumpEvent {
  Victims victims;
  /// Signed; it moves the wall clock only.
  DurationRange offset;
};

struct CallSurgeEvent {
  double multiplier = 1;
  Duration duration{};
  /// When it is set, only callers in this region surge.
  std::optional<std::uint32_t> region;
};

enum class DirectoryFault : std::uint8_t { kill, pause, partition, wipe_disk, restore_old_disk };
enum class DirectoryTarget : std::uint8_t { leader, follower, minority, majority, all };

struct DirectoryFaultEvent {
  DirectoryFault fault{};
  DirectoryTarget target{};
  Duration duration{};
  /// For this many of the targets, the fault never ends.
  std::uint32_t lost_count = 0;
};

/// Returns how many of `replica_count` replicas a fault with `target` hits.
constexpr std::uint32_t count_fault_targets(DirectoryTarget target, std::uint32_t replica_count) {
  switch (target) {
    case DirectoryTarget::minority:
      return (replica_count - 1) / 2;
    case DirectoryTarget::majority:
      return replica_count / 2 + 1;
    case DirectoryTarget::all:
      return replica_count;
    default:
      return 1;
  }
}

/// The hosts of `region` and the first `replica_count` replicas, the *island*, reach only each
/// other.
struct RegionSplitEvent {
  std::uint32_t region = 0;
  Duration duration{};
  std::uint32_t replica_count = 0;
};

/// `count` witnesses stop, and start with their witness's state from the start of the measured
/// period.
struct WitnessRollbackEvent {
  std::uint32_t count = 0;
  std::optional<std::uint32_t> region;
  DurationRange downtime;
};

/// Replaces the policy of every peer and replica.
struct PolicyChangeEvent {
  Policy policy;
};

struct ScenarioEvent {
  using Action =
      std::variant<RestartEvent, SuspendEvent, PartitionEvent, DegradeEvent, RebindEvent,
                   ClockJumpEvent, CallSurgeEvent, DirectoryFaultEvent, PolicyChangeEvent,
                   CrossTrafficEvent, RegionSplitEvent, WitnessRollbackEvent>;

  /// From the start of the measured period.
  Duration at{};
  Action action;
};

/// The values of `kind`, indexed by ScenarioEvent::Action::index().
inline constexpr auto event_kind_names = std::to_array<std::string_view>(
    {"restart", "suspend", "partition", "degrade", "rebind", "clock_jump", "call_surge",
     "directory_fault", "policy_change", "cross_traffic", "region_split", "witness_rollback"});
static_assert(event_kind_names.size() == std::variant_size_v<ScenarioEvent::Action>);

/// One key of `[expect]`.
struct Expectation {
  std::string key;
  std::string metric;
  /// Times are in seconds.
  double bound = 0;
  bool is_lower_bound = false;
};

struct Scenario {
  std::string name;
  std::uint64_t seed = 0;
  /// Of the measured period.
  Duration duration{};
  PopulationSettings population;
  NatShares nat;
  LinkParameters link;
  SlowLinkSettings slow_link;
  SupernodeSettings supernode;
  DirectorySettings directory;
  TrafficSettings traffic;
  Policy policy;
  /// In the order of the file, which need not be the order of `at`.
  std::vector<ScenarioEvent> events;
  std::vector<Expectation> expectations;
  /// TOML with the defaults and overrides applied. Parsing it gives this scenario again.
  std::string resolved_toml;
};

template <typename Action>
bool has_event(const Scenario& scenario) {
  return std::ranges::any_of(scenario.events, [](const ScenarioEvent& event) {
    return std::holds_alternative<Action>(event.action);
  });
}

/// Returns how many addresses each host has. Its reboots at a new address take them in rotation.
inline std::uint32_t count_addresses_per_host(const Scenario& scenario) {
  constexpr std::uint32_t addresses_per_host_max = 4;
  const bool changes_addresses =
      std::ranges::any_of(scenario.events, [](const ScenarioEvent& event) {
        const auto* restart = std::get_if<RestartEvent>(&event.action);
        return restart != nullptr && restart->new_address_fraction > 0;
      });
  return changes_addresses ? addresses_per_host_max : 1;
}

/// After the measured period, a run drains until its open samples finish or this time passes.
inline constexpr Duration drain_duration_max = 60s;

}  // namespace cedarline::harness

template <>
inline constexpr auto cedarline::enum_names<cedarline::harness::PartitionScope> =
    std::to_array<std::string_view>({"all", "directory"});

template <>
inline constexpr auto cedarline::enum_names<cedarline::harness::DirectoryFault> =
    std::to_array<std::string_view>(
        {"kill", "pause", "partition", "wipe_disk", "restore_old_disk"});

template <>
inline constexpr auto cedarline::enum_names<cedarline::harness::DirectoryTarget> =
    std::to_array<std::string_view>({"leader", "follower", "minority", "majority", "all"});
