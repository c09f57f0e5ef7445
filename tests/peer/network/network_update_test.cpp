#include <gmock/gmock.h>

#include "link/messages.hpp"
#include "protocol/directory/envelope.hpp"
#include "protocol/directory/network_request.hpp"
#include "protocol/network/signed_network.hpp"
#include "support/whole_peer.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;

constexpr const char* password = "correct password";
/// The wait between two steps that docs/keys.md prescribes.
constexpr Duration step_interval = 1min;

class NetworkUpdateTest : public testing::Test {
 protected:
  NetworkUpdateTest() {
    cluster_.config.network.signing_key = signing_keys_.public_key;
    published_ = cluster_.config.network;
    network_.run_for(permit_wait);
    for (int index = 0; index < 3; ++index) {
      add_user("supernode" + std::to_string(index), SupernodeMode::always);
    }
    network_.run_for(30s);
  }

  /// Every peer has the network's first file.
  WholePeer& add_peer(SupernodeMode mode = SupernodeMode::never) {
    overlay::PeerConfig config = cluster_.config;
    config.supernode.mode = mode;
    const auto index = static_cast<std::uint32_t>(peers_.size());
    return peers_.emplace_back(cluster_, Address{0x0b000001 + (index << 16), 5000}, config);
  }

  WholePeer& add_user(const std::string& user, SupernodeMode mode = SupernodeMode::never) {
    WholePeer& peer = add_peer(mode);
    EXPECT_FALSE(peer.run_command({create_account, user, password}).error);
    EXPECT_FALSE(peer.run_command({sign_in, user, password}).error);
    EXPECT_TRUE(mode == SupernodeMode::always || peer.wait_until_attached(2s));
    return peer;
  }

  void publish_config() {
    published_.directory_key = cluster_.keys.generations[0].exchange_keys.public_key;
    published_.ticket_keys.clear();
    for (const directory::KeyGeneration& generation : cluster_.keys.generations) {
      published_.ticket_keys.push_back(generation.ticket_keys.public_key);
    }
    cluster_.keys.network_serial = ++published_.serial;
    network::sign_config(cluster_.suite, signing_keys_, signing_keys_, published_);
    cluster_.keys.signed_network = published_.signed_form;
    for (DirectoryCluster::Replica& replica : cluster_.replicas) {
      replica.directory->set_keys(cluster_.keys);
    }
  }

  void rotate_keys(const std::function<void()>& run_after_step) {
    auto& generations = cluster_.keys.generations;
    generations.push_back(directory::derive_key_generation(
        cluster_.suite, cluster_.random.draw_bytes<sizeof(crypto::Key)>()));
    publish_config();
    run_after_step();
    std::swap(generations[0], generations[1]);
    publish_config();
    run_after_step();
    generations.pop_back();
    publish_config();
    run_after_step();
  }

  void rotate_keys() {
    rotate_keys([this] { network_.run_for(step_interval); });
  }

  /// Publishes the new addresses beside the old ones, moves the replicas, and drops the old ones.
  void move_replicas() {
    for (const DirectoryCluster::Replica& replica : cluster_.replicas) {
      published_.replicas.push_back({replica.host.address.ip + 0x100, 7000});
    }
    publish_config();
    network_.run_for(step_interval);
    for (DirectoryCluster::Replica& replica : cluster_.replicas) {
      std::erase(published_.replicas, replica.host.address);
      replica.host.address.ip += 0x100;
    }
    publish_config();
    network_.run_for(step_interval);
  }

  void block_replicas(const WholePeer& peer) {
    network_.filter = [this, address = peer.host.address](const Packet& packet) {
      return packet.source != address || !cluster_.is_replica(packet.destination.address);
    };
  }

  /// Lasts until the supernodes have closed the links of `peer`.
  void suspend_for_rotation(WholePeer& peer) {
    peer.host.node = nullptr;
    rotate_keys();
    network_.run_for(link_idle_timeout);
    peer.host.node = &peer;
  }

  CallId connect_call(WholePeer& caller, WholePeer& callee) {
    const Reply reply = caller.run_command({call, callee.get_status().user});
    EXPECT_FALSE(reply.error) << reply.error->message;
    EXPECT_FALSE(callee.run_command({.kind = answer, .call_id = reply.call_id}).error);
    network_.run_for(500ms);
    return reply.call_id;
  }

  void check_call(WholePeer& caller, WholePeer& callee) {
    const CallId id = connect_call(caller, callee);
    EXPECT_FALSE(caller.run_command({.kind = hang_up, .call_id = id}).error)
        << to_string(caller.events.back().reason) << ", " << to_string(callee.events.back().reason)
        << " at " << to_seconds(network_.now.time_since_epoch());
    network_.run_for(500ms);
  }

  std::uint64_t count_renewals() const {
    std::uint64_t count = 0;
    for (const DirectoryCluster::Replica& replica : cluster_.replicas) {
      count += replica.directory->get_statistics().renewal_count;
    }
    return count;
  }

  TestNetwork network_;
  DirectoryCluster cluster_{network_};
  crypto::SigningKeyPair signing_keys_ = cluster_.suite.derive_signing_keys({7});
  overlay::NetworkConfig published_;
  std::deque<WholePeer> peers_;
};

TEST_F(NetworkUpdateTest, RotationFailsNoCallAndEndsNoSession) {
  WholePeer& ann = add_user("ann");
  WholePeer& bob = add_user("bob");
  WholePeer& caller = add_user("caller");
  connect_call(caller, add_user("callee"));
  rotate_keys([&] {
    for (const TimePoint end_time = network_.now + step_interval; network_.now < end_time;) {
      check_call(ann, bob);
      check_call(bob, ann);
      EXPECT_FALSE(ann.run_command({.kind = update_profile, .display_name = "Ann"}).error);
    }
  });
  EXPECT_EQ(caller.count_events(EventKind::call_ended), 0);
  EXPECT_EQ(count_renewals(), peers_.size());
  for (const WholePeer& peer : peers_) {
    EXPECT_EQ(peer.get_status().epoch, make_epoch(1));
  }
}

TEST_F(NetworkUpdateTest, ResumedSessionKeepsItsPresenceAndRestartsOnTheRenewedCertificate) {
  WholePeer& ann = add_user("ann");
  WholePeer& bob = add_user("bob");
  ann.run_command({add_contact, "bob"});
  bob.run_command({add_contact, "ann"});
  ann.kill_process();
  ann.start_process();
  rotate_keys();
  ASSERT_FALSE(ann.run_command({.kind = set_presence, .presence = Presence::busy}).error);
  network_.run_for(10s);
  EXPECT_EQ(bob.run_command({list_contacts}).contacts.at(0).presence, Presence::busy);

  ann.kill_process();
  for (std::uint32_t index = 0; index < cluster_.replicas.size(); ++index) {
    cluster_.kill_replica(index);
  }
  ann.start_process();
  EXPECT_TRUE(ann.wait_until_attached(2s));
}

TEST_F(NetworkUpdateTest, NewWatcherSeesThePresenceOfASessionFromBeforeTheRotation) {
  WholePeer& ann = add_user("ann");
  WholePeer& bob = add_user("bob");
  ann.run_command({add_contact, "bob"});
  bob.run_command({add_contact, "ann"});
  bob.kill_process();
  rotate_keys();
  bob.start_process();
  network_.run_for(presence_lag_max);
  EXPECT_THAT(bob.run_command({list_contacts}).contacts,
              testing::ElementsAre(Contact{"ann", Presence::online, "", ContactState::mutual}));
}

TEST_F(NetworkUpdateTest, RotationWithoutWaitsRepairsItself) {
  WholePeer& ann = add_user("ann");
  WholePeer& bob = add_user("bob");
  rotate_keys([] {});
  network_.run_for(step_interval);
  check_call(ann, bob);
  check_call(add_user("eve"), ann);
}

TEST_F(NetworkUpdateTest, SignInSucceedsInItsFirstAttemptWheneverItsKeyIsRetired) {
  for (Duration delay{}; delay < 200ms; delay += 20ms) {
    const std::string user = "user" + std::to_string(delay / 1ms);
    WholePeer& peer = add_peer();
    ASSERT_FALSE(peer.run_command({create_account, user, password}).error);
    const CommandId id = peer.submit_command({sign_in, user, password});
    network_.run_for(delay);
    rotate_keys([] {});
    network_.run_for(1s);
    ASSERT_TRUE(peer.replies.contains(id)) << user;
    EXPECT_FALSE(peer.replies.at(id).error) << user;
    EXPECT_EQ(peer.replies.at(id).epoch, make_epoch(1)) << user;
  }
}

TEST_F(NetworkUpdateTest, ClientThatWasOffForSeveralRotationsResumesInItsFirstAttempt) {
  WholePeer& ann = add_user("ann");
  ann.kill_process();
  for (int count = 0; count < 3; ++count) {
    rotate_keys();
  }
  ann.start_process();
  ASSERT_TRUE(ann.wait_until_attached(reply_deadline));
  EXPECT_EQ(ann.count_events(EventKind::sign_in_refused), 0);
  check_call(add_user("bob"), ann);
}

TEST_F(NetworkUpdateTest, ClientThatWasSuspendedForARotationKeepsItsSession) {
  WholePeer& ann = add_user("ann");
  ann.host.node = nullptr;
  rotate_keys();
  ann.host.node = &ann;
  EXPECT_FALSE(ann.run_command({.kind = update_profile, .display_name = "Ann"}).error);
  network_.run_for(30s);
  check_call(add_user("bob"), ann);
  EXPECT_EQ(ann.get_status().epoch, make_epoch(1));
}

TEST_F(NetworkUpdateTest, TunnelledClientThatWasSuspendedForARotationKeepsItsSession) {
  WholePeer& ann = add_user("ann");
  block_replicas(ann);
  suspend_for_rotation(ann);
  network_.run_for(15s);
  ASSERT_FALSE(ann.run_command({.kind = update_profile, .display_name = "Ann"}).error);
  EXPECT_EQ(ann.get_status().supernodes.size(), 3);
  check_call(add_user("bob"), ann);
  EXPECT_EQ(ann.get_status().epoch, make_epoch(1));
}

TEST_F(NetworkUpdateTest, ClientOfASupernodeWithoutDirectoryRenewsThroughAnotherOne) {
  WholePeer& ann = add_user("ann");
  network_.run_for(30s);
  const auto is_in_site = [&](const Address& address) {
    return address == ann.host.address || address == peers_[0].host.address;
  };
  bool has_uplink = false;
  network_.filter = [&](const Packet& packet) {
    return is_in_site(packet.source) == is_in_site(packet.destination.address) ||
           (has_uplink && !cluster_.is_replica(packet.destination.address));
  };
  rotate_keys();
  has_uplink = true;
  network_.run_for(1min);
  ASSERT_FALSE(ann.run_command({.kind = update_profile, .display_name = "Ann"}).error);
  check_call(add_user("bob"), ann);
  EXPECT_EQ(ann.get_status().epoch, make_epoch(1));
}

TEST_F(NetworkUpdateTest, FirstTunnelledWriteAvoidsAttachmentsWithoutDirectory) {
  constexpr std::size_t client_count = 12;
  for (std::size_t index = 0; index < client_count; ++index) {
    add_user("client" + std::to_string(index));
  }
  network_.run_for(30s);
  network_.filter = [&](const Packet& packet) {
    return packet.source == peers_[0].host.address ||
           !cluster_.is_replica(packet.destination.address);
  };
  network_.run_for(1min);
  for (std::size_t index = peers_.size() - client_count; index < peers_.size(); ++index) {
    EXPECT_FALSE(peers_[index].run_command({.kind = update_profile, .display_name = "New"}).error)
        << "peer " << index;
  }
}

TEST_F(NetworkUpdateTest, ExpectedFailureFirstTunnelledWriteFindsTheSupernodeWithADirectory) {
  for (int index = 3; index < 14; ++index) {
    add_user("supernode" + std::to_string(index), SupernodeMode::always);
  }
  network_.run_for(30s);
  constexpr std::size_t client_count = 12;
  for (std::size_t index = 0; index < client_count; ++index) {
    add_user("client" + std::to_string(index));
  }
  network_.run_for(30s);
  network_.filter = [&](const Packet& packet) {
    return packet.source == peers_[0].host.address ||
           !cluster_.is_replica(packet.destination.address);
  };
  network_.run_for(1min);
  for (std::size_t index = peers_.size() - client_count; index < peers_.size(); ++index) {
    EXPECT_FALSE(peers_[index].run_command({.kind = update_profile, .display_name = "New"}).error)
        << "peer " << index;
  }
}

TEST_F(NetworkUpdateTest, TunnelledClientSignsInWithThePasswordAfterMissingARotation) {
  WholePeer& ann = add_user("ann");
  block_replicas(ann);
  suspend_for_rotation(ann);
  ASSERT_EQ(ann.run_command({sign_in, "ann", password}).epoch, make_epoch(2));
  ASSERT_TRUE(ann.wait_until_attached(reply_deadline));
  check_call(add_user("bob"), ann);
}

TEST_F(NetworkUpdateTest, TunnelledClientLearnsItsReplacementAfterARotationWithoutAttaching) {
  WholePeer& replaced = add_user("ann");
  block_replicas(replaced);
  replaced.host.node = nullptr;
  WholePeer& successor = add_peer();
  ASSERT_FALSE(successor.run_command({sign_in, "ann", password}).error);
  suspend_for_rotation(replaced);
  const std::uint64_t renewal_count = count_renewals();
  network_.run_for(15s);
  EXPECT_EQ(replaced.count_events(EventKind::superseded), 1);
  EXPECT_EQ(count_renewals(), renewal_count);
  EXPECT_THAT(replaced.get_status().supernodes, testing::IsEmpty());
  check_call(add_user("bob"), successor);
}

TEST_F(NetworkUpdateTest, FalseTicketRejectionMakesNoLinkAnonymous) {
  publish_config();
  const Bytes outdated_form = published_.signed_form;
  rotate_keys();
  overlay::NetworkConfig forged = published_;
  const crypto::SigningKeyPair forger_keys = cluster_.suite.derive_signing_keys({9});
  forged.signing_key = forger_keys.public_key;
  forged.directory_key[0] ^= 1;
  forged.ticket_keys = {forger_keys.public_key};
  ++forged.serial;
  network::sign_config(cluster_.suite, forger_keys, forger_keys, forged);
  WholePeer& ann = add_user("ann");
  network_.run_for(step_interval);
  ann.host.node = nullptr;
  network_.run_for(2 * link_idle_timeout);
  ann.host.node = &ann;
  int open_count = 0;
  network_.filter = [&](const Packet& packet) {
    const auto header = wire::parse_header(packet.datagram).value();
    if (packet.source != ann.host.address || header.family != wire::Family::link ||
        header.type != to_underlying(link::DatagramType::open)) {
      return true;
    }
    ++open_count;
    wire::Reader reader(ByteView(packet.datagram).subspan(wire::header_size));
    const auto connection_id = reader.read<link::ConnectionId>();
    reader.read<std::uint64_t>();  // The cookie.
    EXPECT_EQ(reader.read<std::uint8_t>(), 1) << "the ticket flag";
    for (const Bytes& form : {Bytes(), outdated_form, published_.signed_form, forged.signed_form}) {
      wire::Writer rejection;
      link::write_prefix(rejection, link::DatagramType::ticket_rejected, connection_id);
      network_.send_packet({packet.destination.address,
                            {packet.source},
                            to_bytes(rejection.write_bytes(form).get_view())});
    }
    return true;
  };
  network_.run_for(15s);
  EXPECT_GE(open_count, 3);
  EXPECT_EQ(ann.get_status().supernodes.size(), 3);
  check_call(add_user("bob"), ann);
}

TEST_F(NetworkUpdateTest, PasswordSignInWithAnOutdatedFileSucceedsInItsFirstAttempt) {
  add_user("ann");
  rotate_keys();
  EXPECT_EQ(add_peer().run_command({sign_in, "ann", password}).epoch, make_epoch(2));
}

TEST_F(NetworkUpdateTest, ReplacedDeviceLearnsItsReplacementAfterARotation) {
  WholePeer& replaced = add_user("ann");
  replaced.kill_process();
  add_peer().run_command({sign_in, "ann", password});
  rotate_keys();
  replaced.start_process();
  network_.run_for(reply_deadline);
  EXPECT_EQ(replaced.count_events(EventKind::superseded), 1);
  EXPECT_EQ(replaced.get_status().user, "");
}

TEST_F(NetworkUpdateTest, ClientThatWasOffWhileEveryReplicaMovedLearnsFromASupernode) {
  WholePeer& ann = add_user("ann");
  WholePeer& bob = add_user("bob");
  network_.run_for(step_interval);
  ann.kill_process();
  move_replicas();
  rotate_keys();
  ann.start_process();
  ASSERT_TRUE(ann.wait_until_attached(reply_deadline));
  check_call(bob, ann);
}

TEST_F(NetworkUpdateTest, ClientThatWasSuspendedForARotationAndAMoveLearnsFromASupernode) {
  WholePeer& ann = add_user("ann");
  WholePeer& bob = add_user("bob");
  network_.run_for(step_interval);
  ann.host.node = nullptr;
  rotate_keys();
  move_replicas();
  ann.host.node = &ann;
  network_.run_for(15s);
  ASSERT_FALSE(ann.run_command({.kind = update_profile, .display_name = "Ann"}).error);
  check_call(bob, ann);
  EXPECT_EQ(ann.get_status().epoch, make_epoch(1));
}

TEST_F(NetworkUpdateTest, LearnedConfigurationSurvivesARestartUntilTheFileHasAnotherSigningKey) {
  WholePeer& ann = add_user("ann");
  move_replicas();
  for (WholePeer& peer : peers_) {
    peer.kill_process();
  }
  for (const bool has_same_signing_key : {true, false}) {
    ann.kill_process();
    ann.config.network.signing_key[0] ^= has_same_signing_key ? 0 : 1;
    ann.start_process();
    network_.run_for(reply_deadline);
    EXPECT_EQ(ann.get_status().is_signed_in, has_same_signing_key);
  }
}

TEST_F(NetworkUpdateTest, StoredConfigurationOverridesAnOlderFileWithAReplacedSigningKey) {
  WholePeer& ann = add_user("ann");
  const crypto::SigningKeyPair new_keys = cluster_.suite.derive_signing_keys({8});
  network::sign_config(cluster_.suite, std::exchange(signing_keys_, new_keys), new_keys,
                       published_);
  publish_config();
  const overlay::NetworkConfig released_file = published_;
  move_replicas();
  for (WholePeer& peer : peers_) {
    peer.kill_process();
  }
  ann.config.network = released_file;
  ann.start_process();
  network_.run_for(reply_deadline);
  EXPECT_TRUE(ann.get_status().is_signed_in);
}

TEST_F(NetworkUpdateTest, PeersWithoutASessionFollowAMove) {
  WholePeer& signed_out = add_user("ann");
  signed_out.run_command({sign_out});
  WholePeer& replaced = add_user("bob");
  add_peer().run_command({sign_in, "bob", password});
  WholePeer& never_signed_in = add_peer();
  move_replicas();
  for (int index = 0; index < 3; ++index) {
    peers_[index].kill_process();
  }
  for (WholePeer* peer : {&signed_out, &replaced, &never_signed_in}) {
    EXPECT_FALSE(peer->run_command({sign_in, "ann", password}).error);
  }
}

TEST_F(NetworkUpdateTest, SignedOutPeerThatWasOffDuringAMoveLearnsFromASupernode) {
  WholePeer& ann = add_user("ann");
  network_.run_for(step_interval);
  ann.run_command({sign_out});
  ann.kill_process();
  move_replicas();
  ann.start_process();
  network_.run_for(step_interval);
  for (int index = 0; index < 3; ++index) {
    peers_[index].kill_process();
  }
  EXPECT_FALSE(ann.run_command({sign_in, "ann", password}).error);
}

TEST_F(NetworkUpdateTest, PeerWithoutASessionSendsAtMostThreeDatagramsAMinute) {
  const WholePeer& peer = add_peer();
  network_.run_for(step_interval);
  int datagram_count = 0;
  network_.filter = [&](const Packet& packet) {
    datagram_count += packet.source == peer.host.address ? 1 : 0;
    return true;
  };
  network_.run_for(10min);
  EXPECT_LE(datagram_count, 30);
}

TEST_F(NetworkUpdateTest, RestartedPeerWithASessionDoesNotPoll) {
  WholePeer& peer = add_user("ann");
  int poll_count = 0;
  network_.filter = [&](const Packet& packet) {
    const auto request = directory::parse_network_datagram(directory::DatagramType::network_request,
                                                           packet.datagram);
    poll_count += packet.source == peer.host.address && request ? 1 : 0;
    return true;
  };
  for (const Duration write_duration : {0ms, 5ms}) {
    peer.write_duration = write_duration;
    peer.kill_process();
    peer.start_process();
    network_.run_for(3min);
    EXPECT_TRUE(peer.get_status().is_signed_in);
    EXPECT_EQ(poll_count, 0);
  }
  ASSERT_FALSE(peer.run_command({sign_out}).error);
  network_.run_for(step_interval);
  EXPECT_GT(poll_count, 0);
}

TEST_F(NetworkUpdateTest, ReplicaListGrowsAndShrinksUnderLoad) {
  WholePeer& ann = add_user("ann");
  WholePeer& bob = add_user("bob");
  const std::vector<Address> replicas = published_.replicas;
  for (const int count : {1, 3, 2, 1}) {
    published_.replicas.assign(replicas.end() - count, replicas.end());
    publish_config();
    for (const TimePoint end_time = network_.now + step_interval; network_.now < end_time;) {
      check_call(ann, bob);
    }
  }
  network_.filter = [&](const Packet& packet) {
    EXPECT_THAT(packet.destination.address, testing::Not(testing::AnyOf(replicas[0], replicas[1])));
    return true;
  };
  network_.run_for(step_interval);
  check_call(bob, ann);
}

TEST_F(NetworkUpdateTest, NewerDirectoryIsReportedAsUpgradeRequiredAndErasesNoState) {
  WholePeer& ann = add_user("ann");
  for (WholePeer& peer : peers_) {
    peer.kill_process();
  }
  // To the replicas the client is of the previous version, and to the client they are of the next.
  network_.filter = [&](Packet& packet) {
    if (cluster_.is_replica(packet.source)) {
      ++packet.datagram[1];
    } else {
      --packet.datagram[0];
    }
    return true;
  };
  ann.start_process();
  for (const CommandKind kind : {create_account, sign_in}) {
    const Reply reply = add_peer().run_command({kind, "bob", password});
    EXPECT_EQ(reply.error.value().code, ErrorCode::upgrade_required);
  }
  EXPECT_EQ(ann.events.back().error.code, ErrorCode::upgrade_required);
  EXPECT_GT(ann.events.back().error.retry_after, 0ms);
  network_.filter = nullptr;
  EXPECT_TRUE(network_.run_until([&] { return ann.get_status().is_signed_in; }, 1min));
}

}  // namespace
}  // namespace cedarline::test
