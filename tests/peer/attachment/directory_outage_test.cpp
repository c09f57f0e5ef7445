// The pool while no replica of the directory answers.
#include <gmock/gmock.h>

#include "support/attachment_network.hpp"

namespace cedarline::peer {
namespace {

using test::Machine;

struct PoolWithoutDirectoryTest : testing::Test, test::AttachmentNetwork {
  void start_pool(int candidate_count) {
    add_stable_peers(candidate_count);
    clients = add_clients(40);
    network.run_for(10min);
    ASSERT_GE(get_supernodes().size(), supernode::pool_size_min);
  }

  void start_outage() {
    is_cut_off = [](const Address&) { return true; };
  }

  void kill_supernodes() {
    for (Machine* supernode : get_supernodes()) {
      supernode->peer.reset();
    }
  }

  bool are_clients_attached() {
    return std::ranges::all_of(clients, [this](const Machine* client) {
      return std::ranges::any_of(client->get_attachments(), [this](const Address& address) {
        return get_machine(address).get_role() == Role::supernode;
      });
    });
  }

  bool wait_until_attached(Duration timeout) {
    return network.run_until([this] { return are_clients_attached(); }, timeout);
  }

  Machines clients;
};

TEST_F(PoolWithoutDirectoryTest, CandidatesReplaceALostPoolAndItsClientsFindThem) {
  start_pool(20);
  start_outage();
  kill_supernodes();
  EXPECT_TRUE(wait_until_attached(8s));
  network.run_for(1min);
  EXPECT_EQ(count_peers_without_primary(), 0);
}

TEST_F(PoolWithoutDirectoryTest, PoolIsReplacedAgainHoursLater) {
  start_pool(60);
  start_outage();
  for (int count = 0; count < 3; ++count) {
    network.run_for(1h);
    kill_supernodes();
    EXPECT_TRUE(wait_until_attached(10s)) << count;
  }
}

TEST_F(PoolWithoutDirectoryTest, PoolFormsAfterEveryPeerHasRestarted) {
  start_pool(10);
  start_outage();
  for (Machine& machine : machines) {
    machine.start_peer();
  }
  EXPECT_TRUE(wait_until_attached(15s));
}

TEST_F(PoolWithoutDirectoryTest, RestartedClientFindsThePoolAlthoughItsCachedSupernodesAreDead) {
  start_pool(20);
  start_outage();
  clients.front()->peer.reset();
  kill_supernodes();
  network.run_for(1min);
  clients.front()->start_peer();
  EXPECT_TRUE(wait_until_attached(5s));
}

TEST_F(PoolWithoutDirectoryTest, OperatorRunSupernodesServeAfterTheirRestart) {
  const Machines supernodes = add_supernodes(4);
  clients = add_clients(10);
  network.run_for(2min);
  start_outage();
  for (Machine* supernode : supernodes) {
    supernode->start_peer();
  }
  network.run_for(4s);
  EXPECT_EQ(get_supernodes(), supernodes);
  network.run_for(10s);
  EXPECT_EQ(count_peers_without_primary(), 0);
}

TEST_F(PoolWithoutDirectoryTest, CandidateThatIsCutOffFromEveryoneDoesNotPromoteItself) {
  start_pool(20);
  start_outage();
  const Machine& candidate =
      *select_machines([](Machine& machine) { return machine.get_role() == Role::candidate; })[0];
  network.filter = [&](const test::Packet& packet) {
    return (packet.source == candidate.host.address) ==
           (packet.destination.address == candidate.host.address);
  };
  candidate.peer->roles.clear();
  network.run_for(5min);
  EXPECT_THAT(candidate.peer->roles, testing::Not(testing::Contains(Role::supernode)));
}

TEST_F(PoolWithoutDirectoryTest, CandidateLearnsItsNewAddressFromOthersAndIsTestedThere) {
  start_pool(20);
  start_outage();
  Machine& candidate =
      *select_machines([](Machine& machine) { return machine.get_role() == Role::candidate; })[0];
  Machine& moved = *add_stable_peers(1).front();
  candidate.peer.reset();
  moved.peer.reset();
  moved.store.records = candidate.store.records;
  moved.start_peer();
  network.run_for(10min);
  const auto history =
      supernode::decode_uptime_history(moved.store.records.at(overlay::StateKey::uptime_history));
  EXPECT_EQ(history.value().reachable_address, moved.host.address);
}

TEST_F(PoolWithoutDirectoryTest, ClientsWithOutdatedHintsBackOffFromTheDirectory) {
  start_pool(20);
  start_outage();
  kill_supernodes();
  network.run_for(20min);
  fetch_count = 0;
  network.run_for(10min);
  EXPECT_LE(fetch_count, 6 * std::ssize(machines));
}

}  // namespace
}  // namespace cedarline::peer
