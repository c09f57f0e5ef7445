// What a client has seen of a supernode must not keep it from the only one that serves.
#include <gmock/gmock.h>

#include "protocol/attachment/protocol.hpp"
#include "support/attachment_network.hpp"

namespace cedarline::peer {
namespace {

using test::Machine;
using test::Packet;

struct DeferralTest : testing::Test, test::AttachmentNetwork {
  void start_pool(int supernode_count) {
    supernodes = add_supernodes(supernode_count);
    clients = add_clients(12);
    network.run_for(20s);
  }

  void drain_and_stop(Machine& supernode) {
    supernode.peer->handle_change(network.now, overlay::Change::shutdown_requested);
    network.run_for(2500ms);
    supernode.peer.reset();
  }

  std::size_t count_clients_of(const Machine& supernode) const {
    return std::ranges::count_if(
        clients, [&](const Machine* client) { return client->is_attached_to(supernode); });
  }

  Machines supernodes;
  Machines clients;
};

TEST_F(DeferralTest, ClientsMoveToARestartedSupernodeWhileTheOtherDrains) {
  start_pool(2);
  drain_and_stop(*supernodes[0]);
  supernodes[0]->start_peer();
  network.run_for(3s);
  drain_and_stop(*supernodes[1]);
  EXPECT_EQ(count_clients_of(*supernodes[0]), clients.size());
}

TEST_F(DeferralTest, ClientsMoveToARestartedSupernodeWhenTheOtherCrashes) {
  start_pool(2);
  drain_and_stop(*supernodes[0]);
  supernodes[0]->start_peer();
  network.run_for(3s);
  supernodes[1]->peer.reset();
  network.run_for(3s);
  EXPECT_EQ(count_clients_of(*supernodes[0]), clients.size());
}

TEST_F(DeferralTest, RollingRestartLeavesEveryClientCallable) {
  start_pool(4);
  const auto is_any_uncallable = [&] {
    return std::ranges::any_of(clients, [](const Machine* client) {
      return !client->peer->attachments.has_responsive_attachment();
    });
  };
  for (int index = 0; index < 8; ++index) {
    Machine& supernode = *supernodes[index % supernodes.size()];
    drain_and_stop(supernode);
    EXPECT_FALSE(network.run_until(is_any_uncallable, 1s)) << index;
    supernode.start_peer();
    EXPECT_FALSE(network.run_until(is_any_uncallable, 2s)) << index;
  }
}

TEST_F(DeferralTest, ClientsReturnToTheOnlySupernodeSoonAfterAnOutageOfAnyLength) {
  start_pool(1);
  for (Duration outage = 5s; outage <= 12s; outage += 1s) {
    supernodes[0]->peer.reset();
    network.run_for(outage);
    supernodes[0]->start_peer();
    network.run_for(attachment::request_timeout);
    EXPECT_EQ(supernodes[0]->get_primary_client_count(), clients.size() + 1) << outage / 1s;
    network.run_for(20s);
  }
}

TEST_F(DeferralTest, ClientsReturnToABlamedSupernodeWhenNoOtherIsLeft) {
  start_pool(2);
  supernodes[0]->peer->context.drops_forwarded_traffic = true;
  network.run_for(16min);
  ASSERT_EQ(count_clients_of(*supernodes[0]), 0U);
  supernodes[0]->peer->context.drops_forwarded_traffic = false;
  supernodes[1]->peer.reset();
  network.run_for(3s);
  EXPECT_EQ(count_clients_of(*supernodes[0]), clients.size());
}

TEST_F(DeferralTest, CutBetweenTheOnlyTwoSupernodesIsBlamedOnNeither) {
  start_pool(2);
  const Address last_supernode = supernodes.back()->host.address;
  for (int cut_count = 0; cut_count < 40; ++cut_count) {
    network.filter = [&](const Packet& packet) {
      return packet.source > last_supernode || packet.destination.address > last_supernode;
    };
    network.run_for(12s);
    network.filter = nullptr;
    network.run_for(12s);
  }
  EXPECT_EQ(count_clients_of(*supernodes[0]), clients.size());
  EXPECT_EQ(count_clients_of(*supernodes[1]), clients.size());
}

TEST_F(DeferralTest, RefusalsOfAReplacedSessionDoNotDelayTheNextSession) {
  start_pool(3);
  Machine& old_device = *clients[0];
  Machine& new_device = *clients[1];
  new_device.user = old_device.user;
  new_device.start_peer();
  ASSERT_TRUE(network.run_until([&] { return old_device.get_attachments().empty(); }, 20s));
  old_device.peer->handle_change(network.now, overlay::Change::superseded);
  old_device.peer->restart_session(network.now);
  network.run_for(test::AttachmentPeer::directory_rtt + 5 * network.one_way_delay);
  EXPECT_THAT(old_device.get_attachments(), testing::SizeIs(3));
}

}  // namespace
}  // namespace cedarline::peer
