#include "directory/core/certificate_revoker.hpp"

#include "directory/core/fence_gate.hpp"
#include "protocol/directory/replacement.hpp"

namespace cedarline::directory {

void CertificateRevoker::propose_revocation(TimePoint now, const Requester& requester,
                                            const SignInCommand& resume) {
  proto::Command command;
  command.set_user(to_underlying(resume.user));
  command.set_owner_id(resume.owner_id);
  command.set_expire_certificate(revocation_login_epoch);
  context_.propose_command(
      now, command, PendingAnswer([this, requester, resume](TimePoint time) {
        answer_request(time, {requester, {resume.user, resume.session_id}, resume.owner_id, time});
      }));
}

void CertificateRevoker::answer_request(TimePoint now, const Request& request) {
  const auto lock = context_.state.lock_for_reading();
  const SessionRow* stored = context_.state.get_sessions().find_row(request.session.user);
  const SessionRow row = stored != nullptr ? *stored : SessionRow{};
  if (row.owner_id != request.owner_id) {
    context_.sender.send_failure(request.requester, context_.state.get_ownership_error(row));
    return;
  }
  const FenceStatus fence = context_.rosters.request_fence(now, row.user);
  if (!fence.is_finished && now + fence.remaining_time <= request.commit_time + fence_hold_max) {
    deferred_requests_.emplace(now + fence_poll_interval, request);
    return;
  }
  const AdmissionToken token = context_.admission.issue_continuation_token(now, request.session.id);
  proto::Response response;
  response.mutable_challenge()->set_admission_token(&token, sizeof(token));
  if (!fence.is_finished) {
    response.mutable_challenge()->set_hold_ms(
        draw_fence_retry_after(context_, fence.remaining_time) / 1ms + 1);
  }
  context_.sender.send_response(request.requester, response);
}

void CertificateRevoker::handle_timeout(TimePoint now) {
  while (poll_timeout() <= now) {
    answer_request(now, deferred_requests_.extract(deferred_requests_.begin()).mapped());
  }
}

}  // namespace cedarline::directory
