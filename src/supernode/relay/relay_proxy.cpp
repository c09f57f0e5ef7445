// The relay as the proxy of a relay-only caller, which must not show its address to a relay that
// the callee has chosen. A proxied path is a reservation whose guest is that relay, so it has the
// same budget and limits as any other. Datagrams pass unchanged, and the other relay sees only this
// one.
#include "base/address_scope.hpp"
#include "protocol/call/audio_rate.hpp"
#include "supernode/relay/relay.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::supernode {

void Relay::handle_proxy_request(TimePoint now, const link::Message& message,
                                 const call::ProxiedDatagram& request) {
  const ByteView datagram = as_byte_view(request.datagram());
  const auto parsed = call::parse_relay_datagram(datagram);
  const Endpoint target{wire::to_address(request.relay())};
  if (!parsed || parsed->type == call::RelayType::signal ||
      parsed->type == call::RelayType::rendezvous ||
      parsed->payload.size() > call::packet_size_max ||
      !is_in_scope_of(target.address, host_.get_public_address())) {
    ++context_.drops.malformed;
    return;
  }
  if (!message.session || host_.find_client(message.session->user) == nullptr) {
    ++context_.drops.unauthenticated;
    return;
  }
  Reservation* reservation = find_reservation(parsed->token);
  if (reservation == nullptr && accepts_reservations()) {
    reservation =
        &add_reservation(now, message, call::replace_side(parsed->token, call::Side::owner), true);
    reservation->proxy_state = ProxyState::unanswered;
    reservation->get_guest().endpoint = target;
  }
  // A refusal is silent, and the client then tries its next attachment.
  if (reservation == nullptr || !reservation->is_proxy() ||
      reservation->owner != message.session->user || reservation->get_guest().endpoint != target) {
    return;
  }
  End& client = reservation->get_owner();
  client.endpoint = message.source;
  reservation->expiry = now + call::reservation_idle_timeout;
  if (reservation->proxy_state == ProxyState::unanswered) {
    // The client names the address, which may be a third party's.
    if (const std::size_t size = call::ip_udp_header_size + datagram.size();
        try_admit_probe(now, client, size)) {
      client.byte_count += size;
      context_.transport.send_in_class(target, datagram, TrafficClass::relay_setup);
    }
  } else if (try_use_reservation(now, *reservation, parsed->type)) {
    forward_datagram(now, *reservation, client, target, datagram);
  }
}

bool Relay::try_handle_proxied_reply(TimePoint now, const Endpoint& source, ByteView datagram) {
  const auto parsed = call::parse_media_datagram(datagram);
  Reservation* reservation = parsed ? find_reservation(parsed->token) : nullptr;
  if (reservation == nullptr || !reservation->is_proxy() ||
      reservation->get_guest().endpoint != source) {
    return false;
  }
  reservation->proxy_state = ProxyState::answered;
  forward_datagram(now, *reservation, reservation->get_guest(), *reservation->get_owner().endpoint,
                   datagram);
  return true;
}

}  // namespace cedarline::supernode
