// A supernode that cannot serve the index must recover, or its clients must get presence elsewhere.
#include <ranges>

#include <gtest/gtest.h>

#include "support/presence_network.hpp"

namespace cedarline::test {
namespace {

struct StrandedMemberTest : testing::Test, PresenceNetwork {
  /// Puts supernodes[0] behind a NAT that gives its flows another port than its public address has.
  Address translate_port() {
    const Address claimed = supernodes[0].host.address;
    const Address mapped{claimed.ip, 5000};
    network.filter = [claimed, mapped](Packet& packet) {
      if (packet.destination.address == claimed) {
        return false;
      }
      packet.source = packet.source == claimed ? mapped : packet.source;
      if (packet.destination.address == mapped) {
        packet.destination.address = claimed;
      }
      return true;
    };
    return mapped;
  }
};

// scenarios/cases/split-group-presence.toml
TEST_F(StrandedMemberTest, MemberThatStartsWithAnOutdatedPoolSizeAdoptsTheDepthOfTheOthers) {
  add_supernodes(23);
  // The directory still counts supernodes that have stopped.
  const std::vector<Address> serving = pool;
  pool.resize(40, pool.front());
  add_supernodes(1);
  pool = serving;
  pool.push_back(supernodes.back().host.address);
  ASSERT_EQ(supernodes.back().index.get_statistics().group_count, 4);
  network.run_for(30s);
  for (const PresenceSupernode& supernode : supernodes) {
    EXPECT_EQ(supernode.index.get_statistics().group_count,
              supernodes.front().index.get_statistics().group_count);
  }
}

// scenarios/cases/saturated-supernode-shows-offline.toml
TEST_F(StrandedMemberTest, ClientLeavesAServerThatItReachesAtAnotherAddressThanItsOwn) {
  add_supernodes(4);
  const Address mapped = translate_port();
  network.run_for(20s);
  link_accounts("ann", "bob");
  PresenceDevice& ann = add_device("ann", {1});
  PresenceDevice& bob = add_device("bob", {0});
  bob.attach_to(mapped);
  network.run_for(1s);
  bob.attach_to(pool[2]);
  ASSERT_EQ(bob.attachments.front(), mapped);
  EXPECT_TRUE(ann.wait_until_shown("bob", Presence::online, 10s));
}

TEST_F(StrandedMemberTest, AddressThatIsNotTheSupernodesOwnStaysOutOfTheView) {
  add_supernodes(4);
  translate_port();
  network.run_for(30s);
  EXPECT_EQ(supernodes[1].index.get_statistics().supernode_count, 3);
}

// scenarios/cases/thin-pool-presence.toml
TEST_F(StrandedMemberTest, ClientsOfASlowlyLoadingMemberAreServedFromAnother) {
  constexpr int contact_count = 20;
  add_supernodes(2);
  add_users(2000);
  network.run_for(40s);
  add_supernodes(1);
  supernodes.back().config.supernode.uplink_kbps = 40;
  for (int index = 0; index < contact_count; ++index) {
    link_accounts("ann", "user" + std::to_string(index));
  }
  const PresenceDevice& ann = add_device("ann", {2});
  network.run_for(presence_lag_max / 2);
  ASSERT_LT(supernodes.back().index.get_statistics().record_count, 1500);
  EXPECT_EQ(std::ranges::count(ann.shown_presence | std::views::values, Presence::online),
            contact_count);
}

/// Stops a client and its only server, and pauses the rest of the pool. Returns for how long after
/// the pause the client is shown as online.
Duration measure_online_duration_after_pause(std::size_t pool_size, int seed) {
  PresenceNetwork world;
  world.random = SeededRandom(seed);
  world.add_supernodes(pool_size);
  world.link_accounts("ann", "bob");
  PresenceDevice& ann = world.add_device("ann", {1});
  PresenceDevice& bob = world.add_device("bob", {0});
  world.network.run_for(30s + seed * 1s);
  EXPECT_EQ(ann.shown_presence["bob"], Presence::online);
  bob.host.node = nullptr;
  world.supernodes[0].crash_process();
  for (PresenceSupernode& supernode : world.supernodes) {
    supernode.host.node = nullptr;
  }
  world.network.run_for(presence_lag_max);
  for (PresenceSupernode& supernode : world.supernodes | std::views::drop(1)) {
    supernode.host.node = &supernode;
  }
  Duration online_duration{};
  for (Duration elapsed{}; elapsed < presence_lag_max; elapsed += 100ms) {
    world.network.run_for(100ms);
    online_duration += ann.shown_presence["bob"] == Presence::online ? 100ms : 0ms;
  }
  EXPECT_EQ(ann.shown_presence["bob"], Presence::offline);
  return online_duration;
}

TEST(PausedPoolTest, ClientWhoseServerStoppedTooDoesNotReturnAsOnline) {
  for (const std::size_t pool_size : {3, 24, 70}) {
    for (int seed = 1; seed <= 4; ++seed) {
      EXPECT_EQ(measure_online_duration_after_pause(pool_size, seed) / 1ms, 0)
          << "pool_size " << pool_size << ", seed " << seed;
    }
  }
}

}  // namespace
}  // namespace cedarline::test
