#include "peer/call/outgoing_call.hpp"

#include "crypto/user_name.hpp"

namespace cedarline::peer {
namespace {

/// Shorter than most round trips: it is also the delay after a starting callee has attached.
constexpr Duration invite_interval = 200ms;
/// A session that has replied and has not rung after this time may be a replaced one.
constexpr Duration ring_wait = 700ms;
constexpr Duration failure_retry_after = 1s;

}  // namespace

OutgoingCall::OutgoingCall(CallContext& context, TimePoint now, CommandId command_id, CallId id,
                           const std::string& callee_name)
    : Call(context, now, id, callee_name, {crypto::derive_user_id(callee_name)}),
      command_id_(command_id),
      reply_deadline_(context.peer.get_command_deadline(now)),
      signals_(context, remote_session.user),
      ephemeral_keys_(context.peer.suite.derive_exchange_keys(
          context.peer.random.draw_bytes<sizeof(crypto::Key)>())) {}

void OutgoingCall::update_stage(Schedule& schedule) {
  if (get_stage() != Stage::setup) {
    return;
  }
  const overlay::SessionInfo* session = context.directory.get_session();
  if (schedule.is_due(reply_deadline_) || (signals_.is_user_unknown() && connection == nullptr)) {
    end_call(schedule.now, call::EndState::CONNECTION_LOST);
  } else if (session != nullptr) {
    send_invites(schedule, *session);
  } else if (context.directory.is_signing_in()) {
    schedule.add_deadline(schedule.now + invite_interval);  // A failed sign-in is not broadcast.
  } else {
    end_call(schedule.now, call::EndState::SIGNED_OUT);
  }
}

void OutgoingCall::send_invites(Schedule& schedule, const overlay::SessionInfo& session) {
  if (!locate_start_time_) {
    locate_start_time_ = schedule.now;
    local_epoch = session.ticket.claims.epoch;
    invite_ = call::sign_invite(context.peer.suite, context.peer.keys.signing,
                                {session.ticket, get_id(), remote_session.user,
                                 ephemeral_keys_.public_key, session.user_name});
  }
  handle_session_seen(schedule.now, {remote_session.user, signals_.get_directory_epoch()});
  if (connection != nullptr && !schedule.is_due(reply_time_ + ring_wait)) {
    return;
  }
  signals_.locate_user(schedule, *locate_start_time_);
  signals_.send_signal(schedule, invite_interval, [this] { return invite_; });
}

bool OutgoingCall::handle_datagram(TimePoint now, const Endpoint& source,
                                   const call::MediaDatagram& datagram) {
  if (datagram.token != signals_.get_token()) {
    return Call::handle_datagram(now, source, datagram);
  }
  signals_.handle_notice(source, datagram);
  if (datagram.type != call::MediaType::signal_reply || get_stage() != Stage::setup) {
    return true;
  }
  if (!std::ranges::equal(datagram.payload, reply_)) {
    handle_invite_reply(now, datagram.payload);
  }
  if (connection != nullptr && std::ranges::equal(datagram.payload, reply_)) {
    connection->handle_invite_notice(now, source, datagram);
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
  if (epoch < signals_.get_directory_epoch() ||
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
  reply_time_ = now;
  open_connection(now, *keys, {reply->relay});
  // A starting callee chooses the relay that it reached first, which may be far from the caller.
  if (const overlay::AddressList* supernodes = signals_.find_unindexed_hint()) {
    connection->hedge_first_packet(now, *supernodes);
  }
}

void OutgoingCall::apply_remote_phase(TimePoint now) {
  const CallPhase phase = connection->get_remote_phase();
  if (get_stage() == Stage::setup && phase >= call::EndState::RINGING) {
    start_ringing(now);
    context.peer.observer.handle_reply(command_id_, {.call_id = get_id()});
  }
  if (get_stage() == Stage::ringing && phase == call::EndState::ANSWERED) {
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
  signals_.distrust_index();
  context.update_time = now;
}

void OutgoingCall::merge_into(TimePoint now, CallId id) {
  merged_id_ = id;
  end_call(now, call::EndState::HUNG_UP);
}

void OutgoingCall::handle_setup_failure(EndCause cause) {
  if (merged_id_) {
    context.peer.observer.handle_reply(command_id_, {.call_id = *merged_id_});
  } else {
    context.peer.fail_command(command_id_, describe_failure(cause));
  }
}

Error OutgoingCall::describe_failure(EndCause cause) const {
  const std::string user = "user '" + remote_name + "'";
  const auto retry_after = to_milliseconds(failure_retry_after);
  switch (cause) {
    case call::EndState::HUNG_UP:
      return {ErrorCode::cancelled, "hang_up cancelled the call before it rang"};
    case call::EndState::BUSY:
      return {ErrorCode::busy, user + " is in another call", retry_after};
    case call::EndState::BLOCKED:
      return {ErrorCode::blocked, user + " does not accept calls from this account"};
    case call::EndState::SUPERSEDED:
      return {ErrorCode::superseded, "a newer sign-in replaced this session"};
    case call::EndState::SIGNED_OUT:
      return {ErrorCode::not_signed_in, "call requires a session: sign in first"};
    default:
      break;
  }
  if (signals_.is_user_unknown()) {
    return {ErrorCode::unknown_user, user + " does not exist"};
  }
  if (!locate_start_time_) {
    return {ErrorCode::unavailable, "the sign-in did not complete before the call's deadline",
            retry_after};
  }
  return {ErrorCode::unreachable,
          user + (reply_.empty() ? " did not reply before the deadline"
                                 : " replied, but did not ring before the deadline"),
          retry_after};
}

OutgoingCall* find_dial(const CallContext& context, UserId user) {
  Call* active = context.active_call;
  const bool is_dialling = active != nullptr && !active->is_incoming() &&
                           active->get_stage() == Call::Stage::setup &&
                           active->get_remote_user() == user;
  return is_dialling ? static_cast<OutgoingCall*>(active) : nullptr;
}

}  // namespace cedarline::peer
