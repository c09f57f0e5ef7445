#include <gmock/gmock.h>

#include "crypto/key_chain.hpp"
#include "harness/engine/model_suite.hpp"
#include "support/directory_world.hpp"

namespace cedarline::test {
namespace {

class ContactListTest : public testing::Test, public DirectoryWorld {
 protected:
  ContactListTest() : DirectoryWorld(3, harness::get_model_suite()) {}

  static std::optional<overlay::PresenceKey> fetch_key(SessionDevice& device, const char* user,
                                                       std::uint32_t version = 0) {
    return device
        .run_request<overlay::ContactAccess>(&peer::Session::fetch_contact_access,
                                             crypto::derive_user_id(user), version)
        .value()
        .presence_key;
  }

  /// Returns the names, which have the greatest length.
  std::vector<std::string> import_accounts(std::size_t count) {
    std::vector<std::string> names;
    for (std::size_t index = 0; index < count; ++index) {
      names.emplace_back(std::to_string(index)).resize(user_name_size_max, 'x');
      cluster.import_account({.name = names.back()}, password);
    }
    return names;
  }
};

TEST_F(ContactListTest, NewContactGetsNoKeyFromBeforeItsAccess) {
  SessionDevice& ann = add_signed_in_device("ann");
  SessionDevice& bob = add_signed_in_device("bob");
  ASSERT_TRUE(change_list(bob, CommandKind::add_contact, "ann"));
  // The additions exhaust one chain, and the removal starts a third.
  std::vector earlier_keys{fetch_list(ann).value().own_presence_key};
  const auto names = import_accounts(crypto::key_chain_steps_max + 2);
  for (const std::string& name : names) {
    earlier_keys.push_back(
        change_list(ann, CommandKind::add_contact, name).value().own_presence_key);
    network.run_for(1s);
  }
  EXPECT_EQ(earlier_keys.back().version, earlier_keys.front().version + 1);
  earlier_keys.push_back(
      change_list(ann, CommandKind::remove_contact, names[0]).value().own_presence_key);
  const auto current = change_list(ann, CommandKind::add_contact, "bob").value().own_presence_key;
  for (const overlay::PresenceKey& earlier : earlier_keys) {
    EXPECT_NE(earlier.key, current.key);
    EXPECT_EQ(fetch_key(bob, "ann", earlier.version).value().key, current.key);
  }
}

TEST_F(ContactListTest, OnlyMutualUnblockedContactsGetThePresenceKey) {
  SessionDevice& ann = add_signed_in_device("ann");
  SessionDevice& bob = add_signed_in_device("bob");
  const auto added = change_list(ann, CommandKind::add_contact, "bob").value();
  EXPECT_FALSE(added.access.presence_key);
  EXPECT_FALSE(fetch_key(bob, "ann"));
  const auto mutual = change_list(bob, CommandKind::add_contact, "ann").value();
  EXPECT_EQ(mutual.access.presence_key.value().key, added.own_presence_key.key);

  const auto blocked = change_list(ann, CommandKind::block_user, "bob").value();
  EXPECT_NE(blocked.own_presence_key.key, added.own_presence_key.key);
  EXPECT_FALSE(fetch_key(bob, "ann"));
  const auto unblocked = change_list(ann, CommandKind::unblock_user, "bob").value();
  EXPECT_EQ(fetch_key(bob, "ann").value().key, unblocked.own_presence_key.key);
  EXPECT_EQ(unblocked.own_presence_key.key, crypto::advance_key(blocked.own_presence_key.key));

  const auto removed = change_list(ann, CommandKind::remove_contact, "bob").value();
  EXPECT_GT(removed.own_presence_key.version, blocked.own_presence_key.version);
  EXPECT_FALSE(fetch_key(bob, "ann"));
  ann.restart_process();
  ASSERT_TRUE(ann.wait_until_signed_in(1s));
  EXPECT_EQ(ann.get_session().get_session()->list_version, removed.list_version);
}

TEST_F(ContactListTest, RefusesUnknownUserAndOwnUser) {
  SessionDevice& ann = add_signed_in_device("ann");
  EXPECT_EQ(get_error_code(change_list(ann, CommandKind::add_contact, "nobody")),
            ErrorCode::unknown_user);
  EXPECT_EQ(get_error_code(change_list(ann, CommandKind::block_user, "ann")),
            ErrorCode::invalid_argument);
  EXPECT_EQ(fetch_list(ann).value().list_version, ann.get_session().get_session()->list_version);
}

TEST_F(ContactListTest, LongestListsAreReadOverSlowLossyLinkAndCannotGrow) {
  std::vector<UserId> users;
  for (const std::string& name : import_accounts(contacts_max)) {
    users.push_back(crypto::derive_user_id(name));
  }
  cluster.import_account({.name = "ann", .contacts = users, .blocked = users}, password);
  SessionDevice& ann = add_signed_in_device("ann");
  network.one_way_delay = 100ms;
  network.filter = [&](const Packet&) { return !cluster.random.draw_bernoulli(0.01); };
  const TimePoint start = network.now;
  const overlay::ContactList list = fetch_list(ann).value();
  EXPECT_LT(network.now - start, 3s);
  EXPECT_EQ(list.contacts.size(), contacts_max);
  EXPECT_EQ(list.blocked_users.size(), blocked_users_max);
  for (const CommandKind kind : {CommandKind::add_contact, CommandKind::block_user}) {
    EXPECT_EQ(get_error_code(change_list(ann, kind, "bob")), ErrorCode::limit_exceeded);
  }
  users.push_back(crypto::derive_user_id("bob"));
  EXPECT_THROW(cluster.import_account({.name = "eve", .contacts = users}, password), InputError);
}

TEST_F(ContactListTest, BackgroundReadOfALongListOutlastsTheCommandTimeout) {
  std::vector<UserId> users;
  for (const std::string& name : import_accounts(contacts_max)) {
    users.push_back(crypto::derive_user_id(name));
  }
  cluster.import_account({.name = "ann", .contacts = users}, password);
  SessionDevice& ann = add_signed_in_device("ann");
  network.one_way_delay = 600ms;
  EXPECT_FALSE(fetch_list(ann));
  std::size_t contact_count = 0;
  ann.get_session().fetch_contact_list_in_background(
      network.now, [&](TimePoint, const Result<overlay::ContactList>& list) {
        contact_count = list ? list->contacts.size() : 0;
      });
  network.run_for(presence_lag_max / 2);
  EXPECT_EQ(contact_count, contacts_max);
}

TEST_F(ContactListTest, PipelinedChangesAreBatchedAndKeepTheirOrder) {
  const std::vector<std::string> names = import_accounts(300);
  SessionDevice& ann = add_signed_in_device("ann");
  network.one_way_delay = 100ms;
  std::size_t success_count = 0;
  for (const std::string& name : names) {
    ann.get_session().change_list(
        network.now, CommandKind::add_contact, name,
        [&](TimePoint, const auto& result) { success_count += result ? 1 : 0; });
  }
  EXPECT_TRUE(change_list(ann, CommandKind::remove_contact, names.back()));
  EXPECT_EQ(success_count, names.size());
  EXPECT_EQ(fetch_list(ann).value().contacts.size(), names.size() - 1);
}

TEST_F(ContactListTest, PipelinedChangesOfOneContactShareRequests) {
  SessionDevice& ann = add_signed_in_device("ann");
  network.one_way_delay = 100ms;
  constexpr std::size_t change_count = 300;
  std::size_t success_count = 0;
  for (std::size_t index = 0; index < change_count; ++index) {
    ann.get_session().change_list(
        network.now, index % 2 == 0 ? CommandKind::remove_contact : CommandKind::add_contact, "bob",
        [&](TimePoint, const auto& result) { success_count += result ? 1 : 0; });
  }
  EXPECT_EQ(fetch_list(ann).value().contacts.size(), 1);
  EXPECT_EQ(success_count, change_count);
}

TEST_F(ContactListTest, AdditionToFullListIsRefusedAlthoughItsRequestThenRemovesAContact) {
  const std::vector<std::string> names = import_accounts(contacts_max);
  std::vector<UserId> users(names.size());
  std::ranges::transform(names, users.begin(), crypto::derive_user_id);
  cluster.import_account({.name = "ann", .contacts = users}, password);
  SessionDevice& ann = add_signed_in_device("ann");
  std::vector<ErrorCode> errors;
  // The first is sent alone.
  for (int count = 0; count < 2; ++count) {
    ann.get_session().change_list(
        network.now, CommandKind::add_contact, "bob",
        [&](TimePoint, const auto& result) { errors.push_back(result.error().code); });
  }
  EXPECT_TRUE(change_list(ann, CommandKind::remove_contact, names.front()));
  EXPECT_EQ(errors, std::vector(2, ErrorCode::limit_exceeded));
}

TEST_F(ContactListTest, DelayedWriteWithUnknownOutcomeDoesNotUndoLaterOne) {
  SessionDevice& ann = add_signed_in_device("ann");
  std::vector<Packet> delayed;
  record_packets(ann, delayed, false);
  EXPECT_EQ(get_error_code(change_list(ann, CommandKind::remove_contact, "bob")),
            ErrorCode::outcome_unknown);
  network.filter = nullptr;
  ASSERT_TRUE(change_list(ann, CommandKind::add_contact, "bob"));
  replay_packets(delayed);
  EXPECT_EQ(fetch_list(ann).value().contacts.size(), 1);
}

TEST(FaultyLogTest, EachCommandIsAppliedOnceDespiteLossDuplicationReorderingAndRollback) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    DirectoryWorld world(3, harness::get_model_suite(), seed);
    auto& replicas = world.cluster.replicas;
    world.cluster.log_faults = {0.3, 0.5, 600ms};
    SessionDevice& ann = world.add_signed_in_device("ann");
    MemoryKeyValueStore checkpoint = replicas[0].store;
    for (std::uint32_t round = 1; round <= 20; ++round) {
      const auto kind = round % 2 == 1 ? CommandKind::add_contact : CommandKind::remove_contact;
      ASSERT_EQ(world.change_list(ann, kind, "bob").value().list_version, 1 + round);
      ASSERT_EQ(world.fetch_list(ann).value().contacts.size(), round % 2);
      std::swap(replicas[round % 3].store, checkpoint);
      world.cluster.restart_replica(round % 3);
      ann.restart_process();
      ASSERT_TRUE(ann.wait_until_signed_in(60s));
      ASSERT_EQ(ann.get_session_id().epoch, make_epoch(1, round));
    }
    for (auto& replica : replicas) {
      std::erase_if(replica.store.values, [](const auto& pair) { return pair.first[0] == 'p'; });
      EXPECT_EQ(replica.store.values, replicas[0].store.values);
    }
  }
}

}  // namespace
}  // namespace cedarline::test
