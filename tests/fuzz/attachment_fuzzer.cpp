// Feeds the input to attachment, gossip and dial-backs from a signed-in peer: as requests, as its
// responses, and as the stored records of a restarting peer.
#include "support/attachment_network.hpp"

namespace {

using namespace cedarline;

/// Answers every request with the input.
struct Responder final : link::Handler {
  Responder(link::LinkTable& links, link::Channel channel, ByteView input)
      : port(links, channel, *this), input(input) {}

  void handle_message(TimePoint now, const link::Message& message) override {
    if (message.request) {
      port.send_response(now, *message.request, input);
      port.send_request(now, message.link, link::Channel::attachment_client, input, 100ms, {});
    }
  }

  link::Port port;
  ByteView input;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const ByteView input(data, std::min(size, link::payload_size_max));
  test::AttachmentNetwork pool;
  test::Machine& supernode = *pool.add_machines(1, overlay::SupernodeMode::always).front();
  test::Machine& sender = *pool.add_clients(1).front();
  pool.reports[sender.host.address] = {Role::supernode, pool.network.now};

  test::Machine& candidate = *pool.add_stable_peers(1).front();
  candidate.store.store_record(overlay::StateKey::uptime_history, input);
  candidate.store.store_record(overlay::StateKey::supernode_cache, input);
  candidate.start_peer();
  pool.network.run_for(110ms);

  std::list<Responder> responders;
  for (const link::Channel channel : {link::Channel::attachment_server, link::Channel::pool_gossip,
                                      link::Channel::reachability}) {
    link::Port& port = responders.emplace_back(sender.peer->links, channel, input).port;
    const TimePoint now = pool.network.now;
    port.send_request(now, port.connect(now, supernode.host.address), channel, input, 1s, {});
  }
  wire::Writer dial_back;
  dial_back.write(wire_version, wire::Family::reachability, std::uint8_t{0}).write_bytes(input);
  sender.host.send({candidate.host.address}, dial_back.get_view());
  pool.network.run_for(10s);
  return 0;
}
