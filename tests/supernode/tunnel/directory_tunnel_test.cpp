#include <gmock/gmock.h>

#include "support/directory_world.hpp"

namespace cedarline::test {
namespace {

class DirectoryTunnelTest : public testing::Test, public DirectoryWorld {
 protected:
  DirectoryTunnelTest() {
    supernode.start_tunnel();
    client.cached_supernodes = {supernode.host.address};
    network.filter = [this](const Packet& packet) {
      if (cluster.is_replica(packet.source)) {
        answers.push_back(packet);
      }
      return packet.source != client.host.address ||
             !cluster.is_replica(packet.destination.address);
    };
  }

  SessionDevice& supernode = add_device();
  SessionDevice& client = add_device();
  std::vector<Packet> answers;
};

TEST_F(DirectoryTunnelTest, ClientCutOffFromDirectorySignsInAndKeepsUsingTheTunnel) {
  network.one_way_delay = 100ms;
  ASSERT_FALSE(client.run_command(make_sign_in("ann")).error);
  EXPECT_TRUE(fetch_list(client));
  const TimePoint start = network.now;
  EXPECT_TRUE(can_ring(client));
  EXPECT_LT(network.now - start, 450ms);
}

struct IgnoringHandler final : link::Handler {
  void handle_message(TimePoint /*now*/, const link::Message& /*message*/) override {}
};

TEST_F(DirectoryTunnelTest, OneAddressWithManyLinksDoesNotTakeTheTunnel) {
  network.one_way_delay = 100us;
  cluster.config.supernode.uplink_kbps = 1000;
  SessionDevice& flooder = add_device();
  IgnoringHandler handler;
  link::Port port(flooder.get_context().links, link::Channel::call_client, handler);
  wire::Writer request;
  request.write(std::uint8_t{0});
  wire::write_header(request, wire::Family::directory, directory::DatagramType::probe_request);
  const auto flood_tunnel = [&](int link_count) {
    for (int index = 0; index < link_count; ++index) {
      flooder.get_context().links.set_ticket(nullptr);
      for (const std::size_t size : {1000, 1000, 100, 50}) {
        wire::Writer padded = request;
        padded.pad_to(size);
        port.send_message(network.now, port.connect(network.now, supernode.host.address),
                          link::Channel::tunnel_server, padded.get_view());
      }
      network.run_for(2ms);
    }
  };
  flood_tunnel(500);
  ASSERT_EQ(supernode.drops.malformed, 0);
  const CommandId id = client.start_command(make_sign_in("ann"));
  while (!client.replies.contains(id)) {
    flood_tunnel(1);
  }
  EXPECT_FALSE(client.replies.at(id).error);
}

TEST_F(DirectoryTunnelTest, LinksOfOneAccountShareOneQuota) {
  network.one_way_delay = 100us;
  SessionDevice& flooder = add_device();
  ASSERT_FALSE(flooder.run_command(make_sign_in("ann")).error);
  IgnoringHandler handler;
  link::Port port(flooder.get_context().links, link::Channel::call_client, handler);
  wire::Writer request;
  request.write(std::uint8_t{0});
  wire::write_header(request, wire::Family::directory, directory::DatagramType::probe_request);
  request.pad_to(1000);
  int forwarded_count = 0;
  network.filter = [&](const Packet& packet) {
    forwarded_count += cluster.is_replica(packet.destination.address) ? 1 : 0;
    return true;
  };
  for (int index = 0; index < 100; ++index) {
    flooder.get_context().links.set_ticket(&flooder.get_session().get_session()->ticket);
    port.send_message(network.now, port.connect(network.now, supernode.host.address),
                      link::Channel::tunnel_server, request.get_view());
    network.run_for(1ms);
  }
  EXPECT_EQ(forwarded_count, 32);
}

TEST_F(DirectoryTunnelTest, SilentSupernodeForwardsNothing) {
  supernode.get_context().drops_forwarded_traffic = true;
  EXPECT_EQ(get_error_code(client.run_command(make_sign_in("ann"))), ErrorCode::unavailable);
  EXPECT_TRUE(answers.empty());
}

TEST_F(DirectoryTunnelTest, AnswerWithAlteredRouteIsDroppedAndCounted) {
  ASSERT_FALSE(client.run_command(make_sign_in("ann")).error);
  Packet altered = answers.front();
  altered.datagram[wire::header_size] ^= 1;
  replay_packets({altered});
  EXPECT_EQ(supernode.drops.unauthenticated, 1);
}

}  // namespace
}  // namespace cedarline::test
