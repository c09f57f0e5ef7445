// A delay between supernodes must not multiply the index's datagrams.
#include <gtest/gtest.h>

#include "support/presence_network.hpp"

namespace cedarline::test {
namespace {

struct SlowPoolTest : testing::Test, PresenceNetwork {
  SlowPoolTest() {
    add_supernodes(40);
    network.run_for(20s);
    add_users(40);
    network.run_for(40s);
    network.filter = [this](Packet& packet) {
      if (packet.source.ip <= pool.size() && packet.destination.address.ip <= pool.size()) {
        ++datagram_count;
        packet.extra_delay = get_extra_delay(packet.destination.address);
      }
      return true;
    };
  }

  int count_datagrams(Duration duration) {
    datagram_count = 0;
    network.run_for(duration);
    return datagram_count;
  }

  void expect_bounded_traffic(std::function<Duration(const Address&)> get_delay) {
    const int normal_count = count_datagrams(30s);
    get_extra_delay = std::move(get_delay);
    network.run_for(30s);
    EXPECT_LE(count_datagrams(30s), normal_count * 3 / 2);
    for (const PresenceSupernode& supernode : supernodes) {
      EXPECT_EQ(supernode.index.get_statistics().supernode_count, pool.size());
    }
    devices[1].run_command({.kind = CommandKind::set_presence, .presence = Presence::busy});
    EXPECT_TRUE(devices[0].wait_until_shown("user1", Presence::busy, 20s));
  }

  int datagram_count = 0;
  std::function<Duration(const Address&)> get_extra_delay = [](const Address&) {
    return Duration{};
  };
};

TEST_F(SlowPoolTest, RoundTripAboveTheRequestTimeoutAddsAtMostHalf) {
  expect_bounded_traffic([](const Address&) { return 1600ms; });
}

TEST_F(SlowPoolTest, UnequalSocketDelaysAddAtMostHalf) {
  expect_bounded_traffic([](const Address& receiver) { return receiver.ip * 75ms; });
}

}  // namespace
}  // namespace cedarline::test
