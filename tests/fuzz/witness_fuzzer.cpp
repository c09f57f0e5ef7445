// Feeds arbitrary datagrams, signed directives, link payloads and stored records to the witness
// components. No answer to a datagram may be larger than it.
#include <fuzzer/FuzzedDataProvider.h>

#include "protocol/witness/evidence_part.hpp"
#include "support/witness_network.hpp"
#include "wire/protobuf.hpp"

namespace {

using namespace cedarline;

struct IgnoringHandler final : link::Handler {
  void handle_message(TimePoint /*now*/, const link::Message& /*message*/) override {}
};

void send_datagram(test::WitnessNetwork& world, test::WitnessNode& node, ByteView datagram) {
  const Address source{0x15000001, 1};
  world.network.filter = [&](const test::Packet& packet) {
    CEDARLINE_CHECK(packet.destination.address != source ||
                    packet.datagram.size() <= datagram.size());
    return true;
  };
  node.witness_host->handle_datagram(world.network.now, {source}, datagram);
  world.network.filter = nullptr;
}

void send_signed_directive(test::WitnessNetwork& world, test::WitnessNode& node, ByteView body) {
  const auto directive = wire::parse_message<directory::proto::Directive>(
      body.first(std::min<std::size_t>(body.size(), 400)));
  const auto& key = node.witness_host->get_offered_key();
  if (directive && key && directive->ByteSizeLong() <= 800 &&
      std::cmp_less_equal(directive->fences().users_size(), directory::directive_fences_max)) {
    send_datagram(world, node,
                  directory::encode_directive(world.suite, world.directory_keys, *key, *directive)
                      .get_view());
  }
}

void parse_answers(test::WitnessNetwork& world, std::vector<witness::Evidence>& evidence,
                   ByteView payload) {
  if (const auto part = wire::parse_message<witness::proto::EvidencePart>(payload)) {
    witness::merge_evidence_part(evidence, *part);
    CEDARLINE_CHECK(
        !witness::verify_permit(world.suite, world.config.network.ticket_keys, {}, evidence));
  }
  if (const auto reply = witness::parse_roster_reply(payload); reply && reply->roster) {
    world.published.add_roster(*reply->roster);
  }
  const auto answer = world.published.answer_query(payload);
  CEDARLINE_CHECK(!answer || answer->size() <= payload.size());
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  test::WitnessNetwork world(1);
  world.create_roster(0);
  // One node is both a member and a supernode.
  test::WitnessNode& node = *world.members[0][0];
  test::WitnessNode& client = *world.members[1][0];
  for (test::WitnessNode& other : world.nodes) {
    other.host.node = &other == &node || &other == &client ? &other : nullptr;
  }
  node.is_serving = true;
  world.network.run_for(1s);
  node.witness_host->handle_sample(world.network.now,
                                   {.roster_digest = world.published.get_digest()});
  world.network.run_for(2s);
  IgnoringHandler handler;
  link::Port port(*client.links, link::Channel::call_client, handler);
  std::vector<witness::Evidence> evidence;

  FuzzedDataProvider input(data, size);
  for (int count = 0; count < 16 && input.remaining_bytes() > 0; ++count) {
    const int action = input.ConsumeIntegralInRange(0, 4);
    const auto selector = input.ConsumeIntegral<std::uint8_t>();
    const std::string text = input.ConsumeRandomLengthString(link::payload_size_max);
    const ByteView payload = as_byte_view(text);
    const TimePoint now = world.network.now;
    wire::Writer datagram = witness::start_datagram(witness::DatagramType(selector % 8));
    datagram.write_bytes(payload);
    if (action == 0) {
      send_datagram(world, node, datagram.get_view());
    } else if (action == 1) {
      send_signed_directive(world, node, payload);
    } else if (action == 2) {
      port.send_request(
          now, port.connect(now, node.host.address),
          selector % 2 == 0 ? link::Channel::witness_server : link::Channel::roster_gossip, payload,
          100ms, {});
    } else if (action == 3) {
      parse_answers(world, evidence, selector < 128 ? payload : datagram.get_view());
    } else {
      using enum overlay::StateKey;
      Bytes& record = node.records[std::array{witness, witness_table, rosters}.at(selector % 3)];
      record.resize(selector < 128 ? record.size() : 0);
      record.insert(record.end(), payload.begin(), payload.end());
      node.start_process();
    }
    world.network.run_for(200ms);
  }
  return 0;
}
