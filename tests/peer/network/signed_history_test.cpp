// A directory whose log lacks a client's signed history acknowledges nothing to it.
#include "protocol/network/signed_history.hpp"

#include <gtest/gtest.h>

#include "protocol/directory/history_request.hpp"
#include "protocol/directory/tunnel.hpp"
#include "protocol/network/signed_network.hpp"
#include "support/whole_peer.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;

constexpr const char* password = "correct password";
constexpr std::uint32_t log_history_number = 1000;

class SignedHistoryTest : public testing::Test {
 protected:
  SignedHistoryTest() {
    cluster_.keys.signing_key = cluster_.config.network.signing_key = signing_keys_.public_key;
    for (DirectoryCluster::Replica& replica : cluster_.replicas) {
      replica.history_fence->set_signing_key(signing_keys_.public_key);
      replica.history_fence->set_log_history({.number = log_history_number}, false);
    }
    cluster_.restart_replicas();
    network_.run_for(permit_wait);
    add_user("supernode", SupernodeMode::always);
    network_.run_for(30s);
    ann_ = &add_user("ann");
    network_.run_for(10s);
  }

  WholePeer& add_user(const std::string& user, SupernodeMode mode = SupernodeMode::never) {
    overlay::PeerConfig config = cluster_.config;
    config.supernode.mode = mode;
    const auto index = static_cast<std::uint32_t>(peers_.size());
    WholePeer& peer =
        peers_.emplace_back(cluster_, Address{0x0b000001 + (index << 16), 5000}, config);
    EXPECT_FALSE(peer.run_command({create_account, user, password}).error);
    EXPECT_FALSE(peer.run_command({sign_in, user, password}).error);
    return peer;
  }

  overlay::History sign_history(std::uint32_t number, std::uint32_t resize_count = 0) const {
    overlay::History history{number, resize_count, 3};
    network::sign_history(cluster_.suite, signing_keys_, cluster_.config.network, history);
    return history;
  }

  /// As a new network.toml does.
  void restart_ann_with(const overlay::History& history) {
    ann_->kill_process();
    ann_->config.network.history = history;
    ann_->start_process();
  }

  bool try_write() { return !ann_->run_command({add_contact, "supernode"}).error; }

  std::ptrdiff_t count_fenced_replicas() const {
    return std::ranges::count_if(cluster_.replicas, [](const DirectoryCluster::Replica& replica) {
      return replica.history_fence->is_log_outdated();
    });
  }

  TestNetwork network_;
  DirectoryCluster cluster_{network_};
  const crypto::SigningKeyPair signing_keys_ = cluster_.suite.derive_signing_keys(crypto::Key{7});
  std::deque<WholePeer> peers_;
  WholePeer* ann_ = nullptr;
};

TEST_F(SignedHistoryTest, ReplicaThatHasTheHistoryInItsLogServesAfterTheOffer) {
  restart_ann_with(sign_history(log_history_number));
  EXPECT_TRUE(try_write());
  EXPECT_EQ(count_fenced_replicas(), 0);
}

TEST_F(SignedHistoryTest, LogOfAnEarlierCountIsFenced) {
  restart_ann_with(sign_history(log_history_number, 1));
  EXPECT_FALSE(try_write());
  EXPECT_EQ(count_fenced_replicas(), 3);
}

TEST_F(SignedHistoryTest, HigherUnsignedNumberIsFenced) {
  restart_ann_with(sign_history(log_history_number - 1));
  EXPECT_FALSE(try_write());
  EXPECT_EQ(count_fenced_replicas(), 3);
}

TEST_F(SignedHistoryTest, ClientThatReachesOnlyASupernodeFencesThroughItsTunnel) {
  network_.filter = [&](const Packet& packet) {
    return packet.source.ip != 0x0b010001 || !cluster_.is_replica(packet.destination.address);
  };
  restart_ann_with(sign_history(2 * log_history_number));
  network_.run_for(30s);
  EXPECT_FALSE(try_write());
  EXPECT_GT(count_fenced_replicas(), 0);
}

TEST_F(SignedHistoryTest, ReplicaWithTheKeysBeforeAnyRotationIsFenced) {
  cluster_.keys.generations = {directory::derive_key_generation(cluster_.suite, crypto::Key{9})};
  cluster_.restart_replicas();
  restart_ann_with(sign_history(2 * log_history_number));
  EXPECT_FALSE(try_write());
  EXPECT_GT(count_fenced_replicas(), 0);
}

TEST_F(SignedHistoryTest, ReplyToARequestThatLeftBeforeTheHistoryArrivedIsDropped) {
  std::vector<Packet> held_replies;
  network_.filter = [&](const Packet& packet) {
    const bool is_held = packet.destination.address.ip == 0x0b010001 &&
                         directory::has_type(packet.datagram, directory::DatagramType::reply);
    if (is_held) {
      held_replies.push_back(packet);
    }
    return !is_held;
  };
  const CommandId id = ann_->submit_command({add_contact, "supernode"});
  network_.run_for(50ms);
  ASSERT_FALSE(held_replies.empty());
  // The directory of a later history gets only a request of another kind.
  network_.filter = [](const Packet& packet) {
    return !directory::has_type(packet.datagram, directory::DatagramType::session_request) &&
           !directory::parse_tunnelled_datagram(packet.datagram,
                                                directory::TunnelDirection::to_replica);
  };
  const overlay::History history = sign_history(2 * log_history_number);
  for (DirectoryCluster::Replica& replica : cluster_.replicas) {
    replica.history_fence->set_log_history(history, false);
    replica.history_fence->add_history(history.signed_form);
  }
  ann_->submit_command({create_account, "bob", password});
  ASSERT_TRUE(
      network_.run_until([&] { return ann_->records.contains(overlay::StateKey::network); }, 3s));
  for (const Packet& packet : std::vector(held_replies)) {
    ann_->handle_datagram(network_.now, {packet.source}, packet.datagram);
  }
  network_.run_for(reply_deadline);
  EXPECT_TRUE(ann_->replies.at(id).error);
}

TEST_F(SignedHistoryTest, NoAlteredHistoryAndNoSignedConfigurationFences) {
  const Bytes form = sign_history(2 * log_history_number).signed_form;
  overlay::NetworkConfig config = cluster_.config.network;
  config.serial = 2 * log_history_number;
  network::sign_config(cluster_.suite, signing_keys_, signing_keys_, config);
  const auto offer_history = [&](ByteView signed_form) {
    network_.run_for(20ms);
    cluster_.replicas[0].directory->handle_datagram(
        network_.now, {{0x0c000001, 1}},
        directory::encode_history_request(0, signed_form, 0).get_view());
  };
  offer_history(config.signed_form);
  for (std::size_t index = 0; index < form.size(); ++index) {
    Bytes altered = form;
    altered[index] ^= 1;
    offer_history(altered);
    offer_history(ByteView(form).first(index));
  }
  EXPECT_EQ(count_fenced_replicas(), 0);
  offer_history(form);
  EXPECT_EQ(count_fenced_replicas(), 1);
}

TEST_F(SignedHistoryTest, OldestRememberedKeyVerifiesTheLargestHistory) {
  overlay::NetworkConfig config = cluster_.config.network;
  crypto::SigningKeyPair keys = signing_keys_;
  for (std::uint8_t index = 1; index < network::signers_max; ++index) {
    const auto previous_keys = std::exchange(keys, cluster_.suite.derive_signing_keys({index}));
    network::sign_config(cluster_.suite, previous_keys, keys, config);
  }
  overlay::History history{UINT32_MAX / 2, UINT32_MAX / 2, 5};
  network::sign_history(cluster_.suite, keys, config, history);
  EXPECT_TRUE(
      network::verify_history(cluster_.suite, signing_keys_.public_key, history.signed_form));
  EXPECT_FALSE(
      network::verify_history(cluster_.suite, keys.public_key, sign_history(1).signed_form));
}

}  // namespace
}  // namespace cedarline::test
