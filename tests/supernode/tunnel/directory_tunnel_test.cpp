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
