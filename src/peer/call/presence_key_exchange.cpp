#include "peer/call/presence_key_exchange.hpp"

namespace cedarline::peer {
namespace {

constexpr std::size_t requests_max = 8;
constexpr Duration request_interval = 1s;

Bytes sign_request(const CallContext& context, UserId owner, const crypto::PublicKey& reply_key) {
  const overlay::KeyQuery query = context.contacts.build_key_query(owner);
  return call::sign_key_request(context.peer.suite, context.peer.keys.signing,
                                {context.directory.get_session()->ticket, owner, reply_key,
                                 query.key_proof, query.key_version});
}

}  // namespace

PresenceKeyExchange::Request::Request(CallContext& context, TimePoint now, UserId owner)
    : requester(context.directory.get_session()->ticket.claims.user),
      owner(owner),
      start_time(now),
      signals(context, owner),
      ephemeral_keys(context.generate_ephemeral_keys()),
      payload(sign_request(context, owner, ephemeral_keys.public_key)) {
  signals.set_address_hidden(true);
  signals.set_reported_supernodes(context.locations.get_cached_attachments(owner));
}

bool PresenceKeyExchange::is_of_current_user(const Request& request) const {
  const overlay::SessionInfo* session = context_.directory.get_session();
  return session != nullptr && session->ticket.claims.user == request.requester;
}

void PresenceKeyExchange::request_key(TimePoint now, UserId owner) {
  if (context_.directory.get_session() != nullptr && requests_.size() < requests_max) {
    requests_.emplace_back(context_, now, owner);
    context_.update_time = now;
  }
}

void PresenceKeyExchange::handle_request(TimePoint now, ByteView payload,
                                         const ReturnRoute& route) {
  const overlay::Context& peer = context_.peer;
  const overlay::SessionInfo* session = context_.directory.get_session();
  const auto request =
      call::verify_key_request(peer.suite, peer.config.network.ticket_keys, payload);
  if (!request || session == nullptr || request->owner != session->ticket.claims.user) {
    ++peer.drops.unauthenticated;
    return;
  }
  // The cached list may still name an earlier account. Only the directory can tell.
  if (request->ticket.certificate.claims.is_name_reused) {
    return;
  }
  const crypto::TicketClaims& claims = request->ticket.claims;
  const auto key = context_.contacts.answer_key_query(now, {claims.user, claims.epoch},
                                                      {request->key_proof, request->key_version});
  if (!key) {
    return;
  }
  wire::Writer plaintext;
  if (const auto reply =
          call::encrypt_key_reply(peer.suite, context_.generate_ephemeral_keys(),
                                  request->ephemeral_key, plaintext.write(*key).get_view())) {
    context_.send_reply(now, route, *reply);
  }
}

bool PresenceKeyExchange::handle_datagram(TimePoint now, const Endpoint& source,
                                          const call::MediaDatagram& datagram) {
  const auto request = std::ranges::find(
      requests_, datagram.token, [](const Request& entry) { return entry.signals.get_token(); });
  if (request == requests_.end() || !is_of_current_user(*request)) {
    return false;
  }
  request->signals.handle_notice(source, datagram);
  if (const auto plaintext =
          call::decrypt_key_reply(context_.peer.suite, request->ephemeral_keys, datagram.payload)) {
    context_.contacts.handle_contact_key(now, request->owner,
                                         wire::Reader(*plaintext).read<overlay::OwnerKey>());
    requests_.erase(request);
  }
  return true;
}

void PresenceKeyExchange::update_requests(Schedule& schedule) {
  requests_.remove_if([&](const Request& request) {
    return !is_of_current_user(request) || schedule.is_due(request.start_time + command_timeout);
  });
  for (Request& request : requests_) {
    // The owner may have moved since its record. A refusal is silent, so the copies are few.
    if (const TimePoint lookup_time = request.start_time + 2 * request_interval;
        schedule.is_due(lookup_time)) {
      request.signals.locate_user(schedule, lookup_time);
    }
    request.signals.send_signal(schedule, request_interval, [&] { return request.payload; });
  }
}

}  // namespace cedarline::peer
