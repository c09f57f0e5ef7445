// Clients whose supernodes have all gone, and whose cache therefore names no live one.
#include <gmock/gmock.h>

#include "support/attachment_network.hpp"

namespace cedarline::peer {
namespace {

using test::Machine;

struct PoolLossTest : testing::Test, test::AttachmentNetwork {
  /// Returns the clients.
  Machines start_and_kill_pool() {
    const Machines supernodes = add_supernodes(4);
    const Machines clients = add_clients(20);
    network.run_for(20s);
    for (Machine* supernode : supernodes) {
      supernode->peer.reset();
    }
    return clients;
  }

  void drain_supernodes(const Machines& supernodes) {
    for (Machine* supernode : supernodes) {
      supernode->peer->handle_change(network.now, overlay::Change::shutdown_requested);
    }
    network.run_for(3s);
    for (Machine* supernode : supernodes) {
      supernode->peer.reset();
    }
  }
};

// With a full cache, the entry that a new attempt frees can evict the only due supernode.
TEST_F(PoolLossTest, ClientsWithFullCachesAttachAgainAfterSilences) {
  add_supernodes(40);
  add_stable_peers(20);
  const Machines clients = add_clients(100);
  network.run_for(2min);
  for (Duration silence = 7s; silence <= 12s; silence += 1s) {
    bool has_sent_to_no_address = false;
    network.filter = [&](const test::Packet& packet) {
      has_sent_to_no_address |= packet.destination.address == Address{};
      return packet.destination.address < clients.front()->host.address;
    };
    network.run_for(silence);
    network.filter = nullptr;
    network.run_for(20s);
    EXPECT_FALSE(has_sent_to_no_address);
    EXPECT_EQ(count_peers_without_primary(), 0);
  }
}

struct ReplacedPoolTest : PoolLossTest, testing::WithParamInterface<int> {};

TEST_P(ReplacedPoolTest, ClientsOfASmallPoolFindANewSupernodeWithin5Seconds) {
  const Machines clients = start_and_kill_pool();
  network.run_for(GetParam() * 1s);
  const Machine& replacement = *add_machines(1, overlay::SupernodeMode::always).front();
  network.run_for(5s);
  EXPECT_EQ(get_clients_of(replacement).size(), clients.size());
}

TEST_P(ReplacedPoolTest, ClientsOfASmallPoolThatHasDrainedFindANewSupernodeWithin5Seconds) {
  const Machines supernodes = add_supernodes(4);
  const Machines clients = add_clients(20);
  network.run_for(20s);
  drain_supernodes(supernodes);
  network.run_for(GetParam() * 1s);
  const Machine& replacement = *add_machines(1, overlay::SupernodeMode::always).front();
  network.run_for(5s);
  EXPECT_EQ(get_clients_of(replacement).size(), clients.size());
}

INSTANTIATE_TEST_SUITE_P(OutageSeconds, ReplacedPoolTest, testing::Values(5, 15, 25, 45));

TEST_F(PoolLossTest, ClientsThatSignInAgainAfterTheLossFindANewSupernodeWithin5Seconds) {
  const Machines clients = start_and_kill_pool();
  network.run_for(3s);
  for (Machine* client : clients) {
    client->peer->restart_session(network.now);
  }
  network.run_for(20s);
  const Machine& replacement = *add_machines(1, overlay::SupernodeMode::always).front();
  network.run_for(5s);
  EXPECT_EQ(get_clients_of(replacement).size(), clients.size());
}

TEST_F(PoolLossTest, ClientsThatStartWithoutAPoolFindItsFirstSupernodeWithin5Seconds) {
  fetch_delay_max = 200ms;  // For 20 sessions.
  const Machines clients = add_clients(20);
  network.run_for(20s);
  const Machine& supernode = *add_machines(1, overlay::SupernodeMode::always).front();
  network.run_for(5s);
  EXPECT_EQ(get_clients_of(supernode).size(), clients.size());
}

// The directory of a large network states no shorter back-off.
TEST_F(PoolLossTest,
       ExpectedFailureClientsOfALargeNetworkWithoutAPoolFindItsFirstSupernodeWithin5Seconds) {
  const Machines clients = add_clients(20);
  network.run_for(20s);
  const Machine& supernode = *add_machines(1, overlay::SupernodeMode::always).front();
  network.run_for(5s);
  EXPECT_EQ(get_clients_of(supernode).size(), clients.size());
}

TEST_F(PoolLossTest, ElectedPeerAttachesToItselfAndUpdatesItsHintWithin1Second) {
  const Machine& machine = *add_machines(1, overlay::SupernodeMode::automatic).front();
  ASSERT_TRUE(network.run_until([&] { return machine.get_role() == Role::supernode; }, 1min));
  network.run_for(1s);
  EXPECT_TRUE(machine.is_attached_to(machine));
  EXPECT_THAT(last_fetch_attachments, testing::ElementsAre(machine.host.address));
}

TEST_F(PoolLossTest, ElectedPeerAttachesToItselfWithin1SecondAlthoughItsCacheNamesDeadSupernodes) {
  Machine& machine = *start_and_kill_pool().front();
  machine.config.supernode.mode = overlay::SupernodeMode::automatic;
  machine.start_peer();
  ASSERT_TRUE(network.run_until([&] { return machine.get_role() == Role::supernode; }, 1min));
  network.run_for(1s);
  EXPECT_TRUE(machine.is_attached_to(machine));
}

struct DeadPartnersTest : PoolLossTest {
  /// Returns the time until a new peer serves, after 14 listed partners have stopped.
  Duration measure_promotion_delay() {
    for (std::uint16_t port = 1; port <= 14; ++port) {
      reports[Address{1, port}] = {Role::client, network.now};
    }
    const TimePoint start_time = network.now;
    Machine& machine = *add_machines(1, overlay::SupernodeMode::automatic).front();
    Machine& client = *add_clients(1).front();
    network.run_until([&] { return machine.get_role() == Role::supernode; }, 10min);
    const Duration delay = network.now - start_time;
    machine.peer.reset();
    client.peer.reset();
    reports.clear();
    return delay;
  }
};

TEST_F(DeadPartnersTest, OnlyEligiblePeerServesSoonAfterTheirListingExpires) {
  accepts_tcp = [](const Address&) { return false; };
  for (int run_index = 0; run_index < 10; ++run_index) {
    EXPECT_LE(to_seconds(measure_promotion_delay()), 120) << "run " << run_index;
  }
}

TEST_F(DeadPartnersTest, OnlyEligiblePeerServesWithin1Minute) {
  EXPECT_LE(to_seconds(measure_promotion_delay()), 60);
}

struct SoleOperatorRunPeerTest : PoolLossTest {
  bool wait_until_attached(Duration timeout) {
    return network.run_until([&] { return machine.is_attached_to(machine); }, timeout);
  }

  const Machine& machine = *add_machines(1, overlay::SupernodeMode::always).front();
};

TEST_F(SoleOperatorRunPeerTest, AttachesToItselfWithin7Seconds) {
  EXPECT_TRUE(wait_until_attached(7s));
}

TEST_F(SoleOperatorRunPeerTest, AttachesToItselfWithin1Second) {
  ASSERT_TRUE(network.run_until([&] { return machine.get_role() == Role::supernode; }, 1min));
  EXPECT_TRUE(wait_until_attached(1s));
}

TEST_F(PoolLossTest, ClientsBackOffFromTheDirectoryInALongOutage) {
  const Machines clients = start_and_kill_pool();
  network.run_for(3min);
  fetch_count = 0;
  network.run_for(4min);
  EXPECT_LE(fetch_count, 8 * std::ssize(clients));
}

TEST_F(PoolLossTest, ClientsOfALargePoolThatHasDrainedBackOffFromTheDirectory) {
  const Machines supernodes = add_supernodes(4);
  // Only the directory's count of the pool matters, so the other 300 supernodes are just reports.
  const auto report_other_supernodes = [&](Role role) {
    for (std::uint16_t port = 1; port <= 300; ++port) {
      reports[Address{1, port}] = {role, network.now};
    }
  };
  const Machines clients = add_clients(20);
  network.run_for(20s);
  for (int count = 0; count < 9; ++count) {
    report_other_supernodes(Role::supernode);
    network.run_for(10s);
  }
  report_other_supernodes(Role::draining);
  network.run_for(90s);  // The last responses report a pool of four.
  drain_supernodes(supernodes);
  fetch_count = 0;
  network.run_for(1min);
  EXPECT_LE(fetch_count, 4 * std::ssize(clients));
}

TEST_F(PoolLossTest, ClientWhoseCallFindsNoRelayAsksTheDirectoryAtOnce) {
  Machine& client = *start_and_kill_pool().front();
  const Machine& replacement = *add_machines(1, overlay::SupernodeMode::always).front();
  for (Duration elapsed{}; elapsed < 3500ms; elapsed += 100ms) {
    client.peer->attachments.report_missing_relay(network.now);
    network.run_for(100ms);
  }
  EXPECT_TRUE(client.is_attached_to(replacement));
  EXPECT_LE(fetch_count, 2);
}

// Behind a slow uplink, the round trips are so long that an attachment is overdue only after 10 s.
TEST_F(PoolLossTest, ClientWhoseCallFindsNoRelayAsksBeforeItsAttachmentsAreOverdue) {
  auto& attachments = start_and_kill_pool().front()->peer->attachments;
  attachments.report_missing_relay(network.now);
  network.run_for(1ms);
  EXPECT_EQ(fetch_count, 0);
  for (const Address& address : overlay::AddressList(attachments.get_attachments())) {
    attachments.report_unresponsive(network.now, address);
  }
  network.run_for(1ms);
  attachments.report_missing_relay(network.now);
  network.run_for(1001ms);
  EXPECT_EQ(fetch_count, 1);
}

TEST_F(PoolLossTest, CandidatesServeBeforeADrainingPoolHasExited) {
  const Machines supernodes = add_supernodes(4);
  add_stable_peers(40);
  network.run_for(3min);
  ASSERT_EQ(get_supernodes(), supernodes);
  for (Machine* supernode : supernodes) {
    supernode->peer->handle_change(network.now, overlay::Change::shutdown_requested);
    network.run_for(200ms);
  }
  network.run_for(1500ms);
  EXPECT_THAT(get_supernodes(), testing::Not(testing::IsEmpty()));
}

}  // namespace
}  // namespace cedarline::peer
