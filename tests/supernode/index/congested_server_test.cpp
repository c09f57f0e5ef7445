// A server whose uplink still carries pings must not keep the records of crashed clients live.
#include <gtest/gtest.h>

#include "protocol/presence/lag_bound.hpp"
#include "supernode/index/group.hpp"
#include "support/presence_network.hpp"

namespace cedarline::test {
namespace {

struct CongestedServerTest : testing::Test, PresenceNetwork {
  CongestedServerTest() {
    add_supernodes(24);
    network.run_for(1min);
    for (int index = 0; name.empty() || is_in_server_group(crypto::derive_user_id(name)); ++index) {
      name = "user" + std::to_string(index);
    }
    link_accounts("ann", name);
    link_accounts("ann", "bob");
    ann = &add_device("ann", {1});
    crashing_device = &add_device(name, {0});
    add_device("bob", {0, 2});
    network.run_for(30s);
  }

  bool is_in_server_group(const auto& key) const {
    return presence::Group::from_position(presence::get_position(pool.front()), 1)
        .contains(presence::get_position(key));
  }

  /// Nearly all of the server's uplink is taken just before it times the client out.
  void crash_client_and_congest_server() {
    ASSERT_EQ(ann->shown_presence[name], Presence::online);
    crashing_device->host.node = nullptr;
    supernodes[0].config.supernode.uplink_kbps = 2;
    network.run_for(3s);
    detach_everywhere(*crashing_device, overlay::DetachReason::timed_out);
  }

  /// Of a user in another group than the server.
  std::string name;
  PresenceDevice* ann = nullptr;
  PresenceDevice* crashing_device = nullptr;
};

TEST_F(CongestedServerTest, ReportDoesNotWaitForBulkTraffic) {
  supernodes[0].is_deferring_presence = true;
  crash_client_and_congest_server();
  EXPECT_TRUE(ann->wait_until_shown(name, Presence::offline, presence::bound::delivery));
}

TEST_F(CongestedServerTest, RecordLapsesIfNoReportArrives) {
  network.filter = [this](const Packet& packet) {
    const Address& destination = packet.destination.address;
    return packet.source != pool.front() || std::ranges::count(pool, destination) == 0 ||
           is_in_server_group(destination);
  };
  crash_client_and_congest_server();
  EXPECT_TRUE(ann->wait_until_shown(name, Presence::offline,
                                    presence_lag_max - presence::bound::crash_detection));
  network.run_for(1min);
  EXPECT_EQ(ann->shown_presence["bob"], Presence::online);
  EXPECT_EQ(ann->event_counts["bob"], 1);
}

}  // namespace
}  // namespace cedarline::test
