// Whole peers whose only supernode is paused.
#include <gtest/gtest.h>

#include "support/directory_world.hpp"
#include "support/peer_device.hpp"

namespace cedarline::test {
namespace {

struct PausedSupernodeTest : testing::TestWithParam<int>, DirectoryWorld {
  static constexpr int contact_count = 7;

  PausedSupernodeTest() {
    add_peer("supernode", SupernodeMode::always);
    network.run_for(30s);
    PeerDevice& watcher = add_peer("watcher", SupernodeMode::never);
    for (int index = 0; index < contact_count; ++index) {
      const std::string name = "contact" + std::to_string(index);
      PeerDevice& contact = add_peer(name, SupernodeMode::never);
      EXPECT_FALSE(watcher.run_command({CommandKind::add_contact, name}).error);
      EXPECT_FALSE(contact.run_command({CommandKind::add_contact, "watcher"}).error);
      network.run_for(1s);
    }
    network.run_for(30s);
    EXPECT_EQ(count_displays(Presence::online), contact_count);
  }

  PeerDevice& add_peer(const std::string& user, SupernodeMode mode) {
    cluster.import_account({.name = user}, password);
    const auto index = static_cast<std::uint32_t>(peers.size());
    PeerDevice& peer = peers.emplace_back(cluster, Address{0x0c000001 + (index << 16), 5000}, mode);
    CEDARLINE_CHECK(!peer.run_command(make_sign_in(user)).error);
    return peer;
  }

  void pause_supernode() {
    peers[0].host.node = nullptr;
    network.run_for(GetParam() * 1s);
    peers[0].host.node = &peers[0];
  }

  std::ptrdiff_t count_displays(Presence presence) const {
    return std::ranges::count_if(peers[1].events, [presence](const Event& event) {
      return event.kind == EventKind::presence_changed && event.presence == presence;
    });
  }

  std::deque<PeerDevice> peers;
};

TEST_P(PausedSupernodeTest, NoContactIsShownOffline) {
  pause_supernode();
  network.run_for(1min);
  EXPECT_EQ(count_displays(Presence::offline), 0);
}

TEST_P(PausedSupernodeTest, ContactThatStoppedDuringThePauseIsShownOffline) {
  peers[2].host.node = nullptr;
  pause_supernode();
  network.run_for(presence_lag_max - GetParam() * 1s);
  EXPECT_EQ(count_displays(Presence::offline), 1);
}

INSTANTIATE_TEST_SUITE_P(Seconds, PausedSupernodeTest, testing::Values(8, 16, 24));

using LongPauseTest = PausedSupernodeTest;

TEST_P(LongPauseTest, ContactThatStoppedDuringThePauseDoesNotReturnAsOnline) {
  const TimePoint stop_time = network.now;
  peers[2].host.node = nullptr;
  pause_supernode();
  const TimePoint resume_time = network.now;
  std::map<std::string, Presence> shown_presence;
  while (network.now < resume_time + presence_lag_max / 2) {
    network.run_for(100ms);
    for (const Event& event : peers[1].events) {
      if (event.kind == EventKind::presence_changed) {
        shown_presence[event.user] = event.presence;
      }
    }
    ASSERT_TRUE(network.now < stop_time + presence_lag_max ||
                shown_presence["contact0"] != Presence::online)
        << "online " << to_seconds(network.now - stop_time) << " s after its stop";
  }
  EXPECT_EQ(count_displays(Presence::offline), 1);
  for (const auto& [user, presence] : shown_presence) {
    EXPECT_EQ(presence, user == "contact0" ? Presence::offline : Presence::online) << user;
  }
}

INSTANTIATE_TEST_SUITE_P(Seconds, LongPauseTest, testing::Values(35, 50, 65, 120));

}  // namespace
}  // namespace cedarline::test
