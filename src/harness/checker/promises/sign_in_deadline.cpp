#include "harness/checker/promises/sign_in_deadline.hpp"

#include <fmt/format.h>

#include "base/ids.hpp"

namespace cedarline::harness::checker {
namespace {

constexpr Duration sign_in_time_max = 5s;
/// A client times its retry-after on its own clock, which may run slow.
constexpr double retry_after_drift_factor = 1.02;

}  // namespace

void SignInDeadline::add_obligation(const Device& device, Step step, Duration delay) {
  obligations_.try_emplace(device.index,
                           Obligation{step, state_.get_time(),
                                      state_.get_active_time(device) + delay + sign_in_time_max});
}

void SignInDeadline::close_obligation(const Device& device) {
  const auto entry = obligations_.extract(device.index);
  if (!entry) {
    return;
  }
  const Obligation& obligation = entry.mapped();
  if (const Duration excess = state_.get_active_time(device) - obligation.deadline; excess > 0s) {
    constexpr std::array step_names{"the first sign-in attempt after the start",
                                    "the outcome of the sign-in attempt",
                                    "the retry after the refusal"};
    state_.add_violation(
        result_, device,
        fmt::format("{} at {} is {:.3f} s past its deadline",
                    step_names.at(to_underlying(obligation.step)),
                    state_.format_time(obligation.created_at), to_seconds(excess)));
    result_.mark_missed_deadline(excess);
  }
}

void SignInDeadline::check_reply_time(const Device& device, const PendingCommand& pending) {
  const Duration elapsed = state_.get_active_time(device) - pending.active_time;
  if (elapsed <= sign_in_time_max) {
    return;
  }
  ++late_reply_count_;
  if (pending.command.kind == CommandKind::sign_in) {
    state_.add_violation(result_, device,
                         fmt::format("sign_in sent at {} had no reply for {:.3f} s",
                                     state_.format_time(pending.sent_at), to_seconds(elapsed)));
    result_.mark_missed_deadline(elapsed - sign_in_time_max);
  }
}

void SignInDeadline::close_process(const Device& device) {
  close_obligation(device);
  if (waiting_devices_.erase(device.index) != 0) {
    for (const PendingCommand& pending : state_.get_pending_commands(device)) {
      check_reply_time(device, pending);
    }
  }
}

void SignInDeadline::handle_record(const Device& device, const record::Started& started) {
  if (started.has_state && !device.has_ended_session) {
    add_obligation(device, Step::first_attempt);
  }
}

void SignInDeadline::handle_record(const Device& device,
                                   const record::ShutdownRequested& /*shutdown*/) {
  close_obligation(device);
}

void SignInDeadline::handle_record(const Device& device, const record::Stopped& /*stopped*/) {
  close_process(device);
}

void SignInDeadline::handle_record(const Device& device, const record::CommandSent& command) {
  waiting_devices_[device.index] = &device;
  if (command.kind == CommandKind::sign_in || command.kind == CommandKind::sign_out) {
    close_obligation(device);
  }
}

void SignInDeadline::handle_record(const Device& device, const record::CommandReplied& reply) {
  const PendingCommand* pending = state_.find_command(device, reply.id);
  if (pending == nullptr) {
    return;
  }
  if (state_.get_pending_commands(device).size() == 1) {
    waiting_devices_.erase(device.index);
  }
  check_reply_time(device, *pending);
  if (pending->command.kind == CommandKind::sign_in && reply.error && reply.retry_after_ms == 0) {
    state_.add_violation(
        result_, device,
        fmt::format("the sign_in reply {} has no retry-after time", to_string(*reply.error)));
  }
}

void SignInDeadline::handle_record(const Device& device, const record::AttemptStarted& attempt) {
  if (attempt.kind == overlay::AttemptKind::reattach || !device.is_running()) {
    return;
  }
  ++result_.checked_count;
  // A new attempt does not extend the deadline of one that has had no outcome.
  const auto entry = obligations_.find(device.index);
  if (entry != obligations_.end() && entry->second.step != Step::outcome) {
    close_obligation(device);
  }
  add_obligation(device, Step::outcome);
}

void SignInDeadline::handle_record(const Device& device, const record::SignedIn& /*signed_in*/) {
  close_obligation(device);
}

void SignInDeadline::handle_record(const Device& device, const record::SignInRefused& refusal) {
  close_obligation(device);
  if (refusal.retry_after_ms == 0) {
    state_.add_violation(
        result_, device,
        fmt::format("the refusal {} has no retry-after time", to_string(refusal.error)));
  }
  if (is_retryable(refusal.error) && device.is_running()) {
    add_obligation(device, Step::retry,
                   from_seconds(retry_after_drift_factor * refusal.retry_after_ms / 1000));
  }
}

void SignInDeadline::handle_record(const Device& device, const record::Superseded& /*superseded*/) {
  if (!device.has_open_login()) {
    close_obligation(device);
  }
}

void SignInDeadline::add_findings(Findings& findings) {
  for (const DeviceIndex index : get_sorted_keys(obligations_)) {
    close_process(*state_.find_device(index));
  }
  for (const DeviceIndex index : get_sorted_keys(waiting_devices_)) {
    close_process(*waiting_devices_.at(index));
  }
  findings.counters["replies_later_than_5s"] = late_reply_count_;
  findings.promises.push_back(result_);
}

}  // namespace cedarline::harness::checker
