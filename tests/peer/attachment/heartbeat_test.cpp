#include <gmock/gmock.h>

#include "protocol/attachment/protocol.hpp"
#include "support/attachment_network.hpp"

namespace cedarline::peer {
namespace {

using test::Machine;
using test::Packet;

bool has_link_type(const Packet& packet, link::DatagramType type) {
  const auto header = wire::parse_header(packet.datagram);
  return header->family == wire::Family::link && header->type == to_underlying(type);
}

struct HeartbeatTest : testing::Test, test::AttachmentNetwork {
  /// Returns a client whose mapping test and first forwarding checks have finished.
  Machine& add_idle_client() {
    Machine& client = *add_clients(1).front();
    network.run_for(150s);
    EXPECT_TRUE(client.peer->attachments.has_primary());
    return client;
  }

  /// Returns the time until `client` sends an encrypted packet to each of its attachments.
  Duration measure_time_to_probes(const Machine& client,
                                  const std::function<bool(const Packet&)>& is_dropped) {
    const TimePoint start_time = network.now;
    std::set<Address> destinations;
    network.filter = [&](Packet& packet) {
      if (packet.source == client.host.address &&
          has_link_type(packet, link::DatagramType::to_responder) &&
          std::ranges::count(client.get_attachments(), packet.destination.address) > 0) {
        destinations.insert(packet.destination.address);
      }
      return !is_dropped(packet);
    };
    network.run_until([&] { return destinations.size() == attachments_max; }, 20s);
    network.filter = nullptr;
    return network.now - start_time;
  }
};

TEST_F(HeartbeatTest, IdleClientSendsNoPingsAndReceivesFourHeartbeatsForEachKeepalive) {
  add_supernodes(4);
  const Machine& client = add_idle_client();
  int ping_count = 0;
  int heartbeat_count = 0;
  int datagram_count = 0;
  network.filter = [&](Packet& packet) {
    if (packet.source == client.host.address || packet.destination.address == client.host.address) {
      ping_count += has_link_type(packet, link::DatagramType::ping) ? 1 : 0;
      heartbeat_count += has_link_type(packet, link::DatagramType::pong) ? 1 : 0;
      ++datagram_count;
    }
    return true;
  };
  network.run_for(10 * attachment::primary_keepalive_interval);
  EXPECT_EQ(ping_count, 0);
  EXPECT_EQ(heartbeat_count, 40);
  EXPECT_EQ(datagram_count, 80);
}

TEST_F(HeartbeatTest, ClientProbesWithinThePingIntervalAndOneTimeoutOfATotalLossAtAnyPhase) {
  add_supernodes(4);
  const Machine& client = add_idle_client();
  for (int index = 0; index < 20; ++index) {
    network.run_for(40s + 300ms);
    const Duration delay = measure_time_to_probes(client, [&](const Packet& packet) {
      return packet.destination.address == client.host.address;
    });
    EXPECT_LE(delay, 1500ms + 170ms + 3 * network.one_way_delay) << "loss " << index;
  }
}

TEST_F(HeartbeatTest, PrimaryThatReceivesNothingStopsItsHeartbeats) {
  add_supernodes(3);
  add_clients(300);
  const Machine& client = add_idle_client();
  const Address primary = client.get_attachments().front();
  const TimePoint start_time = network.now;
  TimePoint heartbeat_time = start_time;
  network.filter = [&](Packet& packet) {
    if (packet.source == primary && has_link_type(packet, link::DatagramType::pong)) {
      heartbeat_time = network.now;
    }
    return packet.destination.address != primary;
  };
  network.run_for(8s);
  EXPECT_LE(heartbeat_time - start_time, 600ms);
}

TEST_F(HeartbeatTest, StoppedClientIsSentAtMostFourHeartbeats) {
  add_supernodes(4);
  Machine& client = add_idle_client();
  client.peer.reset();
  int heartbeat_count = 0;
  network.filter = [&](Packet& packet) {
    heartbeat_count += packet.destination.address == client.host.address &&
                       has_link_type(packet, link::DatagramType::pong);
    return true;
  };
  network.run_for(1min);
  EXPECT_LE(heartbeat_count, 4);
}

}  // namespace
}  // namespace cedarline::peer
