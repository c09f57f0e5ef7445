// Idle clients whose UDP becomes blocked during their session.
#include <gtest/gtest.h>

#include "support/attachment_network.hpp"

namespace cedarline::peer {
namespace {

using test::Machine;
using test::Packet;

/// The parameter is the pool's size. With 3, each client has a UDP link to every supernode.
struct UdpBlockTest : testing::TestWithParam<int>, test::AttachmentNetwork {
  UdpBlockTest() {
    add_supernodes(GetParam());
    clients = add_clients(20);
    network.run_for(20s);
  }

  bool is_client(const Address& address) {
    return get_machine(address).config.supernode.mode == overlay::SupernodeMode::never;
  }

  bool are_all_clients_callable() const {
    return std::ranges::all_of(clients, [](const Machine* client) {
      return client->peer->attachments.has_responsive_attachment();
    });
  }

  Machines clients;
};

TEST_P(UdpBlockTest, ClientsAttachOverTcpWithin15Seconds) {
  network.filter = [this](const Packet& packet) {
    return packet.destination.protocol != Protocol::udp ||
           !(is_client(packet.source) || is_client(packet.destination.address));
  };
  network.run_for(3s);
  ASSERT_FALSE(are_all_clients_callable());
  EXPECT_TRUE(network.run_until([this] { return are_all_clients_callable(); }, 12s));
}

TEST_P(UdpBlockTest, ExpectedFailureSupernodeAttachesToAnotherOverTcpWithin15Seconds) {
  const Address blocked_address = clients.front()->get_attachments().front();
  bool has_tcp_answer = false;
  network.filter = [&](const Packet& packet) {
    const bool is_inbound = packet.destination.address == blocked_address;
    if (packet.destination.protocol == Protocol::udp) {
      return is_inbound == (packet.source == blocked_address);
    }
    has_tcp_answer |= is_inbound && packet.source != blocked_address &&
                      packet.destination.protocol == Protocol::tcp_accepted;
    return true;
  };
  const auto is_attached_to_another = [&] {
    return std::ranges::any_of(get_machine(blocked_address).get_attachments(),
                               [&](const Address& address) { return address != blocked_address; });
  };
  EXPECT_TRUE(network.run_until([&] { return has_tcp_answer && is_attached_to_another(); }, 15s));
}

TEST_P(UdpBlockTest, SilentSupernodeDrawsNoTcpConnectionWhileAnotherAnswersOverUdp) {
  get_machine(clients.front()->get_attachments().front()).peer.reset();
  int tcp_packet_count = 0;
  network.filter = [&](const Packet& packet) {
    tcp_packet_count += is_client(packet.source) && packet.destination.protocol == Protocol::tcp;
    return true;
  };
  network.run_for(25s);
  EXPECT_EQ(tcp_packet_count, 0);
}

INSTANTIATE_TEST_SUITE_P(SupernodeCount, UdpBlockTest, testing::Values(3, 4, 12));

}  // namespace
}  // namespace cedarline::peer
