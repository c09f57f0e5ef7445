#include "peer/call/call_context.hpp"

#include "protocol/call/messages.pb.h"
#include "wire/protobuf.hpp"

namespace cedarline::peer {

void CallContext::send_reply(TimePoint now, const ReturnRoute& route, ByteView payload,
                             ByteView relay_secret) const {
  call::RoutedSignal reply;
  reply.set_return_id(route.return_id);
  reply.set_payload(payload.data(), payload.size());
  reply.set_relay_secret(std::string(as_string_view(relay_secret)));
  port.send_message(now, route.link, link::Channel::call_router, wire::serialize_message(reply));
}

void CallContext::send_to_supernode(const Endpoint& supernode, ByteView datagram,
                                    Duration unanswered_duration) const {
  constexpr Duration protocol_fallback_delay = 800ms;
  peer.transport.send(supernode, datagram);
  if (unanswered_duration >= protocol_fallback_delay) {
    const Protocol other = supernode.protocol == Protocol::udp ? Protocol::tcp : Protocol::udp;
    peer.transport.send({supernode.address, other}, datagram);
  }
}

}  // namespace cedarline::peer
