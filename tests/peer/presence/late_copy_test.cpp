// Datagrams between a client and its server that arrive after their retransmissions.
#include <gtest/gtest.h>

#include "support/presence_network.hpp"

namespace cedarline::test {
namespace {

struct LateCopyTest : testing::Test, PresenceNetwork {
  LateCopyTest() {
    add_supernodes(4);
    link_accounts("ann", "bob");
    network.run_for(2s);
    ann = &add_device("ann", {0, 1});
    bob = &add_device("bob", {2});
    EXPECT_TRUE(ann->wait_until_shown("bob", Presence::online, 5s));
  }

  void change_primary(std::size_t index) {
    ann->attachments = {pool[index], pool[1 - index]};
    ann->client.handle_change(network.now, overlay::Change::attachments_changed);
    network.run_for(3s);
  }

  /// Withholds the datagrams from `source` to `destination` for 10 ms from the first one.
  void withhold_datagrams(Address source, Address destination) {
    network.filter = [=, this, end_time = no_deadline](Packet& packet) mutable {
      if (packet.source != source || packet.destination.address != destination ||
          network.now > end_time) {
        return true;
      }
      end_time = std::min(end_time, network.now + 10ms);
      withheld.push_back(packet);
      return false;
    };
  }

  void deliver_withheld_datagrams() {
    EXPECT_FALSE(withheld.empty());
    for (const Packet& packet : withheld) {
      network.send_packet(packet);
    }
  }

  PresenceDevice* ann = nullptr;
  PresenceDevice* bob = nullptr;
  std::vector<Packet> withheld;
};

TEST_F(LateCopyTest, NewServersFirstReportLeavesTheContactOnline) {
  withhold_datagrams(pool[1], ann->host.address);
  change_primary(1);
  deliver_withheld_datagrams();
  EXPECT_FALSE(ann->wait_until_shown("bob", Presence::offline, presence_lag_max));
}

TEST_F(LateCopyTest, SubscriptionDoesNotReopenAReplacedStream) {
  withhold_datagrams(ann->host.address, pool[1]);
  for (const std::size_t index : {1, 0, 1}) {
    change_primary(index);
  }
  deliver_withheld_datagrams();
  network.run_for(1s);
  bob->run_command({.kind = CommandKind::set_presence, .presence = Presence::away});
  EXPECT_TRUE(ann->wait_until_shown("bob", Presence::away, 2s));
  network.run_for(presence_lag_max);
  EXPECT_EQ(bob->event_counts["ann"], 1);
}

}  // namespace
}  // namespace cedarline::test
