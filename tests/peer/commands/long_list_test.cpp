#include <gmock/gmock.h>

#include "command_world.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;

class LongListTest : public testing::Test, public CommandWorld {
 protected:
  /// Ann has the longest list, and bob is her only mutual contact.
  LongListTest() : CommandWorld(1, 1) {
    directory::ImportedAccount account{.name = "ann", .contacts = {crypto::derive_user_id("bob")}};
    while (account.contacts.size() < contacts_max) {
      const std::string name = "filler" + std::to_string(account.contacts.size());
      const auto [key, value] = directory::encode_imported_account({.name = name});
      cluster.replicas[0].store.put_value(key, value);
      account.contacts.push_back(crypto::derive_user_id(name));
    }
    cluster.import_account(account, password);
    cluster.import_account({.name = "bob", .contacts = {crypto::derive_user_id("ann")}}, password);
    cluster.restart_replicas();
    network.run_for(permit_wait);
  }
};

TEST_F(LongListTest, LoadsThroughATunnelWithoutBlockingCommands) {
  add_supernode();
  const WholePeer& bob = add_user("bob");
  WholePeer& device = add_user("carl");
  ASSERT_TRUE(device.wait_until_attached(2s));
  network.filter = [&](const Packet& packet) {
    return packet.source != device.host.address || !cluster.is_replica(packet.destination.address);
  };
  ASSERT_FALSE(device.run_command(make_sign_in("ann")).error);
  const TimePoint deadline = network.now + presence_lag_max;
  network.run_for(10s);
  EXPECT_FALSE(device.run_command(make_update("Ann")).error);
  EXPECT_TRUE(network.run_until([&] { return bob.count_events(EventKind::presence_changed) > 0; },
                                deadline - network.now));
}

TEST_F(LongListTest, LoadsThroughATunnelWhileItsUserChangesIt) {
  add_supernode();
  add_user("bob");
  WholePeer& device = add_user("carl");
  CEDARLINE_CHECK(device.wait_until_attached(2s));
  network.filter = [&](const Packet& packet) {
    return packet.source != device.host.address || !cluster.is_replica(packet.destination.address);
  };
  CEDARLINE_CHECK(!device.run_command(make_sign_in("ann")).error);
  for (int change_count = 0; change_count < 6; ++change_count) {
    network.run_for(20s);
    CEDARLINE_CHECK(
        !device.run_command({change_count % 2 == 0 ? block_user : unblock_user, "dora"}).error);
  }
  EXPECT_GT(device.count_events(EventKind::presence_changed), 0);
}

/// The parameter is the number of successful removals that precede the unknown one.
struct UnknownRemovalTest : LongListTest, testing::WithParamInterface<std::size_t> {};

TEST_P(UnknownRemovalTest, ReadDropsAContactWhoseRemovalHadAnUnknownOutcome) {
  add_supernode();
  WholePeer& device = add_user("carl");
  ASSERT_TRUE(device.wait_until_attached(2s));
  const auto is_tunnelled = [&](const Packet& packet) {
    return packet.source != device.host.address || !cluster.is_replica(packet.destination.address);
  };
  network.filter = is_tunnelled;
  ASSERT_FALSE(device.run_command(make_sign_in("ann")).error);
  network.run_for(20s);
  const directory::AccountStore accounts(cluster.replicas[0].store);
  const auto get_contact_name = [&] {
    return accounts.find_account(get_account("ann").contacts.at(100)).value().name;
  };
  for (std::size_t count = 0; count < GetParam(); ++count) {
    ASSERT_FALSE(device.run_command({remove_contact, get_contact_name()}).error);
  }
  const std::string name = get_contact_name();
  network.filter = [&](const Packet& packet) {
    return is_tunnelled(packet) && !cluster.is_replica(packet.source);
  };
  ASSERT_EQ(get_outcome(device.run_command({remove_contact, name})), ErrorCode::outcome_unknown);
  network.filter = is_tunnelled;
  ASSERT_TRUE(network.run_until(
      [&] {
        return device.records.contains(overlay::StateKey::contacts) &&
               device.records.at(overlay::StateKey::contacts).size() > contacts_max;
      },
      3min));
  cut_off_peer(device);
  const Reply reply = device.run_command({list_contacts});
  EXPECT_EQ(reply.contacts.size(), contacts_max - 1 - GetParam());
  EXPECT_EQ(std::ranges::count(reply.contacts, name, &Contact::user), 0);
}

INSTANTIATE_TEST_SUITE_P(RemovalCounts, UnknownRemovalTest, testing::Values(0, 1));

class ChangingListTest : public LongListTest, public testing::WithParamInterface<int> {};

// Each read runs until its deadline and continues with the pages of those before it.
TEST_P(ChangingListTest, ReadThatSpansChangesEqualsTheStoredLists) {
  add_supernode();
  WholePeer& device = add_user("carl");
  ASSERT_TRUE(device.wait_until_attached(2s));
  bool is_dropping_replies = false;
  network.filter = [&](const Packet& packet) {
    return packet.source == device.host.address
               ? !cluster.is_replica(packet.destination.address)
               : !is_dropping_replies || packet.destination.address != device.host.address;
  };
  ASSERT_FALSE(device.run_command(make_sign_in("ann")).error);
  SeededRandom random(GetParam());
  const auto draw_change = [&] {
    return Command{
        std::array{add_contact, remove_contact, block_user, unblock_user}.at(random.draw_below(4)),
        "filler" + std::to_string(1 + random.draw_below(60))};
  };
  Reply reply;
  for (int round = 0; round < 100 && (reply.contacts.empty() || reply.is_cached); ++round) {
    std::vector<Command> changes(1 + random.draw_below(12));
    std::ranges::generate(changes, draw_change);
    if (round == 4) {
      network.run_for(2s);
      is_dropping_replies = true;
    }
    run_together(device, changes);
    is_dropping_replies = false;
    reply = device.run_command({list_contacts});
  }
  ASSERT_FALSE(reply.error || reply.is_cached);
  std::vector<UserId> contacts;
  std::vector<UserId> blocked;
  contacts.reserve(reply.contacts.size());
  for (const Contact& contact : reply.contacts) {
    contacts.push_back(crypto::derive_user_id(contact.user));
  }
  std::ranges::transform(reply.blocked_users, std::back_inserter(blocked), crypto::derive_user_id);
  std::ranges::sort(contacts);
  std::ranges::sort(blocked);
  EXPECT_EQ(contacts, get_account("ann").contacts);
  EXPECT_EQ(blocked, get_account("ann").blocked);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ChangingListTest, testing::Range(0, 8));

TEST_F(LongListTest, ReadsThatWaitForASignInAreLimitedToo) {
  WholePeer& device = add_user("ann");
  network.run_for(30s);
  cut_off_peer(device);
  for (int round = 0; round < 2; ++round) {
    device.replies.clear();
    device.submit_command(make_sign_in("ann"));
    for (int read_count = 0; read_count < 100; ++read_count) {
      device.submit_command({list_contacts});
      network.run_for(1ms);
    }
    network.run_for(reply_deadline);
    EXPECT_EQ(device.replies.size(), 101);
    EXPECT_THAT(std::ranges::count_if(device.replies,
                                      [](const auto& entry) { return entry.second.is_cached; }),
                testing::AnyOf(16, 17));
  }
}

TEST_F(LongListTest, ReadsContinueAtTheRateLimit) {
  network.one_way_delay = 1ms;
  WholePeer& device = add_user("ann");
  for (int read_count = 0; read_count < 30; ++read_count) {
    const Reply reply = device.run_command({list_contacts});
    ASSERT_EQ(get_outcome(reply), ok) << "read " << read_count;
    ASSERT_FALSE(reply.is_cached);
    ASSERT_EQ(reply.contacts.size(), contacts_max);
  }
}

}  // namespace
}  // namespace cedarline::test
