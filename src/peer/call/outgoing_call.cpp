#include "peer/call/outgoing_call.hpp"

#include "crypto/user_name.hpp"

namespace cedarline::peer {
namespace {

/// A failed sign-in is not broadcast.
constexpr Duration sign_in_poll_interval = 200ms;
constexpr Duration failure_retry_after = 1s;
/// Below it, the first packet reaches the callee before a hint has passed the directory's log.
constexpr Duration dated_invite_rtt_min = 15ms;

std::string describe_cause(CallFailureCause cause, const std::string& user) {
  switch (cause) {
    case CallFailureCause::callee_offline:
      return user + " is offline";
    case CallFailureCause::directory_unavailable:
      return "neither the directory nor its witnesses permitted the ring in time";
    case CallFailureCause::no_supernode:
      return "this peer reaches no supernode";
    case CallFailureCause::no_media_path:
      return "neither a relay nor a direct path leads to " + user;
    case CallFailureCause::timeout:
      break;
  }
  return user + " confirmed no ring before the deadline";
}

}  // namespace

OutgoingCall::OutgoingCall(CallContext& context, TimePoint now, CommandId command_id, CallId id,
                           const std::string& callee_name)
    : Call(context, now, id, callee_name, {crypto::derive_user_id(callee_name)}),
      command_id_(command_id),
      reply_deadline_(context.peer.get_command_deadline(now)),
      signals_(context, remote_session.user),
      ephemeral_keys_(context.generate_ephemeral_keys()) {
  if (context.get_typical_rtt().get_rtt() >= dated_invite_rtt_min && !context.is_directory_silent) {
    signals_.get_locator().request_date();
  }
}

void OutgoingCall::update_stage(Schedule& schedule) {
  if (get_stage() != Stage::setup) {
    return;
  }
  const overlay::SessionInfo* session = context.directory.get_session();
  if (signals_.get_locator().is_blocked()) {
    end_call(schedule.now, call::EndState::BLOCKED);
  } else if (schedule.is_due(reply_deadline_) ||
             (signals_.get_locator().is_user_unknown() && connection == nullptr)) {
    end_call(schedule.now, call::EndState::CONNECTION_LOST);
  } else if (session != nullptr) {
    send_invites(schedule, *session);
    store_open_report(schedule);
  } else if (context.directory.is_signing_in()) {
    schedule.add_deadline(schedule.now + sign_in_poll_interval);
  } else {
    end_call(schedule.now, call::EndState::SIGNED_OUT);
  }
}

// From this age on, even a cancelled dial is a missed call. So it is one if this process is killed.
void OutgoingCall::store_open_report(Schedule& schedule) {
  if (get_stage() == Stage::setup && !has_open_report_ &&
      schedule.is_due(creation_time + call_setup_duration_max)) {
    has_open_report_ = true;
    report_dial(schedule.now, ephemeral_keys_.public_key, MissedCallReason::offline,
                overlay::MissedDial::State::open);
  }
}

void OutgoingCall::withdraw_open_report(TimePoint now) {
  if (std::exchange(has_open_report_, false)) {
    report_dial(now, ephemeral_keys_.public_key, std::nullopt,
                overlay::MissedDial::State::withdrawn);
  }
}

void OutgoingCall::send_invites(Schedule& schedule, const overlay::SessionInfo& session) {
  const TimePoint now = schedule.now;
  const TimePoint start_time = locate_start_time_.emplace(locate_start_time_.value_or(now));
  local_epoch = session.ticket.claims.epoch;
  const overlay::Location& hint = signals_.get_locator().get_hint();
  handle_session_seen(now, {remote_session.user, hint.epoch});
  // A session that has replied and does not ring may be a replaced one.
  if (connection != nullptr && !schedule.is_due(ring_overdue_time_)) {
    return;
  }
  if (invite_.empty() || hint.epoch > dated_epoch_) {
    // The undated invite rings too, one round trip later, unless the callee is distant.
    const bool is_optional = !invite_.empty() && dated_epoch_ == Epoch{} && connection == nullptr &&
                             2 * context.get_typical_rtt().get_rtt() <= prompt_rtt_max;
    dated_epoch_ = hint.epoch;
    invite_ = call::sign_invite(
        context.peer.suite, context.peer.keys.signing,
        {.ticket = session.ticket,
         .call_id = get_id(),
         .callee = remote_session.user,
         .ephemeral_key = ephemeral_keys_.public_key,
         .caller_name = session.user_name,
         .date = {hint.epoch, hint.log_time},
         .rtt = context.get_typical_rtt().get_rtt(),
         .attachments = context.attachments.get_attachments(),
         .is_from_stranger = context.contacts.is_known_stranger(remote_session.user),
         .dial_age = now - creation_time,
         .uses_proxies = !context.peer.config.allows_direct_media,
         .is_from_contact = context.contacts.is_known_contact(remote_session.user)});
    if (is_optional) {
      signals_.restart_first_signal();
    } else {
      signals_.restart_signal();
    }
  }
  if (dated_epoch_ != Epoch{}) {
    // A dated invite can ring by itself, so a reply that follows the end of the call needs an
    // answer.
    linger_deadline = now + command_timeout;
  }
  signals_.locate_user(schedule, start_time);
  // The callee derives this end's deadline from the age.
  const Duration age = now - (reply_deadline_ - command_timeout);
  signals_.send_signal(schedule, connection != nullptr ? heartbeat_interval : Duration{},
                       [&] { return call::encode_invite_copy({invite_, age}); });
}

bool OutgoingCall::handle_datagram(TimePoint now, const Endpoint& source,
                                   const call::MediaDatagram& datagram) {
  if (datagram.token != signals_.get_token()) {
    return Call::handle_datagram(now, source, datagram);
  }
  signals_.handle_notice(source, datagram);
  if (datagram.type != call::MediaType::signal_reply ||
      (get_stage() != Stage::setup && connection != nullptr)) {
    return true;
  }
  if (!datagram.payload.empty() &&
      datagram.payload.front() == to_underlying(call::SignalType::packet)) {
    return connection != nullptr &&
           connection->handle_routed_packet(now, datagram.payload, nullptr);
  }
  if (!std::ranges::equal(datagram.payload, reply_)) {
    handle_invite_reply(now, datagram.payload);
  }
  if (connection != nullptr && std::ranges::equal(datagram.payload, reply_)) {
    context.last_callee = remote_session.user;
    context.last_callee_router = source.address;
    connection->handle_invite_notice(now, source, datagram);
    connection->set_remote_supernodes(signals_.list_replying_supernodes());
  }
  return true;
}

void OutgoingCall::handle_invite_reply(TimePoint now, ByteView payload) {
  const overlay::Context& peer = context.peer;
  const auto reply = call::verify_invite_reply(peer.suite, peer.config.network.ticket_keys,
                                               ephemeral_keys_.public_key, payload);
  if (!reply || reply->ticket.claims.user != remote_session.user) {
    ++peer.drops.unauthenticated;
    return;
  }
  const Epoch epoch = reply->ticket.claims.epoch;
  if (epoch < signals_.get_locator().get_hint().epoch ||
      std::pair(epoch, reply->serial) <= std::pair(remote_session.epoch, reply_serial_)) {
    return;
  }
  if (reply->is_busy) {
    end_call(now, call::EndState::BUSY);
    return;
  }
  const auto keys =
      call::derive_call_keys(peer.suite, ephemeral_keys_, reply->ephemeral_key, payload, true);
  if (!keys) {
    ++peer.drops.malformed;
    return;
  }
  remote_session.epoch = epoch;
  reply_serial_ = reply->serial;
  reply_ = to_bytes(payload);
  set_party_proof({remote_session, reply_, ephemeral_keys_.public_key});
  open_connection(now, {*keys, {reply->relay}, reply->rtt, creation_time});
  ring_overdue_time_ = now + get_loss_timeout(connection->get_typical_rtt());
}

void OutgoingCall::apply_remote_phase(TimePoint now) {
  const CallPhase phase = connection->get_remote_phase();
  if (get_stage() == Stage::setup && phase >= call::EndState::RINGING) {
    start_ringing(now);
    withdraw_open_report(now);
    context.peer.observer.handle_reply(command_id_, {.call_id = get_id()});
    report_outcome(now, CallOutcome::rang);
  }
  if (get_stage() == Stage::ringing && connection->has_valid_answer(now)) {
    connect_call(now);
  }
}

void OutgoingCall::handle_remote_end(TimePoint now, EndCause cause) {
  if (get_stage() != Stage::setup || cause == call::EndState::BUSY ||
      cause == call::EndState::BLOCKED) {
    Call::handle_remote_end(now, cause);
    return;
  }
  // Another session of the callee may still ring.
  connection.reset();
  signals_.get_locator().distrust_index();
  context.update_time = now;
}

void OutgoingCall::merge_into(TimePoint now, CallId id) {
  merged_id_ = id;
  end_call(now, call::EndState::HUNG_UP);
}

void OutgoingCall::handle_setup_failure(TimePoint now, EndCause cause) {
  if (const auto outcome = classify_failure(now, cause)) {
    report_outcome(now, *outcome);
    if (*outcome != CallOutcome::rang) {
      report_dial(
          now, ephemeral_keys_.public_key,
          *outcome == CallOutcome::busy ? MissedCallReason::busy : MissedCallReason::offline);
    }
  }
  withdraw_open_report(now);
  if (merged_id_) {
    context.peer.observer.handle_reply(command_id_, {.call_id = *merged_id_});
  } else {
    context.peer.observer.handle_reply(command_id_,
                                       {.error = describe_failure(cause), .call_id = get_id()});
  }
}

// Only the reaction of the callee's user, as REJECTED or HUNG_UP, makes a ring no missed call.
void OutgoingCall::handle_ring_end(TimePoint now, EndCause cause, CallEndReason reason,
                                   bool /*is_connected*/) {
  if (cause == call::EndState::BUSY) {
    report_dial(now, ephemeral_keys_.public_key, MissedCallReason::busy);
  } else if (reason != CallEndReason::rejected &&
             (reason != CallEndReason::remote_hung_up || cause != call::EndState::HUNG_UP)) {
    report_dial(now, ephemeral_keys_.public_key, MissedCallReason::no_answer);
  }
}

void OutgoingCall::report_outcome(TimePoint now, CallOutcome outcome) const {
  const Duration duration = now - creation_time;
  // The session that was dialled stayed silent, and the callee may not have been running then.
  const bool has_waited_for_sign_in =
      duration > call_setup_duration_max &&
      signals_.get_locator().has_hinted_older_session(remote_session.epoch);
  context.peer.broadcast.handle_call_outcome(
      now, has_waited_for_sign_in ? CallOutcome::callee_silent : outcome, duration);
}

std::optional<CallOutcome> OutgoingCall::classify_failure(TimePoint now, EndCause cause) const {
  if (merged_id_ || cause == call::EndState::BUSY) {
    return merged_id_ ? CallOutcome::rang : CallOutcome::busy;
  }
  const UserLocator& locator = signals_.get_locator();
  const bool is_timeout =
      cause == call::EndState::CONNECTION_LOST ||
      (cause == call::EndState::HUNG_UP && now - creation_time >= call_setup_duration_max);
  if (!is_timeout || locator.is_user_unknown()) {
    return std::nullopt;
  }
  if (!locate_start_time_) {
    return CallOutcome::caller_signing_in;
  }
  if (!reply_.empty()) {
    return CallOutcome::no_ring;
  }
  const std::optional<bool> is_listed = locator.is_user_listed();
  if (!is_listed.has_value()) {
    return CallOutcome::lookup_failed;
  }
  return *is_listed ? CallOutcome::callee_silent : CallOutcome::callee_offline;
}

Error OutgoingCall::describe_failure(EndCause cause) const {
  const std::string user = "user '" + remote_name + "'";
  const auto retry_after = to_milliseconds(failure_retry_after);
  switch (cause) {
    case call::EndState::HUNG_UP:
      return {ErrorCode::cancelled,
              "a later command cancelled the call, which may have rung briefly"};
    case call::EndState::BUSY:
      return {ErrorCode::busy, user + " is in another call", retry_after};
    case call::EndState::BLOCKED:
      return {ErrorCode::blocked,
              user + " does not accept calls from this account",
              {},
              CallFailureCause::callee_offline};
    case call::EndState::SUPERSEDED:
      return {ErrorCode::superseded, "a newer sign-in replaced this session"};
    case call::EndState::SIGNED_OUT:
      return {ErrorCode::not_signed_in, "call requires a session: sign in first"};
    default:
      break;
  }
  if (signals_.get_locator().is_user_unknown()) {
    return {ErrorCode::unknown_user, user + " does not exist"};
  }
  if (!locate_start_time_) {
    return {ErrorCode::unavailable, "the sign-in did not complete before the call's deadline",
            retry_after, CallFailureCause::directory_unavailable};
  }
  // The notice of a ring may be lost.
  const CallFailureCause failure_cause = find_failure_cause();
  return {ErrorCode::unreachable,
          describe_cause(failure_cause, user) + "; the call has ended, but may have rung briefly",
          retry_after, failure_cause};
}

// A callee does not reply to a caller that it blocks. Without the directory, which would say so,
// the cause must then not show whether the callee is online.
CallFailureCause OutgoingCall::find_failure_cause() const {
  const UserLocator& locator = signals_.get_locator();
  if (reply_.empty() &&
      (context.attachments.get_attachments().empty() || !signals_.has_reached_supernode())) {
    return CallFailureCause::no_supernode;
  }
  if (!reply_.empty()) {
    if (connection != nullptr && !connection->has_media_path()) {
      return CallFailureCause::no_media_path;
    }
    return locator.is_directory_silent() ? CallFailureCause::directory_unavailable
                                         : CallFailureCause::timeout;
  }
  if (locator.is_directory_silent()) {
    return locator.is_user_listed().has_value() ? CallFailureCause::callee_offline
                                                : CallFailureCause::timeout;
  }
  const bool has_no_session =
      locator.get_hint().log_time != Duration{} && locator.get_hint().supernodes.empty();
  return has_no_session || locator.is_user_listed() == false ? CallFailureCause::callee_offline
                                                             : CallFailureCause::timeout;
}

OutgoingCall* find_dial(const CallContext& context, UserId user) {
  Call* active = context.active_call;
  const bool is_dialling = active != nullptr && !active->is_incoming() &&
                           active->get_stage() == Call::Stage::setup &&
                           active->get_remote_user() == user;
  return is_dialling ? static_cast<OutgoingCall*>(active) : nullptr;
}

}  // namespace cedarline::peer
