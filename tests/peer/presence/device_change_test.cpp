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

}  // namespace
}  // namespace cedarline::test
