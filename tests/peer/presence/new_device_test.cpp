// The chosen presence is stored with the account.
#include "directory/core/account.hpp"
#include "peer/presence/whole_peer_fixture.hpp"

namespace cedarline::test {
namespace {

using enum Presence;

struct NewDeviceTest : WholePeerTest {
  Presence load_account_presence() {
    const directory::AccountStore accounts(cluster.replicas[0].store);
    return static_cast<Presence>(accounts.find_account("ann").value().attributes.chosen_presence());
  }

  static Command make_sign_in_as(Presence presence) {
    Command command = make_sign_in("ann");
    command.initial_presence = presence;
    return command;
  }
};

TEST_F(NewDeviceTest, InvisibleUserStaysInvisible) {
  choose_presence(invisible);
  ASSERT_FALSE(ann->run_command({CommandKind::sign_out}).error);
  const std::size_t event_count = bob->events.size();
  add_peer("ann", SupernodeMode::never);
  network.run_for(presence_lag_max);
  EXPECT_EQ(get_shown_presence(*bob), offline);
  EXPECT_EQ(bob->events.size(), event_count);
}

TEST_F(NewDeviceTest, LoginTakesTheAccountsChoiceOverAnEarlierOneOfTheDevice) {
  choose_presence(invisible);
  PeerDevice& first_device = *ann;
  ann = &add_peer("ann", SupernodeMode::never);
  EXPECT_EQ(ann->get_status().presence, invisible);
  choose_presence(busy);
  ASSERT_FALSE(first_device.run_command(make_sign_in("ann")).error);
  EXPECT_EQ(first_device.get_status().presence, busy);
}

TEST_F(NewDeviceTest, SignOutStoresAChoiceThatIsStillWaiting) {
  for (const Presence presence : {away, invisible}) {
    ASSERT_FALSE(ann->run_command({.kind = CommandKind::set_presence, .presence = presence}).error);
  }
  ASSERT_FALSE(ann->run_command({CommandKind::sign_out}).error);
  EXPECT_EQ(add_peer("ann", SupernodeMode::never).get_status().presence, invisible);
}

TEST_F(NewDeviceTest, ChoiceDuringAnOutageReachesTheAccountAfterIt) {
  start_outage();
  choose_presence(invisible);
  network.run_for(1min);
  network.filter = nullptr;
  network.run_for(1min);
  EXPECT_EQ(load_account_presence(), invisible);
}

// The state after an upgrade from 0.2, too: only the device has the choice.
TEST_F(NewDeviceTest, ChoiceThatOnlyTheDeviceHasIsStoredAtItsNextSignIn) {
  for (const Presence presence : {busy, invisible, online}) {
    start_outage();
    choose_presence(presence);
    ann->run_command({CommandKind::sign_out});
    network.run_for(1min);
    network.filter = nullptr;
    ASSERT_NE(load_account_presence(), presence);
    ASSERT_FALSE(ann->run_command(make_sign_in("ann")).error);
    network.run_for(5s);
    EXPECT_EQ(ann->get_status().presence, presence);
    EXPECT_EQ(load_account_presence(), presence);
  }
}

TEST_F(NewDeviceTest, LateCopyOfAnEarlierChoiceHasNoEffect) {
  std::vector<Packet> copies;
  network.filter = [&](const Packet& packet) {
    if (packet.source == ann->host.address && cluster.is_replica(packet.destination.address)) {
      copies.push_back(packet);
    }
    return true;
  };
  choose_presence(away);
  network.filter = nullptr;
  choose_presence(invisible);
  ASSERT_FALSE(copies.empty());
  for (const Packet& packet : copies) {
    network.send_packet(packet);
  }
  network.run_for(1s);
  EXPECT_EQ(load_account_presence(), invisible);
}

TEST_F(NewDeviceTest, PresenceOfASignInAppliesBeforeAnyPublication) {
  ASSERT_FALSE(ann->run_command({CommandKind::sign_out}).error);
  network.run_for(10s);
  const std::size_t event_count = bob->events.size();
  ASSERT_FALSE(ann->run_command(make_sign_in_as(invisible)).error);
  network.run_for(presence_lag_max);
  EXPECT_EQ(bob->events.size(), event_count);
  EXPECT_EQ(load_account_presence(), invisible);

  ASSERT_FALSE(ann->run_command(make_sign_in_as(online)).error);
  network.run_for(presence_lag_max);
  EXPECT_EQ(get_shown_presence(*bob), online);
  EXPECT_EQ(load_account_presence(), online);
}

TEST_F(NewDeviceTest, SignInRefusesAPresenceThatCannotBeChosen) {
  EXPECT_EQ(ann->run_command(make_sign_in_as(offline)).error.value().code,
            ErrorCode::invalid_argument);
}

}  // namespace
}  // namespace cedarline::test
