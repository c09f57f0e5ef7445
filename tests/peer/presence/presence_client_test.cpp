#include <gmock/gmock.h>

#include "support/presence_network.hpp"

namespace cedarline::test {
namespace {

using enum Presence;
using testing::ElementsAre;

struct PresenceClientTest : testing::Test, PresenceNetwork {
  PresenceClientTest() {
    add_supernodes(4);
    link_accounts("ann", "bob");
    network.run_for(2s);
  }
};

TEST_F(PresenceClientTest, MutualContactSeesEachPresence) {
  PresenceDevice& ann = add_device("ann");
  PresenceDevice& bob = add_device("bob");
  ASSERT_TRUE(ann.wait_until_shown("bob", online, 2s));
  for (const Presence presence : {away, busy, invisible, online}) {
    EXPECT_FALSE(bob.run_command({.kind = CommandKind::set_presence, .presence = presence}).error);
    EXPECT_EQ(bob.client.get_presence(), presence);
    EXPECT_TRUE(ann.wait_until_shown("bob", presence == invisible ? offline : presence, 2s));
  }
  EXPECT_EQ(ann.event_counts["bob"], 5);
  EXPECT_THAT(ann.run_command({.kind = CommandKind::list_contacts}).contacts,
              ElementsAre(Contact{"bob", online, "", ContactState::mutual}));
}

TEST_F(PresenceClientTest, OfflineCannotBeSet) {
  const Reply reply =
      add_device("ann").run_command({.kind = CommandKind::set_presence, .presence = offline});
  EXPECT_EQ(reply.error.value().code, ErrorCode::invalid_argument);
}

TEST_F(PresenceClientTest, DamagedStoredPresenceIsInvisible) {
  PresenceDevice& ann = add_device("ann");
  const PresenceDevice& bob = add_device("bob", {}, {{overlay::StateKey::presence, Bytes{0}}});
  EXPECT_EQ(bob.client.get_presence(), invisible);
  EXPECT_FALSE(ann.wait_until_shown("bob", online, 10s));
}

TEST_F(PresenceClientTest, QueuedPresenceCommandsShareOneWrite) {
  PresenceDevice& bob = add_device("bob");
  for (int index = 0; index < 10'000; ++index) {
    bob.client.handle_command(
        network.now, {},
        {.kind = CommandKind::set_presence, .presence = index % 2 == 0 ? away : busy});
  }
  network.run_for(1ms);
  EXPECT_EQ(std::ranges::count_if(bob.replies, [](const Reply& reply) { return !reply.error; }),
            10'000);
  EXPECT_EQ(bob.store_counts[overlay::StateKey::presence], 1);
  EXPECT_EQ(add_device("bob", {}, bob.state).client.get_presence(), busy);
}

TEST_F(PresenceClientTest, OfflineListComesFromTheCacheAndLacksOnlyUnacknowledgedChanges) {
  PresenceDevice& ann = add_device("ann");
  network.run_for(2s);
  PresenceDevice& restarted = devices.emplace_back(*this, allocate_address(), "ann");
  restarted.state = ann.state;
  restarted.directory.session = ann.directory.session;
  const Command list{.kind = CommandKind::list_contacts, .user = "ann"};
  for (PresenceDevice* device : {&ann, &restarted}) {
    device->directory.error_code = ErrorCode::unavailable;
    const Reply reply = device->run_command(list);
    EXPECT_TRUE(reply.is_cached);
    EXPECT_THAT(reply.contacts, ElementsAre(Contact{"bob", offline, "", ContactState::mutual}));
  }
  EXPECT_TRUE(restarted.run_command({.kind = CommandKind::list_contacts, .user = "eve"}).error);
  ann.directory.error_code = ErrorCode::outcome_unknown;
  ann.run_command({.kind = CommandKind::add_contact, .user = "eve"});
  ann.directory.error_code = ErrorCode::unavailable;
  restarted.state = ann.state;
  for (PresenceDevice* device : {&ann, &restarted}) {
    EXPECT_THAT(device->run_command(list).contacts,
                ElementsAre(Contact{"bob", offline, "", ContactState::mutual}));
  }
}

TEST_F(PresenceClientTest, PresenceFollowsTheOtherUsersList) {
  PresenceDevice& ann = add_device("ann");
  PresenceDevice& eve = add_device("eve");
  network.run_for(1s);
  ann.run_command({.kind = CommandKind::add_contact, .user = "eve"});
  EXPECT_FALSE(ann.wait_until_shown("eve", online, 30s));
  using enum CommandKind;
  for (const auto& [kind, expected] :
       {std::pair(add_contact, online), std::pair(block_user, offline),
        std::pair(unblock_user, online), std::pair(remove_contact, offline)}) {
    eve.run_command({.kind = kind, .user = "ann"});
    EXPECT_TRUE(ann.wait_until_shown("eve", expected, 4s)) << to_string(kind);
  }
  network.run_for(2min);
  EXPECT_EQ(eve.shown_presence["ann"], offline);
  EXPECT_EQ(ann.directory.access_read_count, 4);
  EXPECT_EQ(ann.directory.list_read_count, 1);
}

TEST_F(PresenceClientTest, KeyRotationIsInvisibleToRemainingContacts) {
  link_accounts("bob", "eve");
  PresenceDevice& ann = add_device("ann");
  PresenceDevice& bob = add_device("bob");
  ASSERT_TRUE(ann.wait_until_shown("bob", online, 2s));
  bob.run_command({.kind = CommandKind::remove_contact, .user = "eve"});
  bob.run_command({.kind = CommandKind::set_presence, .presence = busy});
  EXPECT_TRUE(ann.wait_until_shown("bob", busy, 4s));
  EXPECT_EQ(ann.event_counts["bob"], 2);
}

TEST_F(PresenceClientTest, PopularUsersListChangeCausesFewDirectoryReads) {
  PresenceDevice& bob = add_device("bob");
  for (int index = 0; index < 200; ++index) {
    accounts["user" + std::to_string(index)].contacts.insert("bob");
    add_device("user" + std::to_string(index));
  }
  network.run_for(3s);
  bob.run_command({.kind = CommandKind::add_contact, .user = "user199"});
  network.run_for(15s);
  int read_count = 0;
  for (PresenceDevice& device : devices) {
    read_count += device.directory.access_read_count;
    EXPECT_EQ(device.shown_presence["bob"], device.name == "user199" ? online : offline);
  }
  EXPECT_LE(read_count, 5);
}

TEST_F(PresenceClientTest, LongestContactListIsServed) {
  for (std::size_t index = 1; index < contacts_max; ++index) {
    link_accounts("ann", "user" + std::to_string(index));
    if (index % 50 == 0) {
      add_device("user" + std::to_string(index));
    }
  }
  PresenceDevice& ann = add_device("ann");
  network.run_for(6s);
  EXPECT_EQ(ann.shown_presence.size(), devices.size() - 1);
}

TEST_F(PresenceClientTest, ResumeUsesTheCachedListAndPresence) {
  PresenceDevice& ann = add_device("ann");
  PresenceDevice& bob = add_device("bob");
  bob.run_command({.kind = CommandKind::set_presence, .presence = away});
  network.run_for(2s);
  bob.host.node = nullptr;
  detach_everywhere(bob, overlay::DetachReason::timed_out);
  ASSERT_TRUE(ann.wait_until_shown("bob", offline, 2s));
  PresenceDevice& resumed = add_device("bob", {}, bob.state);
  EXPECT_TRUE(ann.wait_until_shown("bob", away, 2s));
  EXPECT_TRUE(resumed.wait_until_shown("ann", online, 2s));
  EXPECT_EQ(resumed.directory.list_read_count, 0);
}

TEST_F(PresenceClientTest, StaleDamagedOrForeignCacheIsReplaced) {
  PresenceDevice& ann = add_device("ann");
  network.run_for(2s);
  EXPECT_EQ(ann.state.count(overlay::StateKey::contacts), 1);
  auto truncated_state = ann.state;
  truncated_state[overlay::StateKey::contacts].pop_back();
  add_device("ann", {}, truncated_state);
  add_device("bob", {}, ann.state);
  ++accounts["ann"].list_version;
  add_device("ann", {}, ann.state);
  network.run_for(2s);
  for (const PresenceDevice& device : devices) {
    EXPECT_EQ(device.directory.list_read_count, 1);
  }
}

TEST_F(PresenceClientTest, ChangeWithUnknownOutcomeIsReadBack) {
  accounts["eve"].contacts.insert("ann");
  PresenceDevice& ann = add_device("ann");
  PresenceDevice& eve = add_device("eve");
  network.run_for(2s);
  ann.directory.error_code = ErrorCode::outcome_unknown;
  EXPECT_TRUE(ann.run_command({.kind = CommandKind::add_contact, .user = "eve"}).error);
  network.run_for(5s);
  ann.directory.error_code.reset();
  EXPECT_TRUE(eve.wait_until_shown("ann", online, 30s));
  EXPECT_TRUE(ann.wait_until_shown("eve", online, 2s));
}

TEST_F(PresenceClientTest, ChangeGivenDuringSignInIsApplied) {
  link_accounts("bob", "eve");
  PresenceDevice& bob = add_device("bob");
  network.run_for(2s);
  bob.client.handle_command(network.now, {}, {.kind = CommandKind::remove_contact, .user = "eve"});
  bob.client.handle_change(network.now, overlay::Change::signed_in);
  network.run_for(2s);
  PresenceDevice& resumed = add_device("bob", {}, bob.state);
  EXPECT_TRUE(add_device("ann").wait_until_shown("bob", online, 2s));
  EXPECT_EQ(resumed.directory.list_read_count, 0);
}

TEST_F(PresenceClientTest, OverlappingChangesAreAllApplied) {
  accounts["eve"].contacts.insert("ann");
  PresenceDevice& ann = add_device("ann");
  add_device("bob");
  add_device("eve");
  ASSERT_TRUE(ann.wait_until_shown("bob", online, 2s));
  ann.client.handle_command(network.now, {}, {.kind = CommandKind::add_contact, .user = "eve"});
  ann.client.handle_command(network.now, {}, {.kind = CommandKind::remove_contact, .user = "bob"});
  EXPECT_TRUE(ann.wait_until_shown("eve", online, 2s));
  EXPECT_EQ(ann.shown_presence["bob"], offline);
}

TEST_F(PresenceClientTest, ReplacedDeviceAndItsCallPartyLearnOfTheNewSession) {
  // Where both devices attach, the attachment layer tells the old one, and the index does not.
  PresenceDevice& old_device = add_device("bob", {0, 1, 2});
  PresenceDevice& eve = add_device("eve");
  eve.client.set_call_party(network.now, old_device.ticket.claims.user);
  network.run_for(3s);
  const link::SessionId session = add_device("bob", {1, 2, 3}).get_session_id();
  EXPECT_TRUE(network.run_until([&] { return old_device.seen_sessions.contains(session); }, 1s));
  EXPECT_TRUE(network.run_until([&] { return eve.seen_sessions.contains(session); }, 2s));
}

TEST_F(PresenceClientTest, LateDisconnectOfReplacedSessionLeavesUserOnline) {
  PresenceDevice& ann = add_device("ann");
  PresenceDevice& old_device = add_device("bob", {0});
  network.run_for(3s);
  const overlay::AttachedClient old_client{old_device.get_session_id()};
  add_device("bob", {0, 1});
  network.run_for(3s);
  supernodes[0].index.handle_client_detached(network.now, old_client,
                                             overlay::DetachReason::signed_out);
  network.run_for(presence_lag_max);
  EXPECT_EQ(ann.event_counts["bob"], 1);
  EXPECT_EQ(ann.find_user("bob").value().supernodes.size(), 2);
}

TEST_F(PresenceClientTest, CachesTheAttachmentsOfContactsOnly) {
  PresenceDevice& ann = add_device("ann");
  const PresenceDevice& bob = add_device("bob", {0, 1});
  const PresenceDevice& eve = add_device("eve");
  network.run_for(presence_lag_max);
  EXPECT_EQ(ann.client.get_cached_attachments(bob.ticket.claims.user), bob.attachments);
  EXPECT_TRUE(ann.client.get_cached_attachments(eve.ticket.claims.user).empty());
}

TEST_F(PresenceClientTest, LookupWithoutAttachmentFailsAtOnce) {
  pool.clear();
  PresenceDevice& ann = add_device("ann");
  const TimePoint start_time = network.now;
  EXPECT_FALSE(ann.find_user("bob"));
  EXPECT_EQ(network.now, start_time);
}

TEST_F(PresenceClientTest, SubscriptionFollowsThePrimary) {
  PresenceDevice& ann = add_device("ann");
  PresenceDevice& bob = add_device("bob");
  network.run_for(3s);
  std::swap(ann.attachments[0], ann.attachments[1]);
  ann.client.handle_change(network.now, overlay::Change::attachments_changed);
  network.filter = [&](Packet& packet) {
    return packet.source != ann.attachments[1] || packet.destination.address != ann.host.address;
  };
  bob.run_command({.kind = CommandKind::set_presence, .presence = away});
  EXPECT_TRUE(ann.wait_until_shown("bob", away, 2s));
}

TEST_F(PresenceClientTest, UserOn100000ListsCostsOneCopyForEachSupernode) {
  for (int index = 0; index < 100'000; ++index) {
    accounts["user" + std::to_string(index)].contacts.insert("star");
  }
  constexpr std::size_t watcher_count = 500;
  for (std::size_t index = 0; index < watcher_count; ++index) {
    link_accounts("star", "user" + std::to_string(index));
    add_device("user" + std::to_string(index));
  }
  PresenceDevice& star = add_device("star");
  network.run_for(15s);
  std::size_t index_byte_count = 0;
  network.filter = [&](Packet& packet) {
    if (std::ranges::count(pool, packet.source) > 0 &&
        std::ranges::count(pool, packet.destination.address) > 0) {
      index_byte_count += packet.datagram.size();
    }
    return true;
  };
  network.run_for(4s);
  const std::size_t idle_byte_count = std::exchange(index_byte_count, 0);
  star.run_command({.kind = CommandKind::set_presence, .presence = away});
  network.run_for(4s);
  // A copy for each watcher would add over 60,000 bytes.
  EXPECT_LT(index_byte_count, idle_byte_count + 1000 * pool.size());
  for (std::size_t index = 0; index < watcher_count; ++index) {
    EXPECT_EQ(devices[index].shown_presence["star"], away);
  }
}

TEST_F(PresenceClientTest, NewServersOlderRecordOfTheSameContentShowsAMissingContactAgain) {
  const PresenceDevice& bob = add_device("bob");
  const UserId user = bob.ticket.claims.user;
  const overlay::PresenceKey key{1, {7}};
  presence::ContactBook book(add_device("ann").context);
  book.replace_list(network.now, {.contacts = {{"bob", {user, 0, key}}}});
  const auto deliver_record = [&](std::uint32_t revision) {
    presence::Record record{.version = {Epoch{1}, revision}, .ticket = bob.ticket};
    presence::encrypt_presence(*suite, key, record.version, online, record.body);
    record.signature =
        presence::sign_body(*suite, bob.keys.signing, user, record.version, record.body);
    book.handle_update(network.now, {presence::UpdateKind::complete, user, record});
  };
  deliver_record(4);
  book.handle_update(network.now,
                     {presence::UpdateKind::missing, user, {.version = {Epoch{1}, 5}}});
  // The server will not send revision 4, which changes only the leases.
  deliver_record(2);
  book.handle_timeout(network.now + presence_lag_max);
  EXPECT_EQ(book.get_shown_presence(user), online);
}

TEST_F(PresenceClientTest, IdleClientSendsNothing) {
  const PresenceDevice& ann = add_device("ann");
  add_device("bob");
  network.run_for(5s);
  int datagram_count = 0;
  network.filter = [&](Packet& packet) {
    datagram_count += packet.source == ann.host.address ? 1 : 0;
    return true;
  };
  network.run_for(1min);
  EXPECT_EQ(datagram_count, 0);
}

}  // namespace
}  // namespace cedarline::test
