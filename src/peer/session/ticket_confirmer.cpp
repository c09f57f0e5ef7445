#include "peer/session/ticket_confirmer.hpp"

#include "base/backoff.hpp"

namespace cedarline::peer {
namespace {

/// A distant directory grants a resume within this time, unless it must wait for a slot.
constexpr Duration resume_overdue_delay = 700ms;
/// The list is stored by then, and a series of blocks shares one request.
constexpr Duration block_confirmation_delay = 1s;
constexpr Backoff retry_backoff{.initial = 1s, .maximum = 30s};

}  // namespace

void TicketConfirmer::handle_change(TimePoint now, overlay::Change change) {
  using enum overlay::Change;
  const overlay::SessionInfo* session = session_.get_session();
  if (session == nullptr || change == signed_in) {
    ++session_count_;
    failure_count_ = 0;
    request_time_ = no_deadline;
  }
  if (session != nullptr && change == signed_in && !session_.has_grant()) {
    request_time_ = now + resume_overdue_delay;
  } else if (session != nullptr && session->is_resumed &&
             (change == signed_in || (change == session_resumed && request_time_ != no_deadline))) {
    // Nothing waits for the witnesses, so a storm's requests are spread.
    request_time_ = now + session_.draw_request_delay();
  } else if (session != nullptr && change == user_blocked) {
    request_time_ = std::min(request_time_, now + block_confirmation_delay);
  }
}

void TicketConfirmer::handle_timeout(TimePoint now) {
  request_time_ = no_deadline;
  witnesses_.confirm_ticket(
      now, session_.get_session()->ticket, get_list_version_(),
      [this, session_count = session_count_](TimePoint time, const Result<>& result) {
        if (session_count == session_count_) {
          handle_result(time, result);
        }
      });
}

void TicketConfirmer::handle_result(TimePoint now, const Result<>& result) {
  if (result) {
    session_.handle_witness_confirmation(now);
  } else if (result.error().code == ErrorCode::superseded) {
    session_.handle_second_process(now);
  } else if (!session_.is_session_reported()) {
    request_time_ = now + retry_backoff.draw_delay(random_, failure_count_++, 0.5);
  }
}

}  // namespace cedarline::peer
