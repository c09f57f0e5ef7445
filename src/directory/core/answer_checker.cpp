#include "directory/core/answer_checker.hpp"

#include "directory/core/call_party.hpp"

namespace cedarline::directory {
namespace {

/// A replica that is idle, lags or is cut off has an older state, and uses the log.
constexpr Duration state_age_max = 100ms;
/// Of the reads that date the state. Each joins the batch of a permit, so none causes an entry.
constexpr Duration read_interval = 10ms;
/// A takeover that the state lacks still waits for the callee's last permit, unless this replica
/// applied that permit this much later than another.
constexpr Duration remaining_permit_wait_min = 1s;

}  // namespace

bool AnswerChecker::try_answer_request(TimePoint now, const PendingSessionRequest& pending) {
  if (pending.request.get_permit().accepts_answer_check() && now <= state_time_ + state_age_max &&
      is_call_permitted(now, pending)) {
    proto::Response response;
    response.set_verdict(proto::ANSWER_CHECKED);
    context_.sender.send_response(pending.requester, response);
    return true;
  }
  if (now >= read_proposal_time_ + read_interval) {
    read_proposal_time_ = now;
    context_.propose_read(
        now, PendingAnswer([this, now](TimePoint) { state_time_ = std::max(state_time_, now); }));
  }
  return false;
}

bool AnswerChecker::is_call_permitted(TimePoint now, const PendingSessionRequest& pending) const {
  const ReplicatedState& state = context_.state;
  const proto::PermitRequest& request = pending.request.get_permit();
  const auto lock = state.lock_for_reading();
  const SessionRow* callee = state.get_sessions().find_row(pending.session.user);
  const SessionRow* caller = state.get_sessions().find_row(UserId{request.caller()});
  return callee != nullptr && caller != nullptr && !state.get_suspension().is_suspended &&
         callee->session_id == pending.session.id &&
         callee->get_epoch() == Epoch{pending.request.epoch()} &&
         state.get_permits().get_expiry(callee->user) >= now + remaining_permit_wait_min &&
         !is_invisible_to(state.get_accounts(), *caller, callee->user) &&
         caller->accepts_epoch(Epoch{request.caller_epoch()}) &&
         (callee->has_blocked_users == 0 ||
          !state.get_accounts().refuses_calls(callee->user, caller->user));
}

}  // namespace cedarline::directory
