// A rotation of the directory's keys replaces the presence keys, which a leaked key file derives.
#include "directory/core/account.hpp"
#include "directory/core/authority.hpp"
#include "peer/presence/whole_peer_fixture.hpp"

namespace cedarline::test {
namespace {

void set_generations(DirectoryCluster& cluster, std::vector<directory::KeyGeneration> generations) {
  cluster.keys.generations = std::move(generations);
  ++cluster.keys.network_serial;
  for (DirectoryCluster::Replica& replica : cluster.replicas) {
    replica.directory->set_keys(cluster.keys);
  }
}

TEST(PresenceKeyRotationTest, OwnerReplacesTheKeyOnceTheOldKeysAreRetired) {
  DirectoryWorld world;
  DirectoryCluster& cluster = world.cluster;
  const directory::Authority leaked(cluster.suite, cluster.keys);
  const auto fetch_key = [&] {
    SessionDevice& device = world.add_signed_in_device("ann");
    if (DirectoryWorld::fetch_list(device).value().has_retired_presence_key) {
      EXPECT_TRUE(device.run_request<void>(&peer::Session::replace_presence_key));
    }
    const overlay::ContactList list = DirectoryWorld::fetch_list(device).value();
    EXPECT_FALSE(list.has_retired_presence_key);
    return list.own_presence_key;
  };
  const std::uint32_t old_version = fetch_key().version;
  const auto next_generation = directory::derive_key_generation(cluster.suite, {2});
  set_generations(cluster, {cluster.keys.generations[0], next_generation});
  EXPECT_EQ(fetch_key().version, old_version);

  set_generations(cluster, {next_generation});
  cluster.config.network.directory_key = next_generation.exchange_keys.public_key;
  const overlay::PresenceKey key = fetch_key();
  EXPECT_EQ(key.version, old_version + 1);
  const UserId user = crypto::derive_user_id("ann");
  EXPECT_NE(key.key, leaked.derive_presence_key(user, key.version, 0));
  EXPECT_NE(key.key, leaked.derive_presence_key(
                         user, key.version,
                         leaked.derive_presence_salt(leaked.get_keys().generations[0], user)));
  cluster.restart_replicas();
  EXPECT_EQ(fetch_key().key, key.key);
}

TEST(PresenceKeyRotationTest, IdleDeviceReplacesItsKeyWithinADay) {
  DirectoryWorld world(1);
  DirectoryCluster& cluster = world.cluster;
  cluster.config.network.serial = 1;
  PeerDevice device(cluster, {0x0c000001, 5000}, SupernodeMode::never);
  ASSERT_FALSE(device.run_command(DirectoryWorld::make_sign_in("ann")).error);
  world.network.run_for(1min);
  const directory::AccountStore accounts(cluster.replicas[0].store);
  const auto get_key_version = [&] {
    return accounts.find_account("ann").value().presence_key_version;
  };
  const std::uint32_t old_version = get_key_version();
  set_generations(cluster, cluster.keys.generations);
  for (int hour = 0; hour < 24 && get_key_version() == old_version; ++hour) {
    world.network.run_for(1h);
  }
  EXPECT_EQ(get_key_version(), old_version + 1);
}

TEST_F(WholePeerTest, ContactsFollowAPresenceKeyThatARotationHasReplaced) {
  set_generations(cluster, cluster.keys.generations);
  ASSERT_FALSE(ann->run_command({CommandKind::list_contacts}).error);
  network.run_for(1s);
  ASSERT_NE(
      directory::AccountStore(cluster.replicas[0].store).find_account("ann").value().presence_salt,
      0);
  choose_presence(Presence::busy);
  EXPECT_EQ(get_shown_presence(*bob), Presence::busy);
}

TEST_F(WholePeerTest, OwnerLearnsItsNewKeyThoughTheReplyToItsWriteIsLost) {
  cluster.config.network.serial = 1;
  ann = &add_peer("ann", SupernodeMode::never);
  network.run_for(15s);
  set_generations(cluster, cluster.keys.generations);
  ASSERT_FALSE(ann->run_command({CommandKind::list_contacts}).error);
  network.filter = [&](const Packet& packet) { return !cluster.is_replica(packet.source); };
  network.run_for(reply_deadline);
  ASSERT_NE(
      directory::AccountStore(cluster.replicas[0].store).find_account("ann").value().presence_salt,
      0);
  network.filter = nullptr;
  const PeerDevice& new_device = add_peer("bob", SupernodeMode::never);
  network.run_for(presence_lag_max);
  EXPECT_EQ(std::ranges::count(new_device.events, Presence::online, &Event::presence), 1);
}

// The directory derives another key than the one that Ann publishes under, so only Ann has it.
TEST_F(WholePeerTest, NewDeviceSeesACutOffContactWhoseSaltARestoreHasLost) {
  network.filter = [this](const Packet& packet) {
    return !cluster.is_replica(packet.source) ||
           (packet.destination.address != ann->host.address &&
            wire::parse_header(packet.datagram)->family != wire::Family::tunnel);
  };
  directory::AccountStore accounts(cluster.replicas[0].store);
  directory::Account account = accounts.find_account("ann").value();
  ++account.presence_salt;
  accounts.put_account(crypto::derive_user_id("ann"), account);
  cluster.restore_backup(cluster.create_backup());
  bob->host.node = nullptr;
  const PeerDevice& new_device = add_peer("bob", SupernodeMode::never);
  network.run_for(presence_lag_max);
  EXPECT_EQ(get_shown_presence(new_device), Presence::online);
  ASSERT_TRUE(ann->run_command({CommandKind::list_contacts}).is_cached);
}

TEST_F(WholePeerTest, LateCopyOfAListReadReplacesNoKey) {
  std::vector<Packet> copies;
  network.filter = [&](const Packet& packet) {
    if (packet.source == ann->host.address && cluster.is_replica(packet.destination.address)) {
      copies.push_back(packet);
    }
    return true;
  };
  ASSERT_FALSE(ann->run_command({CommandKind::list_contacts}).error);
  network.filter = nullptr;
  network.run_for(10s);
  const directory::AccountStore accounts(cluster.replicas[0].store);
  const std::uint32_t old_version = accounts.find_account("ann").value().presence_key_version;
  set_generations(cluster, cluster.keys.generations);
  ASSERT_FALSE(copies.empty());
  for (const Packet& packet : copies) {
    network.send_packet(packet);
  }
  network.run_for(10s);
  EXPECT_EQ(accounts.find_account("ann").value().presence_key_version, old_version);
  ASSERT_FALSE(bob->run_command({CommandKind::list_contacts}).error);
  choose_presence(Presence::busy);
  EXPECT_EQ(get_shown_presence(*bob), Presence::busy);
}

}  // namespace
}  // namespace cedarline::test
