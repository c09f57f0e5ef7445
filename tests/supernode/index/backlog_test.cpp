// Bulk transfers must not keep changes from their watchers.
#include <ranges>

#include <gtest/gtest.h>

#include "protocol/presence/lag_bound.hpp"
#include "supernode/index/group.hpp"
#include "support/presence_network.hpp"

namespace cedarline::test {
namespace {

void link_all_users(PresenceNetwork& world, std::size_t user_count) {
  for (std::size_t index = 0; index < user_count; ++index) {
    for (std::size_t other = index + 1; other < user_count; ++other) {
      world.link_accounts("user" + std::to_string(index), "user" + std::to_string(other));
    }
  }
}

std::size_t count_displays(const PresenceNetwork& world, Presence presence) {
  std::size_t count = 0;
  for (const PresenceDevice& device : world.devices) {
    count += std::ranges::count(device.shown_presence | std::views::values, presence);
  }
  return count;
}

struct PresenceBacklogTest : testing::Test, PresenceNetwork {};

TEST_F(PresenceBacklogTest, BusyMemberSendsAFreshChangeToALoadingOne) {
  add_supernodes(1);
  for (int index = 0; index < 300; ++index) {
    link_accounts("star", "user" + std::to_string(index));
    add_device("user" + std::to_string(index));
  }
  PresenceDevice& star = add_device("star");
  network.run_for(40s);
  // Each change of this user fills the first supernode's budget for a second.
  const auto run_under_load = [&](int second_count) {
    for (int count = 0; count < 2 * second_count; ++count) {
      star.run_command({.kind = CommandKind::set_presence,
                        .presence = count % 2 == 0 ? Presence::away : Presence::busy});
      network.run_for(500ms);
    }
  };
  add_supernodes(1);
  ASSERT_TRUE(
      network.run_until([&] { return supernodes[1].index.get_statistics().record_count > 0; }, 5s));
  run_under_load(3);
  add_device("bob", {0});
  run_under_load(3);
  // A member looks a user of its group up in its own table first.
  supernodes[0].crash_process();
  PresenceDevice& ann = add_device("ann", {1});
  network.run_for(200ms);
  const auto location = ann.find_user("bob");
  EXPECT_TRUE(location && !location->supernodes.empty());
}

TEST_F(PresenceBacklogTest, MemberWithoutUplinkDelegatesItsBroadcasts) {
  add_supernodes(16);
  network.run_for(10s);
  for (int index = 0; index < 40; ++index) {
    link_accounts("ann", "user" + std::to_string(index));
    add_device("user" + std::to_string(index), {0});
  }
  PresenceDevice& ann = add_device("ann", {1});
  network.run_for(10s);
  supernodes[0].config.supernode.uplink_kbps = 100;
  // A broadcast is a long datagram of one size to every other member.
  std::map<std::pair<Address, std::size_t>, std::set<Address>> destinations;
  network.filter = [&](Packet& packet) {
    if (packet.source != pool[0] && packet.datagram.size() > 600) {
      destinations[{packet.source, packet.datagram.size()}].insert(packet.destination.address);
    }
    return true;
  };
  for (PresenceDevice& device : devices) {
    device.run_command({.kind = CommandKind::set_presence, .presence = Presence::away});
  }
  network.run_for(8s);
  EXPECT_EQ(std::ranges::count(ann.shown_presence | std::views::values, Presence::away), 40);
  EXPECT_TRUE(std::ranges::any_of(destinations,
                                  [](const auto& entry) { return entry.second.size() >= 15; }));
}

TEST_F(PresenceBacklogTest, LongSubscriptionLoadsOverASlowPath) {
  add_supernodes(20);
  network.run_for(20s);
  for (std::size_t index = 0; index < contacts_max; ++index) {
    link_accounts("ann", "user" + std::to_string(index));
    if (index % 100 == 0) {
      add_device("user" + std::to_string(index));
    }
  }
  network.run_for(5s);
  network.one_way_delay = 550ms;
  const PresenceDevice& ann = add_device("ann", {0});
  network.run_for(presence_lag_max / 2);
  EXPECT_EQ(ann.shown_presence.size(), devices.size() - 1);
}

TEST_F(PresenceBacklogTest, LongListIsNotStarvedByManyShortOnes) {
  constexpr int user_count = 300;
  config.supernode.uplink_kbps = 100'000;
  add_supernodes(1);
  for (int index = 0; index < user_count; ++index) {
    link_accounts("star", "user" + std::to_string(index));
    link_accounts("ann", "user" + std::to_string(index));
    add_device("user" + std::to_string(index));
  }
  PresenceDevice& star = add_device("star");
  const PresenceDevice& ann = add_device("ann");
  network.run_for(30s);
  for (PresenceDevice& device : devices | std::views::take(user_count)) {
    device.client.handle_command(network.now, {},
                                 {.kind = CommandKind::set_presence, .presence = Presence::away});
  }
  // Every other client always has one update queued.
  for (int count = 0; count < presence::bound::delivery / 500ms; ++count) {
    star.client.handle_command(network.now, {},
                               {.kind = CommandKind::set_presence,
                                .presence = count % 2 == 0 ? Presence::away : Presence::busy});
    network.run_for(500ms);
  }
  EXPECT_EQ(std::ranges::count(ann.shown_presence | std::views::values, Presence::away),
            user_count);
}

// Only the first supernode is slow, and every client has it as its primary.
TEST_F(PresenceBacklogTest, ClientsThatASlowUplinkCannotCarrySubscribeElsewhere) {
  constexpr std::size_t user_count = 120;
  config.supernode.uplink_kbps = 1000;
  add_supernodes(3);
  supernodes[0].config.supernode.uplink_kbps = 256;
  network.run_for(20s);
  link_all_users(*this, user_count);
  for (std::size_t index = 0; index < user_count; ++index) {
    add_device("user" + std::to_string(index), {0, 1 + index % 2});
    network.run_for(200ms);
  }
  network.run_for(presence::client_check_interval);
  EXPECT_EQ(count_displays(*this, Presence::online), user_count * (user_count - 1));
}

// As after a mass failure. The users are all of the other group, so it is slow only as their
// server.
TEST_F(PresenceBacklogTest, ClientsLeaveASlowServerThatIsAloneInItsGroup) {
  constexpr std::size_t user_count = 120;
  constexpr presence::Group lone_group{1, 1};
  add_supernodes(24);
  network.run_for(20s);
  std::vector<std::size_t> lone_indexes;
  std::vector<std::size_t> other_indexes;
  for (std::size_t index = 0; index < supernodes.size(); ++index) {
    (lone_group.contains(presence::get_position(supernodes[index].host.address)) ? lone_indexes
                                                                                 : other_indexes)
        .push_back(index);
  }
  supernodes[lone_indexes.front()].config.supernode.uplink_kbps = 256;
  for (const std::size_t index : lone_indexes | std::views::drop(1)) {
    supernodes[index].crash_process();
  }
  network.run_for(20s);
  std::vector<std::string> names;
  for (int index = 0; names.size() < user_count; ++index) {
    const std::string name = "user" + std::to_string(index);
    if (!lone_group.contains(presence::get_position(crypto::derive_user_id(name)))) {
      std::ranges::for_each(names, [&](const std::string& other) { link_accounts(name, other); });
      names.push_back(name);
    }
  }
  for (std::size_t index = 0; index < user_count; ++index) {
    add_device(names[index], {lone_indexes.front(), other_indexes[index % other_indexes.size()]});
    network.run_for(200ms);
  }
  network.run_for(2 * presence::client_check_interval);
  EXPECT_EQ(count_displays(*this, Presence::online), user_count * (user_count - 1));
}

// The pool has uplink to spare, but only a member can serve a group: journal/bugs/K16.md
TEST_F(PresenceBacklogTest, ExpectedFailureGroupWithOneSlowMemberShowsArrivingClientsInTime) {
  constexpr int user_count = 800;
  add_supernodes(24);
  network.run_for(20s);
  bool has_member = false;
  for (PresenceSupernode& supernode : supernodes) {
    if (presence::Group{1, 1}.contains(presence::get_position(supernode.host.address))) {
      supernode.config.supernode.uplink_kbps = 100;
      if (std::exchange(has_member, true)) {
        supernode.crash_process();
      }
    }
  }
  network.run_for(20s);
  add_users(user_count);
  network.run_for(presence_lag_max);
  EXPECT_EQ(count_displays(*this, Presence::online), 6 * user_count);
}

/// 120 mutual contacts attach to the only supernode.
struct PresenceUplinkTest : testing::Test, PresenceNetwork {
  static constexpr std::size_t user_count = 120;
  static constexpr std::size_t pair_count = user_count * (user_count - 1);

  void attach_users(std::uint32_t uplink_kbps) {
    config.supernode.uplink_kbps = uplink_kbps;
    add_supernodes(1);
    network.run_for(20s);
    link_all_users(*this, user_count);
    for (std::size_t index = 0; index < user_count; ++index) {
      add_device("user" + std::to_string(index));
    }
  }
};

TEST_F(PresenceUplinkTest, OneMegabitShowsArrivingClientsInTime) {
  attach_users(1000);
  network.run_for(presence_lag_max);
  EXPECT_EQ(count_displays(*this, Presence::online), pair_count);
}

// The records do not fit into presence_lag_max: journal/bugs/K16.md
TEST_F(PresenceUplinkTest, ExpectedFailureQuarterMegabitShowsArrivingClientsInTime) {
  attach_users(256);
  network.run_for(presence_lag_max);
  EXPECT_EQ(count_displays(*this, Presence::online), pair_count);
}

TEST_F(PresenceUplinkTest, QuarterMegabitShowsTheLateOnesAsUnknown) {
  attach_users(256);
  network.run_for(presence_lag_max);
  EXPECT_EQ(count_displays(*this, Presence::online) + count_displays(*this, Presence::unknown),
            pair_count);
  network.run_for(4min);
  EXPECT_EQ(count_displays(*this, Presence::online), pair_count);
}

}  // namespace
}  // namespace cedarline::test
