#include "harness/checker/verdict.hpp"

#include <fmt/format.h>

#include "harness/scenario/formatter.hpp"

namespace cedarline::harness::checker {
namespace {

/// A load generator is behind if more actions than this are late, or any is later than this.
constexpr std::uint64_t late_action_percent_max = 1;
constexpr std::uint32_t lag_ms_max = 3000;
/// Of the measured time of all machines together.
constexpr double frozen_share_max = 0.005;
/// Churn and flaky peers keep a few clients offline at any moment.
constexpr std::uint64_t initial_online_percent_min = 90;
/// Records of one process may be timed this far out of order.
constexpr Duration disorder_max = 1s;
/// How much shorter than the scenario's duration the measured period may be.
constexpr Duration duration_tolerance = 3s;
constexpr std::size_t defect_messages_max = 5;
/// A roster tolerates this many faulty members. The history does not show who is in which.
constexpr std::size_t rolled_back_witnesses_max = 2;
constexpr double storm_fraction_max = 0.3;
/// Of all partitions, suspends and rebinds together. Any more could take the whole pool.
constexpr double disrupted_fraction_max = 0.1;
/// Leaves a restarted client half of the 10 minutes in which it must sign in.
constexpr Duration disruption_duration_max = 5min;

/// Adds the victims of a partition, suspend or rebind to `disrupted_fraction`.
bool is_within_storm_scope(const Scenario& scenario, const ScenarioEvent& event,
                           double& disrupted_fraction) {
  const auto add_disruption = [&](const Victims& victims, Duration duration) {
    disrupted_fraction += std::max(victims.fraction, victims.supernode_fraction.value_or(0));
    return disrupted_fraction <= disrupted_fraction_max && duration <= disruption_duration_max &&
           event.at + duration <= scenario.duration;
  };
  if (const auto* partition = std::get_if<PartitionEvent>(&event.action)) {
    return add_disruption(partition->victims, partition->duration.max);
  }
  if (const auto* suspend = std::get_if<SuspendEvent>(&event.action)) {
    return add_disruption(suspend->victims, suspend->duration.max);
  }
  if (const auto* rebind = std::get_if<RebindEvent>(&event.action)) {
    return add_disruption(rebind->victims, {});
  }
  if (const auto* restart = std::get_if<RestartEvent>(&event.action)) {
    return restart->victims.fraction <= storm_fraction_max;
  }
  return std::holds_alternative<DirectoryFaultEvent>(event.action) ||
         std::holds_alternative<CrossTrafficEvent>(event.action) ||
         std::holds_alternative<CallSurgeEvent>(event.action) ||
         std::holds_alternative<ClockJumpEvent>(event.action);
}

/// The last restarts of a storm wait the longest, so a verdict without them would be too good.
void add_truncated_storms(const Scenario& scenario, std::vector<std::string>& reasons) {
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    const auto* restart = std::get_if<RestartEvent>(&scenario.events[index].action);
    if (restart == nullptr) {
      continue;
    }
    const Duration last_stop_time = scenario.events[index].at + restart->window;
    const Duration last_start_time = last_stop_time + restart->downtime.max;
    if (last_stop_time > scenario.duration) {
      reasons.push_back(
          fmt::format("event.{} stops clients until {:g} s, after the duration of {:g} s", index,
                      to_seconds(last_stop_time), to_seconds(scenario.duration)));
    } else if (last_start_time > scenario.duration + drain_duration_max) {
      reasons.push_back(fmt::format(
          "event.{} starts clients until {:g} s, after the drain's end at {:g} s", index,
          to_seconds(last_start_time), to_seconds(scenario.duration + drain_duration_max)));
    }
  }
}

/// A scenario that states no expectation gets the default bounds on the calls that it had.
std::vector<Expectation> list_expectations(const Scenario& scenario, const Findings& findings) {
  if (!scenario.expectations.empty()) {
    return scenario.expectations;
  }
  std::vector<Expectation> defaults{{"call_failure_rate", "call_failure_rate", 0.01},
                                    {"dropped_calls_max", "dropped_calls", 0}};
  std::erase_if(defaults, [&](const Expectation& expectation) {
    return findings.metrics.at(expectation.metric).sample_count == 0;
  });
  return defaults;
}

/// A peer misses a reply deadline if its timer runs later than the deadline's margin, and then by
/// less than the lag. Lag explains no other kind of violation.
bool may_be_due_to_lag(const PromiseResult& promise, Duration lag) {
  return promise.missed_deadline_count == promise.violation_count &&
         lag >= reply_deadline - command_timeout && promise.deadline_excess_max <= lag;
}

}  // namespace

VerdictRules::VerdictRules(const RunState& state, const HistoryHeader& header,
                           const ClientCounts& clients)
    : Analyzer(state),
      clients_(clients),
      host_count_(header.host_count),
      recorded_host_count_(header.get_recorded_host_count()) {}

void VerdictRules::add_defect(const std::string& message) {
  if (++defect_count_ <= defect_messages_max) {
    defects_.push_back(fmt::format("at {}, {}", state_.format_time(state_.get_time()), message));
  }
}

void VerdictRules::validate_record(const Record& record, const Device* device) {
  ++record_count_;
  if (state_.get_time() - record.time > disorder_max) {
    add_defect(fmt::format("a record is {:.3f} s out of order",
                           to_seconds(state_.get_time() - record.time)));
  }
  if (device == nullptr) {
    // A fault may hit a machine that is off.
    if (record.device != no_device && !std::holds_alternative<record::Rebound>(record.body) &&
        !std::holds_alternative<record::ImpairmentChanged>(record.body)) {
      add_defect(fmt::format("device {} has a record before its first start", record.device));
    }
  } else if (const auto* started = std::get_if<record::Started>(&record.body)) {
    if (device->has_process || started->user != device->user->index) {
      add_defect(fmt::format("device {} starts while it runs, or as another user", record.device));
    }
  }
}

void VerdictRules::handle_record(const Device& device, const record::Stopped& stopped) {
  if (stopped.cause == StopCause::unexpected) {
    add_defect(fmt::format("the process of device {} died unexpectedly", device.index));
  }
}

void VerdictRules::handle_record(const Device& device,
                                 const record::WitnessRolledBack& /*rollback*/) {
  rolled_back_witnesses_.insert(device.index);
}

void VerdictRules::handle_run_record(const record::ProcessSampled& sample) {
  whole_run_lag_max_ms_ = std::max(whole_run_lag_max_ms_, sample.lag_max_ms);
  // A sample covers the time before its record, so the first one may be all warm-up.
  if (state_.is_observing() &&
      state_.get_time() - state_.get_phase_start(Phase::measurement) > late_action_threshold) {
    action_count_ += sample.action_count;
    late_action_count_ += sample.late_action_count;
    lag_max_ms_ = std::max(lag_max_ms_, sample.lag_max_ms);
  }
}

// What is left of the lag beyond the machine's freezes may be too little to be late.
void VerdictRules::handle_run_record(const record::ActionsDelayed& delayed) {
  const bool is_late = delayed.lag_ms * 1ms >= late_action_threshold;
  handle_run_record(record::ProcessSampled{.late_action_count = is_late ? delayed.action_count : 0,
                                           .lag_max_ms = delayed.lag_ms});
}

void VerdictRules::handle_run_record(const record::MachineFrozen& frozen) {
  ++freeze_count_;
  frozen_ms_ += frozen.duration_ms;
  freeze_max_ms_ = std::max(freeze_max_ms_, frozen.duration_ms);
}

void VerdictRules::handle_run_record(const record::DirectoryFaultChanged& change) {
  if (!change.is_active) {
    return;
  }
  auto faults = state_.get_directory_faults();
  faults.emplace(change.replica, change.fault);
  std::set<std::uint8_t> faulted_replicas;
  std::set<std::uint8_t> faulty_disks;
  for (const auto& [replica, fault] : faults) {
    faulted_replicas.insert(replica);
    if (fault == DirectoryFault::wipe_disk || fault == DirectoryFault::restore_old_disk) {
      faulty_disks.insert(replica);
    }
  }
  const std::size_t replica_count = state_.get_scenario().directory.replicas;
  const auto update_reason = [&](std::string& reason, std::size_t count, std::string_view noun) {
    if (reason.empty() && count > (replica_count - 1) / 2) {
      reason = fmt::format("directory_fault {} at {} leaves {} of {} {} faulty",
                           get_enum_name(change.fault), state_.format_time(state_.get_time()),
                           count, replica_count, noun);
    }
  };
  update_reason(faulted_majority_reason_, faulted_replicas.size(), "replicas");
  update_reason(faulty_disk_majority_reason_, faulty_disks.size(), "disks");
}

std::string VerdictRules::find_not_judged_reason(std::string_view promise_id) const {
  // The client alone keeps the sign-in deadline, whatever happens to the directory.
  if (promise_id == "sign_in_deadline") {
    return "";
  }
  const bool needs_witnesses = promise_id == "single_session" || promise_id == "no_stale_ring";
  if (needs_witnesses && rolled_back_witnesses_.size() > rolled_back_witnesses_max) {
    return fmt::format("{} witnesses were rolled back", rolled_back_witnesses_.size());
  }
  if (promise_id == "durability" || needs_witnesses) {
    return faulty_disk_majority_reason_;
  }
  const Scenario& scenario = state_.get_scenario();
  double disrupted_fraction = 0;
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    const ScenarioEvent& event = scenario.events[index];
    if (!is_within_storm_scope(scenario, event, disrupted_fraction)) {
      return fmt::format("event.{} is {} at {:g} s", index, describe_event(event).label,
                         to_seconds(event.at));
    }
  }
  if (state_.has_lost_host()) {
    return "a host's history is missing or ends early";
  }
  // Calls and presence do not need the directory, but a client that has lost its state does.
  return promise_id == "storm_recovery" ? faulted_majority_reason_ : faulty_disk_majority_reason_;
}

void VerdictRules::add_invalid_reasons(std::vector<std::string>& reasons) const {
  const Scenario& scenario = state_.get_scenario();
  reasons.insert(reasons.end(), defects_.begin(), defects_.end());
  if (recorded_host_count_ < host_count_) {
    reasons.push_back(
        fmt::format("the history covers {} of {} hosts", recorded_host_count_, host_count_));
  }
  const Duration measured =
      state_.get_phase_start(Phase::drain) - state_.get_phase_start(Phase::measurement);
  if (state_.get_phase() != Phase::finished) {
    reasons.emplace_back("the history ends before the run finished");
  } else if (measured < scenario.duration - duration_tolerance) {
    reasons.push_back(fmt::format("the measured period lasted {:.1f} s of the scenario's {:g} s",
                                  to_seconds(measured), to_seconds(scenario.duration)));
  }
  if (find_not_judged_reason("storm_recovery").empty()) {
    add_truncated_storms(scenario, reasons);
  }
  if (100 * clients_.get_initial_online_count() <
      initial_online_percent_min * scenario.population.online) {
    reasons.push_back(fmt::format("only {} of {} clients were signed in after the warm-up",
                                  clients_.get_initial_online_count(), scenario.population.online));
  }
  if (100 * late_action_count_ > late_action_percent_max * action_count_ ||
      lag_max_ms_ > lag_ms_max) {
    reasons.push_back(fmt::format(
        "the load generator fell behind: {} of {} actions were over {} ms late (limit {}%), and "
        "the worst by {} ms (limit {} ms)",
        late_action_count_, action_count_, late_action_threshold / 1ms, late_action_percent_max,
        lag_max_ms_, lag_ms_max));
  }
  const double frozen_share = to_seconds(frozen_ms_ * 1ms) /
                              (to_seconds(scenario.duration) * static_cast<double>(host_count_));
  if (frozen_share > frozen_share_max) {
    reasons.push_back(fmt::format("the machines were frozen for {:.2f}% of the time (limit {:g}%)",
                                  100 * frozen_share, 100 * frozen_share_max));
  }
}

void VerdictRules::add_findings(Findings& findings) {
  findings.counters["records"] = record_count_;
  findings.counters["generator_actions"] = action_count_;
  findings.counters["generator_late_actions"] = late_action_count_;
  findings.counters["generator_lag_max_ms"] = lag_max_ms_;
  findings.counters["machine_freezes"] = freeze_count_;
  findings.counters["machine_frozen_ms"] = frozen_ms_;
  findings.counters["machine_freeze_max_ms"] = freeze_max_ms_;
  findings.counters["reused_verifications"] = reused_verification_count_;
  add_invalid_reasons(findings.invalid_reasons);
  std::vector<const PromiseResult*> violated_promises;
  for (PromiseResult& promise : findings.promises) {
    promise.not_judged_reason = find_not_judged_reason(promise.id);
    promise.is_judged = promise.not_judged_reason.empty();
    if (promise.is_judged && promise.violation_count > 0) {
      violated_promises.push_back(&promise);
    }
  }
  if (std::ranges::all_of(violated_promises, [this](const PromiseResult* promise) {
        return may_be_due_to_lag(*promise, std::chrono::milliseconds(whole_run_lag_max_ms_));
      })) {
    for (const PromiseResult* promise : violated_promises) {
      findings.invalid_reasons.push_back(fmt::format(
          "the load generator fell behind by {} ms, which may have caused the violations of {}",
          whole_run_lag_max_ms_, promise->id));
    }
  }
  bool has_failed = !violated_promises.empty();
  for (const Expectation& expectation : list_expectations(state_.get_scenario(), findings)) {
    const Metric& metric = findings.metrics.at(expectation.metric);
    bool is_met = expectation.is_lower_bound ? metric.value >= expectation.bound
                                             : metric.value <= expectation.bound;
    if (metric.sample_count == 0) {
      // A run may well hit no call's path.
      is_met = expectation.metric == "audio_gap_p99";
      if (!is_met) {
        findings.invalid_reasons.push_back(fmt::format("expect.{} has no sample", expectation.key));
      }
    }
    findings.expectations.push_back({expectation, metric, is_met});
    has_failed |= !is_met;
  }
  findings.verdict = has_failed ? Verdict::fail : Verdict::pass;
  if (!findings.invalid_reasons.empty()) {
    findings.verdict = Verdict::invalid;
  }
}

}  // namespace cedarline::harness::checker
