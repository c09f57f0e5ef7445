// A fault among supernodes must not show a signed-in user as offline.
#include <gtest/gtest.h>

#include "protocol/presence/lag_bound.hpp"
#include "support/presence_network.hpp"

namespace cedarline::test {
namespace {

struct SupernodeFaultTest : testing::TestWithParam<std::size_t>, PresenceNetwork {
  SupernodeFaultTest() {
    add_supernodes(GetParam());
    network.run_for(20s);
  }

  /// Adds a mutual contact of every other device, whose only attachment is supernodes[index].
  PresenceDevice& add_contact_at(std::size_t index) {
    const std::string name = "user" + std::to_string(devices.size());
    for (int other = 0; other < user_count_max; ++other) {
      if (const std::string contact = "user" + std::to_string(other); contact != name) {
        link_accounts(name, contact);
      }
    }
    return add_device(name, {index});
  }

  void expect_everyone_stayed_online() {
    for (PresenceDevice& device : devices) {
      for (const PresenceDevice& contact : devices) {
        if (&device != &contact) {
          ASSERT_EQ(device.event_counts[contact.name], 1) << device.name << ", " << contact.name;
          ASSERT_EQ(device.shown_presence[contact.name], Presence::online);
        }
      }
    }
  }

  void restart_supernode(std::size_t index) {
    supernodes[index].crash_process();
    supernodes.emplace_back(*this, supernodes[index].host.address);
  }

  /// As a client does once a keepalive has shown it that its supernode has restarted.
  void attach_again(PresenceDevice& device) {
    const Address address = device.attachments.front();
    device.attachments.clear();
    device.client.handle_change(network.now, overlay::Change::attachments_changed);
    device.attach_to(address);
  }

  static constexpr int user_count_max = 12;
};

/// Cuts the paths from supernodes[0] to supernodes 1 to 3.
struct CutPathTest : SupernodeFaultTest {
  CutPathTest() {
    for (int index = 0; index < user_count_max; ++index) {
      add_contact_at(index % 4);
    }
    network.run_for(10s);
  }

  void cut_paths(bool is_symmetric) {
    network.filter = [is_symmetric](Packet& packet) {
      const auto is_cut = [](const Address& source, const Address& destination) {
        return source.ip == 1 && destination.ip <= 4;
      };
      return !is_cut(packet.source, packet.destination.address) &&
             !(is_symmetric && is_cut(packet.destination.address, packet.source));
    };
  }
};

TEST_P(CutPathTest, NobodyGoesOfflineAndChangesArrive) {
  cut_paths(/*is_symmetric=*/true);
  network.run_for(3min);
  expect_everyone_stayed_online();
  devices[1].run_command({.kind = CommandKind::set_presence, .presence = Presence::busy});
  EXPECT_TRUE(devices[0].wait_until_shown("user1", Presence::busy, 20s));
}

TEST_P(CutPathTest, NobodyGoesOfflineAfterAOneWayCutAtLongRoundTrips) {
  network.one_way_delay = presence::bound::round_trip / 2;
  network.run_for(30s);
  cut_paths(/*is_symmetric=*/false);
  network.run_for(3min);
  expect_everyone_stayed_online();
}

// No record can cross the split: journal/bugs/pool-partition-breaks-presence.md
TEST_P(CutPathTest, ContactsInTheOtherPartOfASplitPoolAreUnknownUntilItHeals) {
  network.filter = [this](const Packet& packet) {
    const Address& destination = packet.destination.address;
    return std::ranges::count(pool, packet.source) == 0 ||
           std::ranges::count(pool, destination) == 0 || packet.source.ip % 2 == destination.ip % 2;
  };
  const auto expect_displays = [this](Presence across_split) {
    for (std::size_t watcher = 0; watcher < devices.size(); ++watcher) {
      for (std::size_t contact = 0; contact < devices.size(); ++contact) {
        if (watcher != contact) {
          ASSERT_EQ(devices[watcher].shown_presence[devices[contact].name],
                    watcher % 2 == contact % 2 ? Presence::online : across_split)
              << watcher << ", " << contact;
        }
      }
    }
  };
  network.run_for(presence_lag_max);
  for (int second_count = 0; second_count < 120 && !HasFailure(); ++second_count) {
    expect_displays(Presence::unknown);
    network.run_for(1s);
  }
  network.filter = {};
  network.run_for(presence_lag_max);
  expect_displays(Presence::online);
}

TEST_P(CutPathTest, CrashBehindTheCutIsShownWithinTheBound) {
  cut_paths(/*is_symmetric=*/true);
  network.run_for(30s);
  ASSERT_EQ(devices[0].shown_presence["user1"], Presence::online);
  supernodes[1].crash_process();
  devices[1].host.node = nullptr;
  EXPECT_TRUE(devices[0].wait_until_shown("user1", Presence::offline, presence::bound::lapse));
}

TEST_P(CutPathTest, SupernodeThatStartsBehindACutLearnsOfTheOtherEnd) {
  cut_paths(/*is_symmetric=*/true);
  restart_supernode(0);
  network.run_for(1s);
  for (int index = 0; index < user_count_max; index += 4) {
    attach_again(devices[index]);
  }
  network.run_for(2min);
  expect_everyone_stayed_online();
}

using RestartTest = SupernodeFaultTest;

TEST_P(RestartTest, ClientsOfARestartedSupernodeStayOnline) {
  for (int index = 0; index < user_count_max; ++index) {
    add_contact_at(index % 2);
  }
  network.run_for(10s);
  restart_supernode(0);
  network.run_for(10s);
  for (int index = 0; index < user_count_max; index += 2) {
    attach_again(devices[index]);
  }
  network.run_for(1min);
  expect_everyone_stayed_online();
}

// One response shows the client both that its attachment was lost and that it has a new one.
TEST_P(RestartTest, ClientsThatAreReadmittedWithoutAGapStayOnline) {
  for (int index = 0; index < user_count_max; ++index) {
    add_contact_at(index % 2);
  }
  network.run_for(10s);
  for (int restart_count = 0; restart_count < 16; ++restart_count) {
    network.run_for(restart_count * 1s);  // Varies the time since the last Check.
    restart_supernode(restart_count == 0 ? 0 : supernodes.size() - 1);
    network.run_for(5s);
    for (int index = 0; index < user_count_max; index += 2) {
      devices[index].attach_to(devices[index].attachments.front());
    }
    network.run_for(1s);
    for (int index = 0; index < user_count_max; index += 2) {
      PresenceDevice& device = devices[index];
      const overlay::AddressList attachments = std::exchange(device.attachments, {});
      device.client.handle_change(network.now, overlay::Change::attachments_changed);
      device.attachments = attachments;
      device.client.handle_change(network.now, overlay::Change::attachments_changed);
    }
    network.run_for(20s);
  }
  expect_everyone_stayed_online();
}

TEST_P(RestartTest, ClientsStayOnlineWhileTheWholePoolRestarts) {
  for (int index = 0; index < user_count_max; ++index) {
    add_contact_at(index % 2);
  }
  network.run_for(10s);
  for (std::size_t index = 0; index < GetParam(); ++index) {
    restart_supernode(index);
  }
  for (PresenceDevice& device : devices) {
    network.run_for(900ms);
    attach_again(device);
  }
  network.run_for(1min);
  expect_everyone_stayed_online();
}

struct RepeatedRestartTest : SupernodeFaultTest {
  /// Returns how a user who stopped presence_lag_max ago is shown.
  Presence restart_pool_repeatedly(Duration interval) {
    PresenceDevice& watcher = add_contact_at(0);
    PresenceDevice& stopped = add_contact_at(1);
    for (std::size_t index = 1; index < GetParam(); ++index) {
      link_accounts("watcher" + std::to_string(index), stopped.name);
      add_device("watcher" + std::to_string(index), {index});
    }
    network.run_for(20s);
    CEDARLINE_CHECK(watcher.shown_presence[stopped.name] == Presence::online);
    stopped.host.node = nullptr;
    for (std::size_t round = 0; std::cmp_less(round, presence_lag_max / interval); ++round) {
      for (std::size_t index = 0; index < GetParam(); ++index) {
        restart_supernode(round * GetParam() + index);
      }
      for (PresenceDevice& device : devices) {
        if (device.is_running()) {
          attach_again(device);
        }
      }
      network.run_for(interval);
    }
    return watcher.shown_presence[stopped.name];
  }
};

TEST_P(RepeatedRestartTest, StoppedUserGoesOfflineWhileTheWholePoolKeepsRestarting) {
  EXPECT_EQ(restart_pool_repeatedly(10s), Presence::offline);
}

// No member lives long enough to know: journal/bugs/restarting-pool-shows-dead-users-online.md
TEST_P(RepeatedRestartTest, StoppedUserIsUnknownWithRestartsEvery4Seconds) {
  EXPECT_EQ(restart_pool_repeatedly(4s), Presence::unknown);
}

TEST_P(RepeatedRestartTest, ExpectedFailureStoppedUserGoesOfflineWithRestartsEvery4Seconds) {
  EXPECT_EQ(restart_pool_repeatedly(4s), Presence::offline);
}

// journal/bugs/restarting-pool-shows-dead-users-online.md
TEST_P(RepeatedRestartTest, ExpectedFailureFalseClaimOfRestartsShowsNobodyOffline) {
  PresenceDevice& watcher = add_contact_at(0);
  PresenceDevice& late_contact = add_contact_at(0);
  network.run_for(20s);
  for (std::size_t index = 0; index < GetParam(); ++index) {
    restart_supernode(index);
  }
  attach_again(watcher);
  PresenceRequester stranger(*this, allocate_address(), "stranger");
  presence::pb::Request request;
  request.mutable_subscribe()->set_is_overdue(true);
  for (const Address& address : pool) {
    stranger.send_request(address, link::Channel::presence_server,
                          wire::serialize_message(request));
  }
  network.run_for(presence::handover_duration - 2s);
  attach_again(late_contact);
  network.run_for(20s);
  expect_everyone_stayed_online();
}

/// One group at the bound's round-trip time, with a watcher at each member.
struct LostBroadcastTest : testing::Test, PresenceNetwork {
  /// Returns the longest lag of changes after which the publishing member sends nothing for
  /// `cut_duration`.
  Duration measure_lag_max(Duration cut_duration = 1s) {
    constexpr std::size_t member_count = 16;
    network.one_way_delay = presence::bound::round_trip / 2;
    add_supernodes(member_count);
    network.run_for(1min);
    for (std::size_t index = 1; index < member_count; ++index) {
      link_accounts("ann", "user" + std::to_string(index));
      add_device("user" + std::to_string(index), {index});
    }
    PresenceDevice& ann = add_device("ann", {0});
    network.run_for(1min);
    Duration lag_max{};
    for (int index = 0; index < 20; ++index) {
      const TimePoint change_time = network.now;
      network.filter = [this, change_time, cut_duration](const Packet& packet) {
        return packet.source != pool[0] || network.now > change_time + cut_duration;
      };
      const Presence presence = index % 2 == 0 ? Presence::away : Presence::online;
      ann.run_command({.kind = CommandKind::set_presence, .presence = presence});
      for (PresenceDevice& device : devices) {
        if (&device != &ann) {
          device.wait_until_shown("ann", presence, presence_lag_max);
        }
      }
      lag_max = std::max(lag_max, network.now - change_time);
      network.run_for(10s);
    }
    return lag_max;
  }
};

TEST_F(LostBroadcastTest, RecordSpreadsInTimeForTheReportOfACrash) {
  EXPECT_LT(presence::bound::crash_detection + measure_lag_max(), presence_lag_max);
}

TEST_F(LostBroadcastTest, RecordSpreadsWithinTheBoundOfOneRepair) {
  EXPECT_LE(to_seconds(measure_lag_max()),
            to_seconds(presence::bound::delivery + presence::bound::replica_repair));
}

TEST_F(LostBroadcastTest, RecordSpreadsWithinTheBoundAfterACutThatOutlastsRequests) {
  constexpr Duration cut_duration = 6s;
  EXPECT_LE(to_seconds(measure_lag_max(cut_duration)),
            to_seconds(cut_duration + presence::bound::broadcast_repair +
                       2 * presence::bound::paced_hop));
}

INSTANTIATE_TEST_SUITE_P(PoolSizes, CutPathTest, testing::Values(6, 24));
INSTANTIATE_TEST_SUITE_P(PoolSizes, RestartTest, testing::Values(2, 6, 24));
INSTANTIATE_TEST_SUITE_P(PoolSizes, RepeatedRestartTest, testing::Values(2, 6, 24));

}  // namespace
}  // namespace cedarline::test
