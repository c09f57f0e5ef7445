#include "harness/checker/metrics/call_setup.hpp"

#include <cmath>
#include <numeric>

#include <fmt/format.h>

#include "base/ids.hpp"

namespace cedarline::harness::checker {
namespace {

constexpr Duration ring_time_max = 3s;
constexpr Duration signed_in_ring_time_max = 5s;
constexpr Duration audio_time_max = 1s;
constexpr std::size_t window_seconds_min = 10;
constexpr double window_calls_min = 500;
constexpr std::size_t recovery_window_seconds = 30;
constexpr double recovered_dial_share_max = 1.2;
constexpr double recovered_failure_rate_max = 0.005;
constexpr double standard_deviations_max = 3;

/// Element i of the result is the sum of the first i values.
std::vector<double> compute_prefix_sums(const std::vector<double>& values) {
  std::vector<double> sums(values.size() + 1);
  std::partial_sum(values.begin(), values.end(), sums.begin() + 1);
  return sums;
}

}  // namespace

void CallSetup::handle_time() {
  calls_.remove_expired(state_.get_time(),
                        [&](CallId id, const Call& call) { judge_call(id, call); });
}

void CallSetup::handle_record(const Device& device, const record::CallDialed& dial) {
  if (dial.purpose != CallPurpose::traffic || state_.get_phase() != Phase::measurement) {
    return;
  }
  ++dialed_count_;
  add_at_index(dials_per_second_, state_.get_second(state_.get_time()));
  const User* callee = state_.find_user(dial.user);
  if (!device.status.is_available || callee == nullptr || !callee->current->status.is_available) {
    return;
  }
  if (state_.is_hidden_from(*callee->current, device, dial)) {
    ++hidden_callee_count_;
    return;
  }
  Call& call = get_call(dial.call);
  call.caller = &device;
  call.callee = callee->current;
  call.are_both_signed_in = device.has_signed_in() && call.callee->has_signed_in();
  call.dialed_at = state_.get_time();
  call.caller_link = get_link_snapshot(device);
  call.callee_link = get_link_snapshot(*call.callee);
  call.answer_delay_floor =
      get_delay_floor(state_.get_scenario(), call.caller_link, call.callee_link);
  add_conditions(call);
}

void CallSetup::handle_record(const Device& /*device*/, const record::DialReplied& reply) {
  Call& call = get_call(reply.call);
  call.replied_at = state_.get_time();
  call.error = reply.error;
  add_conditions(call);
}

void CallSetup::handle_record(const Device& device, const record::Ringing& ringing) {
  if (Call& call = get_call(ringing.call); call.ringing_device == nullptr) {
    call.ringing_device = &device;
    call.rang_at = state_.get_time();
  }
}

void CallSetup::handle_record(const Device& /*device*/, const record::CallCommandSent& command) {
  Call& call = get_call(command.call);
  Duration& time = command.kind == CommandKind::answer ? call.answered_at : call.hung_up_at;
  time = std::min(time, state_.get_time());
  if (command.kind == CommandKind::answer && call.caller != nullptr) {
    call.answer_delay_floor = get_delay_floor(
        state_.get_scenario(), get_link_snapshot(*call.caller), get_link_snapshot(*call.callee));
  }
}

void CallSetup::handle_record(const Device& /*device*/, const record::CallEnded& ended) {
  if (Call& call = get_call(ended.call); call.ended_at == infinite_future) {
    call.ended_at = state_.get_time();
    call.end_reason = ended.reason;
    if (call.answered_at == infinite_future) {
      add_conditions(call);
    }
  }
}

void CallSetup::handle_record(const Device& device, const record::AudioStarted& audio) {
  Call& call = get_call(audio.call);
  if (call.first_audio_device == nullptr) {
    call.first_audio_device = &device;
  } else if (call.first_audio_device != &device) {
    call.two_way_audio_at = std::min(call.two_way_audio_at, state_.get_time());
    add_conditions(call);
  }
}

void CallSetup::add_conditions(Call& call) const {
  if (call.caller == nullptr) {
    return;
  }
  // The first conditions found are the likely cause; later ones are mostly their consequences.
  if (call.caller_conditions == 0) {
    call.caller_conditions = get_device_conditions(state_, *call.caller);
  }
  if (call.callee_conditions == 0) {
    call.callee_conditions = get_device_conditions(state_, *call.callee);
  }
  if (call.directory_conditions == 0) {
    call.directory_conditions = get_directory_conditions(state_);
  }
}

Duration CallSetup::get_reach_time(const Call& call) const {
  if (call.ringing_device != nullptr && call.ringing_device->user == call.callee->user) {
    return call.rang_at;
  }
  const Duration margin = state_.get_clock_error(*call.caller, *call.callee);
  const auto was_busy = [&](const Device* device) {
    return occupancy_.was_busy(*device, call.dialed_at - margin, call.replied_at + margin);
  };
  return call.error == ErrorCode::busy && std::ranges::any_of(call.callee->user->devices, was_busy)
             ? call.replied_at
             : infinite_future;
}

std::string CallSetup::find_failure(const Call& call, Duration interrupted_at) const {
  const Duration reached_at = get_reach_time(call);
  if (reached_at == infinite_future) {
    if (call.error == ErrorCode::busy) {
      return "busy_without_a_call";
    }
    return call.error ? std::string(to_string(*call.error)) : "no_ring";
  }
  if (reached_at - call.dialed_at > ring_time_max) {
    return "late_ring";
  }
  // During a login the previous device may still ring, and is then superseded.
  if (call.ringing_device != call.callee) {
    return "";
  }
  const Duration cutoff = std::min(interrupted_at, call.hung_up_at) -
                          state_.get_clock_error(*call.caller, *call.callee);
  if (call.ended_at < std::min(cutoff, call.answered_at) &&
      call.ended_at - call.rang_at <= answer_delay_max) {
    return fmt::format("{}_while_ringing", to_string(call.end_reason));
  }
  const Duration audio_deadline = call.answered_at + audio_time_max;
  if (audio_deadline < cutoff && call.two_way_audio_at > audio_deadline) {
    return call.two_way_audio_at == infinite_future ? "no_audio" : "late_audio";
  }
  return "";
}

// The answer must reach the caller before the caller's audio can leave.
bool CallSetup::is_failure_forced(const Call& call) const {
  const Duration floor = get_delay_floor(state_.get_scenario(), call.caller_link, call.callee_link);
  return call.error == ErrorCode::busy
             ? 2 * floor > ring_time_max
             : floor > ring_time_max || 2 * call.answer_delay_floor > audio_time_max;
}

void CallSetup::judge_call(CallId id, const Call& call) {
  if (call.caller == nullptr) {
    return;
  }
  const Duration interrupted_at = find_interruption(*call.caller, *call.callee, call.dialed_at);
  // An interrupted call is left out whatever its outcome, so that the rate has no bias.
  if (call.are_both_signed_in && interrupted_at > call.dialed_at + signed_in_ring_time_max) {
    ++signed_in_tally_.call_count;
    const bool is_reached = get_reach_time(call) - call.dialed_at <= signed_in_ring_time_max;
    signed_in_tally_.failure_count += is_reached ? 0 : 1;
  }
  if (interrupted_at <= call.dialed_at + ring_time_max) {
    return;
  }
  ++tallies_by_nat_.at(to_underlying(call.callee->start.nat)).call_count;
  add_at_index(calls_per_second_, state_.get_second(call.dialed_at));
  busy_count_ += call.error == ErrorCode::busy ? 1 : 0;
  answered_count_ += call.answered_at != infinite_future ? 1 : 0;
  if (call.ringing_device != nullptr) {
    ring_latencies_.add_sample(std::max(to_seconds(call.rang_at - call.dialed_at), 0.0));
  }
  const bool is_callee_idle = call.error != ErrorCode::busy || call.ringing_device != nullptr ||
                              get_reach_time(call) == infinite_future;
  idle_callee_tally_.call_count += is_callee_idle ? 1 : 0;
  if (const std::string outcome = find_failure(call, interrupted_at); !outcome.empty()) {
    idle_callee_tally_.failure_count += is_callee_idle ? 1 : 0;
    add_failure(id, call, outcome);
  }
}

void CallSetup::add_failure(CallId id, const Call& call, const std::string& outcome) {
  ++tallies_by_nat_.at(to_underlying(call.callee->start.nat)).failure_count;
  add_at_index(failures_per_second_[outcome], state_.get_second(call.dialed_at));
  const bool is_forced = is_failure_forced(call);
  forced_failure_count_ += is_forced ? 1 : 0;
  std::string conditions = is_forced ? "forced by delay" : "";
  append_condition_names(conditions, "caller ", call.caller_conditions);
  append_condition_names(conditions, "callee ", call.callee_conditions);
  append_condition_names(conditions, "", call.directory_conditions);
  causes_.add_case(outcome, conditions, *call.callee, call.dialed_at, [&] {
    std::string text =
        fmt::format("call {} from device {} ({} to {})", to_underlying(id), call.caller->index,
                    get_enum_name(call.caller->start.nat), get_enum_name(call.callee->start.nat));
    for (const auto& [step, time] : {std::pair("ring", call.rang_at),
                                     {"reply", call.replied_at},
                                     {"answer", call.answered_at},
                                     {"two-way audio", call.two_way_audio_at},
                                     {"end", call.ended_at}}) {
      if (time != infinite_future) {
        text += fmt::format(", {} {:+.3f} s", step, to_seconds(time - call.dialed_at));
      }
    }
    return text + describe_path(state_.get_scenario(), call.caller_link, call.callee_link);
  });
}

std::vector<double> CallSetup::count_failures_per_second() const {
  std::vector<double> failures(calls_per_second_.size());
  for (const auto& [outcome, counts] : failures_per_second_) {
    std::ranges::transform(counts, failures, failures.begin(), std::plus());
  }
  return failures;
}

Metric CallSetup::compute_surge_recovery_time() const {
  Duration surge_start = infinite_future;
  Duration surge_end{};
  for (const ScenarioEvent& event : state_.get_scenario().events) {
    if (const auto* surge = std::get_if<CallSurgeEvent>(&event.action)) {
      surge_start = std::min(surge_start, event.at);
      surge_end = std::max(surge_end, event.at + surge->duration);
    }
  }
  const auto second_count = static_cast<std::size_t>(state_.get_scenario().duration / 1s);
  auto second = static_cast<std::size_t>(std::ceil(to_seconds(surge_end)));
  if (surge_start == infinite_future || surge_start < 1s ||
      second + recovery_window_seconds > second_count) {
    return {};
  }
  const auto sum_counts = [&](std::vector<double> counts) {
    counts.resize(second_count);
    return compute_prefix_sums(counts);
  };
  const std::vector<double> dial_sums = sum_counts(dials_per_second_);
  const std::vector<double> call_sums = sum_counts(calls_per_second_);
  const std::vector<double> failure_sums = sum_counts(count_failures_per_second());
  const auto baseline_seconds = static_cast<std::size_t>(surge_start / 1s);
  const double level =
      dial_sums[baseline_seconds] * recovery_window_seconds / static_cast<double>(baseline_seconds);
  const double dial_count_max =
      recovered_dial_share_max * level + standard_deviations_max * std::sqrt(std::max(level, 1.0));
  for (; second + recovery_window_seconds <= second_count; ++second) {
    const auto sum_window = [&](const std::vector<double>& sums) {
      return sums[second + recovery_window_seconds] - sums[second];
    };
    if (sum_window(dial_sums) <= dial_count_max &&
        sum_window(failure_sums) <= recovered_failure_rate_max * sum_window(call_sums)) {
      return {static_cast<double>(second) - to_seconds(surge_end), 1};
    }
  }
  return {infinity, 1};
}

Metric CallSetup::compute_worst_window() const {
  const std::size_t second_count = calls_per_second_.size();
  const std::vector<double> failures = count_failures_per_second();
  const std::vector<double> call_sums = compute_prefix_sums(calls_per_second_);
  const std::vector<double> failure_sums = compute_prefix_sums(failures);
  const auto compute_rate = [&](std::size_t start, std::size_t end) {
    return compute_ratio(failure_sums[end] - failure_sums[start],
                         static_cast<std::uint64_t>(call_sums[end] - call_sums[start]));
  };
  const auto is_wide_enough = [&](std::size_t start, std::size_t end) {
    return end >= start + window_seconds_min &&
           call_sums[end] - call_sums[start] >= window_calls_min;
  };
  // Each window is the narrowest one that starts, or that ends, at some second.
  Metric worst = compute_rate(0, second_count);
  std::size_t start = 0;
  for (std::size_t end = 1; end <= second_count; ++end) {
    for (; is_wide_enough(start, end); ++start) {
      worst = std::ranges::max(worst, compute_rate(start, end), {}, &Metric::value);
    }
    if (start > 0) {
      worst = std::ranges::max(worst, compute_rate(start - 1, end), {}, &Metric::value);
    }
  }
  return worst;
}

void CallSetup::add_findings(Findings& findings) {
  calls_.remove_expired(infinite_future,
                        [&](CallId id, const Call& call) { judge_call(id, call); });
  Tally total;
  Metric worst_nat;
  for (std::size_t nat = 0; nat < tallies_by_nat_.size(); ++nat) {
    const Tally& tally = tallies_by_nat_[nat];
    total.call_count += tally.call_count;
    total.failure_count += tally.failure_count;
    const Metric rate = compute_ratio(tally.failure_count, tally.call_count);
    if (worst_nat.sample_count == 0 || rate.value > worst_nat.value) {
      worst_nat = rate;
    }
    const std::string prefix = fmt::format("calls_to_{}", enum_names<NatClass>[nat]);
    findings.counters[prefix] = tally.call_count;
    findings.counters[prefix + "_failed"] = static_cast<std::uint64_t>(tally.failure_count);
  }
  findings.metrics["call_failure_rate"] = compute_ratio(total.failure_count, total.call_count);
  findings.metrics["call_failure_rate_idle_callee"] =
      compute_ratio(idle_callee_tally_.failure_count, idle_callee_tally_.call_count);
  findings.metrics["call_failure_rate_worst_nat"] = worst_nat;
  findings.metrics["call_failure_rate_worst_window"] = compute_worst_window();
  findings.metrics["surge_recovery_time"] = compute_surge_recovery_time();
  findings.metrics["call_setup_success"] = compute_ratio(
      static_cast<double>(signed_in_tally_.call_count) - signed_in_tally_.failure_count,
      signed_in_tally_.call_count);
  findings.metrics["ring_latency_p50"] = ring_latencies_.compute_quantile(500);
  findings.metrics["ring_latency_p99"] = ring_latencies_.compute_quantile(990);
  findings.counters["calls_dialed"] = dialed_count_;
  findings.counters["calls_excluded"] = dialed_count_ - total.call_count;
  findings.counters["calls_to_invisible_strangers"] = hidden_callee_count_;
  findings.counters["calls_busy"] = busy_count_;
  findings.counters["calls_answered"] = answered_count_;
  findings.counters["calls_failed"] = static_cast<std::uint64_t>(total.failure_count);
  findings.counters["calls_failed_forced"] = forced_failure_count_;
  findings.causes["failed_calls"] = causes_.get_groups();
  findings.timeline.push_back({"calls", "counted", calls_per_second_});
  for (const auto& [outcome, counts] : failures_per_second_) {
    findings.timeline.push_back({"call_failures", outcome, counts});
  }
}

}  // namespace cedarline::harness::checker
