// Refusals that precede the link's handshake.
#include <gmock/gmock.h>

#include "support/attachment_network.hpp"

namespace cedarline::supernode {
namespace {

using link::DatagramType;
using test::Machine;

struct EarlyRefusalTest : testing::Test, test::AttachmentNetwork {
  /// Starts a client to which the directory names only `peer`, and records what that answers.
  Machine& start_client_at(const Machine& peer) {
    const auto true_reports =
        std::exchange(reports, {{peer.host.address, {Role::supernode, network.now}}});
    Machine& client = *add_clients(1).front();
    network.filter = [this, &peer, &client](const test::Packet& packet) {
      if (packet.source == peer.host.address && packet.destination.address == client.host.address) {
        answers.push_back(DatagramType{packet.datagram.at(2)});
      }
      return true;
    };
    network.run_for(60ms);
    reports = true_reports;
    return client;
  }

  std::vector<DatagramType> answers;
};

TEST_F(EarlyRefusalTest, CandidateRefersAClientWithoutAHandshake) {
  add_supernodes(4);
  const Machine& candidate = *add_stable_peers(1).front();
  network.run_for(1min);
  const Machine& client = start_client_at(candidate);
  network.run_for(500ms);
  EXPECT_THAT(answers, testing::ElementsAre(DatagramType::early_response));
  EXPECT_EQ(client.get_attachments().size(), attachments_max);
}

TEST_F(EarlyRefusalTest, FullSupernodeRefusesWithoutAHandshake) {
  config.supernode.capacity = 2;
  const Machine& supernode = *add_supernodes(1).front();
  add_clients(20);
  network.run_for(1min);
  start_client_at(supernode);
  network.run_for(500ms);
  EXPECT_THAT(answers, testing::ElementsAre(DatagramType::early_response));
}

// A peer that does not serve counts only authenticated requests as a sign of starvation.
TEST_F(EarlyRefusalTest, ClientThatStaysDetachedCompletesTheHandshake) {
  config.supernode.capacity = 2;
  const Machine& supernode = *add_supernodes(1).front();
  add_clients(20);
  network.run_for(1min);
  start_client_at(supernode);
  network.run_for(30s);
  EXPECT_THAT(answers, testing::Contains(DatagramType::cookie));
}

}  // namespace
}  // namespace cedarline::supernode
