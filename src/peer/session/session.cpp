#include "peer/session/session.hpp"

#include <fmt/core.h>

#include "link/link_table.hpp"
#include "peer/session/errors.hpp"
#include "peer/session/replica_survey.hpp"

namespace cedarline::peer {
namespace {

using overlay::Change;

/// A device moves, and a replica that was down returns, so some sign-ins repeat the survey.
constexpr double survey_repeat_probability = 1.0 / 32;
/// The survey waits until the start's urgent requests are done.
constexpr Duration survey_delay_min = 2s;
constexpr Duration survey_delay_max = 20s;

/// A sign-out has succeeded if its revocation is stored, or if the directory has confirmed that.
struct SignOut {
  void try_reply() {
    if (!storage || !has_attempt_ended || std::exchange(is_answered, true)) {
      return;
    }
    Reply reply;
    if (!*storage && !device_store.get_revocations().empty()) {
      reply.error = storage->error();
      reply.error->message +=
          "; repeat sign_out, or the next start or a copy of the state directory may resume the "
          "session";
    }
    observer.handle_reply(id, reply);
  }

  overlay::Observer& observer;
  const DeviceStore& device_store;
  CommandId id{};
  std::optional<Result<>> storage;
  bool has_attempt_ended = false;
  bool is_answered = false;
};

}  // namespace

Session::Session(overlay::Context& context, DirectoryClient::SupernodeSampler sample_supernodes)
    : context_(context),
      device_store_(context),
      client_(context, std::move(sample_supernodes)),
      sign_in_(context, client_, device_store_, timers_, *this),
      queue_(*this, timers_, context.random) {
  client_.prefer_replica(device_store_.get_replica_choice());
}

void Session::handle_command(TimePoint now, CommandId id, const Command& command) {
  if (Result<> started = start_command(now, id, command); !started) {
    if (command.kind == CommandKind::sign_in) {
      started.error().retry_after = to_milliseconds(default_retry_after);
    }
    context_.fail_command(id, started.error());
  }
}

AccountCommands& Session::get_account_commands() {
  if (!account_commands_) {
    account_commands_ = std::make_unique<AccountCommands>(
        PasswordChange::Services{context_, device_store_, *this, queue_, timers_}, client_);
  }
  return *account_commands_;
}

Result<> Session::start_command(TimePoint now, CommandId id, const Command& command) {
  switch (command.kind) {
    case CommandKind::create_account:
      return get_account_commands().create_account(now, id, command);
    case CommandKind::change_password:
      return get_account_commands().change_password(now, id, command);
    case CommandKind::reset_password:
      return get_account_commands().reset_password(now, id, command);
    case CommandKind::delete_account:
      return get_account_commands().delete_account(now, id, command);
    case CommandKind::update_profile:
      return get_account_commands().update_profile(now, id, command);
    case CommandKind::get_profile:
      get_account_commands().get_profile(now, id);
      return {};
    case CommandKind::sign_in:
      if (device_store_.get_revocations().size() >= pending_revocations_max) {
        return make_error(
            ErrorCode::limit_exceeded,
            fmt::format("the directory has yet to confirm {} sign-outs of this device",
                        pending_revocations_max));
      }
      return check_credential(command).map([&] {
        const bool is_restored = active_ && !is_session_reported();
        may_restore_session_ =
            (may_restore_session_ || is_restored) && command.user == get_user_name();
        if (is_restored) {
          end_session(now, Change::signed_out);
        } else if (!has_grant()) {
          queue_.discard_requests(now);
        }
        sign_in_.start_password_sign_in(now, id, command);
      });
    default:
      CEDARLINE_CHECK(command.kind == CommandKind::sign_out);
      if (get_user_name().empty() && !is_signing_in() && !device_store_.is_erasure_pending()) {
        return make_directory_error(ErrorCode::not_signed_in);
      }
      sign_out(now, id);
      return {};
  }
}

void Session::sign_out(TimePoint now, CommandId id) {
  const auto state = std::make_shared<SignOut>(SignOut{context_.observer, device_store_, id});
  // Only a pause of the process makes it wait that long, and the erasure still needs its grace.
  const TimePoint deadline =
      context_.command_queue_delay >= reply_deadline ? now : context_.get_command_deadline(now);
  sign_in_.cancel_sign_in(now);
  device_store_.revoke_record(now, announce_sign_out(now), deadline + overlay::storage_grace,
                              [state](TimePoint /*now*/, const Result<>& result) {
                                state->storage = result;
                                state->try_reply();
                              });
  end_session(now, Change::signed_out);
  await_revocations(now, deadline, [state](TimePoint /*now*/) {
    state->has_attempt_ended = true;
    state->try_reply();
  });
}

void Session::await_revocations(TimePoint now, TimePoint deadline,
                                RevocationSender::Callback callback) {
  if (device_store_.get_revocations().empty()) {
    callback(now);
    return;
  }
  const auto call_once =
      [pending = std::make_shared<RevocationSender::Callback>(std::move(callback))](TimePoint now) {
        if (const auto first_call = std::exchange(*pending, nullptr)) {
          first_call(now);
        }
      };
  send_revocations(now, call_once);
  timers_.schedule_callback(deadline, call_once);
}

UnstoredChoice Session::announce_sign_out(TimePoint now) {
  if (!active_) {
    return {};
  }
  context_.broadcast.handle_change(now, Change::session_ending);
  // Only its confirmation would have passed on the choice of an earlier process.
  if (const UnstoredChoice stored = device_store_.load_stored_choice();
      !is_session_reported() && stored.presence != 0) {
    active_->unstored_presence = Presence::invisible;
    active_->invisibility_version = stored.invisibility_version;
  }
  directory::proto::SessionRequest request;
  request.mutable_sign_out();
  send_request(now, std::move(request), now + command_timeout,
               [](TimePoint /*now*/, const auto& /*result*/) {});
  return {active_->get_id().epoch, active_->invisibility_version, active_->presence_sequence,
          to_underlying(active_->unstored_presence)};
}

void Session::send_revocations(TimePoint now, RevocationSender::Callback callback) {
  if (device_store_.get_revocations().empty()) {
    return;
  }
  if (!revocation_sender_) {
    revocation_sender_ = std::make_unique<RevocationSender>(context_, client_, device_store_);
  }
  revocation_sender_->start_attempt(now, std::move(callback));
}

void Session::end_session(TimePoint now, Change change) {
  // A replaced session detaches over its links, which need its ticket until then.
  const auto ended = std::exchange(active_, nullptr);
  if (change != Change::superseded) {
    context_.links.set_ticket(nullptr);
  }
  plan_renewal(now);
  const ErrorCode cause =
      change == Change::superseded ? ErrorCode::superseded : ErrorCode::not_signed_in;
  // The resume may still be granted, so a command that has waited for it gets no final error.
  const bool awaits_grant = change == Change::superseded && sign_in_.is_resuming() && ended &&
                            ended->info.confirmation != overlay::Confirmation::directory;
  queue_.discard_requests(now, awaits_grant ? ErrorCode::unavailable : cause);
  context_.broadcast.handle_change(now, change);
  if (change == Change::superseded) {
    context_.links.set_ticket(nullptr);
  }
}

void Session::restart_session(TimePoint now) {
  if (active_) {
    context_.broadcast.handle_change(now, Change::session_replacing);
  }
  resume_lost_session(now);
}

// No newer session exists, so a call must not end as `superseded`.
void Session::resume_lost_session(TimePoint now) {
  if (!active_) {
    return;
  }
  if (!is_signing_in()) {
    sign_in_.start_resume(now);
  }
  end_session(now, Change::signed_out);
}

void Session::replace_session(TimePoint now) {
  context_.broadcast.handle_change(now, Change::session_replacing);
  end_session(now, Change::signed_out);
}

void Session::discard_record(TimePoint now) {
  device_store_.erase_record(now, now + command_timeout,
                             [](TimePoint /*now*/, const Result<>& /*result*/) {});
}

void Session::handle_superseded(TimePoint now, crypto::LoginTag login_tag) {
  // The grant follows. If the sign-in or the process ends first, the resume of the stored record
  // is refused, which reports the end of this session.
  if (sign_in_.has_login(get_user_name(), login_tag)) {
    end_session(now, Change::superseded);
    return;
  }
  // It may be this device's own replacement, or the resume of a copy. The answer to the resume
  // tells.
  if (const auto& stored = device_store_.get_record().certificate;
      active_ && crypto::is_resume(login_tag) &&
      (sign_in_.is_resuming() || (stored && stored->needs_replacement) ||
       login_tag == active_->resume_tag)) {
    handle_second_process(now);
    return;
  }
  // No other device has a newer login. The refusal of the resume says so.
  if (device_store_.get_record().is_login_lost(login_tag) ||
      sign_in_.is_abandoned_login(login_tag)) {
    resume_lost_session(now);
    return;
  }
  const Event event{
      .kind = EventKind::superseded,
      .user = get_user_name(),
      .epoch = is_session_reported() ? active_->get_id().epoch : device_store_.get_record().epoch};
  if (sign_in_.is_resuming()) {
    sign_in_.cancel_sign_in(now);
  }
  discard_record(now);
  end_session(now, Change::superseded);
  context_.emit_event(now, event);
}

void Session::report_unconfirmed_sign_in(TimePoint now, const std::string& user_name) {
  discard_record(now);
  const Error error{ErrorCode::not_signed_in,
                    "the previous process stopped before it had stored its sign-in; "
                    "sign in with the password",
                    to_milliseconds(default_retry_after)};
  context_.emit_event(now, {.kind = EventKind::sign_in_refused, .user = user_name, .error = error});
}

overlay::SessionInfo Session::describe_grant(const directory::SignInGrant& grant,
                                             const crypto::Ticket& ticket) const {
  return {.user_name = get_user_name(),
          .ticket = ticket,
          .device_seed = device_store_.get_record().certificate.value().seed,
          .supernodes = {grant.supernodes.begin(), grant.supernodes.end()},
          .list_version = grant.list_version,
          .chosen_presence = grant.chosen_presence,
          .is_resumed = !grant.device,
          .presence_epoch = grant.presence_epoch,
          .invisibility_version = grant.invisibility_version,
          .epoch_floor = grant.epoch_floor,
          .may_have_blocks = grant.has_blocked_users,
          .has_unread_inbox = grant.has_unread_inbox};
}

void Session::report_sign_in(TimePoint now) const {
  context_.emit_event(
      now,
      {.kind = EventKind::signed_in, .user = get_user_name(), .epoch = active_->get_id().epoch});
}

void Session::start_granted_session(TimePoint now, const directory::SignInGrant& grant,
                                    const std::shared_ptr<const overlay::ContactList>& lists) {
  // A repeated sign-in can be granted the same session, whose numbers must not start again.
  const std::uint32_t presence_sequence = active_ ? active_->presence_sequence : 0;
  if (active_ && active_->info.user_name == get_user_name()) {
    if (!has_grant()) {
      queue_.discard_requests(now, ErrorCode::unavailable);
    }
    replace_session(now);
  } else if (active_) {
    device_store_.set_unstored_choice(announce_sign_out(now));
    end_session(now, Change::signed_out);
  }
  active_ = std::make_unique<ActiveSession>(
      ActiveSession{{grant.session, grant.key_id, device_store_.get_record().token_nonce},
                    describe_grant(grant, sign_ticket(grant.epoch, grant.login_tag)),
                    grant.supernode_count});
  active_->presence_sequence = presence_sequence;
  active_->info.lists = lists;
  context_.links.set_ticket(&active_->info.ticket);
  plan_renewal(now);
  report_sign_in(now);
  context_.broadcast.handle_change(now, Change::signed_in);
}

void Session::handle_grant(TimePoint now, const directory::SignInGrant& grant,
                           const std::shared_ptr<const overlay::ContactList>& lists) {
  may_restore_session_ = false;
  if (!grant.device) {
    context_.observer.handle_trace(overlay::ResumeGranted{});
  }
  // From its first grant on, a copied or moved state directory is an installation of its own.
  DeviceRecord record = device_store_.get_record();
  const std::uint64_t installation_id =
      device_store_.load_installation_id(hash_integers(record.device.id));
  if (std::exchange(record.installation_id, installation_id) != installation_id) {
    device_store_.queue_record(record);
  }
  if (!has_grant() && is_active({grant.certificate.claims.user, grant.epoch}) &&
      active_->info.ticket.certificate.claims == grant.certificate.claims) {
    continue_restored_session(now, grant);
  } else {
    start_granted_session(now, grant, lists);
  }
  if (active_) {
    active_->resume_tag =
        grant.device ? crypto::make_resume_tag(record.login_generation) : grant.login_tag;
    active_->info.supernodes = std::vector<Address>();
    active_->info.lists.reset();
  }
  if (const auto newer_session = std::exchange(newer_session_, nullptr)) {
    handle_session_seen(now, newer_session->session);
  }
  queue_.send_next_request(now);
  send_revocations(now);
  if (device_store_.get_replica_choice().rtt_ms == 0 ||
      context_.random.draw_bernoulli(survey_repeat_probability)) {
    timers_.schedule_callback(
        now + context_.random.draw_duration(survey_delay_min, survey_delay_max),
        std::bind_front(&Session::choose_replica, this));
  }
}

void Session::choose_replica(TimePoint now) {
  survey_replicas(now, client_, context_.random, [this](const ReplicaChoice& choice) {
    client_.prefer_replica(choice);
    device_store_.store_replica_choice(choice);
  });
}

void Session::handle_outdated_version(TimePoint now) {
  if (active_ && !has_grant()) {
    end_session(now, Change::signed_out);
  }
}

void Session::handle_final_refusal(TimePoint now, ErrorCode code, bool was_resume) {
  may_restore_session_ = false;
  if (was_resume && (code == ErrorCode::not_signed_in || code == ErrorCode::stale_state)) {
    discard_record(now);
    end_session(now, Change::signed_out);
  } else if (was_resume) {
    handle_superseded(now);
  } else if (!has_grant()) {
    queue_.discard_requests(now);
    // The refused password sign-in has cancelled a resume, or an earlier one has replaced the
    // session.
    if (!get_user_name().empty()) {
      sign_in_.start_resume(now, /*keeps_counter=*/active_ != nullptr);
    }
  }
}

void Session::handle_change(TimePoint now, Change change) {
  if (change == Change::started && !get_user_name().empty()) {
    may_restore_session_ = context_.config.policy.ticket_reattach;
    sign_in_.start_resume(now);
  }
  if (change == Change::started) {
    if (const std::string user_name = device_store_.take_provisional_user(); !user_name.empty()) {
      report_unconfirmed_sign_in(now, user_name);
    }
  }
  if (change == Change::started || change == Change::network_changed) {
    plan_renewal(now);
  }
  if (change == Change::started || change == Change::route_changed ||
      change == Change::shutdown_requested) {
    send_revocations(now);
  }
  // The next start must not find a provisional record.
  if (change == Change::shutdown_requested && device_store_.is_enrolling()) {
    sign_in_.cancel_sign_in(now);
  }
  if (change == Change::shutdown_requested && device_store_.get_repeat_time() != no_deadline) {
    device_store_.repeat_write(now);
  }
  if (change == Change::shutdown_requested && active_ &&
      active_->unstored_presence == Presence::invisible &&
      std::exchange(active_->presence_failure_count, 0) > 0) {
    send_unstored_presence(now);
  }
  if (change == Change::route_changed) {
    client_.restart_requests(now);
    if (renewal_ && !has_grant()) {
      renewal_->schedule_attempt(now);
    }
    if (sign_in_.is_in_progress()) {
      sign_in_.handle_reconnection(now);
    }
  }
  if (change == Change::network_changed && newer_session_ && !active_) {
    // Supernodes refuse even a tunnel to a link whose ticket is of a retired key.
    context_.links.set_ticket(nullptr);
  }
  if (change == Change::network_changed) {
    client_.refresh_keys(now);
    if (client_.update_replicas(now) && active_) {
      timers_.schedule_callback(
          now + KeyRenewal::draw_delay(context_.random, active_->supernode_count),
          std::bind_front(&Session::choose_replica, this));
    }
  }
}

void Session::plan_renewal(TimePoint now) {
  const overlay::NetworkConfig& network = context_.config.network;
  const std::uint32_t key_id = directory::get_key_prefix(network.directory_key);
  renewal_.reset();
  // Supernodes reject a retired ticket, and the renewal may need a tunnel through one of them.
  const bool is_ticket_retired =
      active_ && active_->key_id != key_id &&
      !crypto::verify_ticket(context_.suite, network.ticket_keys, active_->info.ticket);
  context_.links.set_ticket_retired(is_ticket_retired);
  if (get_user_name().empty() ||
      (device_store_.get_record().key_id == key_id && (!active_ || active_->key_id == key_id))) {
    return;
  }
  renewal_ = std::make_unique<KeyRenewal>(
      context_, client_, device_store_,
      has_grant() ? std::optional<SessionCredentials>(*active_) : std::nullopt,
      std::bind_front(&Session::handle_renewal, this));
  const bool can_wait = has_grant() && !is_ticket_retired;
  renewal_->schedule_attempt(
      can_wait ? now + KeyRenewal::draw_delay(context_.random, active_->supernode_count) : now);
}

void Session::handle_notice_route_changed(TimePoint now, const overlay::NoticeRoute& route) {
  using enum overlay::NoticeRoute::State;
  // A reported session can call, so its resume keeps the back-off that spreads the load.
  if (client_.get_route_state() == directory_silent && route.state == intact && is_signing_in() &&
      !(sign_in_.is_resuming() && is_session_reported())) {
    sign_in_.expedite_attempt(now);
  }
  client_.set_route(now, route);
}

// The directory has answered the resume, so a renewal that found it silent need not back off.
void Session::handle_network_serial(TimePoint now, std::uint32_t /*serial*/,
                                    std::optional<Address> /*supernode*/) {
  if (renewal_ && !has_grant()) {
    renewal_->schedule_attempt(now);
  }
}

void Session::handle_renewal(TimePoint now, const KeyRenewal::Outcome& outcome) {
  renewal_.reset();
  const DeviceRecord& record = device_store_.get_record();
  if (outcome.session) {
    static_cast<SessionCredentials&>(*active_) = *outcome.session;
    renew_ticket(now);
  } else if (active_ && !has_grant() && !outcome.failure) {
    active_->credential = record.device;
    active_->key_id = record.key_id;
    renew_ticket(now);
  }
  if (sign_in_.is_resuming() && outcome.failure) {
    sign_in_.fail_resume(now, *outcome.failure);
  } else if (sign_in_.is_resuming()) {
    sign_in_.repeat_resume(now);
  } else if (outcome.session) {
    return;
  } else if (outcome.failure && outcome.failure->code == ErrorCode::superseded && active_) {
    handle_superseded(now, outcome.failure->login_tag);
  } else if (outcome.failure && !active_) {
    discard_record(now);
    context_.broadcast.handle_change(now, Change::signed_out);
  } else {
    resume_lost_session(now);
  }
}

void Session::handle_datagram(TimePoint now, const Endpoint& /*source*/, ByteView datagram) {
  client_.handle_answer(now, datagram);
  device_store_.store_protocol_if_changed();
}

void Session::handle_timeout(TimePoint now) {
  update_replacement(now);
  client_.handle_timeout(now);
  sign_in_.handle_timeout(now);
  if (renewal_) {
    renewal_->handle_timeout(now);
  }
  if (revocation_sender_) {
    revocation_sender_->handle_timeout(now);
  }
  queue_.handle_timeout(now);
  timers_.handle_timeout(now);
  if (device_store_.get_repeat_time() <= now) {
    device_store_.repeat_write(now);
  }
}

bool Session::is_ready_to_exit() const {
  const auto& stored = device_store_.get_record().certificate;
  if (is_replacement_due() || (revocation_sender_ && revocation_sender_->is_first_attempt_open()) ||
      (stored && stored->needs_replacement && sign_in_.is_resume_attempt_open())) {
    return false;
  }
  return !active_ || active_->unstored_presence != Presence::invisible ||
         active_->presence_failure_count > 0;
}

TimePoint Session::poll_timeout() const {
  if (is_replacement_due()) {
    return TimePoint::min();
  }
  return std::min({client_.poll_timeout(), sign_in_.poll_timeout(), queue_.poll_timeout(),
                   timers_.poll_timeout(), device_store_.get_repeat_time(),
                   renewal_ ? renewal_->poll_timeout() : no_deadline,
                   revocation_sender_ ? revocation_sender_->poll_timeout() : no_deadline});
}

}  // namespace cedarline::peer
