#include "harness/checker/promises/single_session.hpp"

#include <fmt/format.h>

#include "base/ids.hpp"
#include "harness/checker/model/impairment.hpp"

namespace cedarline::harness::checker {
namespace {

/// Logins this far apart are ordered, unless a round trip to the directory may take longer.
constexpr Duration date_error_min = 1s;
/// No round trip outlasts an attempt.
constexpr Duration date_error_max = 5s;
/// A grant or confirmation that precedes the replacement may arrive until its attempt ends.
constexpr Duration attempt_duration_max = 5s;

}  // namespace

void SingleSession::handle_record(const Device& device,
                                  const record::ImpairmentChanged& /*impairment*/) {
  if (delays_packets(device.impairment)) {
    delay_end_times_[device.index] = state_.get_time();
  }
}

Duration SingleSession::get_date_error(const Device& device) const {
  const auto delay_end = delay_end_times_.find(device.index);
  if (delays_packets(device.impairment) ||
      (delay_end != delay_end_times_.end() && delay_end->second >= device.login_sent_at)) {
    return date_error_max;
  }
  // A TCP handshake, a tunnel's two hops, and a commit through a follower.
  const Scenario& scenario = state_.get_scenario();
  const Duration hop_rtt =
      scenario.link.rtt_max + 2 * (scenario.link.jitter + scenario.link.jitter_spread +
                                   std::chrono::milliseconds(device.link.extra_delay_ms));
  return std::clamp(3 * hop_rtt + 2 * scenario.directory.rtt.max, date_error_min, date_error_max);
}

void SingleSession::handle_record(const Device& device, const record::SignedIn& signed_in) {
  ++result_.checked_count;
  if (signed_in.epoch < device.epoch) {
    state_.add_violation(result_, device,
                         fmt::format("the epoch went back from {} to {}",
                                     to_underlying(device.epoch), to_underlying(signed_in.epoch)));
  } else if (signed_in.epoch == device.epoch && !device.has_signed_in()) {
    state_.add_violation(
        result_, device,
        fmt::format("a new process repeats epoch {}", to_underlying(device.epoch)));
  }
  check_restored_session(device, signed_in.epoch);
  for (const Device* other : device.user->devices) {
    if (other != &device && other->epoch != Epoch{}) {
      check_epoch_order(device, signed_in.epoch, *other);
    }
  }
}

// A session that restarts without the directory keeps an epoch below that of its replacement.
void SingleSession::check_restored_session(const Device& device, Epoch epoch) {
  const bool is_logging_in = device.has_open_login() && device.login_sent_at >= device.started_at;
  if (!device.is_replaced() || is_logging_in || epoch >= device.user->owner->epoch) {
    return;
  }
  const Duration replaced_at =
      device.replaced_at + state_.get_clock_error(device, *device.replaced_by);
  if (device.started_at > replaced_at ||
      state_.get_active_time(device) - device.active_time_at_replacement >
          attempt_duration_max + (replaced_at - device.replaced_at)) {
    state_.add_violation(
        result_, device,
        fmt::format("it signed in with epoch {}, although device {} replaced the session at {}",
                    to_underlying(epoch), device.replaced_by->index,
                    state_.format_time(device.replaced_at)));
  }
}

void SingleSession::check_epoch_order(const Device& device, Epoch epoch, const Device& other) {
  const auto add_violation = [&](std::string_view problem) {
    state_.add_violation(
        result_, device,
        fmt::format("{} epoch {}, although device {} signed in with epoch {} at {}", problem,
                    to_underlying(epoch), other.index, to_underlying(other.epoch),
                    state_.format_time(other.signed_in_at)));
  };
  if (epoch == other.epoch) {
    add_violation("it was given");
  } else if (epoch > other.epoch) {
    if (other.epoch > device.epoch && !device.has_open_login()) {
      add_violation("without a login of its own, it took the session back with");
    } else if (device.has_open_login() && other.signed_in_at >= other.login_sent_at &&
               other.login_sent_at > device.login_sent_at + get_date_error(device) +
                                         state_.get_clock_error(device, other)) {
      add_violation(fmt::format("a retry of its older login, sent at {}, was given",
                                state_.format_time(device.login_sent_at)));
    }
  } else if (device.has_open_login() && device.login_sent_at > other.signed_in_at) {
    if (device.login_sent_at > other.signed_in_at + state_.get_clock_error(device, other)) {
      add_violation("its newer login was given the lower");
    } else {
      ++result_.unordered_count;
    }
  }
}

void SingleSession::check_session_end(const Device& device, ErrorCode cause) {
  if (device.has_ended_session) {
    return;
  }
  ++result_.checked_count;
  const auto may_be_newer = [&](const Device* other) {
    if (other == &device || other->login_sent_at == infinite_past) {
      return false;
    }
    const Duration latest_time =
        std::min(other->login_closed_at, other->login_sent_at + get_date_error(*other));
    return latest_time + state_.get_clock_error(device, *other) >= device.login_sent_at;
  };
  if (std::ranges::any_of(device.user->devices, may_be_newer)) {
    return;
  }
  if (state_.has_lost_host()) {
    ++result_.unordered_count;
    return;
  }
  state_.add_violation(
      result_, device,
      fmt::format("it was told {}, although no other device has a newer login", to_string(cause)));
}

void SingleSession::handle_record(const Device& device, const record::SignInRefused& refusal) {
  // A process that was killed during its login may have stored no session.
  const bool is_revoked =
      refusal.error == ErrorCode::not_signed_in && device.signed_in_at >= device.login_sent_at;
  const bool rejects_device_secret =
      device.attempt_kind == overlay::AttemptKind::resume && is_credential_error(refusal.error);
  if (refusal.error == ErrorCode::superseded || refusal.error == ErrorCode::stale_state ||
      is_revoked || rejects_device_secret) {
    check_session_end(device, refusal.error);
  }
}

void SingleSession::handle_record(const Device& device, const record::Superseded& /*superseded*/) {
  // With a login open, the event is about the session that the login replaces.
  if (!device.has_open_login()) {
    check_session_end(device, ErrorCode::superseded);
  }
}

void SingleSession::check_success(const Device& device, Duration sent_at,
                                  std::string_view command) {
  if (sent_at <= device.replaced_at) {
    return;
  }
  if (sent_at <= device.replaced_at + state_.get_clock_error(device, *device.replaced_by)) {
    ++result_.unordered_count;
    return;
  }
  state_.add_violation(
      result_, device,
      fmt::format("{} sent at {} succeeded under epoch {}, which device {} replaced at {}", command,
                  state_.format_time(sent_at), to_underlying(device.epoch),
                  device.replaced_by->index, state_.format_time(device.replaced_at)));
}

void SingleSession::handle_record(const Device& device, const record::CommandReplied& reply) {
  const PendingCommand* pending = state_.find_command(device, reply.id);
  if (pending != nullptr && !reply.error && is_write(pending->command.kind) &&
      pending->command.kind != CommandKind::create_account) {
    ++result_.checked_count;
    check_success(device, pending->sent_at, to_string(pending->command.kind));
  }
}

void SingleSession::handle_record(const Device& device, const record::CallDialed& dial) {
  ++result_.checked_count;
  if (device.is_replaced()) {
    stale_dials_[dial.call] = {&device, state_.get_time()};
  }
}

void SingleSession::handle_record(const Device& /*device*/, const record::Ringing& ringing) {
  if (const auto dial = stale_dials_.extract(ringing.call)) {
    check_success(*dial.mapped().device, dial.mapped().sent_at,
                  fmt::format("the dial of call {}", to_underlying(ringing.call)));
  }
}

void SingleSession::handle_record(const Device& device, const record::CallCommandSent& command) {
  if (command.kind == CommandKind::answer && device.is_replaced()) {
    stale_answers_[command.call] = {&device, state_.get_time()};
  }
}

void SingleSession::handle_record(const Device& /*device*/,
                                  const record::CallConnected& connected) {
  if (const auto answer = stale_answers_.extract(connected.call)) {
    check_success(*answer.mapped().device, answer.mapped().sent_at,
                  fmt::format("the answer of call {}", to_underlying(connected.call)));
  }
}

void SingleSession::add_findings(Findings& findings) { findings.promises.push_back(result_); }

}  // namespace cedarline::harness::checker
