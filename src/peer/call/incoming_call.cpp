#include "peer/call/incoming_call.hpp"

#include "peer/call/inbox_notifier.hpp"
#include "peer/call/outgoing_call.hpp"

namespace cedarline::peer {
namespace {

/// Covers the error of the estimated delays, and the wait for the next packet to the caller.
constexpr Duration ring_notice_margin = 60ms;
/// An answer that the caller has accepted waits this long for its own permit, which also excludes a
/// pause of both machines. The caller must be heard within 1 s.
constexpr Duration fresh_permit_timeout = 700ms;

/// A ring outlasts a forward step of the wall clock by at most this, unless it is renewed.
constexpr Duration step_renewal_timeout = 300ms;
/// By then the caller's audio has normally confirmed the answer, which so needs no report.
constexpr Duration answer_report_delay = 1s;

/// Leaves the error of the estimated dial time as a margin to the 3 s that users allow.
constexpr Duration distant_ring_delay_max = 2850ms;
/// The ring precedes the first direct audio by at most this: the quickest answer of a person and
/// audio_delay_max, less one lost probe.
constexpr Duration punch_lead_max = 1150ms;

/// The supernode that delivered first is alive, forwards, and has the shortest path.
FirstRelay choose_first_relay(const call::Invite& invite, const ReturnRoute& route,
                              const overlay::AddressList& attachments) {
  const Address& router = route.supernode.address;
  const auto other =
      std::ranges::find_if(attachments, std::bind_front(std::not_equal_to(), router));
  return {route.can_relay || other == attachments.end() ? router : *other, route.can_relay,
          route.can_relay && (!route.is_forwarded || invite.uses_proxies)};
}

}  // namespace

IncomingCall::IncomingCall(CallContext& context, CallerScreen& screen, TimePoint now,
                           const call::Invite& invite, bool is_new, const ReturnRoute& route)
    : Call(context, now, invite.call_id, invite.caller_name,
           {invite.ticket.claims.user, invite.ticket.claims.epoch}),
      permits_(context, remote_session, invite.ticket.certificate.claims.is_name_reused),
      screen_(screen),
      caller_(invite),
      router_(route.supernode.address),
      caller_key_(invite.ephemeral_key),
      is_new_(is_new),
      caller_rtt_(invite.rtt) {
  const overlay::Context& peer = context.peer;
  local_epoch = context.directory.get_session()->ticket.claims.epoch;
  const crypto::ExchangeKeyPair ephemeral_keys = context.generate_ephemeral_keys();
  const FirstRelay relay = choose_first_relay(invite, route, context.attachments.get_attachments());
  reply_ = context.sign_invite_reply(
      caller_key_, {.ephemeral_key = ephemeral_keys.public_key, .relay = relay.address});
  const auto keys =
      call::derive_call_keys(peer.suite, ephemeral_keys, invite.ephemeral_key, reply_, false);
  if (!keys) {
    ++peer.drops.malformed;
    end_call(now, call::EndState::CONNECTION_LOST);
    return;
  }
  open_connection(now, {*keys, relay, invite.rtt, now});
  connection->set_remote_supernodes(invite.attachments);
}

bool IncomingCall::is_of_current_session() const {
  return local_epoch == context.directory.get_session()->ticket.claims.epoch;
}

bool IncomingCall::has_invite(ByteView signed_invite) const {
  return is_of_current_session() && std::ranges::equal(signed_invite, signed_invite_);
}

bool IncomingCall::has_same_dial(const call::Invite& invite) const {
  return is_of_current_session() && invite.ephemeral_key == caller_key_ &&
         remote_session == link::SessionId{invite.ticket.claims.user, invite.ticket.claims.epoch};
}

void IncomingCall::set_invite(TimePoint now, const call::Invite& invite, ByteView signed_invite) {
  if (connection != nullptr) {
    connection->add_dial_age(now, invite.dial_age);
  }
  signed_invite_ = to_bytes(signed_invite);
  if (invite.date.callee_epoch == local_epoch) {
    invite_log_time_ = invite.date.log_time;
  }
}

void IncomingCall::handle_invite(TimePoint now, Duration age, const ReturnRoute& route) {
  // A forwarded invite has taken another hop. Its later copies show a wait for a link's handshake.
  const Duration hop_rtt = route.is_forwarded ? caller_rtt_ : Duration{};
  const Duration transit_time = (caller_rtt_ + hop_rtt + context.port.get_rtt(route.link)) / 2;
  dial_time_ = std::min(dial_time_, now - transit_time - age);
  transit_time_ = std::min(transit_time_, transit_time);
  const bool is_first = reply_time_ == no_deadline;
  reply_time_ = std::min(reply_time_, now);
  // A nearby caller has the time to repeat its invite if the one reply is lost.
  if (connection == nullptr ||
      (!is_first && get_stage() != Stage::ended && connection->is_near() &&
       connection->is_first_relay_reachable() &&
       now < reply_time_ + std::min(connection->get_typical_rtt().get_rtt(), 2 * caller_rtt_))) {
    return;
  }
  connection->send_invite_reply(now, route, reply_);
  if (route.is_forwarded && connection->is_distant() && notice_routes_.size() < attachments_max) {
    is_forwarded_ = true;
    notice_routes_.push_back(route);
  }
}

// The first packet of a distant caller behind a proxy, and its echo, would miss the deadline.
void IncomingCall::notify_forwarded_caller(TimePoint now) {
  for (const ReturnRoute& route : std::exchange(notice_routes_, {})) {
    if (!connection->has_media_path()) {
      connection->send_state_reply(now, route);
    }
  }
}

void IncomingCall::answer_call(TimePoint now, CommandId id) {
  if (get_stage() == Stage::connected) {
    context.peer.observer.handle_reply(id, {});
    return;
  }
  answer_command_ = id;
  if (now >= permits_.get_expiry()) {
    end_ring(now, call::EndState::PERMIT_EXPIRED);
    return;
  }
  answer_time_ = now;
  connection->announce_answer(permits_.get_answer_deadline());
  permits_.require_fresh_permit(now, !connection->expects_acceptance(now));
  permits_.accept_answer_check(connection->get_media_rtt());
  context.peer.observer.handle_trace(overlay::CallAnswered{get_id()});
}

bool IncomingCall::is_answer_confirmed(Schedule& schedule) const {
  return permits_.has_fresh_permit() ||
         (connection->get_remote_phase() == call::EndState::ANSWERED &&
          (permits_.has_answer_check() ||
           schedule.is_due(
               std::min(answer_time_ + fresh_permit_timeout, permits_.get_ring_start_limit()))));
}

void IncomingCall::fail_open_answer() {
  if (get_stage() == Stage::ended && answer_command_) {
    context.peer.fail_command(
        *std::exchange(answer_command_, std::nullopt),
        {ErrorCode::unknown_call, "call_id " + std::to_string(to_underlying(get_id())) +
                                      " ended before the answer was confirmed"});
  }
}

void IncomingCall::end_ring(TimePoint now, EndCause cause) {
  ring_end_cause_ = cause;
  end_call(now, cause);
}

void IncomingCall::reject_call(TimePoint now, Presence presence) {
  is_user_offline_ = presence == Presence::offline;
  if (is_user_offline_ || presence == Presence::away) {
    end_ring(now, call::EndState::NO_ANSWER);
  } else {
    end_ring(now, presence == Presence::busy ? call::EndState::BUSY : call::EndState::REJECTED);
  }
}

std::optional<RingOutcome> IncomingCall::get_ring_outcome() const {
  return ring_end_cause_
             ? std::optional(RingOutcome{remote_session.user, caller_key_, *ring_end_cause_})
             : std::nullopt;
}

void IncomingCall::repeat_ring_outcome(TimePoint now, EndCause cause) {
  if (get_stage() == Stage::setup) {
    connection->start_ringing(now);
    end_call(now, cause);
  }
}

void IncomingCall::update_stage(Schedule& schedule) {
  const TimePoint now = schedule.now;
  if ((get_stage() == Stage::setup || !connection->is_confirmed()) &&
      schedule.is_due(creation_time + command_timeout)) {
    end_call(now, call::EndState::CONNECTION_LOST);
  }
  if (get_stage() >= Stage::connected) {
    report_unconfirmed_answer(schedule);
    return;
  }
  if (const auto refusal = permits_.get_refusal(); refusal == call::EndState::SIGNED_OUT) {
    handle_remote_end(now, *refusal);
  } else if (refusal) {
    end_call(now, *refusal);
  } else if (get_stage() == Stage::setup) {
    update_setup(schedule);
  }
  if (has_ring_expired(schedule)) {
    end_ring(now, call::EndState::PERMIT_EXPIRED);
  }
  if (get_stage() == Stage::ringing) {
    notify_forwarded_caller(now);
  }
  // A permit that was requested before the command may arrive after it.
  if (get_stage() == Stage::ringing && answer_command_ && !connection->expects_acceptance(now)) {
    connection->announce_answer(permits_.get_answer_deadline());
  }
  if (get_stage() == Stage::ringing && answer_command_ && is_answer_confirmed(schedule)) {
    context.peer.observer.handle_reply(*std::exchange(answer_command_, std::nullopt), {});
    connect_call(now);
    return;
  }
  // A witness permit outlasts the reply deadline.
  if (get_stage() == Stage::ringing && answer_command_ &&
      schedule.is_due(answer_time_ + command_timeout)) {
    end_ring(now, call::EndState::CONNECTION_LOST);
  }
  // A replayed invite costs the directory one request. A permit for a session that will not ring
  // again would only delay the grant of its replacement.
  if (get_stage() != Stage::ended && context.directory.get_ring_hold_end() != no_deadline &&
      (is_new_ || connection->is_confirmed() || !permits_.has_requested())) {
    permits_.renew_permit(schedule, connection->get_dial_age(now), connection->get_queue_delay());
  }
}

TimePoint IncomingCall::get_ring_expiry() const {
  return get_stage() == Stage::ringing
             ? std::max(permits_.get_expiry(), std::min(renewal_deadline_.value_or(never),
                                                        permits_.get_boot_clock_expiry()))
             : no_deadline;
}

// A step of the wall clock is a pause of the machine, or only a correction. A new permit tells them
// apart, so the ring waits for one request. It cannot be answered meanwhile.
bool IncomingCall::has_ring_expired(Schedule& schedule) {
  if (get_stage() != Stage::ringing || !schedule.is_due(permits_.get_expiry())) {
    renewal_deadline_.reset();
    return false;
  }
  if (answer_command_ || schedule.is_due(permits_.get_boot_clock_expiry())) {
    return true;
  }
  if (!renewal_deadline_) {
    renewal_deadline_ = schedule.now + step_renewal_timeout;
    permits_.require_fresh_permit(schedule.now, true);
  }
  return schedule.is_due(*renewal_deadline_);
}

// The end of the call would be too late for a process that is killed before it.
void IncomingCall::report_unconfirmed_answer(Schedule& schedule) {
  if (get_stage() == Stage::connected && !has_reported_answer_ &&
      connection->get_remote_phase() != call::EndState::ANSWERED &&
      schedule.is_due(answer_time_ + answer_report_delay)) {
    has_reported_answer_ = true;
    report_dial(schedule.now, caller_key_, std::nullopt);
  }
}

// Of two users who dial each other, the one with the lower id remains the caller. The other's dial
// counts as the answer.
void IncomingCall::update_setup(Schedule& schedule) {
  const TimePoint now = schedule.now;
  OutgoingCall* dial = find_dial(context, remote_session.user);
  // The user may have turned invisible since the invite. The setup then times out.
  if (dial == nullptr && !screen_.try_admit_caller(now, caller_)) {
    return;
  }
  if (dial != nullptr && !std::exchange(has_crossed_dial_, true)) {
    permits_.require_fresh_permit(now, true);
  }
  if (has_crossed_dial_ ? context.active_call != dial : is_busy_for(context, remote_session)) {
    // A blocked caller must not learn that the user is in a call.
    if (permits_.has_permit() || !context.contacts.may_be_blocked(remote_session.user)) {
      end_call(now, call::EndState::BUSY);
    }
    return;
  }
  if (permits_.has_permit()) {
    permit_time_ = std::min(permit_time_, now);
    connection->reveal_address(now);
  }
  if (context.active_call == nullptr && is_ring_due(schedule)) {
    announce_ring(now);
  } else if (dial != nullptr && connection->is_confirmed() && permits_.has_fresh_permit() &&
             is_ring_due(schedule) &&
             remote_session.user < context.directory.get_session()->ticket.claims.user) {
    merged_dial_id_ = dial->get_id();
    dial->merge_into(now, get_id());
    answer_time_ = now;
    announce_ring(now);
    connect_call(now);
  }
}

// No replay can produce the caller's first packet. Without it, the date proves that the invite is
// recent and for this session, and is_new_ that the session has not seen it (models/invites.pml).
bool IncomingCall::is_fresh(TimePoint now) const {
  const std::optional<Duration> log_time = permits_.get_log_time(now);
  const bool is_recent = invite_log_time_ && log_time &&
                         *invite_log_time_ >= *log_time - call::invite_age_max &&
                         *invite_log_time_ <= *log_time + call::invite_age_max;
  return connection->is_confirmed() || (is_new_ && is_recent);
}

// A caller that does not hear of the ring by its deadline fails. The relay forwards to it only one
// round trip after it has the reply.
bool IncomingCall::can_notify_caller(TimePoint now) const {
  const TimePoint send_time =
      connection->is_confirmed() || is_forwarded_ ? now : std::max(now, reply_time_ + caller_rtt_);
  return send_time + transit_time_ + ring_notice_margin <= dial_time_ + command_timeout;
}

// The caller's first packet follows the invite by one round trip, and so precedes any answer.
bool IncomingCall::expects_prompt_path() const {
  return connection->is_first_relay_reachable() && connection->is_near();
}

// Only the direct path can be in time for a distant call, and its punch starts at the permit.
TimePoint IncomingCall::get_ring_deadline() const {
  const Duration rtt = connection->get_typical_rtt().get_rtt();
  const TimePoint deadline = dial_time_ + ring_delay_max;
  // The direct path has half that round trip.
  return rtt / 2 >= audio_delay_max ? deadline
                                    : std::clamp(permit_time_ + rtt - punch_lead_max, deadline,
                                                 dial_time_ + distant_ring_delay_max);
}

// The user may answer at once and must then be heard, so the ring waits for a media path for as
// long as its own deadline allows.
bool IncomingCall::is_ring_due(Schedule& schedule) const {
  return schedule.now < permits_.get_ring_start_limit() && is_fresh(schedule.now) &&
         can_notify_caller(schedule.now) &&
         schedule.is_due(context.directory.get_ring_hold_end()) &&
         (expects_prompt_path() || connection->is_ready_for_audio(schedule) ||
          (schedule.is_due(get_ring_deadline()) && !connection->is_refused_by_relays()));
}

// The caller may not have the first reply yet, and would need another round trip to learn the end.
void IncomingCall::handle_setup_failure(TimePoint now, EndCause cause) {
  if (cause == call::EndState::BUSY) {
    expect_missed_call(context, now);
    reply_ = context.sign_invite_reply(caller_key_, {.is_busy = true});
  }
}

// A caller that has hung up or lost the connection before the user's reaction reports a missed
// call.
void IncomingCall::handle_ring_end(TimePoint now, EndCause cause, CallEndReason reason,
                                   bool is_connected) {
  if (has_reported_answer_) {
    return;
  }
  if (is_connected || answer_command_ || ring_end_cause_ == call::EndState::HUNG_UP ||
      cause == call::EndState::REJECTED) {
    report_dial(now, caller_key_, std::nullopt);
  } else if (cause == call::EndState::BUSY) {
    report_dial(now, caller_key_, MissedCallReason::busy);
  } else if (reason != CallEndReason::rejected) {
    report_dial(now, caller_key_,
                is_user_offline_ ? MissedCallReason::offline : MissedCallReason::no_answer);
  }
}

void IncomingCall::announce_ring(TimePoint now) {
  start_ringing(now);
  context.update_time = now;  // Other incoming calls are now busy.
  context.peer.emit_event(now, {.kind = EventKind::ringing,
                                .user = remote_name,
                                .epoch = *local_epoch,
                                .call_id = get_id(),
                                .display_name = permits_.get_display_name()});
}

bool is_busy_for(const CallContext& context, const link::SessionId& caller) {
  const Call* active = context.active_call;
  return active != find_dial(context, caller.user) && active->get_remote_session() != caller;
}

}  // namespace cedarline::peer
