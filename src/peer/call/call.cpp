#include "peer/call/call.hpp"

namespace cedarline::peer {
namespace {

CallEndReason to_end_reason(EndCause cause) {
  switch (cause) {
    case call::EndState::HUNG_UP:
      return CallEndReason::hung_up;
    case call::EndState::REJECTED:
    case call::EndState::BUSY:
    case call::EndState::BLOCKED:
      return CallEndReason::rejected;
    case call::EndState::NO_ANSWER:
      return CallEndReason::no_answer;
    case call::EndState::SUPERSEDED:
      return CallEndReason::superseded;
    case call::EndState::PERMIT_EXPIRED:
      return CallEndReason::permit_expired;
    case call::EndState::SIGNED_OUT:
      return CallEndReason::signed_out;
    default:
      return CallEndReason::connection_lost;
  }
}

}  // namespace

Call::Call(CallContext& context, TimePoint now, CallId id, std::string remote_name,
           const link::SessionId& remote_session)
    : context(context),
      remote_name(std::move(remote_name)),
      remote_session(remote_session),
      creation_time(now),
      id_(id),
      command_time_(now - context.peer.command_queue_delay) {}

void Call::open_connection(TimePoint now, const Handshake& handshake) {
  const auto deliver_audio = [this](TimePoint time, const AudioFrame& frame) {
    apply_remote_phase(time);
    if (stage_ == Stage::connected && !is_held()) {
      context.peer.observer.handle_audio(id_, frame.sequence, frame.payload);
    }
  };
  connection =
      std::make_unique<CallConnection>(context, now, remote_session.user, handshake, deliver_audio);
  if (stage_ == Stage::ended) {
    connection->start_closing(now, end_cause_);
  }
}

bool Call::handle_datagram(TimePoint now, const Endpoint& source,
                           const call::MediaDatagram& datagram) {
  return connection != nullptr && connection->handle_datagram(now, source, datagram);
}

bool Call::handle_routed_packet(TimePoint now, ByteView payload, const ReturnRoute& route) {
  return connection != nullptr && connection->handle_routed_packet(now, payload, &route);
}

void Call::handle_session_seen(TimePoint now, const overlay::SeenSession& session) {
  if (stage_ == Stage::ended || connection == nullptr || session.user != remote_session.user ||
      session.epoch <= remote_session.epoch) {
    return;
  }
  if (stage_ != Stage::setup && crypto::is_resume(session.login_tag)) {
    finish_call(now, call::EndState::SUPERSEDED, CallEndReason::remote_restarted);
  } else {
    handle_remote_end(now, call::EndState::SUPERSEDED);
  }
}

bool Call::send_audio(TimePoint now, ByteView frame) {
  const bool is_answered =
      stage_ == Stage::connected || (stage_ == Stage::ringing && has_open_answer());
  if (!is_answered || !may_send_audio()) {
    return false;
  }
  connection->send_audio(now, frame);
  return true;
}

void Call::set_party_proof(overlay::PartyProof proof) {
  party_proof_ = std::make_shared<overlay::PartyProof>(std::move(proof));
  context.directory.add_party_proof(party_proof_);
}

void Call::update_call(Schedule& schedule) {
  const TimePoint now = schedule.now;
  trace_dial_steps();
  if (stage_ != Stage::ended && connection != nullptr) {
    apply_remote_phase(now);
    if (connection->get_remote_end_cause() == call::EndState::SUPERSEDED) {
      context.peer.broadcast.handle_takeover_claimed(now);
    }
    if (connection->get_remote_end_cause() != call::EndState::NONE) {
      handle_remote_end(now, connection->get_remote_end_cause());
    }
  }
  if (stage_ != Stage::ended) {
    update_stage(schedule);
    trace_dial_steps();
  }
  if (stage_ == Stage::ringing && schedule.is_due(ring_deadline_)) {
    end_call(now, call::EndState::NO_ANSWER);
  }
  if (connection == nullptr) {
    linger_deadline = schedule.is_due(linger_deadline) ? never : linger_deadline;
    return;
  }
  if (stage_ != Stage::ended && connection->is_lost(schedule)) {
    end_call(now, call::EndState::CONNECTION_LOST);
  }
  connection->update_connection(schedule);
  if (stage_ == Stage::connected) {
    report_remote_hold(now);
    trace_path();
    trace_audio_rate();
  }
}

void Call::trace_step(std::string_view step) const {
  context.peer.observer.handle_call_step(id_, step);
}

// What the index or the directory says of the callee is no step: it could reveal a block.
void Call::trace_dial_steps() {
  if (stage_ != Stage::setup || is_incoming()) {
    return;
  }
  const std::array<std::pair<std::string_view, bool>, 3> steps{
      {{"invited", has_session()},
       {"callee_replied", connection != nullptr},
       {"media_path_found", connection != nullptr && connection->has_media_path()}}};
  while (traced_dial_step_count_ < steps.size() && steps.at(traced_dial_step_count_).second) {
    trace_step(steps.at(traced_dial_step_count_++).first);
  }
}

void Call::trace_path() {
  auto path = connection->describe_path();
  if (path && (!traced_path_ || path->is_direct != traced_path_->is_direct ||
               path->relays != traced_path_->relays)) {
    path->call_id = id_;
    traced_path_ = path;
    context.peer.observer.handle_trace(*path);
  }
}

void Call::trace_audio_rate() {
  const std::size_t size = connection->get_frame_size_max();
  if (std::exchange(traced_frame_size_max_, size) != size) {
    context.peer.observer.handle_trace(overlay::AudioRateChanged{id_, size});
  }
}

void Call::start_ringing(TimePoint now) {
  stage_ = Stage::ringing;
  ring_deadline_ = now + ring_timeout;
  context.active_call = this;
  connection->start_ringing(now);
}

void Call::connect_call(TimePoint now) {
  if (stage_ != Stage::ringing) {
    return;
  }
  stage_ = Stage::connected;
  connection->confirm_answer();
  context.peer.emit_event(now,
                          {.kind = EventKind::call_connected, .user = remote_name, .call_id = id_});
}

void Call::end_call(TimePoint now, EndCause cause) {
  finish_call(now, cause, to_end_reason(cause));
}

// A caller takes HUNG_UP during the ring for the user's decision, and then reports no missed call.
void Call::end_at_shutdown(TimePoint now) {
  const bool is_missed = is_incoming() && stage_ == Stage::ringing;
  finish_call(now, is_missed ? call::EndState::SIGNED_OUT : call::EndState::HUNG_UP,
              CallEndReason::hung_up);
}

void Call::handle_remote_end(TimePoint now, EndCause cause) {
  const bool is_hang_up = cause == call::EndState::HUNG_UP || cause == call::EndState::SIGNED_OUT;
  finish_call(now, cause, is_hang_up ? CallEndReason::remote_hung_up : to_end_reason(cause));
}

void Call::finish_call(TimePoint now, EndCause cause, CallEndReason reason) {
  const Stage last_stage = std::exchange(stage_, Stage::ended);
  if (last_stage == Stage::ended) {
    return;
  }
  end_cause_ = cause;
  if (last_stage == Stage::connected) {
    context.peer.observer.handle_final_call_quality(id_, connection->get_quality());
  }
  if (connection != nullptr) {
    connection->start_closing(now, cause);
  }
  if (context.active_call == this) {
    context.active_call = nullptr;
  }
  context.update_time = now;
  if (last_stage == Stage::setup) {
    handle_setup_failure(now, cause);
  } else {
    Event event{.kind = EventKind::call_ended, .call_id = id_, .reason = reason};
    if (cause == call::EndState::BUSY) {
      event.error.code = ErrorCode::busy;
    }
    context.peer.emit_event(now, std::move(event));
  }
  if (last_stage == Stage::ringing ||
      (last_stage == Stage::connected && is_incoming() &&
       connection->get_remote_phase() != call::EndState::ANSWERED)) {
    handle_ring_end(now, cause, reason, last_stage == Stage::connected);
  }
}

void Call::report_dial(TimePoint now, const crypto::PublicKey& dial_key,
                       std::optional<MissedCallReason> reason,
                       overlay::MissedDial::State state) const {
  // A call that a change of the session has ended may be another user's.
  const overlay::SessionInfo* session = context.directory.get_session();
  if (state == overlay::MissedDial::State::withdrawn ||
      (session != nullptr && session->ticket.claims.epoch == local_epoch)) {
    context.peer.broadcast.handle_missed_dial(
        now,
        {remote_session.user, is_incoming(), !reason, wire::Reader(dial_key).read<std::uint64_t>(),
         reason.value_or(MissedCallReason{}), command_time_, state});
  }
}

bool Call::is_settled() const {
  return stage_ == Stage::ended && (connection == nullptr || connection->is_end_known());
}

bool Call::is_closed() const {
  return stage_ == Stage::ended &&
         (connection == nullptr ? linger_deadline == never : connection->is_closed());
}

}  // namespace cedarline::peer
