#include "peer/call/incoming_call.hpp"

#include "peer/call/outgoing_call.hpp"

namespace cedarline::peer {
namespace {

/// Leaves a renewal time to outlast the election of a new directory leader.
constexpr Duration permit_renewal_interval = 600ms;
static_assert(3 * permit_renewal_interval < permit_lifetime);
/// A permit that arrives with less time left would ring and fall silent at once.
constexpr Duration permit_remainder_min = 300ms;

/// The supernode that delivered first is alive, forwards, and has the shortest path.
FirstRelay choose_first_relay(const ReturnRoute& route, const overlay::AddressList& attachments) {
  const Address& router = route.supernode.address;
  const auto other =
      std::ranges::find_if(attachments, std::bind_front(std::not_equal_to(), router));
  return {route.can_relay || other == attachments.end() ? router : *other, route.can_relay};
}

}  // namespace

IncomingCall::IncomingCall(CallContext& context, TimePoint now, const call::Invite& invite,
                           ByteView payload, const ReturnRoute& route, std::uint32_t serial)
    : Call(context, now, invite.call_id, invite.caller_name,
           {invite.ticket.claims.user, invite.ticket.claims.epoch}),
      callbacks_(context),
      router_(route.supernode.address),
      invite_(to_bytes(payload)) {
  const overlay::Context& peer = context.peer;
  const crypto::Ticket& ticket = context.directory.get_session()->ticket;
  local_epoch = ticket.claims.epoch;
  const crypto::ExchangeKeyPair ephemeral_keys =
      peer.suite.derive_exchange_keys(peer.random.draw_bytes<sizeof(crypto::Key)>());
  const FirstRelay relay = choose_first_relay(route, context.attachments.get_attachments());
  reply_ = call::sign_invite_reply(peer.suite, peer.keys.signing, invite.ephemeral_key,
                                   {.ticket = ticket,
                                    .serial = serial,
                                    .ephemeral_key = ephemeral_keys.public_key,
                                    .relay = relay.address});
  const auto keys =
      call::derive_call_keys(peer.suite, ephemeral_keys, invite.ephemeral_key, reply_, false);
  if (!keys) {
    ++peer.drops.malformed;
    end_call(now, call::EndState::CONNECTION_LOST);
    return;
  }
  open_connection(now, *keys, relay);
  connection->send_invite_reply(now, route, reply_);
}

bool IncomingCall::handle_repeated_invite(TimePoint now, ByteView invite,
                                          const ReturnRoute& route) {
  if (!std::ranges::equal(invite, invite_) ||
      local_epoch != context.directory.get_session()->ticket.claims.epoch) {
    return false;
  }
  if (connection != nullptr) {
    connection->send_invite_reply(now, route, reply_);
  }
  return true;
}

void IncomingCall::update_stage(Schedule& schedule) {
  if (get_stage() == Stage::connected) {
    return;
  }
  if (permit_refusal_) {
    end_call(schedule.now, *permit_refusal_);
  } else if (get_stage() == Stage::setup) {
    update_setup(schedule);
  }
  if (get_stage() == Stage::ringing && schedule.is_due(permit_expiry_)) {
    end_call(schedule.now, call::EndState::PERMIT_EXPIRED);
  }
  if (get_stage() != Stage::ended) {
    renew_permit(schedule);
  }
}

// Of two users who dial each other, the one with the lower id remains the caller. The other's dial
// counts as the answer.
void IncomingCall::update_setup(Schedule& schedule) {
  const TimePoint now = schedule.now;
  OutgoingCall* dial = find_dial(context, remote_session.user);
  const bool may_ring = connection->is_confirmed() && now + permit_remainder_min < permit_expiry_;
  if (schedule.is_due(creation_time + command_timeout)) {
    end_call(now, call::EndState::CONNECTION_LOST);
  } else if (context.active_call != dial) {
    end_call(now, call::EndState::BUSY);
  } else if (may_ring && dial == nullptr) {
    announce_ring(now);
  } else if (may_ring &&
             remote_session.user < context.directory.get_session()->ticket.claims.user) {
    merged_dial_id_ = dial->get_id();
    dial->merge_into(now, get_id());
    announce_ring(now);
    connect_call(now);
  }
}

void IncomingCall::announce_ring(TimePoint now) {
  start_ringing(now);
  context.update_time = now;  // Other incoming calls are now busy.
  context.peer.emit_event(now, {.kind = EventKind::ringing,
                                .user = remote_name,
                                .epoch = *local_epoch,
                                .call_id = get_id()});
}

// The first request runs beside the handshake. A replayed invite gets no second one.
void IncomingCall::renew_permit(Schedule& schedule) {
  if ((permit_request_time_ != never && !connection->is_confirmed()) ||
      !schedule.is_due(permit_request_time_ + permit_renewal_interval)) {
    return;
  }
  permit_request_time_ = schedule.now;
  schedule.add_deadline(schedule.now + permit_renewal_interval);
  context.directory.request_permit(
      schedule.now, remote_session,
      callbacks_.wrap_callback(std::bind_front(&IncomingCall::handle_permit, this)));
}

void IncomingCall::handle_permit(TimePoint /*now*/, const Result<overlay::RingPermit>& permit) {
  if (permit) {
    permit_expiry_ = std::max(permit_expiry_, permit->expiry);
  } else if (permit.error().code == ErrorCode::blocked) {
    permit_refusal_ = call::EndState::BLOCKED;
  } else if (permit.error().code == ErrorCode::superseded) {
    permit_refusal_ = call::EndState::SUPERSEDED;
  }
}

}  // namespace cedarline::peer
