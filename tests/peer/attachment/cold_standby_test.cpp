// A client's registration at a candidate, and the loss of the pool that it prepares for.
#include <gmock/gmock.h>

#include "support/attachment_network.hpp"

namespace cedarline::peer {
namespace {

using test::Machine;

struct ColdStandbyTest : testing::Test, test::AttachmentNetwork {
  void start_pool() {
    supernodes = add_supernodes(4);
    candidates = add_stable_peers(10);
    network.run_for(1min);
    clients = add_clients(40);
    network.run_for(1min);
    ASSERT_EQ(get_supernodes(), supernodes);
  }

  static std::optional<Address> get_cold_standby(const Machine* client) {
    return client->peer->attachments.get_cold_standby();
  }

  bool is_attached_to_live_supernode(const Machine* client) {
    return std::ranges::any_of(client->get_attachments(), [this](const Address& address) {
      return get_machine(address).get_role() == Role::supernode;
    });
  }

  /// Kills the pool, and returns the time until every client is attached again.
  Duration measure_recovery_time() {
    for (Machine* supernode : supernodes) {
      supernode->peer.reset();
    }
    const TimePoint start_time = network.now;
    network.run_until(
        [this] {
          return std::ranges::all_of(
              clients, [this](Machine* client) { return is_attached_to_live_supernode(client); });
        },
        1min);
    return network.now - start_time;
  }

  Machines supernodes;
  Machines candidates;
  Machines clients;
};

TEST_F(ColdStandbyTest, EveryClientRegistersAtACandidate) {
  start_pool();
  for (const Machine* client : clients) {
    ASSERT_TRUE(get_cold_standby(client));
    EXPECT_EQ(get_machine(*get_cold_standby(client)).get_role(), Role::candidate);
  }
}

// A client's own pings would find the loss only after up to 1.5 s and two timeouts.
TEST_F(ColdStandbyTest, ClientsAreAttachedAgainWithin1SecondOfATotalLoss) {
  start_pool();
  EXPECT_LE(to_seconds(measure_recovery_time()), 1);
}

TEST_F(ColdStandbyTest, RecoveryNeedsNoDirectory) {
  start_pool();
  is_cut_off = [](const Address&) { return true; };
  EXPECT_LE(to_seconds(measure_recovery_time()), 1);
}

TEST_F(ColdStandbyTest, WithoutThePolicyNobodyRegistersAndRecoveryTakesLonger) {
  config.policy.cold_standby = false;
  start_pool();
  EXPECT_TRUE(std::ranges::none_of(
      clients, [](const Machine* client) { return get_cold_standby(client).has_value(); }));
  EXPECT_GT(to_seconds(measure_recovery_time()), 1.5);
}

TEST_F(ColdStandbyTest, ClientsOfAStoppedStandbyRegisterElsewhere) {
  start_pool();
  Machine& standby = get_machine(get_cold_standby(clients.front()).value());
  standby.peer.reset();
  network.run_for(3min);
  for (const Machine* client : clients) {
    EXPECT_THAT(get_cold_standby(client), testing::Optional(testing::Ne(standby.host.address)));
  }
}

TEST_F(ColdStandbyTest, FalseActivationMovesNoClient) {
  start_pool();
  const Machine& standby = get_machine(get_cold_standby(clients.front()).value());
  const overlay::AddressList attachments = clients.front()->get_attachments();
  network.filter = [&](const test::Packet& packet) {
    return packet.source != standby.host.address ||
           get_machine(packet.destination.address).get_role() != Role::supernode;
  };
  ASSERT_TRUE(network.run_until([&] { return !get_cold_standby(clients.front()); }, 2s));
  network.run_for(5s);
  EXPECT_EQ(clients.front()->get_attachments(), attachments);
}

TEST_F(ColdStandbyTest, StandbyHoldsNoMoreClientsThanItsCapacity) {
  supernodes = add_supernodes(4);
  config.supernode.capacity = 5;
  candidates = add_stable_peers(3);
  network.run_for(1min);
  clients = add_clients(40);
  network.run_for(5min);
  for (const Machine* candidate : candidates) {
    EXPECT_THAT(std::ssize(select_machines([&](const Machine& machine) {
                  return get_cold_standby(&machine) == candidate->host.address;
                })),
                testing::AllOf(testing::Gt(0), testing::Le(5)));
  }
}

// The first failures use up the rate of probes.
TEST_F(ColdStandbyTest, ClientWithoutAStandbyNoticesTheLastOfSuccessiveFailuresWithinItsPing) {
  supernodes = add_supernodes(3);
  Machine& client = *add_clients(1).front();
  network.run_for(1min);
  for (const Address& address : overlay::AddressList(client.get_attachments())) {
    network.run_for(600ms);
    get_machine(address).peer.reset();
    if (!get_supernodes().empty()) {
      client.peer->attachments.report_unresponsive(network.now, address);
    }
  }
  EXPECT_TRUE(
      network.run_until([&] { return !client.peer->attachments.has_responsive_attachment(); }, 2s));
}

}  // namespace
}  // namespace cedarline::peer
