#include <gmock/gmock.h>

#include "protocol/attachment/protocol.hpp"
#include "support/attachment_network.hpp"

namespace cedarline::peer {
namespace {

using test::Machine;
using test::Packet;
using testing::IsEmpty;
using testing::SizeIs;

struct AttachmentsTest : testing::Test, test::AttachmentNetwork {
  Machine& add_attached_client() {
    Machine& client = *add_clients(1).front();
    network.run_for(20s);
    EXPECT_TRUE(client.peer->attachments.has_primary());
    fetch_count = sign_in_count = client.peer->attachment_change_count = 0;
    return client;
  }

  Machine& add_signed_in_client() {
    Machine& client = *add_clients(1).front();
    network.run_until([&] { return client.peer->session.has_value(); }, 1s);
    return client;
  }

  Machine& get_primary(const Machine& client) { return get_machine(client.get_attachments()[0]); }

  std::uint32_t count_primary_clients() {
    std::uint32_t count = 0;
    for (const Machine* supernode : get_supernodes()) {
      count += supernode->get_primary_client_count();
    }
    return count;
  }
};

TEST_F(AttachmentsTest, AttachesWithinTwoRoundTripsWhenTwoHintedSupernodesAreDead) {
  add_supernodes(6);
  Machine& client = add_signed_in_client();
  const std::vector<Address> handed_out = client.peer->session->supernodes;
  get_machine(handed_out[0]).peer.reset();
  get_machine(handed_out[1]).peer.reset();

  network.run_for(4 * network.one_way_delay);
  EXPECT_THAT(client.get_attachments(), testing::ElementsAre(handed_out[2]));
  network.run_for(3s);
  EXPECT_THAT(client.get_attachments(), SizeIs(3));
  EXPECT_THAT(client.get_attachments(), testing::Contains(handed_out[2]));
  EXPECT_TRUE(client.peer->attachments.has_primary());
  EXPECT_EQ(fetch_count, 0);
}

TEST_F(AttachmentsTest, UpdatesTheLocationHintOnceWhenAllOfItIsDead) {
  add_supernodes(8);
  Machine& client = add_signed_in_client();
  std::vector<Address> hint = client.peer->session->supernodes;
  hint.resize(attachments_max);
  network.filter = [&](Packet& packet) {
    return packet.destination.address != client.host.address ||
           std::ranges::count(hint, packet.source) == 0;
  };
  network.run_for(2s);
  EXPECT_THAT(last_fetch_attachments, testing::Contains(client.get_attachments().at(0)));
  network.run_for(60s);
  EXPECT_EQ(fetch_count, 1);
}

// A takeover's notice goes to the hint, and the index may not answer in time.
TEST_F(AttachmentsTest, UpdatesAHintWhoseSupernodesItHasLostOneByOne) {
  add_supernodes(8);
  Machine& client = add_attached_client();
  for (const Address& address : overlay::AddressList(client.get_attachments())) {
    EXPECT_EQ(fetch_count, 0);
    get_machine(address).peer.reset();
    network.run_for(3min);
  }
  EXPECT_EQ(fetch_count, 1);
  EXPECT_THAT(last_fetch_attachments,
              testing::Contains(testing::AnyOfArray(client.get_attachments())));
}

// A caller that finds it only in the index would ring late.
TEST_F(AttachmentsTest, DistantClientUpdatesAHintThatOnlyTheIndexWouldReplace) {
  add_supernodes(8);
  network.one_way_delay = 400ms;
  Machine& client = add_attached_client();
  // A drain is no failure, so a near client would rely on the index.
  for (const Address& address : overlay::AddressList(client.get_attachments())) {
    get_machine(address).peer->handle_change(network.now, overlay::Change::shutdown_requested);
    network.run_for(1min);
  }
  EXPECT_GE(fetch_count, 1);
  EXPECT_THAT(last_fetch_attachments,
              testing::Contains(testing::AnyOfArray(client.get_attachments())));
}

TEST_F(AttachmentsTest, WorksWithASingleSupernode) {
  add_supernodes(1);
  Machine& client = add_attached_client();
  network.run_for(30min);
  EXPECT_THAT(client.get_attachments(), SizeIs(1));
  EXPECT_EQ(client.peer->attachment_change_count, 0);
  EXPECT_EQ(fetch_count, 0);

  add_supernodes(2);
  EXPECT_THAT(client.get_attachments(), SizeIs(3));
}

TEST_F(AttachmentsTest, ReplacesADeadPrimaryWithoutTheDirectoryAndStaysAttached) {
  add_supernodes(6);
  Machine& client = add_attached_client();
  Machine& primary = get_primary(client);
  primary.peer.reset();
  network.run_for(13s);
  EXPECT_FALSE(client.is_attached_to(primary));
  EXPECT_THAT(client.get_attachments(), SizeIs(3));
  EXPECT_TRUE(client.peer->attachments.has_primary());
  EXPECT_EQ(client.peer->detachment_count, 0);
  EXPECT_EQ(fetch_count + sign_in_count, 0);
}

TEST_F(AttachmentsTest, StandbysReportADeadSupernodeAheadOfTheKeepalive) {
  Machine& victim = *add_supernodes(5).front();
  add_clients(60);
  network.run_for(30s);
  ASSERT_GT(get_clients_of(victim).size(), 20U);
  victim.peer.reset();
  network.run_for(6s);
  EXPECT_THAT(get_clients_of(victim), IsEmpty());
}

TEST_F(AttachmentsTest, UsesThePersistedCacheWhenTheDirectoryListsNoSupernode) {
  add_supernodes(4);
  Machine& client = add_attached_client();
  is_cut_off = [](const Address&) { return true; };
  reports.clear();
  client.start_peer();
  network.run_for(500ms);
  EXPECT_THAT(client.peer->session->supernodes, IsEmpty());
  EXPECT_THAT(client.get_attachments(), SizeIs(3));
}

TEST_F(AttachmentsTest, BacksOffFromTheDirectoryWhileThereIsNoSupernode) {
  Machine& client = *add_clients(1).front();
  network.run_for(2min);
  EXPECT_THAT(fetch_count, testing::AllOf(testing::Ge(4), testing::Le(7)));
  add_supernodes(1);
  network.run_for(30s);
  EXPECT_TRUE(client.peer->attachments.has_primary());
}

TEST_F(AttachmentsTest, OneLostOrLateKeepaliveChangesNothing) {
  add_supernodes(6);
  Machine& client = add_attached_client();
  const std::uint32_t expected_count = count_primary_clients();
  // Every datagram of the client is held for 3 s from its next keepalive, then delivered.
  std::vector<Packet> held;
  network.filter = [&](Packet& packet) {
    const bool is_ping = packet.datagram.size() == link::prefix_size;
    // A keepalive names two other attachments, and a forwarding probe is shorter.
    const bool is_holding = !held.empty() || packet.datagram.size() > 50;
    if (packet.source == client.host.address && !is_ping && is_holding &&
        packet.destination.address == client.get_attachments()[0]) {
      held.push_back(packet);
      return false;
    }
    return true;
  };
  ASSERT_TRUE(network.run_until([&] { return !held.empty(); }, 10s));
  network.run_for(3s);
  network.filter = nullptr;
  network.send_packet(held.front());

  EXPECT_FALSE(network.run_until([&] { return count_primary_clients() != expected_count; }, 30s));
  EXPECT_EQ(client.peer->attachment_change_count, 0);
  EXPECT_EQ(fetch_count, 0);
  EXPECT_THAT(get_supernodes(), SizeIs(6));
}

TEST_F(AttachmentsTest, ClientsAttachToARestartedPrimaryOnceOtherTrafficShowsTheRestart) {
  Machine& supernode = *add_supernodes(1).front();
  const Machines clients = add_clients(20);
  network.run_for(20s);
  supernode.start_peer();
  network.run_for(200ms);
  struct : link::Handler {
    void handle_message(TimePoint /*now*/, const link::Message& /*message*/) override {}
  } handler;
  std::list<link::Port> ports;
  for (Machine* client : clients) {
    link::Port& port =
        ports.emplace_back(client->peer->links, link::Channel::tunnel_client, handler);
    port.send_request(network.now, port.connect(network.now, supernode.host.address),
                      link::Channel::tunnel_server, {}, 1s, {});
  }
  network.run_for(2500ms);
  EXPECT_EQ(count_primary_clients(), machines.size());
}

TEST_F(AttachmentsTest, SupernodeDetectsADeadClientWithin15Seconds) {
  add_supernodes(3);
  Machine& client = add_attached_client();
  ASSERT_EQ(count_primary_clients(), 4U);
  client.peer.reset();
  network.run_for(15s);
  EXPECT_EQ(count_primary_clients(), 3U);
}

TEST_F(AttachmentsTest, DetachFreesTheSlotAtOnce) {
  add_supernodes(3);
  Machine& client = add_attached_client();
  client.peer->handle_change(network.now, overlay::Change::session_ending);
  network.run_for(100ms);
  EXPECT_EQ(count_primary_clients(), 3U);
  EXPECT_THAT(client.get_attachments(), IsEmpty());
}

TEST_F(AttachmentsTest, ReplacedSessionIsRefusedAndItsLateDetachChangesNothing) {
  add_supernodes(1);
  Machine& old_device = add_attached_client();
  Machine& new_device = *add_clients(1).front();
  new_device.user = old_device.user;
  new_device.start_peer();
  network.run_for(300ms);
  old_device.peer->handle_change(network.now, overlay::Change::session_ending);
  network.run_for(100ms);
  EXPECT_EQ(count_primary_clients(), 2U);

  old_device.peer->handle_change(network.now, overlay::Change::signed_in);
  network.run_for(30s);
  EXPECT_THAT(old_device.get_attachments(), IsEmpty());
  EXPECT_TRUE(new_device.peer->attachments.has_primary());
  EXPECT_EQ(new_device.peer->detachment_count, 0);
}

TEST_F(AttachmentsTest, PrimaryFollowsANatPortChangeWithinOneKeepalive) {
  add_supernodes(4);
  Machine& client = add_attached_client();
  const Address old_address = client.host.address;
  ++client.host.address.port;
  network.run_for(attachment::primary_keepalive_interval + 500ms);
  std::map<Address, int> packet_counts;
  network.filter = [&](Packet& packet) {
    packet_counts[packet.destination.address] += packet.source == client.get_attachments()[0];
    return true;
  };
  network.run_for(30s);
  EXPECT_EQ(packet_counts[old_address], 0);
  EXPECT_GT(packet_counts[client.host.address], 0);
  EXPECT_EQ(client.peer->attachment_change_count, 0);
}

TEST_F(AttachmentsTest, EveryAttachmentFollowsANatPortChangeWithinOneKeepalive) {
  add_supernodes(4);
  Machine& client = add_attached_client();
  ++client.host.address.port;
  std::set<Address> senders;
  network.filter = [&](Packet& packet) {
    if (packet.destination.address == client.host.address) {
      senders.insert(packet.source);
    }
    return true;
  };
  network.run_for(attachment::primary_keepalive_interval / 2 + 500ms);
  EXPECT_THAT(senders, testing::UnorderedElementsAreArray(client.get_attachments()));
}

TEST_F(AttachmentsTest, ReplacesAllThreeSupernodesAndUpdatesTheHintWithin2500Milliseconds) {
  add_supernodes(9);
  Machine& client = add_attached_client();
  const overlay::AddressList dead = client.get_attachments();
  // The supernodes die just after an answer, when the next request is furthest away.
  bool has_answer = false;
  network.filter = [&](Packet& packet) {
    has_answer |= packet.destination.address == client.host.address;
    return true;
  };
  ASSERT_TRUE(network.run_until([&] { return has_answer; }, 5s));
  for (const Address& address : dead) {
    get_machine(address).peer.reset();
  }
  network.run_for(2500ms);
  EXPECT_THAT(client.get_attachments(), SizeIs(3));
  EXPECT_THAT(client.get_attachments(), testing::Each(testing::Not(testing::AnyOfArray(dead))));
  EXPECT_GE(fetch_count, 1);
}

TEST_F(AttachmentsTest, DistantClientsLeaveADeadSupernodeThatOthersHaveReported) {
  Machine& victim = *add_supernodes(4).front();
  add_clients(10);
  const Machines distant_clients = add_clients(20);
  network.filter = [&](Packet& packet) {
    if (packet.source >= distant_clients.front()->host.address) {
      packet.extra_delay = 800ms;
    }
    return true;
  };
  network.run_for(1min);
  const auto is_attached = [&](const Machine* client) { return client->is_attached_to(victim); };
  ASSERT_GT(std::ranges::count_if(distant_clients, is_attached), 0);
  victim.peer.reset();
  network.run_for(20s);
  EXPECT_EQ(std::ranges::count_if(distant_clients, is_attached), 0);
}

TEST_F(AttachmentsTest, DistantClientKeepsItsAttachmentsAndRepeatsNothing) {
  add_supernodes(6);
  Machine& client = *add_clients(1).front();
  int datagram_count = 0;
  network.filter = [&](Packet& packet) {
    if (packet.source == client.host.address) {
      packet.extra_delay = 1200ms;
      ++datagram_count;
    }
    return true;
  };
  network.run_for(2min);
  fetch_count = client.peer->attachment_change_count = datagram_count = 0;
  network.run_for(10min);
  EXPECT_THAT(client.get_attachments(), SizeIs(3));
  EXPECT_EQ(client.peer->attachment_change_count + fetch_count, 0);
  EXPECT_LT(datagram_count, 400);
}

TEST_F(AttachmentsTest, StandbysLeaveTheFirstSupernodesOfAGrowingPool) {
  config.supernode.capacity = 20;
  const Machines first = add_supernodes(3);
  add_clients(57);
  network.run_for(30s);
  ASSERT_GT(get_clients_of(*first[0]).size(), 55U);
  add_supernodes(6);
  network.run_for(3min);
  // Its share of the primaries, and 1.2 times the standbys of a target of 16.
  EXPECT_LE(get_clients_of(*first[0]).size(), 11U + 39U);
}

TEST_F(AttachmentsTest, KeepalivesAdaptToAShortNatTimeout) {
  add_supernodes(4);
  for (const Duration mapping_timeout : {5s, 10s}) {
    Machine& client = *add_clients(1).front();
    std::map<Address, TimePoint> expiries;
    network.filter = [&](Packet& packet) {
      if (packet.source == client.host.address) {
        expiries[packet.destination.address] = network.now + mapping_timeout;
      }
      return packet.destination.address != client.host.address ||
             network.now < expiries[packet.source];
    };
    network.run_for(2min);
    ASSERT_THAT(client.get_attachments(), SizeIs(3));
    const auto is_expired = [&](const Address& address) {
      return expiries[address] <= network.now;
    };
    EXPECT_FALSE(network.run_until(
        [&] { return std::ranges::any_of(client.get_attachments(), is_expired); }, 1min));
    network.filter = nullptr;
  }
}

TEST_F(AttachmentsTest, PingsKeepOneMappingOpenBehindANatWithATimeoutOf3Seconds) {
  add_supernodes(4);
  Machine& client = *add_clients(1).front();
  std::map<Address, TimePoint> expiries;
  network.filter = [&](Packet& packet) {
    if (packet.source == client.host.address) {
      expiries[packet.destination.address] = network.now + 3s;
    }
    return packet.destination.address != client.host.address ||
           network.now < expiries[packet.source];
  };
  network.run_for(2min);
  const auto is_expired = [&](const Address& address) { return expiries[address] <= network.now; };
  EXPECT_FALSE(network.run_until(
      [&] { return std::ranges::all_of(client.get_attachments(), is_expired); }, 10min));
}

TEST_F(AttachmentsTest, ReattachesWithinASecondOfResumingFromSuspend) {
  add_supernodes(4);
  Machine& client = add_attached_client();
  client.host.node = nullptr;
  network.run_for(10min);
  ASSERT_EQ(count_primary_clients(), 4U);
  client.host.node = client.peer.get();
  network.run_for(1s);
  EXPECT_EQ(count_primary_clients(), 5U);
  EXPECT_THAT(client.get_attachments(), SizeIs(3));
  EXPECT_GT(client.peer->attachment_change_count, 0);
  EXPECT_EQ(sign_in_count, 0);
}

TEST_F(AttachmentsTest, RecoversSoonAfterALongOutageOfItsOwnNetwork) {
  add_supernodes(6);
  Machine& client = add_attached_client();
  is_cut_off = [&](const Address& address) { return address == client.host.address; };
  network.filter = [&](Packet& packet) { return !is_cut_off(packet.source); };
  network.run_for(5min);
  ASSERT_THAT(client.get_attachments(), IsEmpty());
  network.filter = nullptr;
  network.run_for(5s);
  EXPECT_TRUE(client.peer->attachments.has_primary());
}

TEST_F(AttachmentsTest, ReturnsToItsLocationHintAfterAPartitionWithoutTheDirectory) {
  const Address last_supernode = add_supernodes(14).back()->host.address;
  const Machines clients = add_clients(20);
  network.run_for(20s);
  is_cut_off = [&](const Address& address) { return address > last_supernode; };
  network.filter = [&](Packet& packet) { return !is_cut_off(packet.source); };
  network.run_for(60s);
  is_cut_off = [](const Address&) { return false; };
  fetch_count = 0;
  network.run_for(2s);
  for (const Machine* client : clients) {
    const auto hint = std::span(client->peer->session->supernodes).first(attachments_max);
    EXPECT_THAT(client->get_attachments(),
                testing::Contains(testing::AnyOfArray(hint.begin(), hint.end())));
  }
  network.run_for(10s);
  EXPECT_LE(fetch_count, 1);
}

TEST_F(AttachmentsTest, LeavesASupernodeThatForwardsNothing) {
  Machine& dropper = *add_supernodes(6).front();
  dropper.peer->context.drops_forwarded_traffic = true;
  const Machines clients = add_clients(20);
  network.run_for(8s);
  for (const Machine* client : clients) {
    EXPECT_NE(client->get_attachments().at(0), dropper.host.address);
  }
  network.run_for(3min);
  for (const Machine* client : clients) {
    EXPECT_FALSE(client->is_attached_to(dropper));
    EXPECT_THAT(client->get_attachments(), SizeIs(3));
    EXPECT_EQ(client->peer->detachment_count, 0);
  }
}

TEST_F(AttachmentsTest, OrphanWhoseLastAttachmentForwardsNothingLeavesItAtOnce) {
  add_supernodes(8);
  Machine& client = *add_clients(1).front();
  network.run_for(2s);
  const overlay::AddressList held = client.get_attachments();
  Machine& dropper = get_machine(held.at(2));
  dropper.peer->context.drops_forwarded_traffic = true;
  get_machine(held[0]).peer.reset();
  get_machine(held[1]).peer.reset();
  ASSERT_TRUE(network.run_until([&] { return client.get_attachments() != held; }, 20s));
  EXPECT_TRUE(network.run_until([&] { return !client.is_attached_to(dropper); }, 1500ms));
}

TEST_F(AttachmentsTest, ChecksAllAttachmentsInParallelAfterAFailedCheck) {
  add_supernodes(8);
  Machine& client = *add_clients(1).front();
  ASSERT_TRUE(network.run_until([&] { return client.peer->session.has_value(); }, 1s));
  const auto hint = std::span(client.peer->session->supernodes).first(attachments_max);
  for (const Address& address : hint) {
    get_machine(address).peer->context.drops_forwarded_traffic = true;
  }
  network.run_for(500ms);
  ASSERT_THAT(client.get_attachments(),
              testing::UnorderedElementsAreArray(hint.begin(), hint.end()));
  // Four probe timeouts of 300 ms. Checks in series would take nine.
  network.run_for(1300ms);
  EXPECT_THAT(client.get_attachments(), SizeIs(3));
  for (const Address& address : hint) {
    EXPECT_FALSE(client.is_attached_to(get_machine(address)));
  }
}

TEST_F(AttachmentsTest, StaysWithADropperWithoutForwardingChecks) {
  config.policy.forwarding_checks = false;
  add_supernodes(6);
  Machine& client = add_attached_client();
  get_primary(client).peer->context.drops_forwarded_traffic = true;
  network.run_for(20min);
  EXPECT_EQ(client.peer->attachment_change_count, 0);
}

TEST_F(AttachmentsTest, NaiveClientHasOneAttachmentAndSignsInAfterLosingIt) {
  add_supernodes(4);
  config.policy = naive_policy;
  Machine& client = add_attached_client();
  ASSERT_THAT(client.get_attachments(), SizeIs(1));
  get_primary(client).peer.reset();
  network.run_for(15s);
  EXPECT_EQ(sign_in_count, 1);
  EXPECT_EQ(client.peer->detachment_count, 1);
  EXPECT_THAT(client.get_attachments(), SizeIs(1));
}

TEST_F(AttachmentsTest, IdleClientSendsUnder450BitsPerSecond) {
  add_supernodes(4);
  Machine& client = add_attached_client();
  constexpr std::size_t ip_and_udp_header_size = 28;
  std::size_t byte_count = 0;
  network.filter = [&](Packet& packet) {
    if (packet.source == client.host.address) {
      byte_count += packet.datagram.size() + ip_and_udp_header_size;
    }
    return true;
  };
  network.run_for(600s);
  EXPECT_LT(byte_count * 8 / 600, 450U);
}

}  // namespace
}  // namespace cedarline::peer
