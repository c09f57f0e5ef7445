#include "peer/presence/whole_peer_fixture.hpp"

namespace cedarline::test {
namespace {

using DeviceChangeTest = WholePeerTest;

TEST_F(DeviceChangeTest, UserWhoMovesToADistantDeviceStaysOnline) {
  for (int index = 0; index < 5; ++index) {
    // A record that may be from after the takeover is withdrawn soonest.
    const Presence presence = index % 2 == 0 ? Presence::away : Presence::online;
    choose_presence(presence);
    const Address address{0x0d000001U + index, 5000};
    network.filter = [&](Packet& packet) {
      if (packet.source == address || packet.destination.address == address) {
        packet.extra_delay = presence::bound::round_trip / 2 - network.one_way_delay;
      }
      return true;
    };
    bob->events.clear();
    ann = &peers.emplace_back(cluster, address, SupernodeMode::never);
    ASSERT_FALSE(ann->run_command(make_sign_in("ann")).error);
    network.run_for(20s);
    EXPECT_EQ(std::ranges::count(bob->events, Presence::offline, &Event::presence), 0) << index;
    network.filter = nullptr;
  }
}

// journal/bugs/K10.md
TEST_F(DeviceChangeTest, ReplacedSessionBehindAPartitionCannotWriteAndEndsAtTheRepair) {
  const Address address{0x0d000001, 5000};
  const auto is_with_directory = [&](const Address& host) {
    return host == address || cluster.is_replica(host);
  };
  network.filter = [&](const Packet& packet) {
    return is_with_directory(packet.source) == is_with_directory(packet.destination.address);
  };
  CEDARLINE_CHECK(!peers.emplace_back(cluster, address, SupernodeMode::never)
                       .run_command(make_sign_in("bob"))
                       .error);
  network.run_for(5s);
  EXPECT_TRUE(bob->run_command({CommandKind::block_user, "ann"}).error);
  network.filter = nullptr;
  EXPECT_TRUE(network.run_until([&] { return bob->has_event(EventKind::superseded); }, 5s));
}

TEST_F(DeviceChangeTest, ReplacedSessionThatIsCutOffFromTheDirectoryGetsNoPresence) {
  network.filter = [&](const Packet& packet) {
    return packet.destination.address != bob->host.address || !cluster.is_replica(packet.source);
  };
  add_peer("bob", SupernodeMode::never);
  network.run_for(5s);
  choose_presence(Presence::busy);
  EXPECT_EQ(std::ranges::count(bob->events, Presence::busy, &Event::presence), 0);
}

}  // namespace
}  // namespace cedarline::test
