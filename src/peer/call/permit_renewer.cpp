#include "peer/call/permit_renewer.hpp"

#include "protocol/witness/constants.hpp"

namespace cedarline::peer {
namespace {

/// While the last request has no permit, as during the election of a new directory leader. A
/// retransmission would not do, because a permit's lifetime runs from the first transmission.
constexpr Duration retry_interval = 400ms;
/// The same if a replica has the request in a slow log.
constexpr Duration slow_log_interval_max = 1s;
constexpr Duration witness_margin_min = 1s;
/// Beyond a round trip, what a permit of either source normally takes at most.
constexpr Duration permit_delay_max = 300ms;
constexpr Duration witness_retry_delay = 500ms;
/// This long after an answer check, the caller's acceptance is overdue, and a permit is requested.
constexpr Duration acceptance_timeout = hedge_interval_min;

}  // namespace

TimePoint PermitRenewer::get_expiry(const Source& source) const {
  if (source.expiry == never) {
    return never;
  }
  const Duration step = context_.peer.observer.read_wall_clock_offset() - source.wall_clock_offset;
  return source.expiry - std::max(step, Duration{});
}

std::string PermitRenewer::get_display_name() const {
  if (display_name_ || is_name_reused_) {
    return display_name_.value_or("");
  }
  return context_.contacts.load_display_name(caller_.user);
}

TimePoint PermitRenewer::get_ring_start_limit() const {
  return has_permit() ? get_expiry() - retry_interval : never;
}

// A renewal normally ends before the witnesses would be asked. While they carry the ring, a request
// only gives the directory the chance to refuse.
Duration PermitRenewer::get_directory_interval(TimePoint now) const {
  if (has_answer_check() && checked_number_ == directory_.last_request.number) {
    return demand_time_ - directory_.last_request.time;
  }
  if (get_expiry(directory_) <= now && now + permit_lifetime < get_expiry(witnesses_)) {
    return witness_margin_min;
  }
  // Only permits that arrive with little of their lifetime left must be closer together.
  const Duration remaining_lifetime = permit_lifetime - rtt_.get_rtt();
  const Duration interval_min =
      context_.directory.get_proposal_notice_time() > directory_.last_request.time
          ? std::clamp(remaining_lifetime - retry_interval, retry_interval, slow_log_interval_max)
          : retry_interval;
  if (directory_.granted_number != directory_.last_request.number) {
    return interval_min;
  }
  return std::max(remaining_lifetime - get_witness_margin() - permit_delay_max - 2 * queue_delay_,
                  interval_min);
}

// The witnesses take two round trips, and so does an answer with the caller's acceptance.
Duration PermitRenewer::get_witness_margin() const {
  return std::max(2 * context_.get_typical_rtt().get_rtt() + permit_delay_max, witness_margin_min);
}

TimePoint PermitRenewer::get_witness_request_time() const {
  const Duration rtt = context_.get_typical_rtt().get_rtt();
  const Duration margin = get_witness_margin();
  if (!has_fresh_permit()) {
    const bool is_directory_failing =
        context_.is_directory_silent || (has_permit() && get_expiry(directory_) <= demand_time_);
    return is_directory_failing
               ? demand_time_
               : demand_time_ + std::min(rtt + permit_delay_max, permit_lifetime - margin);
  }
  const auto subtract = [this](const Source& source, Duration duration) {
    return source.expiry == never ? never : get_expiry(source) - duration;
  };
  return std::max(subtract(directory_, margin),
                  subtract(witnesses_, witness::permit_lifetime - witness::permit_renewal_age));
}

void PermitRenewer::renew_permit(Schedule& schedule, Duration dial_age, Duration queue_delay) {
  queue_delay_ = queue_delay;
  demand_time_ = has_requested() ? demand_time_ : schedule.now;
  ask_directory(schedule, dial_age);
  ask_witnesses(schedule, dial_age);
}

const PermitRenewer::Request& PermitRenewer::start_request(TimePoint now, Duration dial_age,
                                                           Source& source) {
  return source.last_request = {++request_count_, now,
                                context_.peer.observer.read_wall_clock_offset(), dial_age};
}

void PermitRenewer::ask_directory(Schedule& schedule, Duration dial_age) {
  const TimePoint now = schedule.now;
  const bool is_fresh = directory_.last_request.number < first_fresh_number_;
  if (!is_fresh && !schedule.is_due(directory_.last_request.time + get_directory_interval(now))) {
    return;
  }
  auto callback = callbacks_.wrap_callback(std::bind_front(
      &PermitRenewer::handle_directory_result, this, start_request(now, dial_age, directory_)));
  schedule.add_deadline(now + get_directory_interval(now));
  if (!has_permit()) {
    context_.directory.request_first_permit(now, caller_, std::move(callback));
  } else if (is_fresh && is_urgent_) {
    context_.directory.request_urgent_permit(now, caller_, std::move(callback));
  } else if (is_fresh && accepts_answer_check_) {
    context_.directory.request_answer_check(now, caller_, std::move(callback));
  } else {
    context_.directory.request_permit(now, caller_, std::move(callback));
  }
}

void PermitRenewer::ask_witnesses(Schedule& schedule, Duration dial_age) {
  const TimePoint now = schedule.now;
  const bool is_fresh = witnesses_.last_request.number < first_fresh_number_;
  if (!schedule.is_due(
          std::max(get_witness_request_time(), is_fresh ? never : witness_retry_time_))) {
    return;
  }
  const overlay::StoredBlock block = context_.contacts.find_stored_block(caller_.user);
  if (block.state != overlay::StoredBlock::State::absent ||
      (is_name_reused_ && context_.contacts.find_stored_block(UserId{}).state != block.state)) {
    return;
  }
  witness_retry_time_ = no_deadline;
  const crypto::TicketClaims& claims = context_.directory.get_session()->ticket.claims;
  context_.witnesses.request_permit(
      now, caller_, {claims.user, claims.epoch}, block.list_version,
      callbacks_.wrap_callback(std::bind_front(&PermitRenewer::handle_witness_result, this,
                                               start_request(now, dial_age, witnesses_))));
}

bool PermitRenewer::add_permit(const Request& request, TimePoint expiry, Source& source) {
  granted_number_ = std::max(granted_number_, request.number);
  source.granted_number = std::max(source.granted_number, request.number);
  answer_deadline_ = std::max(answer_deadline_, request.dial_age + (expiry - request.time));
  if (expiry <= source.expiry) {
    return false;
  }
  source.expiry = expiry;
  source.wall_clock_offset = request.wall_clock_offset;
  return true;
}

void PermitRenewer::handle_directory_result(const Request& request, TimePoint now,
                                            const Result<overlay::RingPermit>& permit) {
  if (permit && permit->is_answer_check) {
    checked_number_ = std::max(checked_number_, request.number);
    if (request.number == directory_.last_request.number) {
      demand_time_ = now + acceptance_timeout;
    }
  } else if (permit) {
    if (!permit->display_name.empty() || !has_permit()) {
      display_name_ = permit->display_name;
    }
    if (add_permit(request, permit->expiry, directory_)) {
      rtt_.add_sample(now - request.time);
      log_time_ = permit->log_time;
    }
  } else if (permit.error().code == ErrorCode::blocked) {
    refusal_ = call::EndState::BLOCKED;
  } else if (permit.error().code == ErrorCode::superseded) {
    refusal_ = call::EndState::SUPERSEDED;
  } else if (permit.error().code == ErrorCode::cancelled) {
    refusal_ = call::EndState::SIGNED_OUT;
  }
}

void PermitRenewer::handle_witness_result(const Request& request, TimePoint now,
                                          const Result<overlay::WitnessPermit>& permit) {
  const std::optional<ErrorCode> error = permit ? std::nullopt : std::optional(permit.error().code);
  if (request.number == witnesses_.last_request.number && error != ErrorCode::blocked) {
    witness_retry_time_ = now + witness_retry_delay;
  }
  if (permit) {
    add_permit(request, permit->expiry, witnesses_);
  } else if ((error == ErrorCode::superseded && !context_.may_be_revoked()) ||
             error == ErrorCode::cancelled) {
    refusal_ = refusal_.value_or(call::EndState::SUPERSEDED);
  }
  if (error == ErrorCode::superseded) {
    context_.peer.broadcast.handle_takeover_claimed(now);
  }
}

}  // namespace cedarline::peer
