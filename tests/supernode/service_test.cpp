// A serving supernode and its clients: admission, rebalancing, isolation and handover.
#include <gmock/gmock.h>

#include "protocol/call/datagrams.hpp"
#include "protocol/call/handshake.hpp"
#include "supernode/pool/quota.hpp"
#include "support/attachment_network.hpp"

namespace cedarline::supernode {
namespace {

using test::Machine;
using testing::IsEmpty;

struct ServiceTest : testing::Test, test::AttachmentNetwork {
  static void expect_never_detached(const Machines& clients) {
    for (const Machine* client : clients) {
      EXPECT_TRUE(client->peer->attachments.has_primary());
      EXPECT_EQ(client->peer->detachment_count, 0);
    }
  }
};

TEST_F(ServiceTest, FullSupernodeRefusesNewcomersAndKeepsItsClients) {
  config.supernode.capacity = 5;
  Machine& supernode = *add_supernodes(1).front();
  const Machines clients = add_clients(4);
  network.run_for(5s);
  add_clients(40);
  EXPECT_FALSE(network.run_until([&] { return supernode.get_primary_client_count() != 5; }, 60s));
  expect_never_detached(clients);
  // Clients without any attachment are admitted as standbys up to four times the capacity.
  EXPECT_EQ(get_clients_of(supernode).size(), 4U + 20U);
  EXPECT_EQ(supernode.peer->overload_exit_count, 0);
}

TEST_F(ServiceTest, NaiveSupernodeAdmitsEveryoneAndQuits) {
  config.supernode.capacity = 5;
  config.policy = naive_policy;
  Machine& supernode = *add_supernodes(1).front();
  add_clients(10);
  EXPECT_TRUE(network.run_until([&] { return supernode.get_role() == Role::client; }, 2s));
  EXPECT_EQ(supernode.peer->overload_exit_count, 1);
}

TEST_F(ServiceTest, SlowSupernodeRefusesNewPrimaryClientsAndKeepsItsOwn) {
  Machine& supernode = *add_supernodes(1).front();
  const Machines clients = add_clients(4);
  const auto run_with_queue_delay = [&](Duration duration) {
    for (; duration > 0s; duration -= 100ms) {
      supernode.peer->supernode->set_queue_delay(network.now, 150ms);
      network.run_for(100ms);
    }
  };
  run_with_queue_delay(5s);
  add_clients(3);
  run_with_queue_delay(30s);
  EXPECT_EQ(supernode.get_primary_client_count(), 5U);
  expect_never_detached(clients);
  network.run_for(30s);
  EXPECT_EQ(count_peers_without_primary(), 0U);
}

TEST_F(ServiceTest, CopyOfAKeepaliveThatWaitedBehindItsOriginalIsNotAnswered) {
  config.policy.liveness_pings = false;
  config.policy.forwarding_checks = false;
  Machine& supernode = *add_supernodes(1).front();
  const Machine& client = *add_clients(1).front();
  network.run_for(60s);
  int response_count = 0;
  network.filter = [&](test::Packet& packet) {
    const bool is_response = packet.destination.address == client.host.address;
    response_count += is_response ? 1 : 0;
    return !is_response;
  };
  ASSERT_TRUE(network.run_until([&] { return response_count == 1; }, 10s));
  supernode.peer->supernode->set_queue_delay(network.now, 300ms);
  network.run_for(190ms);
  EXPECT_EQ(response_count, 1);
  network.run_for(300ms);
  EXPECT_GT(response_count, 1);
}

TEST_F(ServiceTest, LongQueueDropsHandshakesButNotPacketsOfOpenLinks) {
  Supernode& supernode = *add_supernodes(1).front()->peer->supernode;
  const auto is_admitted = [&](link::DatagramType type) {
    return supernode.admit_link_datagram(network.now, to_underlying(type));
  };
  supernode.set_queue_delay(network.now, 300ms);
  EXPECT_FALSE(is_admitted(link::DatagramType::hello));
  EXPECT_FALSE(is_admitted(link::DatagramType::open));
  EXPECT_TRUE(is_admitted(link::DatagramType::to_responder));
  network.run_for(1s);
  EXPECT_TRUE(is_admitted(link::DatagramType::hello));
}

struct SignalSheddingTest : ServiceTest {
  /// Delivers 20 signals in 20 ms, each after `other_count` other datagrams, to a queue that has
  /// had `delay` for `queue_age`. Returns how many the call router has answered.
  int count_answered_signals(call::SignalType type, Duration delay, Duration queue_age,
                             int other_count = 0) {
    network.run_for(10s);
    Supernode& supernode = *machine.peer->supernode;
    for (; queue_age > 0s; queue_age -= 10ms) {
      supernode.set_queue_delay(network.now, delay);
      network.run_for(10ms);
    }
    const Endpoint caller{{0x0a630001, 5000}, Protocol::udp};
    int answer_count = 0;
    network.filter = [&](test::Packet& packet) {
      answer_count += packet.destination == caller ? 1 : 0;
      return true;
    };
    const Bytes payload(call::notice_size, to_underlying(type));
    for (int index = 0; index < signal_count; ++index) {
      for (int sample = 0; sample <= other_count; ++sample) {
        supernode.set_queue_delay(network.now, delay);
      }
      const call::RelayDatagram signal{
          .type = call::RelayType::signal, .user = UserId{7}, .payload = payload};
      supernode.handle_datagram(network.now, caller, call::encode_datagram(signal).get_view());
      network.run_for(1ms);
    }
    network.run_for(1s);
    network.filter = {};
    return answer_count;
  }

  static constexpr int signal_count = 20;
  Machine& machine = *add_supernodes(1).front();
};

TEST_F(SignalSheddingTest, StandingQueueOfInvitesDelaysNewCallsOnly) {
  EXPECT_LT(count_answered_signals(call::SignalType::invite, 50ms, 200ms), signal_count / 2);
  EXPECT_EQ(count_answered_signals(call::SignalType::packet, 50ms, 200ms), signal_count);
}

TEST_F(SignalSheddingTest, QueueOfOtherDatagramsOrAStallDropsNoInvite) {
  EXPECT_EQ(count_answered_signals(call::SignalType::invite, 200ms, 1s, 40), signal_count);
  EXPECT_EQ(count_answered_signals(call::SignalType::invite, 2s, 0s), signal_count);
}

TEST_F(SignalSheddingTest, LongStandingQueueDropsEverySignal) {
  EXPECT_EQ(count_answered_signals(call::SignalType::packet, 300ms, 200ms, 40), 0);
}

TEST_F(ServiceTest, ClientsSpreadToNewSupernodes) {
  config.supernode.capacity = 30;
  add_supernodes(3);
  const Machines clients = add_clients(66);
  network.run_for(20s);
  add_supernodes(3);
  network.run_for(2min);
  for (const Machine* supernode : get_supernodes()) {
    EXPECT_THAT(supernode->get_primary_client_count(),
                testing::AllOf(testing::Ge(5U), testing::Le(15U)));
  }
  expect_never_detached(clients);
  EXPECT_EQ(fetch_count, 0);
}

TEST_F(ServiceTest, ClientsLeaveASupernodeThatIsCutOffFromTheOverlay) {
  config.policy.forwarding_checks = false;
  Machine& isolated = *add_supernodes(6).front();
  const Machines clients = add_clients(20);
  network.run_for(20s);
  ASSERT_GT(isolated.get_primary_client_count(), 0U);
  is_cut_off = [&](const Address& address) { return address == isolated.host.address; };
  network.filter = [&](test::Packet& packet) {
    const Address destination = packet.destination.address;
    return !(is_cut_off(packet.source) || is_cut_off(destination)) ||
           !get_machine(packet.source).peer->supernode || !get_machine(destination).peer->supernode;
  };
  network.run_for(40s);
  EXPECT_THAT(get_clients_of(isolated), IsEmpty());
  expect_never_detached(clients);
}

TEST_F(ServiceTest, GracefulShutdownHandsEveryClientOverBeforeTheExit) {
  Machine& leaving = *add_supernodes(5).front();
  const Machines clients = add_clients(30);
  network.run_for(20s);
  leaving.peer->handle_change(network.now, overlay::Change::shutdown_requested);
  EXPECT_FALSE(leaving.peer->supernode->is_ready_to_exit());
  ASSERT_TRUE(network.run_until([&] { return leaving.peer->supernode->is_ready_to_exit(); }, 3s));
  EXPECT_THAT(get_clients_of(leaving), IsEmpty());
  EXPECT_THAT(leaving.peer->roles,
              testing::ElementsAre(Role::supernode, Role::draining, Role::client));
  expect_never_detached(clients);
}

TEST_F(ServiceTest, ShutdownWithoutDrainingExitsAtOnce) {
  config.policy.draining = false;
  Machine& leaving = *add_supernodes(3).front();
  leaving.peer->handle_change(network.now, overlay::Change::shutdown_requested);
  network.run_for(1ms);
  EXPECT_THAT(leaving.peer->roles, testing::ElementsAre(Role::supernode, Role::client));
}

// Members draw the partners of their comparisons at random, so the count of these varies.
bool is_index_request(const test::Packet& packet) {
  wire::Reader reader(packet.datagram);  // The model suite does not encrypt.
  reader.read_bytes(link::prefix_size + sizeof(std::uint64_t));
  return packet.datagram[2] == to_underlying(link::DatagramType::to_responder) &&
         reader.read<link::FrameType>() == link::FrameType::request &&
         reader.read<link::Channel>() == link::Channel::presence_index;
}

TEST_F(ServiceTest, OneClientsFalseSuspicionSendsNoOtherClientToTheSuspect) {
  add_supernodes(3);
  Machine& reporter = *add_clients(30).front();
  network.run_for(3min);
  const Address suspect = reporter.get_attachments()[0];
  int packet_count = 0;
  bool is_path_broken = false;
  network.filter = [&](test::Packet& packet) {
    const bool is_to_suspect = packet.destination.address == suspect;
    packet_count +=
        is_to_suspect && packet.source != reporter.host.address && !is_index_request(packet);
    return !(is_path_broken && is_to_suspect && packet.source == reporter.host.address);
  };
  network.run_for(16s);
  const int baseline_count = std::exchange(packet_count, 0);
  is_path_broken = true;
  network.run_for(16s);
  EXPECT_FALSE(reporter.is_attached_to(get_machine(suspect)));
  EXPECT_LE(packet_count, baseline_count + 8);
}

TEST_F(ServiceTest, AdmissionsArePacedByTheUplink) {
  config.supernode.uplink_kbps = 400;
  Machine& supernode = *add_supernodes(1).front();
  add_clients(60);
  // A burst of 20, and at most 10 more each second.
  network.run_for(test::AttachmentPeer::directory_rtt + 4 * network.one_way_delay);
  EXPECT_EQ(get_clients_of(supernode).size(), 20U);
  for (std::size_t second = 1; second <= 3; ++second) {
    network.run_for(1s);
    EXPECT_LE(get_clients_of(supernode).size(), 20 + 10 * second);
  }
  network.run_for(27s);
  EXPECT_EQ(count_peers_without_primary(), 0U);
}

TEST_F(ServiceTest, AnswersToAFloodOfNewcomersFitTheUplink) {
  config.supernode.uplink_kbps = 160;
  Machine& supernode = *add_supernodes(1).front();
  constexpr std::size_t ip_and_udp_header_size = 28;
  std::size_t byte_count = 0;
  network.filter = [&](test::Packet& packet) {
    if (packet.source == supernode.host.address) {
      byte_count += packet.datagram.size() + ip_and_udp_header_size;
    }
    return true;
  };
  add_clients(400);
  network.run_for(3s);
  EXPECT_LT(byte_count * 8 / 3, 160'000U / 2);
  EXPECT_GT(supernode.get_primary_client_count(), 10U);
}

TEST(QuotaTest, TargetFollowsTheScarcerOfSlotsAndUplink) {
  EXPECT_EQ(compute_target_count({.capacity = 400, .uplink_kbps = 5000}), 200);
  EXPECT_EQ(compute_target_count({.capacity = 100, .uplink_kbps = 5000}), 80);
  EXPECT_EQ(compute_target_count({.capacity = 400, .uplink_kbps = 2500}), 100);
  EXPECT_EQ(compute_target_count({.capacity = 400, .uplink_kbps = 700}), 64);
  EXPECT_EQ(compute_shortage_count({.capacity = 400, .uplink_kbps = 700}), 100);
}

}  // namespace
}  // namespace cedarline::supernode
