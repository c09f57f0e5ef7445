#include "harness/checker/promises/no_stale_ring.hpp"

#include <fmt/format.h>

#include "base/ids.hpp"

namespace cedarline::harness::checker {
namespace {

constexpr Duration dial_reply_time_max = 5s;
constexpr const char* late_reply_problem = "had no reply within 5 s";

}  // namespace

void NoStaleRing::handle_time() {
  dials_.remove_expired(state_.get_time(), [&](CallId id, const Dial& dial) {
    if (!check_dial(id, dial)) {
      dials_.get_or_add(id, state_.get_time()) = dial;
    }
  });
}

void NoStaleRing::handle_record(const Device& device, const record::CallDialed& dial) {
  ++result_.checked_count;
  Dial& entry = dials_.get_or_add(dial.call, state_.get_time());
  entry.caller = &device;
  entry.user = dial.user;
  latest_dials_[device.index] = dial.call;
  if (const User* callee = state_.find_user(dial.user);
      callee != nullptr && state_.is_hidden_from(*callee->current, device, dial)) {
    entry.hidden_dial = dial;
  }
  entry.sent_at = state_.get_time();
  entry.sent_active_time = state_.get_active_time(device);
}

void NoStaleRing::handle_record(const Device& device, const record::DialReplied& reply) {
  Dial& entry = dials_.get_or_add(reply.call, state_.get_time());
  entry.reply_active_time = state_.get_active_time(device);
  entry.has_succeeded = !reply.error;
}

void NoStaleRing::handle_record(const Device& device, const record::Ringing& ringing) {
  const Duration now = state_.get_time();
  const auto id = to_underlying(ringing.call);
  Dial& dial = dials_.get_or_add(ringing.call, now);
  if (dial.ringing_device == nullptr || device.user->index != dial.user) {
    dial.ringing_device = &device;
  }
  if (dial.hidden_dial && state_.is_hidden_from(device, *dial.caller, *dial.hidden_dial) &&
      !is_dialing(device, *dial.caller->user)) {
    state_.add_violation(result_, device,
                         fmt::format("call {} of a stranger rang an invisible user", id));
  }
  if (device.is_replaced() &&
      now > device.replaced_at + state_.get_clock_error(device, *device.replaced_by)) {
    state_.add_violation(result_, device,
                         fmt::format("call {} rang under epoch {}, which device {} replaced at {}",
                                     id, to_underlying(device.epoch), device.replaced_by->index,
                                     state_.format_time(device.replaced_at)));
  } else if (device.has_ended_session) {
    state_.add_violation(result_, device,
                         fmt::format("call {} rang after the device's session had ended", id));
  } else if (device.is_replaced()) {
    ++result_.unordered_count;
    rings_[{device.index, ringing.call}] = state_.get_active_time(device);
  } else if (device.has_process) {
    rings_[{device.index, ringing.call}] = infinite_future;
  }
}

void NoStaleRing::handle_record(const Device& device, const record::CallCommandSent& command) {
  end_ring(device, command.call);
}

void NoStaleRing::handle_record(const Device& device, const record::CallEnded& ended) {
  end_ring(device, ended.call);
}

void NoStaleRing::handle_record(const Device& device, const record::SignedIn& signed_in) {
  for (const Device* other : device.user->devices) {
    if (other == &device || other->epoch > signed_in.epoch) {
      continue;
    }
    for (auto ring = rings_.lower_bound({other->index, CallId{}});
         ring != rings_.end() && ring->first.first == other->index; ++ring) {
      ring->second = std::min(ring->second, state_.get_active_time(*other));
    }
  }
}

void NoStaleRing::handle_record(const Device& device, const record::Stopped& /*stopped*/) {
  auto ring = rings_.lower_bound({device.index, CallId{}});
  while (ring != rings_.end() && ring->first.first == device.index) {
    ring = end_ring(ring);
  }
}

void NoStaleRing::end_ring(const Device& device, CallId id) {
  if (const auto ring = rings_.find({device.index, id}); ring != rings_.end()) {
    end_ring(ring);
  }
}

NoStaleRing::Rings::iterator NoStaleRing::end_ring(Rings::iterator ring) {
  const Device& device = *state_.find_device(ring->first.first);
  const Duration overrun = state_.get_active_time(device) - ring->second;
  if (device.is_replaced() && overrun > 0s) {
    // A timer ends the ring, and a valid run may fire any timer this late.
    if (overrun > late_action_threshold + state_.get_clock_error(device, *device.replaced_by)) {
      state_.add_violation(
          result_, device,
          fmt::format("call {} kept ringing for {:.3f} s after device {} replaced the session",
                      to_underlying(ring->first.second), to_seconds(overrun),
                      device.replaced_by->index));
    } else {
      ++result_.unordered_count;
    }
  }
  return rings_.erase(ring);
}

// Two users who dial each other are connected by one of the calls, just after the other's reply.
bool NoStaleRing::is_dialing(const Device& device, const User& callee) const {
  const auto id = latest_dials_.find(device.index);
  const Dial* dial = id == latest_dials_.end() ? nullptr : dials_.find_call(id->second);
  return dial != nullptr && dial->user == callee.index &&
         state_.get_active_time(device) <=
             dial->reply_active_time.value_or(infinite_future) + late_action_threshold;
}

bool NoStaleRing::may_lack_ring_record(const Dial& dial) const {
  const User* callee = state_.find_user(dial.user);
  const auto was_killed = [&](const Device* device) { return device->stopped_at >= dial.sent_at; };
  return state_.has_lost_host() ||
         (callee != nullptr && std::ranges::any_of(callee->devices, was_killed));
}

bool NoStaleRing::check_dial(CallId id, const Dial& dial) {
  if (dial.caller == nullptr) {
    return true;
  }
  const Device& caller = *dial.caller;
  const bool has_restarted = caller.started_at > dial.sent_at;
  const Duration unanswered_until =
      has_restarted ? dial.sent_active_time : state_.get_active_time(caller);
  const Duration reply_time =
      dial.reply_active_time.value_or(unanswered_until) - dial.sent_active_time;
  const std::string_view problem = [&] {
    if (dial.ringing_device != nullptr && dial.ringing_device->user->index != dial.user) {
      return "rang a device of another user";
    }
    if (dial.has_succeeded && dial.ringing_device == nullptr && !may_lack_ring_record(dial)) {
      return "was reported as ringing, but no device rang";
    }
    return reply_time > dial_reply_time_max ? late_reply_problem : "";
  }();
  if (problem.empty()) {
    return dial.reply_active_time || has_restarted || !caller.has_process;
  }
  state_.add_violation(result_, caller,
                       fmt::format("call {} to user {}, dialled at {}, {}", to_underlying(id),
                                   dial.user, state_.format_time(dial.sent_at), problem));
  if (problem == late_reply_problem) {
    result_.mark_missed_deadline(reply_time - dial_reply_time_max);
  }
  return true;
}

void NoStaleRing::add_findings(Findings& findings) {
  dials_.remove_expired(infinite_future,
                        [&](CallId id, const Dial& dial) { check_dial(id, dial); });
  while (!rings_.empty()) {
    end_ring(rings_.begin());
  }
  findings.promises.push_back(result_);
}

}  // namespace cedarline::harness::checker
