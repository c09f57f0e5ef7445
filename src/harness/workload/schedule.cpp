#include "harness/workload/schedule.hpp"

#include <algorithm>
#include <cmath>

#include "harness/workload/sessions.hpp"

namespace cedarline::harness {
namespace {

/// When every account is online, churn has no reserve, and a user returns after this time.
constexpr double absence_seconds_min = 10;
/// From the last start of the warm-up to its end: a few cycles of election and presence.
constexpr Duration settling_duration_max = 45s;
/// The warm-up's pool grows from nothing, and a larger population's start rate would flood its
/// first supernodes. The rate rises with a time constant that the pool can follow.
constexpr double unramped_population_max = 300'000;
constexpr double start_ramp_time_constant_seconds = 16;
constexpr DurationRange flaky_downtime{10s, 40s};
constexpr DurationRange repeat_uptime{1s, 30s};
/// How long before an event a supernode asks whether it is a victim.
constexpr DurationRange victim_query_lead{500ms, 1s};
/// The share of the online peers that serve, at the pool's target load.
constexpr double expected_supernode_share = 1.0 / 200;

const Victims* find_victims(const ScenarioEvent& event) {
  return std::visit(
      [](const auto& action) -> const Victims* {
        if constexpr (requires { action.victims; }) {
          return &action.victims;
        }
        return nullptr;
      },
      event.action);
}

SeededRandom make_event_random(const Workload& workload, std::uint32_t event_index,
                               DeviceIndex host) {
  return SeededRandom(hash_integers(workload.scenario.seed, Stream::event, event_index, host));
}

/// Calls `visitor(time, is_arrival)` for each change that churn makes to `host` before `end`. A
/// first device alternates between sessions and absences, which keeps `online` of them in session.
template <typename Visitor>
void visit_churn(const Workload& workload, DeviceIndex host, TimePoint end, Visitor visitor) {
  const PopulationSettings& settings = workload.scenario.population;
  if (settings.mean_session == Duration{}) {
    return;
  }
  const double reserve_count = workload.population.get_first_device_count() - settings.online;
  const double absence_seconds = std::max(
      to_seconds(settings.mean_session) * reserve_count / settings.online, absence_seconds_min);
  SeededRandom random = make_churn_random(workload, host);
  bool is_online = host < settings.online;
  TimePoint time = workload.measurement_start +
                   (is_online ? draw_session_remainder(random, settings.mean_session)
                              : draw_exponential(random, absence_seconds));
  while (time < end) {
    is_online = !is_online;
    visitor(time, is_online);
    time += is_online ? draw_session(random, settings.mean_session)
                      : draw_exponential(random, absence_seconds);
  }
}

/// Returns the start rate at `progress`, from 0 to 1, of the warm-up's starts, relative to its
/// peak. It rises while the pool grows from one supernode, and then falls, because the hosts that
/// already run take more and more of the CPU.
double get_relative_start_rate(double progress) {
  constexpr double initial_rate = 0.05;
  constexpr double peak_progress = 0.15;
  constexpr double final_rate = 0.35;
  return progress < peak_progress
             ? std::lerp(initial_rate, 1.0, progress / peak_progress)
             : std::lerp(final_rate, 1.0, (1 - progress) / (1 - peak_progress));
}

/// Returns how long before the measured period a host of the initial population starts.
Duration draw_initial_uptime(const Workload& workload, Random& random) {
  const WorkloadOptions& options = workload.options;
  // A falling start rate leaves a smaller backlog.
  constexpr Duration shaped_settling_duration_max = 25s;
  const Duration uptime_min = std::min(
      options.warm_up / 2,
      options.settling_duration.value_or(options.shapes_start_rate ? shaped_settling_duration_max
                                                                   : settling_duration_max));
  if (!options.shapes_start_rate) {
    const Duration ramp_end_uptime =
        options.warm_up - compute_start_ramp_duration(workload.scenario);
    Duration uptime = random.draw_duration(uptime_min, options.warm_up);
    while (uptime > ramp_end_uptime &&
           !random.draw_bernoulli(
               std::exp(to_seconds(ramp_end_uptime - uptime) / start_ramp_time_constant_seconds))) {
      uptime = random.draw_duration(uptime_min, options.warm_up);
    }
    return uptime;
  }
  double progress = random.draw_fraction();
  while (!random.draw_bernoulli(get_relative_start_rate(progress))) {
    progress = random.draw_fraction();
  }
  return options.warm_up - from_seconds(progress * to_seconds(options.warm_up - uptime_min));
}

/// Overlapping delays add up. Each loss or share applies to what the others leave.
void merge_impairment(Impairment& sum, const Impairment& part) {
  sum.outbound_partition = std::max(sum.outbound_partition, part.outbound_partition);
  sum.inbound_partition = std::max(sum.inbound_partition, part.inbound_partition);
  sum.is_isolated |= part.is_isolated;
  sum.unreachable_replica_mask |= part.unreachable_replica_mask;
  sum.extra_loss += (1 - sum.extra_loss) * part.extra_loss;
  sum.extra_delay += part.extra_delay;
  sum.cross_traffic_share += (1 - sum.cross_traffic_share) * part.cross_traffic_share;
  sum.busy_delay = std::max(sum.busy_delay, part.busy_delay);
}

class ScheduleBuilder {
 public:
  ScheduleBuilder(const Workload& workload, DeviceIndex host)
      : workload_(workload), host_(host), profile_(workload.population.get_profile(host)) {
    add_sessions();
    if (profile_.is_flaky) {
      add_flaky_crashes();
    }
    for (const ScenarioEvent& event : workload_.scenario.events) {
      add_event(event);
      ++event_index_;
    }
  }

  std::vector<Action> build_actions() {
    std::ranges::stable_sort(actions_, {}, &Action::time);
    return std::move(actions_);
  }

  Impairment combine_impairments(TimePoint time, std::uint64_t victim_mask) const {
    Impairment sum;
    for (const ImpairmentPeriod& period : impairments_) {
      if (period.start <= time && time < period.end && (period.victim_bit & ~victim_mask) == 0) {
        merge_impairment(sum, period.impairment);
      }
    }
    return sum;
  }

 private:
  struct ImpairmentPeriod {
    TimePoint start;
    TimePoint end;
    std::uint64_t victim_bit = 0;
    Impairment impairment;
  };

  SeededRandom make_random(Stream stream) const {
    return SeededRandom(hash_integers(workload_.scenario.seed, stream, host_));
  }

  Action& add_action(TimePoint time, ActionKind kind) {
    return actions_.emplace_back(
        Action{.time = time, .kind = kind, .event_index = event_index_, .victim_bit = victim_bit_});
  }

  void add_start(TimePoint time, StartCause cause, bool loses_state = false) {
    Action& action = add_action(time, ActionKind::start);
    action.start_cause = cause;
    action.loses_state = loses_state;
  }

  void add_stop(TimePoint time, StopCause cause, bool is_graceful = false) {
    Action& action = add_action(time, ActionKind::stop);
    action.stop_cause = cause;
    action.is_graceful = is_graceful;
  }

  void add_sessions() {
    SeededRandom random = make_random(Stream::first_start);
    const TimePoint origin = workload_.measurement_start;
    if (host_ >= workload_.population.get_first_device_count()) {
      add_start(origin + random.draw_duration({}, workload_.scenario.duration),
                StartCause::second_device);
      return;
    }
    if (host_ < workload_.scenario.population.online) {
      add_start(origin - draw_initial_uptime(workload_, random), StartCause::initial);
    }
    visit_churn(workload_, host_, workload_.measurement_end, [&](TimePoint time, bool is_arrival) {
      if (is_arrival) {
        add_start(time, StartCause::churn);
      } else {
        add_stop(time, StopCause::churn, random.draw_bernoulli(graceful_departure_share));
      }
    });
  }

  void add_flaky_crashes() {
    SeededRandom random = make_random(Stream::flaky_crash);
    TimePoint time = workload_.measurement_start + random.draw_duration({}, flaky_uptime.max);
    while (time < workload_.measurement_end) {
      add_stop(time, StopCause::flaky);
      time += draw_in_range(random, flaky_downtime);
      add_start(time, StartCause::flaky);
      time += draw_in_range(random, flaky_uptime);
    }
  }

  void add_event(const ScenarioEvent& event) {
    const TimePoint time = workload_.measurement_start + event.at;
    SeededRandom random = make_event_random(workload_, event_index_, host_);
    victim_bit_ = 0;
    if (profile_.is_eligible && is_role_dependent(event)) {
      const auto* rollback = std::get_if<WitnessRollbackEvent>(&event.action);
      const auto& region = rollback != nullptr ? rollback->region : find_victims(event)->region;
      if (region.value_or(profile_.region) != profile_.region) {
        return;
      }
      add_action(time - draw_in_range(random, victim_query_lead), ActionKind::select_victim);
      victim_bit_ = get_victim_bit(workload_.scenario, event_index_);
    } else if (find_victims(event) != nullptr &&
               !is_victim(workload_, event_index_, host_, false)) {
      return;
    }
    std::visit([&](const auto& action) { add_actions(time, action, random); }, event.action);
  }

  void add_actions(TimePoint time, const RestartEvent& event, Random& random) {
    time += random.draw_duration({}, event.window);
    const bool loses_state = random.draw_bernoulli(event.lose_state_fraction);
    const std::int64_t repeat_count = draw_in_range(random, event.repeat);
    SeededRandom boot_random(
        hash_integers(workload_.scenario.seed, Stream::boot, event_index_, host_));
    const bool changes_address =
        SeededRandom(
            hash_integers(workload_.scenario.seed, Stream::new_address, event_index_, host_))
            .draw_bernoulli(event.new_address_fraction);
    for (std::int64_t count = 0; count < repeat_count && time < workload_.measurement_end;
         ++count) {
      add_stop(time, StopCause::restart, event.graceful);
      time += draw_in_range(random, event.downtime);
      const Duration uptime = draw_in_range(random, repeat_uptime);
      const bool is_last = count + 1 == repeat_count || time + uptime >= workload_.measurement_end;
      add_boot_impairments(time, is_last ? Duration::max() : uptime, event, boot_random);
      add_start(time, StartCause::restart, loses_state);
      actions_.back().changes_address = changes_address;
      time += uptime;
    }
  }

  void add_boot_impairments(TimePoint time, Duration uptime, const RestartEvent& event,
                            Random& random) {
    add_impairment(time, std::min(draw_in_range(random, event.network_delay), uptime),
                   {.outbound_partition = Impairment::Partition::from_all,
                    .inbound_partition = Impairment::Partition::from_all});
    const Duration busy_period = std::min(draw_in_range(random, event.busy_period), uptime);
    add_impairment(time, busy_period, {.busy_delay = draw_in_range(random, event.busy_delay)});
  }

  void add_actions(TimePoint time, const WitnessRollbackEvent& event, Random& random) {
    if (profile_.is_eligible) {
      add_action(workload_.measurement_start - victim_query_lead.max, ActionKind::back_up_witness)
          .victim_bit = 0;
      add_stop(time, StopCause::restart);
      add_start(time + draw_in_range(random, event.downtime), StartCause::restart);
      actions_.back().rolls_back_witness = true;
    }
  }

  void add_actions(TimePoint time, const SuspendEvent& event, Random& random) {
    add_action(time, ActionKind::suspend).duration = draw_in_range(random, event.duration);
  }

  void add_actions(TimePoint time, const PartitionEvent& event, Random& random) {
    const auto scope = event.from == PartitionScope::all ? Impairment::Partition::from_all
                                                         : Impairment::Partition::from_directory;
    add_impairment(time, draw_in_range(random, event.duration),
                   {.outbound_partition = scope,
                    .inbound_partition = event.one_way ? Impairment::Partition::none : scope});
  }

  void add_actions(TimePoint time, const RegionSplitEvent& event, Random& /*random*/) {
    const bool is_isolated = profile_.region == event.region;
    const std::uint32_t island_mask = (1U << event.replica_count) - 1;
    const std::uint32_t all_mask = (1U << workload_.scenario.directory.replicas) - 1;
    if (is_isolated || island_mask != 0) {
      add_impairment(time, event.duration,
                     {.is_isolated = is_isolated,
                      .unreachable_replica_mask = static_cast<std::uint16_t>(
                          is_isolated ? all_mask - island_mask : island_mask)});
    }
  }

  void add_actions(TimePoint time, const DegradeEvent& event, Random& random) {
    const Duration duration = draw_in_range(random, event.duration);
    const Duration extra_delay = draw_in_range(random, event.extra_delay);
    add_impairment(time, duration,
                   {.extra_loss = draw_in_range(random, event.loss), .extra_delay = extra_delay});
  }

  void add_actions(TimePoint time, const CrossTrafficEvent& event, Random& random) {
    const Duration duration = draw_in_range(random, event.duration);
    add_impairment(time, duration, {.cross_traffic_share = draw_in_range(random, event.share)});
  }

  void add_actions(TimePoint time, const RebindEvent& /*event*/, Random& /*random*/) {
    add_action(time, ActionKind::rebind);
  }

  void add_actions(TimePoint time, const PolicyChangeEvent& /*event*/, Random& /*random*/) {
    add_action(time, ActionKind::change_policy);
  }

  // CallAgent applies a surge, and the runner a directory fault.
  static void add_actions(TimePoint, const ClockJumpEvent&, Random&) {}
  static void add_actions(TimePoint, const CallSurgeEvent&, Random&) {}
  static void add_actions(TimePoint, const DirectoryFaultEvent&, Random&) {}

  void add_impairment(TimePoint time, Duration duration, const Impairment& impairment) {
    if (duration == Duration{}) {
      return;
    }
    impairments_.push_back({time, time + duration, victim_bit_, impairment});
    add_action(time, ActionKind::update_impairment);
    add_action(time + duration, ActionKind::update_impairment);
  }

  const Workload& workload_;
  DeviceIndex host_;
  HostProfile profile_;
  /// Of the event whose actions are being added.
  std::uint32_t event_index_ = 0;
  std::uint64_t victim_bit_ = 0;
  std::vector<Action> actions_;
  std::vector<ImpairmentPeriod> impairments_;
};

}  // namespace

Duration compute_start_ramp_duration(const Scenario& scenario) {
  const double rate_ratio = std::max(scenario.population.online / unramped_population_max, 1.0);
  return from_seconds(std::round(start_ramp_time_constant_seconds * std::log(rate_ratio)));
}

std::vector<Action> build_schedule(const Workload& workload, DeviceIndex host) {
  return ScheduleBuilder(workload, host).build_actions();
}

Impairment get_impairment(const Workload& workload, DeviceIndex host, TimePoint time,
                          std::uint64_t victim_mask) {
  return ScheduleBuilder(workload, host).combine_impairments(time, victim_mask);
}

bool is_in_session(const Workload& workload, DeviceIndex host, TimePoint time) {
  bool is_online = host < workload.scenario.population.online;
  visit_churn(workload, host, time, [&](TimePoint, bool is_arrival) { is_online = is_arrival; });
  return is_online;
}

std::optional<double> get_supernode_fraction(const ScenarioEvent& event) {
  const Victims* victims = find_victims(event);
  return victims != nullptr ? victims->supernode_fraction : std::nullopt;
}

bool is_role_dependent(const ScenarioEvent& event) {
  return get_supernode_fraction(event) ||
         std::holds_alternative<WitnessRollbackEvent>(event.action);
}

std::uint64_t get_victim_bit(const Scenario& scenario, std::uint32_t event_index) {
  return std::uint64_t{1} << std::count_if(
             scenario.events.begin(), scenario.events.begin() + event_index, is_role_dependent);
}

bool is_victim(const Workload& workload, std::uint32_t event_index, DeviceIndex host,
               bool is_supernode) {
  const Scenario& scenario = workload.scenario;
  const Victims& victims = *find_victims(scenario.events[event_index]);
  if (victims.region && *victims.region != workload.population.get_profile(host).region) {
    return false;
  }
  double fraction = victims.fraction;
  if (victims.supernode_fraction) {
    const double share = std::min(expected_supernode_share, scenario.population.eligible_fraction);
    fraction = is_supernode ? *victims.supernode_fraction
                            : (fraction - share * *victims.supernode_fraction) / (1 - share);
  }
  const std::uint64_t key = hash_integers(scenario.seed, Stream::victim, event_index);
  const std::uint32_t online = scenario.population.online;
  if (host >= online) {
    return SeededRandom(hash_integers(key, host)).draw_bernoulli(fraction);
  }
  return static_cast<double>(Permutation(online, key).map_forward(host)) + 0.5 < fraction * online;
}

}  // namespace cedarline::harness
