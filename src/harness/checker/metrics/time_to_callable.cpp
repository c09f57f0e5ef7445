#include "harness/checker/metrics/time_to_callable.hpp"

namespace cedarline::harness::checker {
namespace {

/// A sample that is interrupted within this time is counted apart; after it, it is infinite.
constexpr Duration interruption_grace = 30s;

}  // namespace

void TimeToCallable::handle_time() {
  probes_.remove_expired(state_.get_time(), [](CallId, const Probe&) {});
}

void TimeToCallable::handle_record(const Device& device,
                                   const record::StartProbeOpened& /*probe*/) {
  if (purpose_ == CallPurpose::start_probe) {
    open_sample(device);
  }
}

void TimeToCallable::handle_record(const Device& device, const record::CallDialed& dial) {
  if (dial.purpose != purpose_ || !state_.is_observing()) {
    return;
  }
  ++probe_count_;
  const DeviceIndex target_index = dial.probed_device.value_or(no_device);
  probes_.get_or_add(dial.call, state_.get_time()) = {target_index, state_.get_time()};
  if (const Device* target = state_.find_device(target_index)) {
    if (state_.is_hidden_from(*target, device, dial)) {
      close_sample(*target, false);
      return;
    }
    const Device* primary = state_.find_device(target->primary.supernode);
    open_sample(*target,
                primary != nullptr ? state_.get_clock_error(device, *primary) : Duration{});
  }
}

void TimeToCallable::handle_record(const Device& device, const record::DialReplied& reply) {
  const Probe* probe = probes_.find_call(reply.call);
  const Device* target = probe == nullptr ? nullptr : state_.find_device(probe->target);
  if (target == nullptr || reply.error != ErrorCode::busy) {
    return;
  }
  const Duration margin = state_.get_clock_error(device, *target);
  const Duration start = std::max(probe->dialed_at - margin, target->started_at);
  if (occupancy_.was_busy(*target, start, state_.get_time())) {
    open_sample(*target);
    close_sample(*target, true);
  }
}

void TimeToCallable::handle_record(const Device& device, const record::Ringing& ringing) {
  // The first probe may be dialled just before the start or death that it is about.
  if (const Probe* probe = probes_.find_call(ringing.call);
      probe != nullptr && probe->target == device.index) {
    open_sample(device);
  }
  close_sample(device, true);
}

void TimeToCallable::handle_record(const Device& device, const record::Stopped& /*stopped*/) {
  close_sample(device, false);
}

void TimeToCallable::handle_status(const Device& device, DeviceStatus /*previous*/) {
  if (!device.is_running() || device.user->current != &device) {
    close_sample(device, false);
  }
}

void TimeToCallable::open_sample(const Device& device, Duration clock_error) {
  const Sample sample = purpose_ == CallPurpose::start_probe
                            ? Sample{device.started_at, device.reachable_time_at_start}
                            : Sample{device.orphaned_at, device.reachable_time_at_orphaning};
  if (!state_.is_observing() || !device.is_running() || device.user->current != &device ||
      sample.start_time < device.started_at || !state_.is_measured(sample.start_time)) {
    return;
  }
  Sample& latest = samples_[device.index];
  if ((!latest.is_open || sample.start_time < latest.restart_deadline) &&
      latest.start_time < sample.start_time) {
    latest = sample;
    latest.restart_deadline = state_.get_time() + clock_error;
    latest.conditions = get_directory_conditions(state_);
    latest.is_open = true;
  }
}

void TimeToCallable::close_sample(const Device& device, bool is_callable) {
  const auto entry = samples_.find(device.index);
  if (entry == samples_.end() || !entry->second.is_open) {
    return;
  }
  // A later sample must start after this one's end, so that no time counts twice.
  const Sample sample = std::exchange(entry->second, Sample{state_.get_time() - 1ns});
  const Duration elapsed = state_.get_reachable_time(device) - sample.start_reachable_time;
  const bool is_interrupted =
      !is_closing_ || !device.status.is_reachable || device.status.is_isolated;
  if (!is_callable && is_interrupted && elapsed <= interruption_grace) {
    ++interrupted_count_;
    return;
  }
  never_callable_count_ += is_callable ? 0 : 1;
  durations_.add_sample(
      {.seconds = is_callable ? to_seconds(elapsed) : infinity,
       .device = &device,
       .start_time = sample.start_time,
       .outcome = classify_delay(device, sample.start_time),
       .conditions = static_cast<Conditions>(sample.conditions | get_directory_conditions(state_) |
                                             get_device_conditions(state_, device))});
}

const char* TimeToCallable::classify_delay(const Device& device, Duration start_time) const {
  const Duration midpoint = start_time + (state_.get_time() - start_time) / 2;
  if (device.has_signed_in() && device.signed_in_at < midpoint) {
    return "slow_attach_or_invite";
  }
  return device.attempt_kind == overlay::AttemptKind::resume ? "slow_resume"
                                                             : "slow_password_sign_in";
}

void TimeToCallable::close_samples() {
  is_closing_ = true;
  for (const DeviceIndex index : get_sorted_keys(samples_)) {
    close_sample(*state_.find_device(index), false);
  }
}

void TimeToCallable::add_findings(Findings& findings) {
  const bool is_start = purpose_ == CallPurpose::start_probe;
  if (is_start) {
    findings.metrics["time_to_callable_p50"] = durations_.compute_quantile(500);
    findings.metrics["time_to_callable_p95"] = durations_.compute_quantile(950);
    findings.metrics["time_to_callable_p99"] = durations_.compute_quantile(990);
    findings.metrics["time_to_callable_p999"] = durations_.compute_quantile(999);
  } else {
    findings.metrics["orphan_recovery_p99"] = durations_.compute_quantile(990);
  }
  const std::string subject = is_start ? "starts" : "orphans";
  findings.counters[subject + "_probe_calls"] = probe_count_;
  findings.counters[subject + "_interrupted_before_callable"] = interrupted_count_;
  findings.counters[subject + "_never_callable"] = never_callable_count_;
  findings.causes["slowest_" + subject] = durations_.classify_slowest();
}

}  // namespace cedarline::harness::checker
