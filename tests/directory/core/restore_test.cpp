// What a lost history issued has no effect after a restore.
#include <gtest/gtest.h>

#include "directory/core/epoch_floor.hpp"
#include "support/wire_session.hpp"

namespace cedarline::test {
namespace {

class RestoreTest : public testing::Test, public DirectoryWorld {
 protected:
  void create_backup() { backup = cluster.create_backup(); }

  void restore_backup(std::uint32_t loss_time = 1000) { cluster.restore_backup(backup, loss_time); }

  void create_account(const std::string& user, const std::string& new_password = password) {
    CEDARLINE_CHECK(
        !add_device().run_command({CommandKind::create_account, user, new_password}).error);
  }

  /// The device has its challenge, and sends its proof 10 s later.
  SessionDevice& start_slow_sign_in(const std::string& user) {
    SessionDevice& device = add_device();
    device.hashing_duration = 10s;
    device.start_command(make_sign_in(user));
    network.run_for(1s);
    return device;
  }

  DirectoryCluster::Backup backup;
};

TEST_F(RestoreTest, ChallengeOfALostAccountGrantsNoSession) {
  create_backup();
  create_account("zoe");
  SessionDevice& device = start_slow_sign_in("zoe");
  restore_backup();
  ASSERT_FALSE(device.wait_until_signed_in(60s));
  EXPECT_EQ(device.events.back().error.code, ErrorCode::unknown_user);
}

TEST_F(RestoreTest, ChallengeOfALostAccountDoesNotOpenANewAccountOfItsName) {
  create_backup();
  create_account("zoe");
  SessionDevice& device = start_slow_sign_in("zoe");
  restore_backup();
  create_account("zoe", "other password");
  ASSERT_FALSE(device.wait_until_signed_in(60s));
  EXPECT_EQ(device.events.back().error.code, ErrorCode::wrong_password);
}

TEST_F(RestoreTest, SignInOfARestoredAccountGetsANewChallenge) {
  create_backup();
  SessionDevice& device = start_slow_sign_in("ann");
  restore_backup();
  EXPECT_TRUE(device.wait_until_signed_in(60s));
}

TEST_F(RestoreTest, DeviceReplacedBeforeTheBackupIsSuperseded) {
  SessionDevice& older = add_signed_in_device("ann");
  const auto session_record = older.session_record;
  add_signed_in_device("ann");
  create_backup();
  restore_backup();
  for (const bool needs_renewal : {false, true}) {
    if (needs_renewal) {
      cluster.keys.generations = {directory::derive_key_generation(cluster.suite, {2})};
      cluster.config.network.directory_key = cluster.keys.generations[0].exchange_keys.public_key;
      cluster.restart_replicas();
    }
    older.session_record = session_record;
    older.events.clear();
    older.restart_process();
    network.run_for(60s);
    EXPECT_EQ(older.count_events(EventKind::superseded), 1) << "needs_renewal=" << needs_renewal;
  }
}

TEST_F(RestoreTest, DeviceReplacedBeforeTheBackupIsSupersededAfterItsSuccessorHasResumed) {
  SessionDevice& older = add_signed_in_device("ann");
  const auto session_record = older.session_record;
  SessionDevice& newer = add_signed_in_device("ann");
  create_backup();
  restore_backup();
  newer.restart_process();
  ASSERT_TRUE(newer.wait_until_signed_in(60s));
  older.session_record = session_record;
  older.events.clear();
  older.restart_process();
  network.run_for(60s);
  EXPECT_EQ(older.count_events(EventKind::superseded), 1);
}

// The newer session is a resume of an older login.
TEST_F(RestoreTest, LostLoginIsNotSupersededByItsPredecessor) {
  SessionDevice& older = add_signed_in_device("ann");
  const auto session_record = older.session_record;
  create_backup();
  SessionDevice& newer = add_signed_in_device("ann");
  restore_backup();
  older.session_record = session_record;
  older.restart_process();
  CEDARLINE_CHECK(older.wait_until_signed_in(60s));
  newer.restart_process();
  network.run_for(60s);
  EXPECT_EQ(newer.count_events(EventKind::superseded), 0);
  EXPECT_EQ(newer.events.back().error.code, ErrorCode::not_signed_in);
}

TEST_F(RestoreTest, DeviceWhosePasswordChangeWasLostIsNotSuperseded) {
  SessionDevice& device = add_signed_in_device("ann");
  create_backup();
  const Command change{
      .kind = CommandKind::change_password, .password = password, .new_password = "new"};
  ASSERT_FALSE(device.run_command(change).error);
  restore_backup();
  device.restart_process();
  ASSERT_FALSE(device.wait_until_signed_in(60s));
  EXPECT_EQ(device.events.back().error.code, ErrorCode::not_signed_in);
}

TEST_F(RestoreTest, NewAccountOfALostNameHasAnotherPresenceKey) {
  create_backup();
  const auto fetch_new_key = [&] {
    create_account("zoe");
    return fetch_list(add_signed_in_device("zoe")).value().own_presence_key;
  };
  const auto [lost_version, lost_key] = fetch_new_key();
  restore_backup();
  const auto [version, key] = fetch_new_key();
  EXPECT_GT(version, lost_version);
  EXPECT_NE(key, lost_key);
}

TEST_F(RestoreTest, VersionsOfAnUnchangedAccountExceedThoseOfItsLostChanges) {
  SessionDevice& device = add_signed_in_device("ann");
  create_backup();
  ASSERT_TRUE(change_list(device, CommandKind::add_contact, "bob"));
  const auto lost = change_list(device, CommandKind::remove_contact, "bob").value();
  restore_backup();
  const auto list = fetch_list(device).value();
  EXPECT_GT(list.list_version, lost.list_version);
  EXPECT_GT(list.own_presence_key.version, lost.own_presence_key.version);

  device.restart_process();
  ASSERT_TRUE(device.wait_until_signed_in(reply_deadline));
  EXPECT_EQ(device.get_session().get_session()->list_version, list.list_version);
  EXPECT_EQ(device.get_session().get_session()->epoch_floor, list.epoch_floor);
  EXPECT_GT(list.epoch_floor, lost.access.epoch_floor);
}

TEST_F(RestoreTest, OnlyACurrentContactGetsTheKeyThatARunningDeviceHasFromTheLostHistory) {
  SessionDevice& ann = add_signed_in_device("ann");
  SessionDevice& bob = add_signed_in_device("bob");
  ASSERT_TRUE(change_list(bob, CommandKind::add_contact, "ann"));
  ASSERT_TRUE(change_list(ann, CommandKind::add_contact, "bob"));
  create_backup();
  ASSERT_TRUE(change_list(ann, CommandKind::add_contact, "eve"));
  const auto [old_version, old_key] =
      change_list(ann, CommandKind::remove_contact, "eve").value().own_presence_key;
  restore_backup();
  WireSession session(*this, bob);
  const auto fetch_access = [&](std::uint32_t key_version) {
    directory::proto::SessionRequest request;
    request.set_get_access(to_underlying(crypto::derive_user_id("ann")));
    request.set_access_key_version(key_version);
    const auto response = session.run_request(request).value();
    EXPECT_EQ(response.epoch_floor(), 1000);
    return response.contacts(0);
  };
  EXPECT_EQ(fetch_access(old_version).presence_key(), as_string_view(old_key));
  EXPECT_EQ(fetch_access(0).presence_key_version(), 1);
  EXPECT_EQ(fetch_access(1001).presence_key_version(), 1000);
  ASSERT_TRUE(fetch_list(ann));
  EXPECT_EQ(fetch_access(old_version).presence_key(), as_string_view(old_key));
  for (const std::uint32_t version : {0U, 1002U}) {
    EXPECT_EQ(fetch_access(version).presence_key_version(), 1001);
  }
  ASSERT_TRUE(change_list(ann, CommandKind::block_user, "bob"));
  EXPECT_EQ(fetch_access(old_version).presence_key(), "");
}

TEST_F(RestoreTest, FloorOfAnEarlierReleaseChangesNoVersionOrPresenceKey) {
  const overlay::ContactList before = fetch_list(add_signed_in_device("ann")).value();
  for (DirectoryCluster::Replica& replica : cluster.replicas) {
    directory::raise_epoch_floor(replica.store, 1000);
  }
  cluster.restart_replicas();
  SessionDevice& ann = add_signed_in_device("ann");
  EXPECT_EQ(ann.get_session_id().epoch, make_epoch(1001));
  EXPECT_EQ(ann.get_session().get_session()->list_version, before.list_version);
  const overlay::ContactList after = fetch_list(ann).value();
  EXPECT_EQ(after.list_version, before.list_version);
  EXPECT_EQ(after.own_presence_key.version, before.own_presence_key.version);
  EXPECT_EQ(after.own_presence_key.key, before.own_presence_key.key);
}

/// Ann and Bob are mutual contacts, and both keep running through a restore.
class RunningContactTest : public RestoreTest {
 protected:
  RunningContactTest() {
    CEDARLINE_CHECK(change_list(bob, CommandKind::add_contact, "ann").has_value());
    old_key = change_list(ann, CommandKind::add_contact, "bob").value().own_presence_key;
    create_backup();
    restore_backup();
  }

  overlay::ContactAccess fetch_access() { return fetch_list(bob).value().contacts.at(0).access; }
  crypto::ShortKey fetch_key() { return fetch_access().presence_key.value().key; }

  SessionDevice& ann = add_signed_in_device("ann");
  SessionDevice& bob = add_signed_in_device("bob");
  overlay::PresenceKey old_key;
};

// A client of commit ff51f76 uses no other key than that of its list, and reads another only if
// both versions in a record are higher.
TEST_F(RunningContactTest, ListHasTheKeyThatTheContactLastRead) {
  const overlay::ContactAccess before = fetch_access();
  EXPECT_EQ(before.presence_key.value().version, old_key.version);
  EXPECT_EQ(before.presence_key.value().key, old_key.key);
  const overlay::ContactList list = fetch_list(ann).value();
  EXPECT_GT(list.list_version, before.list_version);
  EXPECT_GT(list.own_presence_key.version, old_key.version);
  EXPECT_NE(list.own_presence_key.key, old_key.key);
  cluster.restart_replicas();
  EXPECT_EQ(fetch_key(), list.own_presence_key.key);
}

TEST_F(RunningContactTest, OnlyAChangeThatSucceedsReplacesTheKey) {
  ASSERT_FALSE(change_list(ann, CommandKind::add_contact, "nobody"));
  EXPECT_EQ(fetch_key(), old_key.key);
  const auto key = change_list(ann, CommandKind::add_contact, "bob").value().own_presence_key;
  EXPECT_NE(key.key, old_key.key);
  EXPECT_EQ(fetch_key(), key.key);
}

TEST_F(RunningContactTest, KeyOfOneLossLastsUntilTheReadAfterTheNext) {
  const auto key = fetch_list(ann).value().own_presence_key;
  create_backup();
  restore_backup(2000);
  EXPECT_EQ(fetch_key(), key.key);
  EXPECT_EQ(fetch_list(ann).value().own_presence_key.version, key.version + 1000);
}

TEST_F(RunningContactTest, OffsetOfCommit6eebdbfAppliesToEveryAccount) {
  for (DirectoryCluster::Replica& replica : cluster.replicas) {
    replica.store.values = backup;
    directory::raise_epoch_floor(replica.store, 1000);
    directory::raise_minimum_version_offset(replica.store);
  }
  cluster.restart_replicas();
  EXPECT_EQ(fetch_access().presence_key.value().version, old_key.version + 1000);
  EXPECT_EQ(fetch_list(ann).value().own_presence_key.version, old_key.version + 1000);
  create_backup();
  restore_backup(2000);
  EXPECT_EQ(fetch_access().presence_key.value().version, old_key.version + 1000);
}

TEST_F(RestoreTest, RetrySlotOfTheLostHistoryDelaysNoSignIn) {
  create_backup();
  network.run_for(20min);
  cluster.set_sign_in_capacity(0.3);
  for (int index = 0; index < 8; ++index) {
    add_device().start_command(make_sign_in("ann"));
  }
  network.run_for(1s);
  ASSERT_EQ(devices.back().events.at(0).error.code, ErrorCode::overloaded);
  for (std::uint32_t index = 0; index < cluster.replicas.size(); ++index) {
    cluster.power_off_replica(index);
  }
  restore_backup();
  network.run_for(90s);
  for (const SessionDevice& device : devices) {
    EXPECT_NE(device.events.back().error.code, ErrorCode::overloaded);
  }
}

}  // namespace
}  // namespace cedarline::test
