// A Session before its grant, and the replacement of its certificate.
#include "link/link_table.hpp"
#include "peer/session/errors.hpp"
#include "peer/session/session.hpp"
#include "protocol/directory/replacement.hpp"

namespace cedarline::peer {

using overlay::Change;
using overlay::Confirmation;

namespace {

/// A directory that has not answered by then may be down, and the witnesses still have time to
/// ring.
constexpr Duration ring_hold_duration = 2s;

}  // namespace

crypto::Ticket Session::sign_ticket(Epoch epoch, crypto::LoginTag login_tag) const {
  const StoredCertificate& stored = device_store_.get_record().certificate.value();
  return crypto::sign_ticket(
      context_.suite, stored.certificate, stored.seed,
      {stored.certificate.claims.user, epoch, context_.keys.exchange.public_key,
       context_.keys.signing.public_key, login_tag});
}

void Session::renew_ticket(TimePoint now) {
  crypto::Ticket& ticket = active_->info.ticket;
  ticket = sign_ticket(ticket.claims.epoch, ticket.claims.login_tag);
  context_.links.set_ticket_retired(false);
  client_.refresh_keys(now);
  context_.broadcast.handle_change(now, Change::ticket_renewed);
}

void Session::handle_counter_stored(TimePoint now) {
  const DeviceRecord& record = device_store_.get_record();
  if (!std::exchange(may_restore_session_, false) || !record.certificate ||
      record.resume_counter >= process_counter_max ||
      !crypto::verify_certificate(context_.suite, context_.config.network.ticket_keys,
                                  record.certificate->certificate)) {
    return;
  }
  active_ = std::make_unique<ActiveSession>(ActiveSession{
      {record.device, record.key_id, record.token_nonce},
      {.user_name = record.user_name,
       .ticket = sign_ticket(make_epoch(get_login_epoch(record.epoch), record.resume_counter),
                             crypto::make_resume_tag(record.login_generation)),
       .device_seed = record.certificate->seed,
       .chosen_presence = record.certificate->chosen_presence,
       .is_resumed = true,
       .presence_epoch = record.certificate->presence_epoch,
       .confirmation = Confirmation::none},
      record.certificate->supernode_count});
  active_->resume_token = record.derive_resume_token(context_.suite, record.token_nonce);
  if (record.certificate->needs_replacement) {
    active_->may_need_replacement = true;
    schedule_extension(now);
  }
  context_.links.set_ticket(&active_->info.ticket);
  context_.broadcast.handle_change(now, Change::signed_in);
}

// The password may never be checked during an outage. Without the command, the device would call.
void Session::handle_stalled_sign_in(TimePoint now) {
  if (!may_restore_session_) {
    return;
  }
  DeviceRecord record = device_store_.get_record();
  ++record.resume_counter;
  device_store_.commit_record(
      now, record, now + command_timeout,
      [this, counter = record.resume_counter](TimePoint now, const Result<>& result) {
        if (result && has_interim_session() && !device_store_.is_enrolling() &&
            device_store_.get_record().resume_counter == counter) {
          handle_counter_stored(now);
        }
      });
}

void Session::expedite_resume(TimePoint now) {
  if (is_session_reported() && sign_in_.is_resuming()) {
    sign_in_.expedite_attempt(now);
  }
}

void Session::set_attachments(const overlay::AddressList& attachments) {
  if (active_ && !has_grant()) {
    active_->attachments = attachments;
  }
}

void Session::complete_resume_request(directory::ResumeRequest& request) const {
  request.call_party = call_party_.value_or(UserId{});
  if (!active_) {
    return;
  }
  auto& proposed = request.proposed_supernodes;
  auto next = proposed.begin();
  for (const Address& address : active_->attachments) {
    const auto match = std::find(next, proposed.end() - 1, address.to_integer());
    *match = address.to_integer();
    std::rotate(next, match, match + 1);
    ++next;
  }
}

void Session::handle_confirmation(TimePoint now) {
  if (active_ && !is_session_reported()) {
    active_->info.confirmation = Confirmation::ticket;
    report_sign_in(now);
    context_.broadcast.handle_change(now, Change::session_confirmed);
  }
}

void Session::handle_witnessed_block(TimePoint now) {
  if (active_ && !is_session_reported()) {
    context_.broadcast.handle_change(now, Change::user_blocked);
    handle_confirmation(now);
  }
}

void Session::handle_witnessed_takeover(TimePoint now) {
  if (sign_in_.is_resuming() && !has_grant()) {
    sign_in_.fail_resume(now, {ErrorCode::superseded});
  } else if (is_session_reported()) {
    handle_superseded(now);
  } else if (active_) {
    end_session(now, Change::superseded);
  }
}

void Session::continue_restored_session(TimePoint now, const directory::SignInGrant& grant) {
  const bool was_reported = is_session_reported();
  const bool has_new_keys = grant.key_id != active_->key_id;
  if (grant.session.id != active_->credential.id) {
    // The callbacks of send_unstored_presence stop with their credential.
    active_->is_storing_presence = false;
  }
  static_cast<SessionCredentials&>(*active_) = {grant.session, grant.key_id,
                                                device_store_.get_record().token_nonce};
  active_->info = describe_grant(grant, active_->info.ticket);
  active_->supernode_count = grant.supernode_count;
  active_->hint_sequence = 0;
  plan_renewal(now);
  if (has_new_keys) {
    renew_ticket(now);
  }
  if (!was_reported) {
    report_sign_in(now);
  }
  context_.broadcast.handle_change(now, Change::session_resumed);
  if (!was_reported) {
    context_.broadcast.handle_change(now, Change::session_confirmed);
  }
  if (active_ && !active_->is_storing_presence) {
    send_unstored_presence(now);
  }
  if (call_party_) {
    // The call may have begun after the resume was sent, which has then erased its record.
    context_.broadcast.handle_notice_holders_lost(now, /*is_hint_update_pending=*/false);
  }
}

// Only the resume can replace a certificate that the directory no longer has.
void Session::handle_restored_refusal(TimePoint now, const directory::Failure& failure,
                                      std::uint64_t token_nonce) {
  DeviceRecord record = device_store_.get_record();
  if (is_ownership_error(failure.code) &&
      (record.next_token_nonce != 0 || record.token_nonce != token_nonce)) {
    // As for the resume, only a refusal of the unfinished password change's token is final.
    if (record.next_token_nonce != 0 && record.token_nonce == token_nonce) {
      record.adopt_next_token_nonce();
      device_store_.queue_record(record);
    }
    handle_token_adopted(now);
  } else if (is_ownership_error(failure.code) && sign_in_.is_resuming()) {
    sign_in_.fail_resume(now, failure);
  } else if (is_ownership_error(failure.code) || failure.code == ErrorCode::stale_state) {
    end_session(now, Change::superseded);
  }
}

// The extension is sent at once, because its refusal reports a takeover.
void Session::handle_token_adopted(TimePoint now) {
  const DeviceRecord& record = device_store_.get_record();
  if (active_ && !has_grant() &&
      std::exchange(active_->token_nonce, record.token_nonce) != record.token_nonce) {
    active_->resume_token = record.derive_resume_token(context_.suite);
    active_->may_need_replacement = true;
    extend_certificate(now);
  }
}

// The requests of a restored session wait for the grant.
bool Session::is_session_busy() const {
  return active_ && (has_grant() ? is_session_in_use() : call_party_ || is_dialling_);
}

// The expiry of this device's own certificate raises the witnesses' floor too. The replacement
// follows, and the directory reports another process meanwhile.
void Session::handle_witnessed_epoch(TimePoint now) {
  const auto& stored = device_store_.get_record().certificate;
  const bool awaits_replacement = stored && stored->needs_replacement && is_session_reported();
  if (!awaits_replacement && (!call_party_ || !may_be_revoked())) {
    handle_second_process(now);
  }
}

bool Session::may_be_revoked() const {
  const DeviceRecord& record = device_store_.get_record();
  return record.certificate &&
         (record.certificate->needs_replacement || record.next_token_nonce != 0);
}

void Session::handle_session_seen(TimePoint now, const overlay::SeenSession& session) {
  if (!active_ || session.user != active_->get_id().user ||
      session.epoch <= active_->get_id().epoch) {
    return;
  }
  const std::uint32_t login_epoch = get_login_epoch(session.epoch);
  const bool is_same_login = login_epoch == get_login_epoch(active_->get_id().epoch);
  // `restore` or `recover` has lost such a login, but the overlay refuses every lower epoch.
  const bool is_lost_login = !is_same_login && login_epoch <= active_->info.epoch_floor;
  if ((is_same_login && session.is_from_ticket) || is_lost_login) {
    handle_second_process(now);
  } else if (sign_in_.is_resuming() && !is_session_reported()) {
    // The resume's answer gives the cause, and that login may be a lost one.
    newer_session_ = std::make_unique<NewerSession>(NewerSession{session, active_->info.ticket});
    end_session(now, Change::superseded);
    context_.links.set_ticket(&newer_session_->ended_ticket);
  } else if (is_signing_in() && !is_session_reported()) {
    // The password sign-in decides, and `superseded` would seem to be its outcome.
    end_session(now, Change::superseded);
  } else {
    handle_superseded(now, session.login_tag);
  }
}

// The directory grants the replacement to one of the two, and refuses the other.
void Session::handle_second_process(TimePoint now) {
  if (!active_) {
    return;
  }
  require_replacement();
  if (!is_signing_in()) {
    sign_in_.start_resume(now);
  }
  end_session(now, Change::superseded);
}

void Session::require_replacement() {
  if (DeviceRecord record = device_store_.get_record(); record.certificate) {
    record.certificate->needs_replacement = true;
    device_store_.queue_record(record);
  }
}

// A new epoch would end the call, and fail the requests of the old one.
bool Session::is_session_in_use() const {
  return call_party_ || is_dialling_ || !queue_.is_idle() || has_unsettled_write();
}

bool Session::is_replacement_due() const {
  const auto& stored = device_store_.get_record().certificate;
  return stored && stored->needs_replacement && has_grant() && !is_signing_in() &&
         !is_session_in_use();
}

// The resume of a restored session would be its replacement.
bool Session::is_resume_postponed() const {
  const auto& stored = device_store_.get_record().certificate;
  return stored && stored->needs_replacement && is_session_reported() &&
         (call_party_ || is_dialling_);
}

bool Session::is_replacement_open(bool needs_directory) const {
  // The previous process may have stopped between a password change and its replacement.
  const DeviceRecord& record = device_store_.get_record();
  const bool expects_replacement =
      has_grant() || (record.certificate &&
                      (record.certificate->needs_replacement || record.next_token_nonce != 0));
  return is_replacement_due() || (needs_directory && sign_in_.is_replacement_sent()) ||
         (expects_replacement &&
          (needs_directory ? sign_in_.is_resume_unsettled() : sign_in_.is_resume_attempt_open()));
}

// The notice of a replacement that has committed ends the session, and the grant follows.
TimePoint Session::get_replacement_hold_end(TimePoint arrival_time) const {
  if (!active_) {
    return no_deadline;
  }
  return is_replacement_due() ? arrival_time + ring_hold_duration : get_attempt_hold_end();
}

TimePoint Session::get_ring_hold_end() const {
  return sign_in_.is_replacement_sent() ? no_deadline : get_attempt_hold_end();
}

TimePoint Session::get_attempt_hold_end() const {
  return sign_in_.is_resume_attempt_open() && is_replacement_open(/*needs_directory=*/false)
             ? sign_in_.get_attempt_deadline() - command_timeout + ring_hold_duration
             : TimePoint::min();
}

void Session::schedule_extension(TimePoint now) {
  if (std::exchange(active_->is_extension_scheduled, true)) {
    return;
  }
  timers_.schedule_callback(now + directory::replacement_extension_interval,
                            [this, session_id = active_->get_id()](TimePoint now) {
                              if (is_active(session_id)) {
                                active_->is_extension_scheduled = false;
                                extend_certificate(now);
                              }
                            });
}

// The answer also tells whether a change with an unknown outcome was applied.
void Session::extend_certificate(TimePoint now) {
  if (!active_->may_need_replacement) {
    return;
  }
  schedule_extension(now);
  directory::proto::SessionRequest request;
  request.mutable_extend_certificate();
  send_request(now, std::move(request), now + directory::replacement_extension_interval,
               [this, sequence = active_->write_sequence,
                was_settled = queue_.is_idle() && !has_unsettled_write()](
                   TimePoint now, const Result<directory::proto::Response>& response) {
                 if (response && response->needs_replacement()) {
                   require_replacement();
                   expedite_resume(now);
                 } else if (response && was_settled && sequence == active_->write_sequence) {
                   active_->may_need_replacement = false;
                 }
               },
               {validation_schedule});
}

void Session::update_replacement(TimePoint now) {
  if (is_replacement_due()) {
    sign_in_.start_resume(now);
  } else if (has_grant() && sign_in_.is_resuming() && !sign_in_.is_resume_attempt_open() &&
             !sign_in_.is_replacement_sent() && is_session_in_use()) {
    sign_in_.cancel_sign_in(now);
  }
}

}  // namespace cedarline::peer
