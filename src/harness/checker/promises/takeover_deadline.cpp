#include "harness/checker/promises/takeover_deadline.hpp"

#include <fmt/format.h>

#include "base/ids.hpp"
#include "harness/checker/model/impairment.hpp"

namespace cedarline::harness::checker {
namespace {

constexpr Duration notice_time_max = 5s;
/// A returning device may have missed every notice. It then asks the directory, with a back-off.
constexpr Duration validation_retry_time_max = 30s;
/// Two parts of a pool find each other by random gossip, and the index then has to load.
constexpr Duration pool_join_time_max = 30s;
/// The clients of a larger pool cannot all ask the directory within the deadline.
constexpr std::size_t polled_pool_size_max = 15;
constexpr Duration check_interval = 50ms;

/// Returns when the host last regained an unimpaired path to other peers, or infinite_future.
Duration get_stable_time(const Device& host) {
  if (!host.status.is_reachable || delays_packets(host.impairment)) {
    return infinite_future;
  }
  const bool has_rejoined = !host.isolations.empty() && !host.status.is_isolated;
  return std::max({host.rebound_at, has_rejoined ? host.isolations.back().max : infinite_past,
                   host.reachable_since > host.started_at ? host.reachable_since : infinite_past});
}

/// The same for its path to the directory. A cut that ended before `replaced_at` lost no notice.
Duration get_directory_path_start(const Device& host, Duration replaced_at) {
  if (host.impairment.is_cut_off_from_directory) {
    return infinite_future;
  }
  return std::max(get_stable_time(host), host.directory_regained_at > replaced_at
                                             ? host.directory_regained_at
                                             : infinite_past);
}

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
    split_session_count_ += are_separated(*other, device) ? 1 : 0;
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

void TakeoverDeadline::handle_record(const Device& device, const record::RoleChanged& change) {
  if (change.role == Role::supernode) {
    promotion_times_.try_emplace(&device, state_.get_time());
  } else {
    promotion_times_.erase(&device);
  }
}

void TakeoverDeadline::handle_record(const Device& device, const record::Stopped& /*stopped*/) {
  promotion_times_.erase(&device);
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

Duration TakeoverDeadline::get_path_start(const Obligation& obligation) const {
  const Device& device = *obligation.device;
  const Device* primary = state_.find_device(device.primary.supernode);
  if (primary == nullptr || !primary->status.is_supernode || primary->start.is_silent_dropper ||
      are_separated(device, *primary)) {
    return infinite_future;
  }
  Duration source_start = get_directory_path_start(*primary, obligation.replaced_at);
  if (source_start > get_stable_time(*primary)) {
    const auto promotion = promotion_times_.find(primary);
    const Duration primary_since =
        std::max(get_stable_time(*primary),
                 promotion != promotion_times_.end() ? promotion->second : infinite_past);
    for (const auto& [supernode, promotion_time] : promotion_times_) {
      if (are_separated(*supernode, *primary)) {
        continue;
      }
      const Duration member_since =
          std::max({promotion_time, get_stable_time(*supernode), primary_since});
      source_start = std::min(
          source_start, std::max(member_since + pool_join_time_max,
                                 get_directory_path_start(*supernode, obligation.replaced_at)));
    }
    if (promotion_times_.size() <= polled_pool_size_max) {
      source_start =
          std::min(source_start, get_directory_path_start(device, obligation.replaced_at));
    }
  }
  return std::max({get_stable_time(device), get_stable_time(*primary), source_start});
}

// A record shows when a fault starts and ends, but not the election or the replay that follows.
bool TakeoverDeadline::may_directory_lack_leader() const {
  return state_.get_quorum_loss_time() != infinite_future ||
         (!state_.get_directory_faults().empty() &&
          state_.get_time() < state_.get_directory_fault_change_time() + validation_retry_time_max);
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
  obligation.path_start =
      std::max(obligation.path_start, std::min(get_path_start(obligation), now));
  if (may_directory_lack_leader()) {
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
  findings.counters["sessions_replaced_across_split"] = split_session_count_;
  findings.counters["call_ends_of_replaced_sessions"] = call_end_count_;
  findings.counters["replacements_learned_after_5s"] = late_count_;
}

}  // namespace cedarline::harness::checker
