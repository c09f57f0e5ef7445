// What `status` counts in a small network of whole peers, some of them behind firewalls.
#include <set>

#include <gtest/gtest.h>

#include "support/directory_world.hpp"
#include "support/peer_device.hpp"

namespace cedarline::test {
namespace {

struct PoolStatusTest : testing::Test, DirectoryWorld {
  PoolStatusTest() {
    network.filter = [this](const Packet& packet) {
      const Address& destination = packet.destination.address;
      flows.insert({packet.source, destination});
      const bool is_udp = packet.destination.protocol == Protocol::udp;
      return (!stateful_firewalls.contains(destination) ||
              (is_udp && flows.contains({destination, packet.source}))) &&
             (!udp_only_addresses.contains(destination) || is_udp) &&
             (!directory_only_addresses.contains(packet.source) || cluster.is_replica(destination));
    };
  }

  /// The peer's address joins `firewall`, unless that is null.
  void add_peers(int count, SupernodeMode mode, std::set<Address>* firewall = nullptr) {
    for (int index = 0; index < count; ++index) {
      const std::string name = "user" + std::to_string(peers.size());
      const Address address{0x0c000001 + (static_cast<std::uint32_t>(peers.size()) << 16), 5000};
      if (firewall != nullptr) {
        firewall->insert(address);
      }
      cluster.import_account({.name = name}, password);
      ASSERT_FALSE(
          peers.emplace_back(cluster, address, mode).run_command(make_sign_in(name)).error);
    }
    network.run_for(20s);
  }

  void expect_supernode_count(std::uint32_t expected_count) {
    network.run_for(1min);
    for (int index = 0; index < 20; ++index) {
      network.run_for(10s);
      ASSERT_EQ(cluster.replicas[0].directory->get_status(network.now).supernode_count,
                expected_count);
    }
  }

  std::set<Address> stateful_firewalls;
  std::set<Address> udp_only_addresses;
  std::set<Address> directory_only_addresses;
  std::set<std::pair<Address, Address>> flows;
  std::deque<PeerDevice> peers;
};

TEST_F(PoolStatusTest, FirewalledClientsDoNotHideSupernodesThatHaveClients) {
  add_peers(2, SupernodeMode::always);
  add_peers(2, SupernodeMode::never);
  add_peers(3, SupernodeMode::never, &directory_only_addresses);
  expect_supernode_count(2);
}

TEST_F(PoolStatusTest, OperatorRunSupernodeBehindAStatefulFirewallDoesNotCount) {
  add_peers(2, SupernodeMode::always);
  add_peers(1, SupernodeMode::always, &stateful_firewalls);
  // A client's own attempts do not open the supernode's firewall.
  add_peers(2, SupernodeMode::never);
  expect_supernode_count(2);
  stateful_firewalls.clear();
  expect_supernode_count(3);
}

TEST_F(PoolStatusTest, PeerWithAWrongAdvertisedAddressReportsTheCauseOnce) {
  add_peers(1, SupernodeMode::always);
  cluster.import_account({.name = "dan"}, password);
  PeerDevice& peer = peers.emplace_back(cluster, Address{0x0d000001, 5000}, SupernodeMode::always);
  peer.set_advertised_address({0x0d000001, 5001});
  ASSERT_FALSE(peer.run_command(make_sign_in("dan")).error);
  network.run_for(30s);
  EXPECT_EQ(peer.service_refusal_count, 1);
  network.run_for(5min);
  EXPECT_EQ(peer.service_refusal_count, 1);
  EXPECT_EQ(peers.front().service_refusal_count, 0);
}

TEST_F(PoolStatusTest, SupernodesWithoutClientsCountIfTheyAcceptTcp) {
  add_peers(3, SupernodeMode::always);
  add_peers(1, SupernodeMode::never);
  add_peers(5, SupernodeMode::always);
  expect_supernode_count(8);
}

TEST_F(PoolStatusTest, SupernodesThatAcceptOnlyUdpCountWhileOthersHaveTheClients) {
  add_peers(3, SupernodeMode::always);
  add_peers(2, SupernodeMode::never);
  add_peers(3, SupernodeMode::always, &udp_only_addresses);
  expect_supernode_count(6);
}

TEST_F(PoolStatusTest, FirewalledSupernodeDoesNotCountInANetworkWithoutClients) {
  add_peers(2, SupernodeMode::always);
  add_peers(1, SupernodeMode::always, &stateful_firewalls);
  expect_supernode_count(2);
}

// journal/bugs/status-misjudges-reachability.md
TEST_F(PoolStatusTest, ExpectedFailurePoolThatIsWhollyFirewalledAndHasNoClientsDoesNotCount) {
  add_peers(1, SupernodeMode::always, &stateful_firewalls);
  expect_supernode_count(0);
}

TEST_F(PoolStatusTest, SupernodesThatAcceptOnlyUdpCountInANetworkWithoutClients) {
  add_peers(3, SupernodeMode::always, &udp_only_addresses);
  expect_supernode_count(3);
}

}  // namespace
}  // namespace cedarline::test
