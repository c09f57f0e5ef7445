#include "peer/call/call_manager.hpp"

#include "peer/call/incoming_call.hpp"
#include "peer/call/outgoing_call.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::peer {
namespace {

/// Per supernode. An invite costs two verifications and a signature.
constexpr Rate invite_rate{.units_per_second = 150, .burst_units = 150};
/// Incoming calls in setup. The limit per supernode keeps one from crowding out the others.
constexpr std::size_t setups_per_router_max = 4;
constexpr std::size_t setups_max = 16;
/// At a limit, a new invite replaces a setup that has had this long to ring.
constexpr Duration setup_eviction_age = 1s;
/// Past it, the oldest ended calls stop closing, and their reservations expire.
constexpr std::size_t calls_max = 2 * setups_max;

}  // namespace

CallManager::CallManager(overlay::Context& context, overlay::DirectoryService& directory,
                         overlay::AttachmentService& attachments,
                         overlay::LocationService& locations, overlay::ContactService& contacts,
                         overlay::WitnessService& witnesses)
    : port_(context.links, link::Channel::call_client, *this),
      context_{context, directory, attachments, locations, contacts, witnesses, port_} {}

CallManager::~CallManager() = default;

void CallManager::run_due_timers(TimePoint now) {
  if (std::min(context_.update_time, get_ring_expiry()) <= now) {
    update_calls(now);
  }
}

void CallManager::update_calls(TimePoint now) {
  Schedule schedule(now);
  context_.update_time = no_deadline;
  const Call* previous = context_.active_call;
  for (const auto& call : calls_) {
    call->update_call(schedule);
  }
  // A dial that has crossed the other end's continues as that incoming call.
  if (previous != nullptr && context_.active_call != nullptr &&
      context_.active_call->has_id(previous->get_id())) {
    context_.active_call->copy_mute(*previous);
  }
  key_exchange_.update_requests(schedule);
  inbox_notifier_.update_notices(schedule);
  context_.update_time = std::min(context_.update_time, schedule.get_next_deadline());
  erase_ended_calls(now);
  const Call* active = context_.active_call;
  const auto party = active != nullptr && active->get_stage() != Call::Stage::setup
                         ? std::optional(active->get_remote_user())
                         : std::nullopt;
  // Each permit of a ringing callee checks the caller's session.
  context_.locations.set_call_party(now, get_ring_expiry() == no_deadline ? party : std::nullopt);
  if (std::exchange(call_party_, party) != party) {
    context_.peer.broadcast.handle_call_party_changed(now, party);
  }
}

void CallManager::erase_ended_calls(TimePoint now) {
  std::size_t call_count = calls_.size();
  std::erase_if(calls_, [&](const auto& call) {
    auto* incoming = call->is_incoming() ? static_cast<IncomingCall*>(call.get()) : nullptr;
    if (incoming != nullptr) {
      incoming->fail_open_answer();
    }
    if (!call->is_closed() &&
        (call_count <= calls_max || call->get_stage() != Call::Stage::ended)) {
      return false;
    }
    --call_count;
    if (const auto outcome = incoming != nullptr ? incoming->get_ring_outcome() : std::nullopt) {
      ring_outcomes_.get_mutable().add_outcome(now, *outcome);
    }
    return true;
  });
}

void CallManager::handle_command(TimePoint now, CommandId id, const Command& command) {
  run_due_timers(now);
  if (command.kind != CommandKind::call) {
    control_call(now, id, command);
  } else if (const Result<> result = place_call(now, id, command); !result) {
    context_.peer.fail_command(id, result.error());
  }
  update_calls(now);
}

void CallManager::cancel_dial(TimePoint now) {
  if (Call* active = context_.active_call;
      active != nullptr && !active->is_incoming() && active->get_stage() == Call::Stage::setup) {
    active->end_call(now, call::EndState::HUNG_UP);
    update_calls(now);
  }
}

Result<> CallManager::place_call(TimePoint now, CommandId id, const Command& command) {
  const overlay::SessionInfo* session = context_.directory.get_session();
  if (is_shutting_down_) {
    return make_error(ErrorCode::cancelled, "the peer is shutting down");
  }
  if (session != nullptr && session->user_name == command.user) {
    return make_error(ErrorCode::invalid_argument,
                      "user '" + command.user + "' is the signed-in user and cannot be called");
  }
  if (to_underlying(command.call_id) >= call_id_limit) {
    return make_error(ErrorCode::invalid_argument, "call_id must be below 2^53");
  }
  if (context_.active_call != nullptr) {
    return make_error(ErrorCode::limit_exceeded,
                      "call_id " + std::to_string(to_underlying(context_.active_call->get_id())) +
                          " is in progress, and the limit is one call at a time");
  }
  const CallId call_id =
      command.call_id != CallId{} ? command.call_id : draw_call_id(context_.peer.random);
  context_.update_attachment_rtt(now);
  calls_.push_back(std::make_unique<OutgoingCall>(context_, now, id, call_id, command.user));
  context_.active_call = calls_.back().get();
  // The CommandQueue sets it for a dial that was muted while it waited.
  return command.is_muted ? context_.active_call->apply_control(
                                {.kind = CommandKind::set_mute, .is_muted = true})
                          : Result<>();
}

void CallManager::control_call(TimePoint now, CommandId id, const Command& command) {
  Call* active = context_.active_call;
  const std::string subject = "call_id " + std::to_string(to_underlying(command.call_id));
  if (active == nullptr || !active->has_id(command.call_id)) {
    // A gateway learns only from the end of a ring that its phone has not rung in time.
    if (const IncomingCall* ended = find_incoming_call(
            [&](const IncomingCall& call) { return call.has_id(command.call_id); });
        ended != nullptr && ended->get_stage() == Call::Stage::ended &&
        command.kind == CommandKind::reject && command.presence == Presence::offline) {
      ended->report_user_offline(now);
    }
    context_.peer.fail_command(id, {ErrorCode::unknown_call, subject + " is not in progress"});
    return;
  }
  if (command.kind == CommandKind::set_mute || command.kind == CommandKind::set_hold) {
    const Result<> result = active->apply_control(command);
    context_.peer.observer.handle_reply(id, result ? Reply{} : Reply{.error = result.error()});
    return;
  }
  // Crossed dials connect by themselves, so `answer` still succeeds, but `reject` is too late.
  if (command.kind != CommandKind::hang_up &&
      (!active->is_answerable() ||
       (command.kind == CommandKind::reject && active->get_stage() != Call::Stage::ringing))) {
    context_.peer.fail_command(
        id, {ErrorCode::invalid_argument, subject + " is not ringing on this device"});
    return;
  }
  if (command.kind == CommandKind::answer) {
    static_cast<IncomingCall*>(active)->answer_call(now, id);
    return;
  }
  context_.peer.observer.handle_reply(id, {});
  if (command.kind == CommandKind::reject) {
    static_cast<IncomingCall*>(active)->reject_call(now, command.presence);
  } else if (active->is_incoming()) {
    static_cast<IncomingCall*>(active)->end_ring(now, call::EndState::HUNG_UP);
  } else {
    active->end_call(now, call::EndState::HUNG_UP);
  }
}

bool CallManager::send_audio(TimePoint now, CallId call_id, ByteView frame) {
  run_due_timers(now);
  Call* active = context_.active_call;
  if (active == nullptr || active->get_id() != call_id || frame.size() > audio_frame_size_max ||
      !active->send_audio(now, frame)) {
    return false;
  }
  context_.update_time = std::min(context_.update_time, now + audio_pause_timeout);
  return true;
}

void CallManager::handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) {
  handle_media_datagram(now, source, datagram, {});
}

void CallManager::handle_media_datagram(TimePoint now, const Endpoint& source, ByteView datagram,
                                        const Address& forwarder) {
  run_due_timers(now);
  auto parsed = call::parse_media_datagram(datagram);
  if (!parsed) {
    ++context_.peer.drops.malformed;
    return;
  }
  parsed->forwarder = forwarder;
  if (std::ranges::any_of(
          calls_, [&](const auto& call) { return call->handle_datagram(now, source, *parsed); }) ||
      key_exchange_.handle_datagram(now, source, *parsed) ||
      inbox_notifier_.handle_datagram(source, *parsed)) {
    update_calls(now);
  } else {
    ++context_.peer.drops.unauthenticated;
  }
}

void CallManager::handle_message(TimePoint now, const link::Message& message) {
  run_due_timers(now);
  const auto signal = wire::parse_message<call::RoutedSignal>(message.payload);
  // Signals come over links that this peer has initiated, and those carry no session.
  if (!signal || signal->payload().empty() != signal->has_forwarded() || message.session) {
    ++context_.peer.drops.malformed;
    return;
  }
  if (signal->has_forwarded()) {
    handle_media_datagram(now, {wire::to_address(signal->forwarded().router())},
                          as_byte_view(signal->forwarded().notice()), message.source.address);
    return;
  }
  const ByteView payload = as_byte_view(signal->payload());
  const ReturnRoute route{message.link,        message.source,
                          signal->return_id(), wire::to_address(signal->observed_address()),
                          signal->can_relay(), signal->is_forwarded()};
  if (payload.front() == to_underlying(call::SignalType::invite)) {
    call::InviteCopy copy = call::parse_invite_copy(payload);
    copy.age += std::chrono::milliseconds(signal->hold_duration_ms());
    handle_invite(now, copy, route);
  } else if (payload.front() == to_underlying(call::SignalType::key_request)) {
    if (admit_invite(now, route.supernode.address)) {
      key_exchange_.handle_request(now, payload, route);
    }
  } else if (payload.front() == to_underlying(call::SignalType::inbox_notice)) {
    inbox_notifier_.handle_notice(now, payload);
  } else if (std::ranges::none_of(calls_, [&](const auto& call) {
               return call->handle_routed_packet(now, payload, route);
             })) {
    ++context_.peer.drops.unauthenticated;
  }
  update_calls(now);
}

IncomingCall* CallManager::find_incoming_call(
    absl::FunctionRef<bool(const IncomingCall&)> predicate) const {
  for (const auto& call : calls_) {
    if (call->is_incoming() && predicate(static_cast<const IncomingCall&>(*call))) {
      return static_cast<IncomingCall*>(call.get());
    }
  }
  return nullptr;
}

void CallManager::handle_invite(TimePoint now, const call::InviteCopy& copy,
                                const ReturnRoute& route) {
  if (context_.directory.get_session() == nullptr || is_shutting_down_) {
    return;
  }
  IncomingCall* incoming = find_incoming_call(
      [&](const IncomingCall& call) { return call.has_invite(copy.signed_invite); });
  if (incoming == nullptr && admit_invite(now, route.supernode.address)) {
    incoming = accept_invite(now, copy.signed_invite, route);
  }
  if (incoming != nullptr) {
    incoming->handle_invite(now, copy.age, route);
  }
}

IncomingCall* CallManager::accept_invite(TimePoint now, ByteView payload,
                                         const ReturnRoute& route) {
  const overlay::Context& peer = context_.peer;
  const overlay::SessionInfo* session = context_.directory.get_session();
  const auto invite = call::verify_invite(peer.suite, peer.config.network.ticket_keys, payload);
  const UserId local_user = session->ticket.claims.user;
  if (!invite || invite->callee != local_user || invite->ticket.claims.user == local_user ||
      to_underlying(invite->call_id) >= call_id_limit) {
    ++peer.drops.unauthenticated;
    return nullptr;
  }
  // This ends a call with an older session of the caller, who would otherwise find the line busy.
  peer.broadcast.handle_session_seen(now, overlay::SeenSession(invite->ticket.claims));
  // The caller then fails as if this user were offline, and the directory's hint says `blocked`.
  if (context_.contacts.find_stored_block(invite->ticket.claims.user).state ==
      overlay::StoredBlock::State::present) {
    return nullptr;
  }
  OutgoingCall* dial = find_dial(context_, invite->ticket.claims.user);
  if (dial != nullptr) {
    dial->set_callee_supernodes(invite->attachments);
  }
  // Any reply would show an invisible user's session. One who dials the caller shows it anyway.
  if (dial == nullptr && !caller_screen_.try_admit_caller(now, CallerScreen::Caller(*invite))) {
    return nullptr;
  }
  const bool is_new = invite_filter_.get_mutable().add_invite(*invite);
  IncomingCall* incoming =
      find_incoming_call([&](const IncomingCall& call) { return call.has_same_dial(*invite); });
  const link::SessionId caller{invite->ticket.claims.user, invite->ticket.claims.epoch};
  const auto end_cause = ring_outcomes_->find_cause(caller.user, invite->ephemeral_key);
  if (incoming == nullptr && !end_cause && is_busy_for(context_, caller) &&
      !context_.contacts.may_be_blocked(caller.user)) {
    context_.send_reply(now, route,
                        context_.sign_invite_reply(invite->ephemeral_key, {.is_busy = true}));
    expect_missed_call(context_, now);
  } else if (incoming == nullptr && admit_incoming_call(now, route.supernode.address)) {
    context_.update_attachment_rtt(now);
    auto call =
        std::make_unique<IncomingCall>(context_, caller_screen_, now, *invite, is_new, route);
    incoming = call.get();
    incoming->set_party_proof({caller, to_bytes(payload)});
    calls_.push_back(std::move(call));
    if (end_cause) {
      incoming->repeat_ring_outcome(now, *end_cause);
    }
  }
  if (incoming != nullptr) {
    incoming->set_invite(now, *invite, payload);
  }
  return incoming;
}

bool CallManager::admit_invite(TimePoint now, const Address& router) {
  const overlay::AddressList& attachments = context_.attachments.get_attachments();
  const auto match = std::ranges::find(attachments, router);
  return invite_limiters_.get_mutable()
      .at(match == attachments.end() ? attachments_max : match - attachments.begin())
      .try_consume(now, invite_rate);
}

bool CallManager::admit_incoming_call(TimePoint now, const Address& router) {
  std::vector<IncomingCall*> setups;
  std::vector<IncomingCall*> router_setups;
  for (const auto& call : calls_) {
    if (call->is_incoming() && call->get_stage() == Call::Stage::setup) {
      setups.push_back(static_cast<IncomingCall*>(call.get()));
      if (setups.back()->get_router() == router) {
        router_setups.push_back(setups.back());
      }
    }
  }
  const bool is_router_full = router_setups.size() >= setups_per_router_max;
  if (!is_router_full && setups.size() < setups_max) {
    return true;
  }
  IncomingCall& oldest = *(is_router_full ? router_setups : setups).front();
  if (now < oldest.get_creation_time() + setup_eviction_age) {
    return false;
  }
  oldest.end_call(now, call::EndState::CONNECTION_LOST);
  return true;
}

// Broadcasts can arrive from within an update, so they only end calls; the next update sends.
void CallManager::handle_change(TimePoint now, overlay::Change change) {
  using enum overlay::Change;
  if (change == route_changed && context_.active_call != nullptr) {
    context_.active_call->handle_route_change(now);
    context_.update_time = now;
  }
  const bool is_replaced =
      change == signed_in || change == superseded || change == session_replacing;
  const bool ends_session = is_replaced || change == session_ending || change == signed_out;
  if (!ends_session && change != shutdown_requested && change != attachments_changed) {
    return;
  }
  is_shutting_down_ |= change == shutdown_requested;
  for (const auto& call : calls_) {
    context_.update_time = now;
    // A call that still waits for its sign-in belongs to no session.
    if (change == shutdown_requested) {
      call->end_at_shutdown(now);
    } else if (ends_session && call->has_session()) {
      call->end_call(now, is_replaced ? call::EndState::SUPERSEDED : call::EndState::SIGNED_OUT);
    }
  }
}

void CallManager::handle_session_seen(TimePoint now, const overlay::SeenSession& session) {
  for (const auto& call : calls_) {
    call->handle_session_seen(now, session);
  }
}

TimePoint CallManager::get_ring_expiry() const {
  return context_.active_call != nullptr ? context_.active_call->get_ring_expiry() : no_deadline;
}

std::optional<CallQuality> CallManager::get_call_quality() const {
  return context_.active_call != nullptr ? context_.active_call->get_quality() : std::nullopt;
}

bool CallManager::is_ready_to_exit() const {
  return std::ranges::all_of(calls_, [](const auto& call) { return call->is_settled(); });
}

}  // namespace cedarline::peer
