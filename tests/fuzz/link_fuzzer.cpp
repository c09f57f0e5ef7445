// Feeds a responder raw datagrams, and frames that an initiator has encrypted correctly.
#include <fuzzer/FuzzedDataProvider.h>

#include "harness/engine/model_suite.hpp"
#include "link/link_table.hpp"
#include "support/test_network.hpp"

namespace cedarline::link {
namespace {

constexpr Address initiator_address{1, 1};
constexpr Address responder_address{2, 2};

/// As a Node, this is the initiator; as a Handler, the responder's echo service.
struct LinkPair final : Node, Connections::Owner, Handler {
  Dependencies create_dependencies(const Address& address, Node* node) {
    test::TestNetwork::Host& host = network.add_host(address);
    host.node = node;
    return {host, random, suite, keys, {}, drops};
  }

  void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) override {
    initiator.handle_datagram(now, source, datagram);
  }
  void handle_timeout(TimePoint /*now*/) override {}
  TimePoint poll_timeout() const override { return no_deadline; }
  void handle_link_writable(TimePoint /*now*/, Link& /*link*/) override {}
  bool handle_frame(TimePoint /*now*/, Link& /*link*/, FrameType /*type*/,
                    wire::Reader& /*frame*/) override {
    return true;
  }
  void handle_early_response(TimePoint /*now*/, Link& link, ByteView /*payload*/) override {
    initiator.abort_handshake(link);
  }
  Bytes handle_preview(TimePoint /*now*/, const Preview& /*preview*/) override { return {}; }
  Bytes handle_preview(TimePoint /*now*/, ByteView preview) override { return to_bytes(preview); }
  ByteView get_ticket_rejection() const override { return {}; }
  void handle_ticket_rejection(TimePoint /*now*/, ByteView /*payload*/) override {}
  void handle_unknown_link(TimePoint /*now*/, const Address& /*address*/) override {}
  void handle_message(TimePoint now, const Message& message) override {
    if (message.request) {
      port.send_response(now, *message.request, message.payload);
    }
  }

  test::TestNetwork network;
  SeededRandom random{1};
  const crypto::Suite& suite = harness::get_model_suite();
  crypto::ExchangeKeyPair keys = suite.derive_exchange_keys({1});
  DropCounters drops;
  Connections initiator{create_dependencies(initiator_address, this), *this};
  LinkTable responder{create_dependencies(responder_address, &responder)};
  Port port{responder, Channel::tunnel_server, *this};
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  LinkPair pair;
  while (input.remaining_bytes() > 0) {
    const std::string bytes =
        input.ConsumeRandomLengthString(datagram_size_max - prefix_size - packet_overhead);
    Link& link = pair.initiator.connect(pair.network.now, responder_address);
    if (input.ConsumeBool()) {
      wire::Writer datagram;
      write_prefix(datagram, DatagramType{input.ConsumeIntegral<std::uint8_t>()},
                   link.connection_id);
      datagram.write_bytes(as_byte_view(bytes));
      pair.network.send_packet(
          {initiator_address, {responder_address}, to_bytes(datagram.get_view())});
      pair.network.send_packet(
          {responder_address, {initiator_address}, to_bytes(datagram.get_view())});
    } else if (pair.initiator.prepare_to_send(pair.network.now, link)) {
      pair.initiator.send_frame(pair.network.now, link, as_byte_view(bytes));
    }
    pair.network.run_for(1ms * input.ConsumeIntegral<std::uint16_t>());
  }
  return 0;
}

}  // namespace cedarline::link
