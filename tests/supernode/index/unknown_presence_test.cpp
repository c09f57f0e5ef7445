// A client that cannot know a contact's presence says so, and only then.
#include <gtest/gtest.h>

#include "protocol/presence/lag_bound.hpp"
#include "supernode/index/group.hpp"
#include "support/presence_network.hpp"

namespace cedarline::test {
namespace {

struct UnknownPresenceTest : testing::Test, PresenceNetwork {
  UnknownPresenceTest() {
    add_supernodes(6);
    network.run_for(1min);
    link_accounts("ann", "bob");
    link_accounts("ann", "cat");  // Never signs in.
    ann = &add_device("ann", {0, 1, 2});
    bob = &add_device("bob", {3, 4});
    network.run_for(1min);
  }

  void isolate_ann() {
    network.filter = [address = ann->host.address](const Packet& packet) {
      return packet.source != address && packet.destination.address != address;
    };
    network.run_for(network.one_way_delay);  // A Check may be in transit.
  }

  /// Cuts the paths between the first `count` supernodes and the rest.
  void split_pool(std::uint32_t count) {
    network.filter = [this, count](const Packet& packet) {
      const Address& destination = packet.destination.address;
      return std::ranges::count(pool, packet.source) == 0 ||
             std::ranges::count(pool, destination) == 0 ||
             (packet.source.ip <= count) == (destination.ip <= count);
    };
  }

  std::vector<Presence> list_presences() {
    std::vector<Presence> presences;
    for (const Contact& contact : ann->run_command({.kind = CommandKind::list_contacts}).contacts) {
      presences.push_back(contact.presence);
    }
    return presences;
  }

  PresenceDevice* ann = nullptr;
  PresenceDevice* bob = nullptr;
};

TEST_F(UnknownPresenceTest, IsolatedClientShowsUnknownUntilItReturns) {
  isolate_ann();
  network.run_for(presence::unconfirmed_duration_max);
  EXPECT_EQ(ann->shown_presence["bob"], Presence::unknown);
  EXPECT_EQ(ann->shown_presence["cat"], Presence::unknown);
  EXPECT_EQ(list_presences(), std::vector(2, Presence::unknown));
  network.run_for(3min);
  network.filter = {};
  EXPECT_TRUE(ann->wait_until_shown("bob", Presence::online, 15s));
  EXPECT_EQ(ann->shown_presence["cat"], Presence::offline);
  EXPECT_EQ(ann->event_counts["bob"], 3);
}

TEST_F(UnknownPresenceTest, RemovalAndSignOutEndTheUnknownDisplay) {
  isolate_ann();
  network.run_for(presence::unconfirmed_duration_max);
  ASSERT_FALSE(ann->run_command({.kind = CommandKind::remove_contact, .user = "cat"}).error);
  EXPECT_EQ(ann->shown_presence["cat"], Presence::offline);
  ASSERT_EQ(ann->shown_presence["bob"], Presence::unknown);
  ann->directory.session.reset();
  ann->client.handle_change(network.now, overlay::Change::signed_out);
  EXPECT_EQ(ann->shown_presence["bob"], Presence::offline);
}

TEST_F(UnknownPresenceTest, SuccessiveCrashesOfTheServerShowNothingUnknown) {
  network.one_way_delay = presence::bound::round_trip / 2;
  for (std::size_t index = 0; index < 2; ++index) {
    network.run_for(1min + index * 7s);
    supernodes[index].crash_process();
  }
  network.run_for(2min);
  EXPECT_EQ(ann->event_counts["bob"], 1);
  EXPECT_EQ(ann->event_counts["cat"], 0);
}

TEST_F(UnknownPresenceTest, QueueThatIsShortButNeverEmptyShowsNothingUnknown) {
  constexpr int contact_count = 20;
  std::vector<PresenceDevice*> contacts;
  for (int index = 0; index < contact_count; ++index) {
    link_accounts("dan", "user" + std::to_string(index));
    contacts.push_back(&add_device("user" + std::to_string(index)));
  }
  link_accounts("dan", "cat");
  PresenceDevice& dan = add_device("dan", {0});
  network.one_way_delay = presence::bound::round_trip / 2;
  for (int step = 0; step < 1500; ++step) {
    const Presence presence = step / contact_count % 2 == 0 ? Presence::away : Presence::busy;
    contacts[step % contact_count]->client.handle_command(
        network.now, {}, {.kind = CommandKind::set_presence, .presence = presence});
    network.run_for(70ms);
  }
  EXPECT_GT(dan.event_counts["user0"], 10);  // Changes coalesce.
  EXPECT_EQ(dan.event_counts["cat"], 0);
}

// scenarios/cases/split-group-presence.toml, seed 4
TEST_F(UnknownPresenceTest, ClientWithAQueueOfSecondsKeepsItsServer) {
  Duration queue_delay{};
  network.filter = [&](Packet& packet) {
    packet.extra_delay = packet.source == ann->host.address ? queue_delay : Duration{};
    return true;
  };
  for (int step = 0; step < 16; ++step) {
    queue_delay = std::min<Duration>(2 * queue_delay + 100ms, 11s);
    ann->run_command({.kind = CommandKind::set_presence,
                      .presence = step % 2 == 0 ? Presence::away : Presence::busy});
    network.run_for(15s);
  }
  EXPECT_EQ(ann->event_counts["bob"], 1);
  EXPECT_EQ(bob->shown_presence["ann"], Presence::busy);
}

TEST_F(UnknownPresenceTest, CrashOfHalfThePoolIsNoSplitWhileTheDirectoryStillCountsIt) {
  for (std::size_t index = 3; index < 6; ++index) {
    supernodes[index].host.node = nullptr;
  }
  bob->host.node = nullptr;
  network.run_for(15s);
  pool.resize(3);
  EXPECT_TRUE(ann->wait_until_shown("bob", Presence::offline, presence::bound::lapse));
  network.run_for(2min);
  EXPECT_EQ(ann->event_counts["bob"], 2);
  EXPECT_EQ(ann->event_counts["cat"], 0);
}

TEST_F(UnknownPresenceTest, ClientsLeaveTheSmallerPartOfASplitPool) {
  split_pool(2);
  network.run_for(2min);
  for (int second_count = 0; second_count < 120; ++second_count) {
    ASSERT_EQ(ann->shown_presence["bob"], Presence::online);
    ASSERT_EQ(bob->shown_presence["ann"], Presence::online);
    ASSERT_EQ(ann->shown_presence["cat"], Presence::offline);
    network.run_for(1s);
  }
}

// No part has half of the pool, so eve keeps moving among them.
TEST_F(UnknownPresenceTest, ContactThatMovesBetweenThreePartsIsNeverShownOffline) {
  link_accounts("dan", "eve");
  PresenceDevice& dan = add_device("dan", {0, 1});
  add_device("eve", {0, 2, 4});
  network.run_for(30s);
  network.filter = [this](const Packet& packet) {
    const Address& destination = packet.destination.address;
    return std::ranges::count(pool, packet.source) == 0 ||
           std::ranges::count(pool, destination) == 0 ||
           (packet.source.ip - 1) / 2 == (destination.ip - 1) / 2;
  };
  network.run_for(presence_lag_max);
  EXPECT_FALSE(dan.wait_until_shown("eve", Presence::offline, 3min));
  network.filter = {};
  network.run_for(presence_lag_max);
  EXPECT_EQ(dan.shown_presence["eve"], Presence::online);
  EXPECT_EQ(ann->shown_presence["cat"], Presence::offline);
}

TEST_F(UnknownPresenceTest, ClientLeavesAServerThatAloneCannotReachAGroup) {
  add_supernodes(70);
  network.run_for(3min);
  const auto get_group = [](auto key) {
    return presence::Group::from_position(presence::get_position(key), 3);
  };
  const presence::Group group = get_group(crypto::derive_user_id("bob"));
  const auto server = std::ranges::find_if(
      pool.begin() + 6, pool.end(),
      [&](const Address& address) { return get_group(address).index / 4 != group.index / 4; });
  link_accounts("dan", "bob");
  PresenceDevice& dan = add_device("dan", {static_cast<std::size_t>(server - pool.begin()), 0, 1});
  ASSERT_TRUE(dan.wait_until_shown("bob", Presence::online, 10s));
  network.filter = [&](const Packet& packet) {
    const Address& destination = packet.destination.address;
    return packet.source != *server || std::ranges::count(pool, destination) == 0 ||
           get_group(destination).index / 2 != group.index / 2;
  };
  network.run_for(2min);
  bob->run_command({.kind = CommandKind::set_presence, .presence = Presence::away});
  EXPECT_TRUE(dan.wait_until_shown("bob", Presence::away, presence::bound::delivery));
}

// journal/bugs/pool-partition-breaks-presence.md
TEST_F(UnknownPresenceTest, ExpectedFailureClientThatCannotLeaveASmallPartIsNotShownOffline) {
  add_device("cat", {0});
  ASSERT_TRUE(ann->wait_until_shown("cat", Presence::online, 10s));
  split_pool(1);
  network.run_for(3min);
  EXPECT_NE(ann->shown_presence["cat"], Presence::offline);
}

// Each response to a change postpones the member's periodic Check. With many groups, most changes
// add one user, who is offline.
TEST(SubscriptionChurnTest, ChangesThatCauseNoUpdateStillConfirmTheGroup) {
  PresenceNetwork world;
  world.add_supernodes(1);
  world.link_accounts("ann", "bob");
  PresenceDevice& ann = world.add_device("ann");
  world.add_device("bob");
  world.network.run_for(30s);
  for (int index = 0; index < 150; ++index) {
    const std::string name = "user" + std::to_string(index);
    world.link_accounts(name, "offline" + std::to_string(index));
    world.add_device(name);
    world.network.run_for(500ms);
    ASSERT_EQ(ann.shown_presence["bob"], Presence::online) << "after " << index << " clients";
  }
}

}  // namespace
}  // namespace cedarline::test
