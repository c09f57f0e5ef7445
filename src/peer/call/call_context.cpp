#include "peer/call/call_context.hpp"

#include "base/address_scope.hpp"
#include "protocol/call/messages.pb.h"
#include "wire/protobuf.hpp"

namespace cedarline::peer {

bool CallContext::may_probe(const Address& address) const {
  const auto is_in_scope = [&](const Address& server) { return is_in_scope_of(address, server); };
  return get_scope(address) == AddressScope::global ||
         std::ranges::any_of(peer.config.network.replicas, is_in_scope) ||
         std::ranges::any_of(attachments.get_attachments(), is_in_scope);
}

void CallContext::update_attachment_rtt(TimePoint now) {
  absl::InlinedVector<RttEstimator, attachments_max> estimators;
  for (const Address& attachment : attachments.get_attachments()) {
    estimators.push_back(port.get_rtt_estimator(port.connect(now, attachment)));
  }
  std::ranges::sort(estimators, {}, &RttEstimator::get_rtt);
  attachment_rtt = estimators.empty() ? RttEstimator{} : estimators[estimators.size() / 2];
}

Bytes CallContext::sign_invite_reply(const crypto::PublicKey& invite_key, call::InviteReply reply) {
  reply.ticket = directory.get_session()->ticket;
  reply.serial = ++invite_reply_count;
  reply.rtt = get_typical_rtt().get_rtt();
  return call::sign_invite_reply(peer.suite, peer.keys.signing, invite_key, reply);
}

void CallContext::send_reply(TimePoint now, const ReturnRoute& route, ByteView payload,
                             ByteView relay_secret) const {
  call::RoutedSignal reply;
  reply.set_return_id(route.return_id);
  reply.set_payload(payload.data(), payload.size());
  reply.set_relay_secret(std::string(as_string_view(relay_secret)));
  port.send_message(now, route.link, link::Channel::call_router, wire::serialize_message(reply));
}

void CallContext::send_to_supernode(TimePoint now, link::ServerKind kind, const Endpoint& supernode,
                                    ByteView datagram, Duration unanswered_duration) const {
  for (const Protocol protocol : peer.links.get_protocol_selector().select_protocols(
           now, kind, supernode.protocol, unanswered_duration)) {
    peer.transport.send({supernode.address, protocol}, datagram);
  }
}

}  // namespace cedarline::peer
