#include "harness/checker/promises/takeover_deadline.hpp"

#include <fmt/format.h>

#include "base/ids.hpp"
#include "harness/checker/model/impairment.hpp"

namespace cedarline::harness::checker {
namespace {

constexpr Duration notice_time_max = 5s;
/// A returning device may have missed every notice. It then asks the directory, with a back-off.
constexpr Duration validation_retry_time_max = 30s;
constexpr Duration check_interval = 50ms;

}  // namespace

void TakeoverDeadline::handle_record(const Device& device, const record::SignedIn& signed_in) {
  const Duration now = state_.get_time();
  for (const Device* other : device.user->devices) {
    // The grant of the older session may be the later to arrive.
    const bool is_newer = other->epoch < signed_in.epoch;
    if (other == &device ||
        (is_newer && (!other->has_process || !other->has_signed_in() || other->is_replaced()))) {
      continue;
    }
    ++session_count_;
    if (!is_newer) {
      obligations_.push_back({&device, other, {}, now});
      return;
    }
    obligations_.push_back({other, &device, {}, now});
    if (const auto call = connected_calls_.find(other->index); call != connected_calls_.end()) {
      for (const Device* end : call_ends_.at(call->second)) {
        ++call_end_count_;
        obligations_.push_back({end, &device, call->second, now});
      }
    }
  }
}

void TakeoverDeadline::handle_record(const Device& device, const record::CallConnected& connected) {
  remove_call_end(device);
  connected_calls_[device.index] = connected.call;
  call_ends_[connected.call].push_back(&device);
}

void TakeoverDeadline::handle_record(const Device& device, const record::CallEnded& /*ended*/) {
  remove_call_end(device);
}

void TakeoverDeadline::handle_record(const Device& device, const record::Stopped& /*stopped*/) {
  remove_call_end(device);
}

void TakeoverDeadline::remove_call_end(const Device& device) {
  if (const auto call = connected_calls_.extract(device.index)) {
    auto& ends = call_ends_.at(call.mapped());
    ends.erase(std::ranges::find(ends, &device));
    if (ends.empty()) {
      call_ends_.erase(call.mapped());
    }
  }
}

Duration TakeoverDeadline::get_path_start(const Device& device) const {
  const auto get_stable_time = [](const Device& host) {
    if (!host.status.is_reachable || delays_packets(host.impairment)) {
      return infinite_future;
    }
    return std::max(host.rebound_at,
                    host.reachable_since > host.started_at ? host.reachable_since : infinite_past);
  };
  const Device* supernode = state_.find_device(device.primary.supernode);
  if (supernode == nullptr || !supernode->status.is_supernode ||
      supernode->start.is_silent_dropper || supernode->impairment.is_cut_off_from_directory) {
    return infinite_future;
  }
  return std::max(get_stable_time(device), get_stable_time(*supernode));
}

bool TakeoverDeadline::is_fulfilled(const Obligation& obligation) const {
  const Device& device = *obligation.device;
  if (obligation.call) {
    const auto call = connected_calls_.find(device.index);
    return call == connected_calls_.end() || call->second != *obligation.call;
  }
  return device.has_ended_session || !device.is_replaced() || device.has_open_login() ||
         device.stopped_at >= obligation.replaced_at;
}

bool TakeoverDeadline::check_obligation(Obligation& obligation) {
  const Duration now = state_.get_time();
  const Device& device = *obligation.device;
  if (is_fulfilled(obligation)) {
    late_count_ += now > obligation.replaced_at + notice_time_max ? 1 : 0;
    ++result_.checked_count;
    return true;
  }
  obligation.path_start = std::max(obligation.path_start, std::min(get_path_start(device), now));
  const Device* primary = state_.find_device(device.primary.supernode);
  if (!state_.get_directory_faults().empty() || device.impairment.is_cut_off_from_directory ||
      (primary != nullptr && primary->impairment.is_cut_off_from_directory)) {
    obligation.retry_time = validation_retry_time_max;
  }
  const Duration deadline =
      std::max(obligation.replaced_at, obligation.path_start + obligation.retry_time) +
      notice_time_max;
  if (now <= deadline + state_.get_clock_error(device, *obligation.new_device)) {
    return false;
  }
  state_.add_violation(
      result_, device,
      fmt::format(
          "{} still continues at {}, although device {} replaced the session at {}",
          obligation.call ? fmt::format("call {}", to_underlying(*obligation.call)) : "its session",
          state_.format_time(deadline), obligation.new_device->index,
          state_.format_time(obligation.replaced_at)));
  return true;
}

void TakeoverDeadline::handle_time() {
  if (!obligations_.empty() && state_.get_time() >= next_check_time_ &&
      state_.get_phase() != Phase::finished) {
    next_check_time_ = state_.get_time() + check_interval;
    obligations_.remove_if([this](Obligation& obligation) { return check_obligation(obligation); });
  }
}

void TakeoverDeadline::add_findings(Findings& findings) const {
  findings.counters["sessions_replaced_while_running"] = session_count_;
  findings.counters["call_ends_of_replaced_sessions"] = call_end_count_;
  findings.counters["replacements_learned_after_5s"] = late_count_;
}

}  // namespace cedarline::harness::checker
