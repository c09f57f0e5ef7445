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

void CallContext::send_to_supernode(TimePoint now, link::ServerKind kind, const Endpoint& supernode,
                                    ByteView datagram, Duration unanswered_duration) const {
  for (const Protocol protocol : peer.links.get_protocol_selector().select_protocols(
           now, kind, supernode.protocol, unanswered_duration)) {
    peer.transport.send({supernode.address, protocol}, datagram);
  }
}

}  // namespace cedarline::peer
