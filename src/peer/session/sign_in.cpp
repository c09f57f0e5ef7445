#include "peer/session/sign_in.hpp"

#include "crypto/user_name.hpp"
#include "link/link_table.hpp"
#include "peer/attachment/supernode_cache.hpp"
#include "peer/session/errors.hpp"
#include "peer/session/list_conversion.hpp"
#include "peer/session/request_key.hpp"
#include "peer/session/state_location.hpp"
#include "protocol/directory/location_hint.hpp"
#include "protocol/directory/replacement.hpp"
#include "protocol/directory/token.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::peer {
namespace {

namespace proto = directory::proto;

/// The back-off after each consecutive unanswered attempt is uniform up to these bounds. They start
/// high because an attempt has already tried every path for several seconds.
constexpr auto backoff_bounds = std::to_array<Duration>({6s, 24s, 30s});
/// An overloaded replica drops what it cannot grant, and would be idle during such a back-off. So
/// while overload may be the cause, the first attempts follow each other closely.
constexpr Duration paced_backoff_bound = 500ms;
constexpr std::uint32_t paced_attempt_count_max = 11;
/// One in this many of those attempts also tries TCP and a tunnel.
constexpr std::uint32_t paced_attempts_per_fallback = 4;
/// The delay without Policy::jittered_backoff.
constexpr Duration fixed_backoff = 1s;
/// An attempt that ends within this time of a reconnection is repeated without a back-off.
constexpr Duration reconnection_grace = 4s;
static_assert(reconnection_grace < command_timeout, "only one attempt is repeated");
/// A challenge that takes longer was delayed by the directory, whose queues may have grown since
/// the replicas were probed.
constexpr Duration probe_rtt_lifetime = 500ms;
/// A challenge dates the command to within its round trip, less its wait for the log. After a
/// longer one, which may have included a pause of either end, the sign-in fetches a second.
constexpr Duration date_error_target = 900ms;
/// An older grant, as after a suspend, is validated: a newer login may have followed it, and the
/// supernodes may have lost that notice before this session's first attachment.
constexpr Duration unvalidated_grant_age_max = 3s;
/// A read of the lists that had less time does not show a silent directory, and has no back-off.
constexpr Duration list_silence_min = 1500ms;
/// Between two checks of Owner::is_resume_postponed.
constexpr Duration postponement_interval = 1s;
/// The requests that confirm an outage may fail for a cause that a resume does not share.
constexpr Duration omission_duration_max = 4min;
/// The notice of an abandoned login would have to be later than this many further ones.
constexpr std::size_t abandoned_logins_max = 64;
constexpr const char* fence_wait_message =
    "the directory is waiting until its witnesses can no longer permit rings for an earlier "
    "session";

bool is_final(ErrorCode code) {
  return code == ErrorCode::wrong_password || code == ErrorCode::unknown_user ||
         code == ErrorCode::login_order_unknown || code == ErrorCode::stale_state ||
         code == ErrorCode::account_suspended || code == ErrorCode::invalid_token ||
         code == ErrorCode::account_exists || is_ownership_error(code);
}

/// A copy of a takeover's proof makes another replica run its fence too, and sign a second grant.
Duration estimate_hold_duration(const proto::Challenge& challenge) {
  // A round trip to the slowest of a quorum of witnesses, and its sync.
  constexpr Duration fence_duration = 300ms;
  constexpr Duration commit_duration_max = 700ms;
  return challenge.generation() == 0
             ? Duration{}
             : std::min<Duration>(challenge.hold_ms() * 1ms, commit_duration_max) + fence_duration;
}

/// Only a higher login epoch of another installation proves a newer login elsewhere. Without one,
/// a sign-out, a password change or its own later login has revoked the device, or `restore` or
/// `recover` has lost its login. An epoch of 0 is unknown.
ErrorCode resolve_error_code(const directory::Failure& failure, const DeviceRecord& record) {
  if (record.is_login_lost(failure.login_tag) ||
      (failure.installation_id != 0 && failure.installation_id == record.installation_id)) {
    return ErrorCode::not_signed_in;
  }
  if (record.epoch == Epoch{} || failure.stored_epoch == 0) {
    return failure.code;
  }
  return get_login_epoch(record.epoch) < failure.stored_epoch ? ErrorCode::superseded
                                                              : ErrorCode::not_signed_in;
}

}  // namespace

void SignIn::start_resume(TimePoint now, bool keeps_counter) {
  cancel_sign_in(now);
  const DeviceRecord& record = device_store_.get_record();
  progress_ = std::make_shared<Progress>();
  progress_->user_name = record.user_name;
  progress_->key_seed = context_.suite.derive_key(
      context_.keys.signing.seed, "resume", wire::Writer().write(record.resume_counter).get_view());
  progress_->is_counter_stored = keeps_counter;
  progress_->key = {
      directory::DatagramType::resume_request,
      directory::CredentialId{crypto::derive_user_id(record.user_name), record.device.id},
      record.device.secret};
  // Without Policy::ticket_reattach, a resume is the response to the loss of a supernode.
  if (context_.config.policy.ticket_reattach) {
    progress_->proposed_supernodes = SupernodeCache(context_.state_store).get_first_supernodes();
    start_handshakes(now);
  }
  start_attempt(now);
}

void SignIn::start_handshakes(TimePoint now) {
  for (const Address& supernode : progress_->proposed_supernodes) {
    context_.links.start_handshake(now, supernode);
  }
}

void SignIn::start_password_sign_in(TimePoint now, CommandId id, const Command& command) {
  finish_final_grant(now);
  // The key is the login id. Keeping it makes a late commit of the cancelled sign-in a duplicate of
  // this one, where it would otherwise supersede it.
  const bool is_repetition =
      progress_ && !progress_->is_resume() && progress_->user_name == command.user &&
      // The directory expects the token's proof from a key that has presented one.
      (!progress_->uses_token || !command.token.empty());
  const crypto::Key key_seed =
      is_repetition ? progress_->key_seed : context_.random.draw_bytes<sizeof(crypto::Key)>();
  const directory::AdmissionToken token =
      is_repetition ? progress_->token : directory::AdmissionToken{};
  const auto login_tag = is_repetition ? progress_->login_tag : std::nullopt;
  // A repetition has the same provisional record, whose write may be about to end.
  if (is_repetition) {
    end_progress(now);
  } else {
    cancel_sign_in(now);
  }
  progress_ = std::make_shared<Progress>(Progress{
      .user_name = command.user,
      .key = derive_request_key(context_, key_seed),
      .key_seed = key_seed,
      .installation_id = device_store_.load_installation_id(
          wire::Reader(context_.keys.signing.public_key).read<std::uint64_t>()),
      .command = id,
      .token = token,
      .command_time = std::min(now - context_.command_queue_delay, context_.sign_in_time_max),
      .login_tag = login_tag});
  if (context_.sign_in_time_max != no_deadline) {
    progress_->challenge_request.set_installation_id(progress_->installation_id);
  }
  // A date precedes the proof that carries it, and no challenge takes longer than an attempt.
  sent_dates_.erase_if([&](const SentDate& date) {
    return date.send_time + command_timeout < progress_->command_time;
  });
  if (const auto date = std::ranges::find(*sent_dates_, command.user, &SentDate::user_name);
      date != sent_dates_->end()) {
    progress_->challenge_request.set_preceding_clock_era(date->era_and_time_ns.first);
    progress_->challenge_request.set_preceding_time_ns(date->era_and_time_ns.second);
  }
  progress_->proofs = std::make_shared<PasswordProofs>(context_, command, [this](TimePoint now) {
    if (progress_->is_attempt_open && progress_->request == 0 && !progress_->is_committing) {
      send_password_step(now);
    }
  });
  progress_->uses_token = !command.token.empty();
  if (progress_->uses_token) {
    const directory::PasswordProof proof = context_.suite.derive_key(key_seed, "token proof", {});
    progress_->proofs->set_token_proof(proof);
    progress_->token_upload = std::make_shared<TokenUpload>(
        start_password_request(context_, command.user), command.token, proto::SIGN_IN, proof);
  } else {
    progress_->proofs->request_proof(context_.config.network.password_salt);
  }
  start_attempt(now);
  find_nearest_replica(now);
}

void SignIn::find_nearest_replica(TimePoint now) {
  if (context_.config.policy.jittered_backoff) {
    client_.find_nearest_replica(now, [this, progress = std::weak_ptr(progress_)](
                                          TimePoint now, const DirectoryAnswer& answer) {
      if (!progress.expired() && !answer.failure) {
        handle_nearest_replica(now, answer.replica_index);
      }
    });
  }
}

// The request for the challenge goes to a random replica, which keeps admission balanced.
void SignIn::handle_nearest_replica(TimePoint now, std::uint8_t replica_index) {
  progress_->nearest_replica_index = replica_index;
  if (context_.links.get_preferred_protocol() == Protocol::tcp && !progress_->challenge &&
      progress_->request != 0) {
    client_.restart_request(now, progress_->request, replica_index);
  }
}

DeviceRecord SignIn::create_device_record() const {
  const crypto::Key nonce = context_.suite.derive_key(progress_->key_seed, "token nonce", {});
  return {.user_name = progress_->user_name,
          .token_nonce = wire::Reader(nonce).read<std::uint64_t>() | 1,
          .key_seed = context_.suite.derive_key(progress_->key_seed, "device key", {}),
          .installation_id = progress_->installation_id};
}

// A replacement never has the key that it revokes.
crypto::SigningKeyPair SignIn::select_certified_keys() const {
  const auto& stored = device_store_.get_record().certificate;
  if (progress_->is_resume() && stored && !stored->needs_replacement) {
    return {stored->certificate.claims.device_key, stored->seed};
  }
  return context_.suite.derive_signing_keys(
      context_.suite.derive_key(progress_->key_seed, "certified key", {}));
}

StoredCertificate SignIn::create_stored_certificate(const Grant& grant) const {
  return {.certificate = grant.certificate,
          .seed = progress_->certified_keys.seed,
          .chosen_presence = grant.chosen_presence,
          .presence_epoch = grant.presence_epoch,
          .supernode_count = grant.supernode_count};
}

overlay::AttemptKind SignIn::get_attempt_kind() const {
  using enum overlay::AttemptKind;
  if (is_in_background()) {
    return reattach;
  }
  return progress_->is_resume() ? resume : password_sign_in;
}

// A challenge is valid only under its own key generation, so handle_timeout replaces both.
directory::RequestKey SignIn::refresh_password_key() {
  const directory::RequestKey key = derive_request_key(context_, progress_->key_seed);
  if (progress_->challenge) {
    progress_->is_challenge_void = key.key != progress_->key.key;
  } else {
    progress_->key = key;
  }
  return progress_->key;
}

void SignIn::repeat_resume(TimePoint now) {
  progress_->key.key = device_store_.get_record().device.secret;
  const bool was_unanswered = std::exchange(progress_->unanswered_attempt_count, 0) > 0;
  if (progress_->request != 0) {
    client_.cancel_request(progress_->request);
    send_resume(now);
  } else if (was_unanswered && !progress_->is_attempt_open) {
    progress_->timer = now;
  }
}

void SignIn::fail_resume(TimePoint now, const directory::Failure& failure) {
  client_.cancel_request(std::exchange(progress_->request, 0));
  fail_attempt(now, failure);
}

void SignIn::cancel_sign_in(TimePoint now) {
  finish_final_grant(now);
  if (progress_ && progress_->login_tag &&
      progress_->user_name == device_store_.get_record().user_name) {
    std::vector<crypto::LoginTag>& tags = abandoned_login_tags_.get_mutable();
    if (tags.size() == abandoned_logins_max) {
      tags.erase(tags.begin());
    }
    tags.push_back(*progress_->login_tag);
  }
  end_progress(now);
  device_store_.abandon_enrollment(now);
}

void SignIn::end_progress(TimePoint now) {
  if (progress_ && progress_->is_attempt_open) {
    client_.cancel_request(progress_->request);
    report_retry(now, make_directory_error(ErrorCode::cancelled, default_retry_after).value());
  }
  progress_.reset();
}

TimePoint SignIn::poll_timeout() const {
  if (is_request_void()) {
    return TimePoint::min();
  }
  return progress_ && progress_->connectivity_probe
             ? std::min(get_attempt_timer(), progress_->connectivity_probe->poll_timeout())
             : get_attempt_timer();
}

TimePoint SignIn::get_attempt_timer() const {
  // An open request has the attempt's deadline, and reports why it failed.
  return progress_ && progress_->request == 0 && !progress_->is_committing ? progress_->timer
                                                                           : no_deadline;
}

void SignIn::handle_timeout(TimePoint now) {
  if (progress_ && progress_->connectivity_probe) {
    progress_->connectivity_probe->handle_timeout(now);
  }
  if (is_request_void()) {
    client_.cancel_request(std::exchange(progress_->request, 0));
    discard_void_challenge();
    send_password_step(now);
  }
  if (get_attempt_timer() > now) {
    return;
  }
  if (progress_->is_attempt_open) {
    progress_->timer = now + default_retry_after;
    report_refusal(now, make_hashing_timeout_error().value());
  } else if (progress_->is_resume() && owner_.is_resume_postponed()) {
    progress_->timer = now + postponement_interval;
  } else if (is_in_background() && now < progress_->omission_end_time &&
             progress_->unanswered_attempt_count > 0 && client_.is_outage_confirmed(now)) {
    // Only the attempt is omitted, so the back-off still spreads the resumes at the return.
    progress_->timer = now + draw_backoff();
  } else {
    start_attempt(now);
  }
}

void SignIn::discard_void_challenge() {
  if (std::exchange(progress_->is_challenge_void, false)) {
    progress_->challenge.reset();
    refresh_password_key();
  }
}

void SignIn::start_attempt(TimePoint now) {
  discard_void_challenge();
  progress_->is_attempt_open = true;
  progress_->omission_end_time = now + omission_duration_max;
  progress_->timer = context_.get_command_deadline(now);
  context_.observer.handle_trace(overlay::DirectoryAttemptStarted{get_attempt_kind()});
  if (progress_->is_counter_stored) {
    send_resume(now);
  } else if (progress_->is_resume()) {
    commit_resume_counter(now);
  } else {
    send_password_step(now);
  }
}

void SignIn::start_connectivity_probe(TimePoint now) {
  if (!context_.config.policy.jittered_backoff || is_in_background()) {
    progress_->connectivity_probe.reset();
    return;
  }
  if (!progress_->connectivity_probe) {
    progress_->connectivity_probe = std::make_shared<ConnectivityProbe>(
        client_, std::bind_front(&SignIn::handle_reconnection, this), progress_->is_resume());
  }
  progress_->connectivity_probe->start_probing(now, owner_.has_attachment_search());
}

void SignIn::handle_link_datagram(TimePoint now) {
  if (const auto probe = progress_ ? progress_->connectivity_probe : nullptr) {
    probe->handle_link_datagram(now);
  }
}

// The probes' phases spread the devices of a healed site over a second, and admission does the
// rest.
void SignIn::handle_reconnection(TimePoint now) {
  const bool is_first =
      std::exchange(progress_->reconnection_expiry, now + reconnection_grace) <= now;
  if (is_first) {
    client_.refill_budget();
  }
  // The rest of the attempt may be too short for two commits and a fence, or for a resume's round
  // trip, and its deadline would discard an answer in transit.
  const bool is_too_short =
      !progress_->is_resume() ||
      progress_->timer < now + context_.links.get_typical_rtt().get_retransmit_timeout();
  if (is_first && is_too_short && !progress_->command && progress_->request != 0) {
    client_.cancel_request(std::exchange(progress_->request, 0));
    fail_attempt(now, {ErrorCode::unavailable});
  }
  if (!owner_.has_attachment_search()) {
    start_handshakes(now);
  }
  if (!progress_->is_resume()) {
    find_nearest_replica(now);
  }
  if (progress_->request != 0) {
    client_.restart_request(now, progress_->request);
  }
  expedite_attempt(now);
}

void SignIn::expedite_attempt(TimePoint now) {
  if (!progress_->is_attempt_open && progress_->unanswered_attempt_count > 0) {
    progress_->timer = progress_->omission_end_time = now;
  }
}

DeviceStore::CommitCallback SignIn::await_commit(std::function<void(TimePoint now)> next_step) {
  progress_->is_committing = true;
  return [this, progress = std::weak_ptr(progress_), next_step = std::move(next_step)](
             TimePoint now, const Result<>& result) {
    if (progress.expired()) {
      return;
    }
    progress_->is_committing = false;
    if (result) {
      next_step(now);
    } else {
      fail_attempt(now, {result.error().code});
    }
  };
}

void SignIn::commit_resume_counter(TimePoint now) {
  DeviceRecord record = device_store_.get_record();
  if (!std::exchange(progress_->is_counter_advanced, true)) {
    ++record.resume_counter;
  }
  device_store_.commit_record(now, record, progress_->timer, await_commit([this](TimePoint now) {
                                progress_->is_counter_stored = true;
                                send_resume(now);
                                owner_.handle_counter_stored(now);
                              }));
}

void SignIn::send_resume(TimePoint now) {
  const DeviceRecord& record = device_store_.get_record();
  const auto& stored = record.certificate;
  progress_->certified_keys = select_certified_keys();
  directory::ResumeRequest request{
      .resume_token = record.derive_resume_token(context_.suite, record.token_nonce),
      .counter = static_cast<std::uint32_t>(
          std::min<std::uint64_t>(record.resume_counter, process_counter_max)),
      .login_epoch = stored && !stored->needs_replacement ? get_login_epoch(record.epoch) : 0,
      .keys = {context_.keys.exchange.public_key, context_.keys.signing.public_key},
      .device_key = progress_->certified_keys.public_key,
      .installation_id = record.installation_id};
  progress_->token_nonce = record.token_nonce;
  progress_->is_revocation = stored && stored->needs_replacement && owner_.may_have_session() &&
                             !progress_->is_replacement_sent;
  if (progress_->is_revocation) {
    request.login_epoch = directory::revocation_login_epoch;
  }
  // A running session continues below the minimum version, and must still revoke its certificate.
  request.application_version = to_underlying(
      has_been_granted_ ? ApplicationVersion::infrastructure : context_.config.application_version);
  std::ranges::transform(progress_->proposed_supernodes, request.proposed_supernodes.begin(),
                         &Address::to_integer);
  auto encode_plaintext = [this, request](TimePoint /*now*/) mutable {
    owner_.complete_resume_request(request);
    return to_bytes(wire::Writer().write(request).get_view());
  };
  send_request(now, {.encode_plaintext = std::move(encode_plaintext),
                     .reply_size_max = directory::grant_reply_size_max});
}

void SignIn::send_password_step(TimePoint now) {
  proto::PasswordRequest request = start_password_request(context_, progress_->user_name);
  if (progress_->token_upload) {
    send_request(now, {.plaintext = progress_->token_upload->encode_next_request(),
                       .reply_size_max = directory::token_reply_size_max});
  } else if (!progress_->challenge) {
    *request.mutable_get_challenge() = progress_->challenge_request;
    request.mutable_get_challenge()->set_resume_token(
        create_device_record().derive_resume_token(context_.suite));
    auto encode_plaintext = [request,
                             command_time = progress_->command_time](TimePoint now) mutable {
      request.mutable_get_challenge()->set_command_age_ms(
          to_milliseconds(now - command_time).count());
      return wire::serialize_message(request);
    };
    send_request(now, {.encode_plaintext = std::move(encode_plaintext),
                       .reply_size_max = directory::challenge_reply_size_max});
  } else if (const std::optional<Error> failure = progress_->proofs->take_failure()) {
    progress_->timer = now + failure->retry_after;
    report_refusal(now, *failure);
  } else if (progress_->proofs->try_add_proofs(progress_->challenge->password_salt(),
                                               *request.mutable_sign_in())) {
    const directory::SessionPublicKeys keys{context_.keys.exchange.public_key,
                                            context_.keys.signing.public_key};
    request.mutable_sign_in()->set_resume_token(
        create_device_record().derive_resume_token(context_.suite));
    request.mutable_sign_in()->set_public_keys(&keys, sizeof(keys));
    progress_->certified_keys = select_certified_keys();
    *request.mutable_sign_in()->mutable_device_key() =
        as_string_view(progress_->certified_keys.public_key);
    request.mutable_sign_in()->set_installation_id(progress_->installation_id);
    if (!context_.state_store.load_record(overlay::StateKey::witness)) {
      request.mutable_sign_in()->set_erased_location(
          hash_state_location(context_.state_store, crypto::derive_user_id(progress_->user_name)));
    }
    *request.mutable_sign_in()->mutable_challenge() = *progress_->challenge;
    request.mutable_sign_in()->set_date_error_ms(progress_->challenge_request.date_error_ms());
    record_sent_date(now);
    const auto nearest_index = std::exchange(progress_->nearest_replica_index, std::nullopt);
    send_request(
        now, {.plaintext = wire::serialize_message(request),
              .reply_size_max = has_lists_ ? directory::reply_plaintext_size_max
                                           : directory::grant_reply_size_max,
              .first_replica_index = nearest_index,
              .is_rtt_current = nearest_index && now < progress_->command_time + probe_rtt_lifetime,
              .hold_duration = estimate_hold_duration(*progress_->challenge)});
  }
}

void SignIn::record_sent_date(TimePoint now) {
  std::vector<SentDate>& dates = sent_dates_.get_mutable();
  const auto match = std::ranges::find(dates, progress_->user_name, &SentDate::user_name);
  SentDate& date =
      match != dates.end() ? *match : dates.emplace_back(SentDate{progress_->user_name});
  date.era_and_time_ns = std::max(date.era_and_time_ns, {progress_->challenge->clock_era(),
                                                         progress_->challenge->command_time_ns()});
  date.send_time = now;
}

// A wrong password commits nothing. The directory recognizes this device's stored login only by its
// exact date, and would otherwise have to prove that the next command is later.
void SignIn::restore_sent_date() {
  const proto::ChallengeRequest& request = progress_->challenge_request;
  std::vector<SentDate>& dates = sent_dates_.get_mutable();
  if (const auto date = std::ranges::find(dates, progress_->user_name, &SentDate::user_name);
      date != dates.end() && request.preceding_clock_era() != 0) {
    date->era_and_time_ns = {request.preceding_clock_era(), request.preceding_time_ns()};
  }
}

// The directory keeps the earlier of the two dates, and refuses if the stored login is later.
void SignIn::renew_challenge(TimePoint now) {
  progress_->challenge.reset();
  send_password_step(now);
}

// A command follows every login of its own installation, so that needs no order by date. It is the
// last resort, because the clones of a machine share an installation.
bool SignIn::try_name_installation() {
  const bool is_new = progress_->challenge_request.installation_id() == 0;
  progress_->challenge_request.set_installation_id(progress_->installation_id);
  return is_new;
}

void SignIn::send_request(TimePoint now, DirectoryRequest request) {
  request.key = progress_->key;
  if (!progress_->is_resume()) {
    request.refresh_key = std::bind_front(&SignIn::refresh_password_key, this);
  }
  request.deadline = progress_->timer;
  request.attempt_kind = get_attempt_kind();
  request.is_background = !progress_->command;
  request.token = progress_->token;
  request.replica_rotation = progress_->unanswered_attempt_count;
  const bool follows_silence =
      progress_->unanswered_attempt_count > 0 && now >= progress_->reconnection_expiry;
  const bool is_paced = follows_silence && progress_->is_paced &&
                        progress_->unanswered_attempt_count % paced_attempts_per_fallback != 1;
  const auto& probe = progress_->connectivity_probe;
  // Each probe of a supernode costs it a handshake.
  if (!is_paced || !probe || !probe->is_directory_alive()) {
    start_connectivity_probe(now);
  }
  if (probe && follows_silence && progress_->is_paced) {
    probe->postpone_directory_probe(now);
  }
  if (is_paced) {
    request.schedule = paced_schedule;
  } else if (follows_silence) {
    request.schedule = probe && probe->is_disconnected()
                           ? TransmissionSchedule(disconnected_schedule)
                           : silence_schedule;
    request.unanswered_duration = command_timeout;
  }
  progress_->request =
      client_.send_request(now, std::move(request), std::bind_front(&SignIn::handle_answer, this));
}

void SignIn::handle_answer(TimePoint now, const DirectoryAnswer& answer) {
  progress_->request = 0;
  progress_->token = answer.token;
  std::optional<ErrorCode> error;
  if (!answer.failure && progress_->token_upload) {
    handle_token_reply(now, answer);
  } else if (answer.failure && answer.failure->code == ErrorCode::wrong_password &&
             progress_->uses_token) {
    error = ErrorCode::invalid_token;
  } else if (!answer.failure && progress_->is_revocation) {
    error = accept_revocation(now, answer);
  } else if (!answer.failure) {
    const bool expects_grant = progress_->is_resume() || progress_->challenge;
    error = expects_grant ? accept_grant(now, answer) : accept_challenge(now, answer);
  } else if (is_ownership_error(answer.failure->code) && progress_->is_resume() &&
             (device_store_.get_record().next_token_nonce != 0 ||
              device_store_.get_record().token_nonce != progress_->token_nonce)) {
    resume_with_next_token(now);
  } else if ((answer.failure->code == ErrorCode::challenge_expired && progress_->challenge) ||
             (answer.failure->code == ErrorCode::login_order_unknown && try_name_installation())) {
    renew_challenge(now);
  } else if (answer.failure->code == ErrorCode::unavailable &&
             answer.failure->retry_after > Duration{}) {
    // A timeout has no retry_after, and a replica sends this code only while it waits for a fence.
    fail_attempt(now, *answer.failure, fence_wait_message);
  } else {
    fail_attempt(now, *answer.failure);
  }
  if (error) {
    fail_attempt(now, {*error});
  }
}

void SignIn::handle_token_reply(TimePoint now, const DirectoryAnswer& answer) {
  const TokenUpload::Step step = progress_->token_upload->handle_reply(answer.body);
  progress_->token = step.admission_token;
  if (step.outcome && !*step.outcome) {
    fail_attempt(now, {step.outcome->error().code}, step.outcome->error().message);
    return;
  }
  if (step.outcome) {
    progress_->token_upload.reset();
  }
  send_password_step(now);
}

std::optional<ErrorCode> SignIn::accept_challenge(TimePoint now, const DirectoryAnswer& answer) {
  const auto response = wire::parse_message<proto::Response>(answer.body);
  // Past the deadline, as after a suspend, the error of the challenge's command time has no bound.
  if (!response || !response->has_challenge() || now > progress_->timer) {
    return ErrorCode::unavailable;
  }
  progress_->challenge = response->challenge();
  progress_->login_tag = crypto::LoginTag{response->login_tag()};
  progress_->token = wire::Reader(as_byte_view(response->challenge().admission_token()))
                         .read<directory::AdmissionToken>();
  progress_->unanswered_attempt_count = 0;
  for (const Address& supernode :
       directory::decode_hint(as_byte_view(response->challenge().supernodes()))) {
    context_.links.start_handshake(now, supernode);
  }
  proto::ChallengeRequest& next_request = progress_->challenge_request;
  const bool is_first_date = next_request.clock_era() != progress_->challenge->clock_era();
  next_request.set_clock_era(progress_->challenge->clock_era());
  next_request.set_command_time_ns(progress_->challenge->command_time_ns());
  const Duration transit_time =
      std::max<Duration>(answer.round_trip - progress_->challenge->hold_ms() * 1ms, {});
  std::int64_t date_error_ms = std::chrono::ceil<std::chrono::milliseconds>(transit_time).count() +
                               progress_->challenge->clock_error_ms();
  if (is_first_date) {
    progress_->has_narrowed_date = false;
  } else {
    date_error_ms = std::min<std::int64_t>(date_error_ms, next_request.date_error_ms());
  }
  next_request.set_date_error_ms(date_error_ms);
  const std::uint32_t error_max_ms = progress_->challenge->date_error_max_ms();
  const bool is_order_unknown = error_max_ms != 0 && date_error_ms > error_max_ms;
  const bool names_installation = is_order_unknown && try_name_installation();
  if (((is_order_unknown || (is_first_date && transit_time > date_error_target)) &&
       !std::exchange(progress_->has_narrowed_date, true)) ||
      names_installation) {
    renew_challenge(now);
  } else if (is_order_unknown) {
    return ErrorCode::login_order_unknown;
  } else {
    send_password_step(now);
  }
  return std::nullopt;
}

// The replacement may commit at any later time, so no call starts after its first transmission
// (models/replacements.pml).
std::optional<ErrorCode> SignIn::accept_revocation(TimePoint now, const DirectoryAnswer& answer) {
  // A directory of version 0.3 has taken the request for a replacement.
  if (directory::parse_grant(answer.body)) {
    return accept_grant(now, answer);
  }
  const auto response = wire::parse_message<proto::Response>(answer.body);
  if (!response || !response->has_challenge()) {
    return ErrorCode::unavailable;
  }
  progress_->token = wire::Reader(as_byte_view(response->challenge().admission_token()))
                         .read<directory::AdmissionToken>();
  const Duration retry_after = response->challenge().hold_ms() * 1ms;
  progress_->is_certificate_revoked = true;
  if (retry_after > Duration{}) {
    fail_attempt(now, {ErrorCode::unavailable, retry_after}, fence_wait_message);
  } else if (!owner_.is_session_busy()) {
    progress_->is_replacement_sent = true;
    send_resume(now);
  } else {
    fail_attempt(now, {ErrorCode::unavailable, postponement_interval},
                 "the replacement of the certificate waits for the end of the call");
  }
  return std::nullopt;
}

std::optional<ErrorCode> SignIn::accept_grant(TimePoint now, const DirectoryAnswer& answer) {
  const auto parsed = directory::parse_grant(answer.body);
  if (!parsed) {
    return ErrorCode::unavailable;
  }
  const auto& challenge = progress_->challenge;
  const Grant grant{
      *parsed, now - answer.round_trip,
      challenge ? std::max(challenge->generation(), challenge->epoch_floor()) + 1 : 0};
  if (grant.device && has_lists_ && !progress_->has_list_timeout && !has_lists_(grant)) {
    read_lists(now, grant);
  } else if (grant.device) {
    store_provisional_record(now, grant);
  } else if (!fail_expired_attempt(now)) {
    DeviceRecord record = device_store_.get_record();
    // The directory may have answered an earlier request, which asked for no replacement.
    const bool needs_replacement = record.certificate && record.certificate->needs_replacement &&
                                   get_login_epoch(record.epoch) == get_login_epoch(grant.epoch);
    record.epoch = grant.epoch;
    record.certificate = create_stored_certificate(grant);
    record.certificate->needs_replacement = needs_replacement;
    // A password change of the previous session can no longer commit.
    record.next_token_nonce = 0;
    device_store_.queue_record(record);
    finish_sign_in(now, grant);
  }
  return std::nullopt;
}

// A read that times out is like a lost grant: the retry is granted the same session.
void SignIn::read_lists(TimePoint now, const Grant& grant) {
  progress_->is_committing = true;
  progress_->list_reader = std::make_shared<GrantListReader>(client_, timers_, grant);
  progress_->list_reader->start_read(
      now, grant.first_list_page, progress_->timer,
      [this, grant = grant, grant_time = now](
          TimePoint now, const Result<std::shared_ptr<const overlay::ContactList>>& lists) mutable {
        progress_->is_committing = false;
        progress_->list_reader.reset();
        if (lists) {
          grant.lists = *lists;
          store_provisional_record(now, grant);
        } else {
          const bool is_short = now < grant_time + list_silence_min;
          progress_->has_list_timeout =
              !is_short || std::exchange(progress_->has_short_list_timeout, true);
          fail_attempt(now, {ErrorCode::unavailable, is_short ? Duration(1ms) : Duration{}});
        }
      });
}

void SignIn::store_provisional_record(TimePoint now, const Grant& grant) {
  device_store_.commit_provisional_record(
      now, progress_->user_name, progress_->timer + overlay::storage_grace,
      await_commit([this, grant](TimePoint now) { store_final_grant(now, grant); }));
}

// After a suspend, a newer login may have replaced the session. The retry finds out.
bool SignIn::fail_expired_attempt(TimePoint now) {
  const bool is_expired = now - overlay::storage_grace > progress_->timer;
  if (is_expired) {
    fail_attempt(now, {ErrorCode::unavailable, default_retry_after});
  }
  return is_expired;
}

// A record that can resume is written only once the sign-in can neither be refused nor cancelled
// (models/enrollment.pml). The reply waits for that write, but succeeds whatever its result.
void SignIn::store_final_grant(TimePoint now, const Grant& grant) {
  if (fail_expired_attempt(now)) {
    return;
  }
  DeviceRecord record = create_device_record();
  record.device = *grant.device;
  record.key_id = grant.key_id;
  record.epoch = grant.epoch;
  record.certificate = create_stored_certificate(grant);
  record.login_generation = grant.login_generation;
  progress_->final_grant = std::make_shared<Grant>(grant);
  progress_->is_committing = true;
  device_store_.commit_enrollment(
      now, record, progress_->timer + overlay::storage_grace,
      [this, progress = std::weak_ptr(progress_)](TimePoint now, const Result<>& /*result*/) {
        if (!progress.expired()) {
          finish_final_grant(now);
        }
      });
}

void SignIn::finish_final_grant(TimePoint now) {
  if (const auto grant = progress_ ? progress_->final_grant : nullptr) {
    device_store_.confirm_enrollment();
    finish_sign_in(now, *grant);
  }
}

void SignIn::finish_sign_in(TimePoint now, const Grant& grant) {
  const std::optional<CommandId> command = progress_->command;
  grant_deadline_ = progress_->timer + overlay::storage_grace;
  progress_.reset();
  has_been_granted_ = true;
  owner_.handle_grant(now, grant, grant.lists);
  if (handle_first_page_ && !grant.lists && !grant.first_list_page.empty()) {
    if (const auto page = wire::parse_message<proto::Response>(grant.first_list_page)) {
      handle_first_page_(now, convert_lists(now, *page));
    }
  }
  if (now - grant.request_time > unvalidated_grant_age_max) {
    context_.broadcast.handle_notice_holders_lost(now, /*is_hint_update_pending=*/false);
  }
  if (command) {
    context_.observer.handle_reply(*command, {.epoch = grant.epoch});
  }
}

// The old token is refused for good, so either the password change was applied or the device is
// superseded. Until the write ends, the disk holds both nonces.
void SignIn::resume_with_next_token(TimePoint now) {
  if (DeviceRecord record = device_store_.get_record(); record.next_token_nonce != 0) {
    record.adopt_next_token_nonce();
    device_store_.queue_record(record);
  }
  owner_.handle_token_adopted(now);
  if (owner_.is_resume_postponed()) {
    fail_attempt(now, {ErrorCode::unavailable, postponement_interval});
  } else {
    send_resume(now);
  }
}

void SignIn::fail_attempt(TimePoint now, const directory::Failure& failure,
                          const std::string& message) {
  if (is_final(failure.code)) {
    const ErrorCode code = resolve_error_code(failure, device_store_.get_record());
    Error error = make_directory_error(code, default_retry_after).value();
    if (!message.empty()) {
      error.message = message;
    } else if (code == ErrorCode::not_signed_in) {
      error.message =
          "a sign-out, a password change or its own later sign-in has revoked this state "
          "directory, or the directory was restored from data that lacks it; sign in with the "
          "password";
    }
    if (code == ErrorCode::wrong_password) {
      restore_sent_date();
    }
    report_refusal(now, error);
    const bool was_resume = progress_->is_resume();
    cancel_sign_in(now);
    owner_.handle_final_refusal(now, code, was_resume);
    return;
  }
  // Unlike a notice of another wire version, this refusal is authenticated.
  if (failure.code == ErrorCode::upgrade_required && failure.retry_after > Duration{} &&
      progress_->is_resume()) {
    owner_.handle_outdated_version(now);
  }
  Duration retry_after = failure.retry_after;
  if (retry_after == Duration{}) {
    retry_after = now < progress_->reconnection_expiry ? Duration(1ms) : draw_backoff();
  } else {
    progress_->connectivity_probe.reset();
    progress_->unanswered_attempt_count = 0;
  }
  progress_->timer = now + retry_after;
  Error error = make_directory_error(failure.code, retry_after).value();
  if (!message.empty()) {
    error.message = message;
  }
  if (failure.code == ErrorCode::unavailable && !progress_->is_resume()) {
    progress_->is_stalled = true;
    owner_.handle_stalled_sign_in(now);
  }
  report_retry(now, error);
}

void SignIn::report_retry(TimePoint now, const Error& error) {
  progress_->is_attempt_open = false;
  if (!is_in_background()) {
    report_refusal(now, error);
  }
}

void SignIn::report_refusal(TimePoint now, const Error& error) {
  progress_->is_attempt_open = false;
  context_.emit_event(
      now, {.kind = EventKind::sign_in_refused, .user = progress_->user_name, .error = error});
  if (const auto command = std::exchange(progress_->command, std::nullopt)) {
    context_.fail_command(*command, error);
  }
}

Duration SignIn::draw_backoff() {
  const std::size_t index =
      std::min<std::size_t>(progress_->unanswered_attempt_count++, backoff_bounds.size() - 1);
  const auto& probe = progress_->connectivity_probe;
  const bool may_be_overloaded = probe && probe->may_be_overloaded() && !is_in_background();
  progress_->is_paced =
      may_be_overloaded && progress_->unanswered_attempt_count <= paced_attempt_count_max;
  Duration bound = progress_->is_paced ? paced_backoff_bound : backoff_bounds[index];
  if (may_be_overloaded) {
    // Without the lower half, the later back-offs make up for the paced attempts.
    return context_.random.draw_duration(bound / 2, bound);
  }
  if (const auto& stored = device_store_.get_record().certificate; stored && is_in_background()) {
    bound = std::max(bound, compute_background_backoff_max(stored->supernode_count));
  }
  return context_.config.policy.jittered_backoff ? context_.random.draw_duration(1ms, bound)
                                                 : fixed_backoff;
}

}  // namespace cedarline::peer
