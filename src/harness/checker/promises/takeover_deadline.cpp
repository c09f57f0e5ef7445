#include "harness/checker/promises/takeover_deadline.hpp"

#include <fmt/format.h>

#include "base/ids.hpp"
#include "harness/checker/model/impairment.hpp"

namespace cedarline::harness::checker {
namespace {

constexpr Duration notice_time_max = 5s;
/// A device learns that its path has changed only at its next keepalive or retry.
constexpr Duration reattach_time_max = 30s;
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
      obligations_.push_back({&device, other, {}, nullptr, now, now});
      return;
    }
    obligations_.push_back({other, &device, {}, nullptr, now, now});
    if (const auto call = connected_calls_.find(other->index); call != connected_calls_.end()) {
      const auto& ends = call_ends_.at(call->second);
      for (const Device* end : ends) {
        ++call_end_count_;
        obligations_.push_back({end, &device, call->second,
                                end == ends.front() ? ends.back() : ends.front(), now, now});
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

bool TakeoverDeadline::has_stable_path(const Device& device) const {
  const Duration changed_at =
      std::max(device.rebound_at,
               device.reachable_since > device.started_at ? device.reachable_since : infinite_past);
  return device.status.is_reachable && !delays_packets(device.impairment) &&
         changed_at + reattach_time_max <= state_.get_time();
}

bool TakeoverDeadline::can_be_notified(const Device& device) const {
  const Device* supernode = state_.find_device(device.primary.supernode);
  return has_stable_path(device) && supernode != nullptr && has_stable_path(*supernode) &&
         supernode->status.is_supernode && !supernode->start.is_silent_dropper;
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
  if (!can_be_notified(device)) {
    obligation.reachable_since = now;
  }
  const Duration time_max =
      obligation.reachable_since == obligation.replaced_at ? notice_time_max : reattach_time_max;
  if (now <= obligation.reachable_since + time_max +
                 state_.get_clock_error(device, *obligation.new_device)) {
    return false;
  }
  state_.add_violation(
      result_, device,
      fmt::format(
          "{} still continues, although device {} replaced the session at {} and the news "
          "could reach this device from {}",
          obligation.call ? fmt::format("call {}", to_underlying(*obligation.call)) : "its session",
          obligation.new_device->index, state_.format_time(obligation.replaced_at),
          state_.format_time(obligation.reachable_since)));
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
