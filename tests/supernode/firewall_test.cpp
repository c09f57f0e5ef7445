// Election among peers with the default options, most of which are behind firewalls.
#include <set>

#include <gmock/gmock.h>

#include "support/attachment_network.hpp"

namespace cedarline::supernode {
namespace {

using overlay::SupernodeMode;
using test::Machine;
using test::Packet;

struct FirewallTest : testing::Test, test::AttachmentNetwork {
  FirewallTest() {
    network.filter = [this](Packet& packet) {
      const Address& destination = packet.destination.address;
      flow_times[{packet.source, destination}] = network.now;
      const auto flow = flow_times.find({destination, packet.source});
      return !firewalled_addresses.contains(destination) ||
             (flow != flow_times.end() && network.now - flow->second < 2min);
    };
  }

  /// Their firewalls admit only the datagrams of addresses that they have sent to.
  Machines add_firewalled_peers(int count) {
    Machines added = add_stable_peers(count);
    for (const Machine* machine : added) {
      firewalled_addresses.insert(machine->host.address);
    }
    return added;
  }

  static void expect_no_promotion(const Machines& peers) {
    for (const Machine* machine : peers) {
      EXPECT_THAT(machine->peer->roles, testing::IsEmpty());
    }
  }

  Machines add_firewalled_clients(int count) {
    Machines added = add_clients(count);
    for (const Machine* machine : added) {
      firewalled_addresses.insert(machine->host.address);
    }
    return added;
  }

  std::set<Address> firewalled_addresses;
  std::map<std::pair<Address, Address>, TimePoint> flow_times;
};

TEST_F(FirewallTest, FewReachablePeersAreElectedWithoutAnyOperatorRunSupernode) {
  const Machines firewalled = add_firewalled_peers(144);
  add_machines(6, SupernodeMode::automatic);
  network.run_for(45s);
  EXPECT_EQ(count_peers_without_primary(), 0U);
  expect_no_promotion(firewalled);
}

TEST_F(FirewallTest, ReachablePeersAreElectedAlthoughAllPeersShareTwoIps) {
  const Machines peers = add_stable_peers(200);
  const Machines firewalled(peers.begin() + 5, peers.end());
  for (std::uint16_t port = 1; Machine * machine : peers) {
    machine->host.address = {1U + port % 2, port};
    machine->start_peer();
    ++port;
  }
  for (const Machine* machine : firewalled) {
    firewalled_addresses.insert(machine->host.address);
  }
  network.run_for(45s);
  EXPECT_EQ(count_peers_without_primary(), 0U);
  expect_no_promotion(firewalled);
}

TEST_F(FirewallTest, SingleReachablePeerIsElectedAndKeepsItsRole) {
  const Machines firewalled = add_firewalled_peers(40);
  const Machine& reachable = *add_stable_peers(1).front();
  network.run_for(60s);
  EXPECT_EQ(count_peers_without_primary(), 0U);
  network.run_for(30min);
  EXPECT_THAT(reachable.peer->roles, testing::ElementsAre(Role::candidate, Role::supernode));
  expect_no_promotion(firewalled);
}

TEST_F(FirewallTest, FlowsOfThePreviousRunDoNotPassTheTest) {
  const Machines supernodes = add_supernodes(4);
  add_stable_peers(6);
  const Machines firewalled = add_firewalled_peers(8);
  network.run_for(1s);
  // A run this short has no verdict to store.
  for (int count = 0; count < 10; ++count) {
    for (Machine* machine : firewalled) {
      EXPECT_THAT(machine->peer->roles, testing::IsEmpty());
      machine->start_peer();
    }
    network.run_for(1500ms);
  }
  supernodes[0]->peer.reset();
  network.run_for(10min);
  expect_no_promotion(firewalled);
}

TEST_F(FirewallTest, FlowsOfARunThatStoredNoAddressDoNotPassTheTest) {
  add_supernodes(4);
  add_stable_peers(12);
  network.run_for(20s);
  Machine& machine = *add_firewalled_peers(1).front();
  for (const Machine& other : machines) {
    flow_times[{machine.host.address, other.host.address}] = network.now;
  }
  // Version 2 lacks the last 7 bytes.
  Bytes record = encode_uptime_history({.runs = {8, {5h, true}}});
  record.front() = 2;
  record.resize(record.size() - 7);
  machine.store.store_record(overlay::StateKey::uptime_history, record);
  machine.start_peer();
  network.run_for(10min);
  expect_no_promotion({&machine});
}

TEST_F(FirewallTest, ExpectedFailureFlowsOfARunWhoseStateIsLostDoNotPassTheTest) {
  add_supernodes(4);
  add_stable_peers(12);
  network.run_for(20s);
  Machine& machine = *add_firewalled_peers(1).front();
  for (const Machine& other : machines) {
    flow_times[{machine.host.address, other.host.address}] = network.now;
  }
  network.run_for(1min);
  expect_no_promotion({&machine});
}

TEST_F(FirewallTest, RestartOfAnUnreachablePeerAddsNoTestToAStorm) {
  add_supernodes(16);
  Machine& machine = *add_firewalled_peers(1).front();
  network.run_for(30s);
  reports.erase(machine.host.address);
  machine.start_peer();
  network.run_for(9min);
  EXPECT_FALSE(reports.contains(machine.host.address));
  firewalled_addresses.clear();
  network.run_for(25min);
  EXPECT_EQ(machine.get_role(), Role::candidate);
}

TEST_F(FirewallTest, FirewalledDialersDoNotDemoteAReachablePeer) {
  add_supernodes(4);
  const Machines helpers = add_stable_peers(12);
  network.run_for(20s);
  ASSERT_EQ(helpers[0]->get_role(), Role::candidate);
  for (Machine* helper : std::span(helpers).subspan(1)) {
    helper->peer.reset();
    reports.erase(helper->host.address);
  }
  add_firewalled_peers(30);
  network.run_for(30min);
  EXPECT_THAT(helpers[0]->peer->roles, testing::ElementsAre(Role::candidate));
}

TEST_F(FirewallTest, FirewalledPeersDoNotPollTheDirectoryWhileThePoolIsEmpty) {
  add_firewalled_peers(40);
  network.run_for(3min);
  EXPECT_LE(std::ranges::count_if(
                reports, [&](const auto& report) { return network.now - report.second.time < 3s; }),
            4);
}

TEST_F(FirewallTest, ReachablePeerServesAlthoughAFirewalledOneIsListed) {
  const Machine& firewalled = *add_firewalled_peers(1).front();
  network.run_for(60s);
  ASSERT_EQ(firewalled.get_role(), Role::supernode);
  const Machine& reachable = *add_stable_peers(1).front();
  EXPECT_TRUE(network.run_until([&] { return reachable.get_role() == Role::supernode; }, 60s));
}

TEST_F(FirewallTest, OnlyReachablePeerServesAgainAlthoughItAttachesToAFirewalledOne) {
  Machine& reachable = *add_machines(1, SupernodeMode::automatic).front();
  const Machines clients = add_clients(6);
  for (const Machine* client : clients) {
    firewalled_addresses.insert(client->host.address);
  }
  ASSERT_TRUE(network.run_until([&] { return count_peers_without_primary() == 0; }, 2min));
  const Machine& firewalled = *add_firewalled_peers(1).front();
  network.run_for(10s);
  reachable.peer.reset();
  ASSERT_TRUE(network.run_until([&] { return firewalled.get_role() == Role::supernode; }, 2min));
  // It has no verdict if it had contacted each client before that attached.
  reachable.store.store_record(overlay::StateKey::uptime_history,
                               encode_uptime_history({.public_address = reachable.host.address}));
  reachable.start_peer();
  network.run_for(30s);
  EXPECT_EQ(get_clients_of(reachable).size(), clients.size() + 1);
}

TEST_F(FirewallTest, OnlyReachablePeerServesAgainWithin30SecondsAfterEachShortTerm) {
  Machine& reachable = *add_machines(1, SupernodeMode::automatic).front();
  ASSERT_TRUE(network.run_until([&] { return reachable.get_role() == Role::supernode; }, 60s));
  const Machine& firewalled = *add_firewalled_peers(1).front();
  const Machine& client = *add_firewalled_clients(1).front();
  for (int term_count = 1; term_count <= 5; ++term_count) {
    network.run_for(10s);
    reachable.peer->sign_out(network.now);
    ASSERT_TRUE(network.run_until([&] { return reachable.get_role() == Role::client; }, 10s));
    ASSERT_TRUE(network.run_until([&] { return firewalled.get_role() == Role::supernode; }, 2min));
    reachable.peer->restart_session(network.now);
    ASSERT_TRUE(network.run_until([&] { return client.is_attached_to(reachable); }, 30s))
        << term_count;
  }
}

TEST_F(FirewallTest, ReachablePeerServesOnlyOnceItKnowsItsAddress) {
  config.supernode.capacity = 8;
  add_supernodes(12);
  Machine& reachable = *add_stable_peers(1).front();
  network.run_for(20s);
  add_clients(200);
  ASSERT_TRUE(network.run_until([&] { return reachable.get_role() == Role::supernode; }, 2min));
  network.run_for(30s);
  is_cut_off = [&](const Address& address) { return address == reachable.host.address; };
  reachable.peer.reset();
  reachable.store.store_record(overlay::StateKey::uptime_history,
                               encode_uptime_history({.runs = {8, {5h, true}}}));
  reachable.start_peer();
  add_firewalled_peers(40);  // Their requests for dial-backs prove that it is reachable.
  network.run_for(60s);
  EXPECT_THAT(reachable.peer->roles, testing::Not(testing::Contains(Role::supernode)));
  is_cut_off = [](const Address&) { return false; };
  EXPECT_TRUE(network.run_until([&] { return reachable.get_role() == Role::supernode; }, 45s));
}

TEST_F(FirewallTest, StarvedClientDoesNotShortenTheBackoffInALargePool) {
  Machine& reachable = *add_machines(1, SupernodeMode::automatic).front();
  ASSERT_TRUE(network.run_until([&] { return reachable.get_role() == Role::supernode; }, 60s));
  add_firewalled_clients(1);
  const auto run_with_unreachable_pool = [&](Duration duration) {
    for (const TimePoint end_time = network.now + duration; network.now < end_time;) {
      for (std::uint16_t port = 1; port <= overlay::untested_pool_size_max + 1; ++port) {
        reports[Address{1, port}] = {Role::supernode, network.now};
      }
      network.run_for(1s);
    }
  };
  run_with_unreachable_pool(10s);
  reachable.peer->sign_out(network.now);
  run_with_unreachable_pool(3s);
  reachable.peer->restart_session(network.now);
  run_with_unreachable_pool(26s);  // The back-off after the first short term is 30 s.
  EXPECT_EQ(reachable.get_role(), Role::client);
  run_with_unreachable_pool(15s);
  EXPECT_EQ(reachable.get_role(), Role::supernode);
}

TEST_F(FirewallTest, ClientsThatAFullPoolRefusesAskNoPartner) {
  config.supernode.capacity = 2;
  add_supernodes(1);
  add_firewalled_clients(12);
  network.run_for(5min);
  ASSERT_FALSE(
      select_machines([](Machine& machine) { return machine.get_attachments().empty(); }).empty());
  EXPECT_EQ(partner_fetch_count, 0);
}

TEST_F(FirewallTest, ReachablePeerWithUndeliveredDialBacksServesNewClients) {
  measures_uplinks = true;
  const Machine& firewalled = *add_firewalled_peers(1).front();
  ASSERT_TRUE(network.run_until([&] { return firewalled.get_role() == Role::supernode; }, 60s));
  const Machine& reachable = *add_machines(1, SupernodeMode::automatic).front();
  const auto run_with_unreachable_partner = [&](Duration duration) {
    for (const TimePoint end_time = network.now + duration; network.now < end_time;) {
      reports[Address{1, 1}] = {Role::client, network.now};
      network.run_for(10s);
    }
  };
  run_with_unreachable_partner(1h);
  // The next report is then at least 6 minutes away, and the directory lists the peer for 90 s.
  for (int count = 0; count < 200 && network.now - reports[reachable.host.address].time > 10s;
       ++count) {
    run_with_unreachable_partner(10s);
  }
  run_with_unreachable_partner(90s);
  const Machine& client = *add_firewalled_clients(1).front();
  run_with_unreachable_partner(2min);
  EXPECT_TRUE(client.is_attached_to(reachable));
}

struct FirewalledPoolTest : FirewallTest, testing::WithParamInterface<int> {};

TEST_P(FirewalledPoolTest, OnlyReachablePeerServesNewClientsThatReachNoListedSupernode) {
  accepts_tcp = [](const Address&) { return false; };  // So the reachable peer stays untested.
  measures_uplinks = true;  // The supernode's probes open its firewall to the listed partners.
  const Machine& firewalled = *add_firewalled_peers(1).front();
  ASSERT_TRUE(network.run_until([&] { return firewalled.get_role() == Role::supernode; }, 60s));
  const Machine& reachable = *add_machines(1, SupernodeMode::automatic).front();
  network.run_for(GetParam() * 1s);
  ASSERT_TRUE(reachable.is_attached_to(firewalled));
  ASSERT_EQ(reachable.get_role(), Role::client);
  const Machines clients = add_firewalled_clients(2);
  network.run_for(60s);
  for (const Machine* client : clients) {
    EXPECT_TRUE(client->is_attached_to(reachable));
  }
  network.run_for(10min);
  EXPECT_EQ(count_peers_without_primary(), 0U);
  EXPECT_EQ(std::ranges::count(reachable.peer->roles, Role::supernode), 1);
}

INSTANTIATE_TEST_SUITE_P(ClientStartSeconds, FirewalledPoolTest, testing::Values(15, 100, 1000));

}  // namespace
}  // namespace cedarline::supernode
