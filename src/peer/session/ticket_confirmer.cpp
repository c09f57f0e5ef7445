#include "peer/session/ticket_confirmer.hpp"

#include "base/backoff.hpp"
#include "protocol/directory/directive.hpp"

namespace cedarline::peer {
namespace {

/// A distant directory grants a resume within this time, unless it must wait for a slot.
constexpr Duration resume_overdue_delay = 700ms;
/// The witnesses are asked if the directory's confirmation takes longer.
constexpr Duration validation_overdue_delay = 500ms;
constexpr auto validation_hedge_schedule = std::to_array<TransmissionStep>({{250ms}, {}});
/// A directory that has booked the resume is busy, not absent, and the pool is then busy too.
constexpr Duration booked_validation_overdue_delay = 2s;
constexpr auto booked_validation_schedule = std::to_array<TransmissionStep>({{250ms}, {750ms}, {}});
/// The list is stored by then, and a series of blocks shares one request.
constexpr Duration block_confirmation_delay = 1s;
constexpr Backoff retry_backoff{.initial = 1s, .maximum = 30s};
/// With 80,000 clients for each roster, a witness gets at most 32 requests a second that nothing
/// waits for, even if all restart at once. That is 35 kbit/s.
constexpr Duration background_window_max = 2500s;
/// The same for a smaller network, with 200 clients for each supernode. A storm exceeds that, so
/// supernodes may defer the requests of such a window.
constexpr Duration background_window_per_supernode = 6250ms;

}  // namespace

void TicketConfirmer::handle_change(TimePoint now, overlay::Change change) {
  using enum overlay::Change;
  const overlay::SessionInfo* session = session_.get_session();
  if (change == signed_in || change == signed_out || change == superseded) {
    ++session_count_;
    failure_count_ = 0;
    request_time_ = no_deadline;
    is_deferrable_ = false;
    unstored_version_.reset();
    overdue_time_ = now + resume_overdue_delay;
    is_attached_ = is_shown_ = has_asked_directory_ = is_validation_overdue_ = false;
  }
  if (session == nullptr) {
    if (change == superseded && session_.get_unexplained_ticket() != nullptr) {
      request_time_ = overdue_time_;
    }
  } else if (change == attachments_changed && !session_.is_session_reported()) {
    if (!std::exchange(is_attached_, session_.is_attached_before_grant()) && is_attached_) {
      request_time_ = std::max(overdue_time_, now);
    }
  } else if ((change == signed_in || change == session_resumed) && session_.has_grant() &&
             session->is_resumed && !is_shown_) {
    schedule_background_request(now);
  } else if (change == user_blocked || change == invisibility_unstored) {
    request_time_ = std::min(request_time_, now + block_confirmation_delay);
    is_deferrable_ = false;
    if (change == invisibility_unstored && session_.has_unstored_invisibility()) {
      unstored_version_ = privacy_.get_invisibility_version();
    }
  }
}

// An overdue resume shows a storm.
void TicketConfirmer::schedule_background_request(TimePoint now) {
  const Duration pool_window =
      std::max(session_.get_supernode_count_at_grant(), 1U) * background_window_per_supernode;
  is_deferrable_ = !has_asked_directory_ && pool_window < background_window_max;
  window_end_time_ = now + background_window_max;
  request_time_ =
      now + random_.draw_duration({}, is_deferrable_ ? pool_window : background_window_max);
}

void TicketConfirmer::handle_timeout(TimePoint now) {
  request_time_ = no_deadline;
  const bool is_booked = session_.is_waiting_for_slot();
  const bool is_directory_silent = is_directory_silent_ && !is_booked;
  if (session_.get_session() == nullptr || session_.is_session_reported() || is_directory_silent ||
      std::exchange(is_validation_overdue_, true)) {
    ask_witnesses(now);
    return;
  }
  // A read needs no sign-in slot, and costs the directory far less than 31 signatures cost the
  // pool.
  has_asked_directory_ = true;
  request_time_ = now + (is_booked ? booked_validation_overdue_delay : validation_overdue_delay);
  session_.validate_ticket(
      now, is_booked ? TransmissionSchedule(booked_validation_schedule) : validation_hedge_schedule,
      [this, session_count = session_count_](TimePoint time,
                                             const Result<overlay::DeviceState>& current) {
        if (current && session_count == session_count_ && !session_.is_session_reported()) {
          handle_validation(time, *current);
        }
      });
}

void TicketConfirmer::handle_validation(TimePoint now, const overlay::DeviceState& current) {
  request_time_ = no_deadline;
  if (!is_shown_) {
    schedule_background_request(now);
  }
  if (current.invisibility_version > privacy_.get_invisibility_version()) {
    privacy_.handle_lost_invisibility(now);
  }
  if (current.list_version > privacy_.get_list_version()) {
    session_.handle_witnessed_block(now);
  } else {
    session_.handle_confirmation(now);
  }
}

void TicketConfirmer::ask_witnesses(TimePoint now) {
  const overlay::SessionInfo* session = session_.get_session();
  const crypto::Ticket* ticket =
      session != nullptr ? &session->ticket : session_.get_unexplained_ticket();
  if (ticket == nullptr) {
    return;
  }
  is_shown_ = true;
  const overlay::DeviceState device{privacy_.get_list_version(),
                                    directory::get_installation_tag(session_.get_installation_id()),
                                    privacy_.get_invisibility_version(),
                                    unstored_version_ == privacy_.get_invisibility_version()};
  const auto callback = [this, session_count = session_count_](TimePoint time,
                                                               const Result<>& result) {
    if (session_count == session_count_) {
      handle_result(time, result);
    }
  };
  if (std::exchange(is_deferrable_, false)) {
    witnesses_.confirm_ticket_if_idle(now, *ticket, device, callback);
  } else {
    witnesses_.confirm_ticket(now, *ticket, device, callback);
  }
}

void TicketConfirmer::handle_result(TimePoint now, const Result<>& result) {
  if (result) {
    session_.handle_confirmation(now);
  } else if (result.error().code == ErrorCode::blocked) {
    session_.handle_witnessed_block(now);
  } else if (result.error().code == ErrorCode::cancelled) {
    // A session with a grant has the account's choice. The next answer judges the lists.
    if (session_.get_session() != nullptr && !session_.is_session_reported()) {
      privacy_.handle_lost_invisibility(now);
      request_time_ = now;
    }
  } else if (result.error().code == ErrorCode::superseded) {
    session_.handle_witnessed_takeover(now);
  } else if (result.error().code == ErrorCode::stale_state) {
    session_.handle_witnessed_epoch(now);
  } else if (result.error().code == ErrorCode::overloaded) {
    request_time_ =
        std::min(request_time_,
                 now + random_.draw_duration({}, std::max(window_end_time_ - now, Duration{})));
  } else if (!session_.is_session_reported()) {
    is_validation_overdue_ = false;
    request_time_ = now + retry_backoff.draw_delay(random_, failure_count_++, 0.5);
  }
}

}  // namespace cedarline::peer
