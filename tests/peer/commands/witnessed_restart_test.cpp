// A restarted device, and the witnesses of a pool that is large enough for a roster.
#include <gtest/gtest.h>

#include "command_world.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;

class WitnessedRestartTest : public testing::Test, public CommandWorld {
 protected:
  WitnessedRestartTest() {
    for (int index = 0; index < 36; ++index) {
      const std::string name = "supernode" + std::to_string(index);
      cluster.import_account({.name = name}, password);
      add_user(name, SupernodeMode::always);
    }
    ann = &add_user("ann");
    bob = &add_user("bob");
    CEDARLINE_CHECK(!ann->run_command({add_contact, "bob"}).error);
    CEDARLINE_CHECK(!bob->run_command({add_contact, "ann"}).error);
    network.run_for(2min);
    ann->kill_process();
    ann->events.clear();
  }

  void kill_replicas() {
    for (std::uint32_t index = 0; index < cluster.replicas.size(); ++index) {
      cluster.kill_replica(index);
    }
  }

  Presence get_shown_presence() const {
    return std::ranges::find(bob->events.rbegin(), bob->events.rend(), EventKind::presence_changed,
                             &Event::kind)
        ->presence;
  }

  WholePeer* ann = nullptr;
  WholePeer* bob = nullptr;
};

TEST_F(WitnessedRestartTest, SignsInAndShowsPresenceWithoutTheDirectoryAndResumesLater) {
  kill_replicas();
  network.run_for(presence_lag_max);
  ASSERT_EQ(get_shown_presence(), Presence::offline);
  ann->start_process();
  ASSERT_TRUE(wait_until_signed_in(*ann, 2s));
  ASSERT_EQ(get_outcome(ann->run_command({.kind = set_presence, .presence = Presence::away})), ok);
  network.run_for(10s);
  EXPECT_EQ(get_shown_presence(), Presence::away);
  EXPECT_EQ(get_outcome(ann->run_command(make_update("Ann"))), ErrorCode::unavailable);

  cluster.restart_replicas();
  network.run_for(40s);
  EXPECT_EQ(get_account("ann").attributes.chosen_presence(), to_underlying(Presence::away));
  EXPECT_EQ(get_outcome(ann->run_command(make_update("Ann"))), ok);
  EXPECT_EQ(ann->count_events(EventKind::signed_in), 1);
  EXPECT_EQ(ann->count_events(EventKind::sign_in_refused), 0);
}

TEST_F(WitnessedRestartTest, DeviceThatWasReplacedWhileOffIsNotConfirmed) {
  add_user("ann").kill_process();
  network.run_for(2 * presence_lag_max);
  kill_replicas();
  ann->start_process();
  EXPECT_NE(get_outcome(ann->run_command({call, "bob"})), ok);
  EXPECT_NE(get_outcome(bob->run_command({call, "ann"})), ok);
  EXPECT_FALSE(wait_until_signed_in(*ann, presence_lag_max));
  EXPECT_EQ(ann->count_events(EventKind::ringing) + bob->count_events(EventKind::ringing), 0);
  EXPECT_EQ(get_shown_presence(), Presence::offline);

  cluster.restart_replicas();
  network.run_for(40s);
  EXPECT_EQ(ann->count_events(EventKind::superseded), 1);
}

TEST_F(WitnessedRestartTest, RolledBackDeviceIsNotConfirmed) {
  kill_replicas();
  const auto snapshot = ann->records;
  ann->start_process();
  ASSERT_TRUE(wait_until_signed_in(*ann));
  ann->kill_process();
  network.run_for(2 * presence_lag_max);
  ann->records = snapshot;
  ann->start_process();
  EXPECT_FALSE(wait_until_signed_in(*ann, 20s));

  cluster.restart_replicas();
  EXPECT_TRUE(
      network.run_until([&] { return get_login_epoch(ann->get_status().epoch) == 2; }, 2min));
}

}  // namespace
}  // namespace cedarline::test
