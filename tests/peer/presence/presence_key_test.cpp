// Exactly the mutual contacts hold a user's key, through list changes and losses of the directory.
#include <gtest/gtest.h>

#include "protocol/presence/lag_bound.hpp"
#include "support/presence_network.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;
using enum Presence;

struct PresenceKeyTest : testing::Test, PresenceNetwork {
  PresenceKeyTest() {
    add_supernodes(4);
    link_accounts("ann", "bob");
    link_accounts("ann", "eve");
    accounts["dan"].contacts.insert("ann");
    for (int index = 0; index < 1000; ++index) {
      accounts["ann"].contacts.insert("user" + std::to_string(index));
    }
    network.run_for(2s);
    ann = &add_device("ann");
    bob = &add_device("bob");
    eve = &add_device("eve");
    dan = &add_device("dan");
    network.run_for(5s);
    EXPECT_EQ(bob->shown_presence["ann"], online);
  }

  static void choose_presence(PresenceDevice& device, Presence presence) {
    EXPECT_FALSE(device.run_command({.kind = set_presence, .presence = presence}).error);
  }

  void remove_users(int count) {
    for (int index = 0; index < count; ++index) {
      EXPECT_FALSE(
          ann->run_command({remove_contact, "user" + std::to_string(removed_count++)}).error);
    }
  }

  void restore_backup(const PresenceAccounts& backup, std::uint32_t epoch_floor) {
    for (auto& [name, account] : accounts) {
      const std::uint64_t epoch = account.epoch;
      account = backup.contains(name) ? backup.at(name) : PresenceAccount{};
      account.epoch = epoch;
      account.epoch_floor = epoch_floor;
    }
  }

  void restart_device(PresenceDevice*& device) {
    device->host.node = nullptr;
    device = &add_device(device->name, {}, device->state);
  }

  PresenceDevice* ann = nullptr;
  PresenceDevice* bob = nullptr;
  PresenceDevice* eve = nullptr;
  PresenceDevice* dan = nullptr;
  int removed_count = 0;
};

TEST_F(PresenceKeyTest, BlockTakesEffectAlthoughOtherChangesOverlapItAndTheQuorumIsLost) {
  ann->client.handle_command(network.now, {}, {block_user, "eve"});
  ann->client.handle_command(network.now, {}, {add_contact, "dan"});
  for (PresenceDevice& device : devices) {
    device.directory.error_code = ErrorCode::unavailable;
  }
  network.run_for(1s);
  choose_presence(*ann, busy);
  EXPECT_FALSE(eve->wait_until_shown("ann", busy, presence_lag_max - 1s));
  EXPECT_EQ(eve->shown_presence["ann"], offline);
}

TEST_F(PresenceKeyTest, ChangeShowsInTimeWhileContactsAreRemovedOneAfterAnother) {
  for (const Presence presence : {invisible, away, busy, online}) {
    remove_users(20);
    choose_presence(*ann, presence);
    remove_users(presence::bound::delivery / PresenceDirectory::latency);
    for (PresenceDevice* watcher : {bob, eve}) {
      EXPECT_EQ(watcher->shown_presence["ann"], presence == invisible ? offline : presence);
    }
  }
  EXPECT_EQ(bob->event_counts["ann"], 5);
}

// The directory has a later list version than any of ann's records.
TEST_F(PresenceKeyTest, ContactFollowsAnOwnerThatMissesAChangeAfterItsNewKey) {
  remove_users(1);
  ++accounts["ann"].list_version;
  ann->directory.error_code = ErrorCode::unavailable;
  network.run_for(5s);
  choose_presence(*ann, busy);
  EXPECT_TRUE(bob->wait_until_shown("ann", busy, presence_lag_max / 2));
  choose_presence(*ann, away);
  EXPECT_TRUE(bob->wait_until_shown("ann", away, presence::bound::delivery));
  EXPECT_EQ(bob->event_counts["ann"], 3);
}

TEST_F(PresenceKeyTest, OwnerThatMissesAChangeIsNotShownOfflineBeforeItsNewPresence) {
  remove_users(1);
  ++accounts["ann"].list_version;
  ann->directory.error_code = ErrorCode::unavailable;
  choose_presence(*ann, busy);
  EXPECT_FALSE(bob->wait_until_shown("ann", offline, presence_lag_max));
  EXPECT_EQ(bob->shown_presence["ann"], busy);
  EXPECT_EQ(bob->event_counts["ann"], 2);
}

TEST_F(PresenceKeyTest, AccessReplyThatAChangeHasOvertakenIsDiscarded) {
  bob->directory.access_delay = 500ms;
  remove_users(1);
  // The read is evaluated between a removal and an addition, and answered after both.
  accounts["bob"].contacts.erase("ann");
  ASSERT_TRUE(network.run_until([&] { return bob->directory.access_read_count == 1; }, 5s));
  accounts["bob"].contacts.insert("ann");
  bob->run_command({remove_contact, "ann"});
  bob->run_command({add_contact, "ann"});
  network.run_for(5s);
  EXPECT_EQ(bob->event_counts["ann"], 3);
  choose_presence(*ann, away);
  EXPECT_TRUE(bob->wait_until_shown("ann", away, presence::bound::delivery));
}

TEST_F(PresenceKeyTest, BlockListIsKnownOnlyWhileItIsCurrent) {
  const UserId user = eve->ticket.claims.user;
  EXPECT_FALSE(ann->client.may_be_blocked(user));
  ann->run_command({block_user, "eve"});
  EXPECT_TRUE(ann->client.may_be_blocked(user));
  restart_device(ann);
  EXPECT_TRUE(ann->client.may_be_blocked(user));
  EXPECT_FALSE(ann->client.may_be_blocked(bob->ticket.claims.user));
  ann->run_command({unblock_user, "eve"});
  EXPECT_FALSE(ann->client.may_be_blocked(user));
  ann->directory.error_code = ErrorCode::outcome_unknown;
  ann->run_command({block_user, "eve"});
  EXPECT_TRUE(ann->client.may_be_blocked(user));
}

// Ann, like a client of commit ff51f76, does not learn of the restore.
TEST_F(PresenceKeyTest, ContactKeepsAKeyWhoseSaltARestoreHasLostUnlessItLostItsAccess) {
  PresenceAccounts backup = accounts;
  backup["ann"].blocked_users.insert("eve");
  accounts["ann"].presence_salt = 1;
  remove_users(1);
  network.run_for(15s);
  restore_backup(backup, 1000);
  ann->directory.error_code = ErrorCode::unavailable;
  for (PresenceDevice* watcher : {bob, eve}) {
    watcher->client.handle_epoch_floor_claimed(network.now, 1000, {});
  }
  network.run_for(15s);
  choose_presence(*ann, busy);
  network.run_for(presence_lag_max);
  EXPECT_EQ(bob->shown_presence["ann"], busy);
  EXPECT_EQ(eve->shown_presence["ann"], offline);
}

TEST_F(PresenceKeyTest, NewDeviceSeesAContactWhoseSaltARestoreHasLost) {
  const PresenceAccounts backup = accounts;
  accounts["ann"].presence_salt = 1;
  remove_users(1);
  network.run_for(15s);
  restore_backup(backup, 1000);
  // As every keepalive response does.
  ann->client.handle_epoch_floor_claimed(network.now, 1000, {});
  bob->host.node = nullptr;
  EXPECT_TRUE(add_device("bob").wait_until_shown("ann", online, presence_lag_max));
}

TEST_F(PresenceKeyTest, FalseClaimsOfALossCauseFewReads) {
  bob->directory.list_read_count = 0;
  for (std::uint32_t epoch_floor = 1; epoch_floor <= 300; ++epoch_floor) {
    bob->client.handle_epoch_floor_claimed(network.now, epoch_floor, {});
    network.run_for(1s);
  }
  EXPECT_LE(bob->directory.list_read_count, 8);
  EXPECT_EQ(bob->event_counts["ann"], 1);
}

/// The parameter is the new epoch floor. The lost history has three changes, so the versions that
/// follow the restore are lower than its own, equal or higher.
struct RestoredDirectoryTest : PresenceKeyTest, testing::WithParamInterface<std::uint32_t> {
  RestoredDirectoryTest() {
    const PresenceAccounts backup = accounts;
    remove_users(3);
    network.run_for(15s);
    restore_backup(backup, GetParam());
  }
};

TEST_P(RestoredDirectoryTest, RunningClientAppliesItsChanges) {
  ann->run_command({block_user, "eve"});
  ann->run_command({add_contact, "dan"});
  choose_presence(*ann, busy);
  EXPECT_FALSE(eve->wait_until_shown("ann", busy, presence_lag_max));
  EXPECT_EQ(eve->shown_presence["ann"], offline);
  for (PresenceDevice* contact : {bob, dan}) {
    EXPECT_EQ(contact->shown_presence["ann"], busy) << contact->name;
    EXPECT_EQ(ann->shown_presence[contact->name], online) << contact->name;
  }
}

TEST_P(RestoredDirectoryTest, ClientLearnsOfItFromAKeyThatTheOwnerSupplies) {
  bob->directory.error_code = ErrorCode::unavailable;
  ann->run_command({list_contacts});
  network.run_for(5s);
  bob->client.handle_contact_key(
      network.now, ann->ticket.claims.user,
      ann->client.answer_key_query(network.now, bob->get_session_id(), {}).value());
  bob->directory.error_code.reset();
  choose_presence(*bob, away);
  EXPECT_TRUE(ann->wait_until_shown("bob", away, presence_lag_max));
}

TEST_P(RestoredDirectoryTest, RestartedClientsSeeEachOther) {
  restart_device(ann);
  restart_device(bob);
  network.run_for(presence_lag_max);
  EXPECT_EQ(bob->shown_presence["ann"], online);
  EXPECT_EQ(ann->shown_presence["bob"], online);
}

TEST_P(RestoredDirectoryTest, RestartedClientSeesOneThatKeptRunning) {
  restart_device(bob);
  choose_presence(*ann, away);
  network.run_for(presence_lag_max);
  EXPECT_EQ(bob->shown_presence["ann"], away);
  EXPECT_EQ(eve->shown_presence["ann"], away);
  EXPECT_EQ(ann->shown_presence["bob"], online);
  const int read_count = bob->directory.access_read_count + bob->directory.list_read_count;
  network.run_for(5min);
  EXPECT_EQ(bob->directory.access_read_count + bob->directory.list_read_count, read_count);
}

INSTANTIATE_TEST_SUITE_P(EpochFloors, RestoredDirectoryTest, testing::Values(1, 2, 3, 1000));

}  // namespace
}  // namespace cedarline::test
